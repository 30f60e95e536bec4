package depot.server.api;

import depot.client.RemovalClient;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.formats.ExpectedDrops;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.ProblemException;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/// A request for an erasure or an expiry in one partition. It is counted first, and a large one is
/// made only if its caller knows that count. See journal/decisions/large-removals.md.
record GuardedRemoval(
    PartitionLeaders leaders, int partition, boolean dryRun, Optional<ExpectedDrops> expected) {
  /// A removal is large if it takes more than both this, and [RemovalClient#MAX_UNCONFIRMED_DROPS].
  private static final long MAX_UNCONFIRMED_PERCENT = 1;

  interface Removal {
    PartitionReply submit(boolean dryRun) throws InterruptedException;
  }

  static GuardedRemoval of(HttpCall call, PartitionLeaders leaders, int partition) {
    boolean dryRun = RemovalRoutes.isDryRun(call, "dryRun", "expect");
    try {
      return new GuardedRemoval(
          leaders, partition, dryRun, call.query("expect").map(ExpectedDrops::parse));
    } catch (IllegalArgumentException bad) {
      throw new ProblemException(
          400, "expect: %s; nothing was changed".formatted(bad.getMessage()));
    }
  }

  /// A repeat takes only what an unfinished one has left, and so is never refused.
  PartitionReply submit(Removal removal) throws InterruptedException {
    PartitionReply count = removal.submit(true);
    if (dryRun || count.kind() != PartitionReply.Kind.DONE) {
      return count;
    }
    long drops = count.drops();
    if (drops > 0
        && !count.replayed()
        && (expected.isPresent() ? !expected.get().matches(drops) : isLarge(drops))) {
      throw new ProblemException(
          409,
          "this would take %,d drops of partition %s, %s; nothing was changed. Check the request with ?dryRun=true, and then give that count as ?expect="
              .formatted(
                  drops,
                  partition,
                  expected
                      .map(it -> "not %,d".formatted(it.drops()))
                      .orElse("which is over %s%% of them".formatted(MAX_UNCONFIRMED_PERCENT))));
    }
    return removal.submit(false);
  }

  /// The body of the answer, with what only a dry run tells.
  ///
  /// @param conflict what to say if the id is known with other content
  ObjectNode describe(PartitionReply outcome, String conflict) throws InterruptedException {
    ObjectNode body = RemovalRoutes.describe(partition, conflict, outcome);
    if (dryRun && outcome.replayed()) {
      body.put("removedBefore", outcome.removedBefore());
    } else if (dryRun && isLarge(outcome.drops())) {
      body.put("needsExpect", true);
    }
    return body;
  }

  private boolean isLarge(long drops) throws InterruptedException {
    return drops > RemovalClient.MAX_UNCONFIRMED_DROPS
        && 100 * drops > MAX_UNCONFIRMED_PERCENT * dropsHeld();
  }

  private long dropsHeld() throws InterruptedException {
    PartitionReply held = leaders.countDrops(partition, Timing.CLIENT_COMMIT);
    if (held.kind() != PartitionReply.Kind.DONE) {
      throw new ProblemException(
          503, "partition %s is unavailable; nothing was changed".formatted(partition));
    }
    return held.drops();
  }
}
