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
  private static final List<TreeOperation<?>> OPERATIONS =
      Stream.<TreeOperation<?>>concat(
              Stream.of(new TreeOperation.Pin()),
              QueryTargets.queries().stream()
                  .map(query -> new TreeOperation.Query<>(query, query.encode())))
          .toList();

  private TreeTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "tree-request",
            IllegalArgumentException.class,
            TreeTargets::forward,
            TreeTargets::requests),
        new FuzzTarget(
            "tree-response",
            IllegalArgumentException.class,
            input -> merge(FuzzSeeds.choice(input, OPERATIONS), FuzzSeeds.rest(input)),
            TreeTargets::responses));
  }

  private static void forward(byte[] input) {
    TreeRequest<?> request = TreeRequest.unpack(BranchCaller.GATHER.request().decode(input));
    use(() -> {
      TreeBranch.split(request.tasks(), 2, request.depth());
      request.pack();
    });
  }

  private static <R> void merge(TreeOperation<R> operation, byte[] bytes) {
    TreeResponse<R> response =
        TreeResponse.unpack(operation, BranchCaller.GATHER.reply().decode(bytes));
    use(() -> {
      operation.merge(operation.none(), response.covered());
      response.pack(operation, List.of("n2"));
    });
  }

  /// Only decoding may refuse a message. The same exception from a later step is a bug.
  private static void use(Runnable steps) {
    try {
      steps.run();
    } catch (IllegalArgumentException e) {
      throw new AssertionError("a message was decoded, but could not be used", e);
    }
  }

  private static List<byte[]> requests() {
    var tasks =
        List.of(
            new PartitionTask(ENTRY, List.of("n1", "n2")),
            new PartitionTask(new Coverage.Entry(4, 0, 0), List.of("n0")));
    var requests = new ArrayList<byte[]>();
    for (TreeOperation<?> operation : OPERATIONS) {
      requests.add(
          BranchCaller.GATHER
              .request()
              .encode(
                  new TreeRequest<>(
                          operation,
                          new QueryOwner(7, AggregationTree.Priority.SCHEDULED),
                          tasks,
                          1,
                          List.of("n2"))
                      .pack()));
    }
    return requests;
  }

  private static List<byte[]> responses() {
    var responses = new ArrayList<byte[]>();
    for (TreeOperation<?> operation : OPERATIONS) {
      responses.add(FuzzSeeds.choosing(responses.size(), response(operation)));
    }
    return responses;
  }

  private static <R> byte[] response(TreeOperation<R> operation) {
    R result =
        operation instanceof TreeOperation.Query<R> ask
            ? ask.query().answer(QueryTargets.holdingFor(ask.query()))
            : operation.none().result();
    return BranchCaller.GATHER
        .reply()
        .encode(
            new TreeResponse<>(
                    new CoveredResult<>(Coverage.of(ENTRY), result),
                    Map.of(ENTRY.shard(), "n1"),
                    99)
                .pack(operation, List.of("n2")));
  }
}
