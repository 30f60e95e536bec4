package depot.cluster.tree;

import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.QueryTargets;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Fuzzing of what travels down and up the tree.
public final class TreeTargets {
  private static final Coverage.Entry ENTRY = new Coverage.Entry(3, 2, 203);
  private static final List<TreeOperation<?>> ERRANDS =
      Stream.<TreeOperation<?>>concat(
              Stream.of(new TreeOperation.Pin()),
              QueryTargets.queries().stream()
                  .map(query -> new TreeOperation.Query<>(query, query.encode())))
          .toList();

  private TreeTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "tree-order", IllegalArgumentException.class, TreeTargets::pass, TreeTargets::orders),
        new FuzzTarget(
            "tree-report",
            IllegalArgumentException.class,
            input -> merge(FuzzSeeds.choice(input, ERRANDS), FuzzSeeds.rest(input)),
            TreeTargets::reports));
  }

  private static void pass(byte[] input) {
    TreeRequest<?> order = TreeRequest.unpack(BranchCaller.GATHER.request().decode(input));
    TreeBranch.split(order.tasks(), 2, order.depth());
    order.pack();
  }

  private static <R> void merge(TreeOperation<R> errand, byte[] bytes) {
    TreeResponse<R> report = TreeResponse.unpack(errand, BranchCaller.GATHER.reply().decode(bytes));
    errand.merge(errand.none(), report.covered());
    report.pack(errand);
  }

  private static List<byte[]> orders() {
    var tasks =
        List.of(
            new PartitionTask(ENTRY, List.of("n1", "n2")),
            new PartitionTask(new Coverage.Entry(4, 0, 0), List.of("n0")));
    var orders = new ArrayList<byte[]>();
    for (TreeOperation<?> errand : ERRANDS) {
      orders.add(
          BranchCaller.GATHER
              .request()
              .encode(
                  new TreeRequest<>(
                          errand, new QueryOwner(7, AggregationTree.Priority.SCHEDULED), tasks, 1)
                      .pack()));
    }
    return orders;
  }

  private static List<byte[]> reports() {
    var reports = new ArrayList<byte[]>();
    for (TreeOperation<?> errand : ERRANDS) {
      reports.add(FuzzSeeds.choosing(reports.size(), report(errand)));
    }
    return reports;
  }

  private static <R> byte[] report(TreeOperation<R> errand) {
    R result =
        errand instanceof TreeOperation.Query<R> ask
            ? ask.query().answer(QueryTargets.holdingFor(ask.query()))
            : errand.none().result();
    return BranchCaller.GATHER
        .reply()
        .encode(
            new TreeResponse<>(
                    new CoveredResult<>(Coverage.of(ENTRY), result),
                    Map.of(ENTRY.partition(), "n1"),
                    99)
                .pack(errand));
  }
}
