package depot.cluster.tree;

import depot.lab.fuzz.Samples;
import depot.lab.fuzz.SurveyTargets;
import depot.lab.fuzz.Target;
import depot.plan.Coverage;
import depot.plan.survey.Covered;
import depot.plan.survey.Survey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Fuzzing of what travels down and up the tree.
public final class TreeTargets {
  private static final Coverage.Entry ENTRY = new Coverage.Entry(3, 2, 203);
  private static final List<Errand<?>> ERRANDS =
      Stream.concat(Stream.of(new byte[0]), SurveyTargets.surveys().stream().map(Survey::encode))
          .<Errand<?>>map(Errand::decode)
          .toList();

  private TreeTargets() {}

  public static List<Target> all() {
    return List.of(
        new Target("tree-order", IOException.class, TreeTargets::pass, TreeTargets::orders),
        new Target(
            "tree-report",
            IOException.class,
            input -> merge(Samples.choice(input, ERRANDS), Samples.rest(input)),
            TreeTargets::reports));
  }

  private static void pass(byte[] input) throws IOException {
    Order<?> order = Order.decode(input);
    Branch.split(order.tasks(), 2, order.depth());
    order.encode();
  }

  private static <R> void merge(Errand<R> errand, byte[] bytes) throws IOException {
    Report<R> report = Report.decode(errand, bytes);
    errand.merge(errand.none(), report.covered());
    report.encode(errand);
  }

  private static List<byte[]> orders() throws IOException {
    var tasks =
        List.of(
            new Task(ENTRY, List.of("n1", "n2")),
            new Task(new Coverage.Entry(4, 0, 0), List.of("n0")));
    var orders = new ArrayList<byte[]>();
    for (Errand<?> errand : ERRANDS) {
      orders.add(
          new Order<>(errand, new SurveyOwner(7, Tree.Priority.SCHEDULED), tasks, 1, 2.5).encode());
    }
    return orders;
  }

  private static List<byte[]> reports() throws IOException {
    var reports = new ArrayList<byte[]>();
    for (Errand<?> errand : ERRANDS) {
      reports.add(Samples.choosing(reports.size(), report(errand)));
    }
    return reports;
  }

  private static <R> byte[] report(Errand<R> errand) throws IOException {
    R result =
        errand instanceof Errand.Ask<R> ask
            ? ask.survey().answer(SurveyTargets.holdingFor(ask.survey()))
            : errand.none().result();
    return new Report<>(
            new Covered<>(Coverage.of(ENTRY), result), Map.of(ENTRY.partition(), "n1"), 99)
        .encode(errand);
  }
}
