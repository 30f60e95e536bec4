package depot.cluster.tree;

import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.QueryTargets;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.PartitionQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Fuzzing of what travels down and up the tree.
public final class TreeTargets {
  private static final Coverage.Entry ENTRY = new Coverage.Entry(3, 2, 203);
  private static final List<TreeOperation<?>> ERRANDS =
      Stream.concat(
              Stream.of(new byte[0]), QueryTargets.queries().stream().map(PartitionQuery::encode))
          .<TreeOperation<?>>map(TreeOperation::decode)
          .toList();

  private TreeTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget("tree-order", IOException.class, TreeTargets::pass, TreeTargets::orders),
        new FuzzTarget(
            "tree-report",
            IOException.class,
            input -> merge(FuzzSeeds.choice(input, ERRANDS), FuzzSeeds.rest(input)),
            TreeTargets::reports));
  }

  private static void pass(byte[] input) throws IOException {
    TreeRequest<?> order = TreeRequest.decode(input);
    TreeBranch.split(order.tasks(), 2, order.depth());
    order.encode();
  }

  private static <R> void merge(TreeOperation<R> errand, byte[] bytes) throws IOException {
    TreeResponse<R> report = TreeResponse.decode(errand, bytes);
    errand.merge(errand.none(), report.covered());
    report.encode(errand);
  }

  private static List<byte[]> orders() throws IOException {
    var tasks =
        List.of(
            new PartitionTask(ENTRY, List.of("n1", "n2")),
            new PartitionTask(new Coverage.Entry(4, 0, 0), List.of("n0")));
    var orders = new ArrayList<byte[]>();
    for (TreeOperation<?> errand : ERRANDS) {
      orders.add(
          new TreeRequest<>(
                  errand, new QueryOwner(7, AggregationTree.Priority.SCHEDULED), tasks, 1, 2.5)
              .encode());
    }
    return orders;
  }

  private static List<byte[]> reports() throws IOException {
    var reports = new ArrayList<byte[]>();
    for (TreeOperation<?> errand : ERRANDS) {
      reports.add(FuzzSeeds.choosing(reports.size(), report(errand)));
    }
    return reports;
  }

  private static <R> byte[] report(TreeOperation<R> errand) throws IOException {
    R result =
        errand instanceof TreeOperation.Ask<R> ask
            ? ask.survey().answer(QueryTargets.holdingFor(ask.survey()))
            : errand.none().result();
    return new TreeResponse<>(
            new CoveredResult<>(Coverage.of(ENTRY), result), Map.of(ENTRY.partition(), "n1"), 99)
        .encode(errand);
  }
}
