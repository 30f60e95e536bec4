package depot.server.api;

import static depot.client.RemovalClient.MAX_UNCONFIRMED_DROPS;
import static depot.client.RemovalClient.MAX_UNCONFIRMED_PERCENT;
import static depot.client.RemovalClient.unconfirmedLimit;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.cluster.partition.PartitionReply.Kind;
import depot.formats.ExpectedDrops;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.ProblemException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/// A request for an erasure or an expiry in one partition. It is counted first, and a large one is
/// made only if its caller knows that count. Its log entry then has the most that it may take. See
/// journal/decisions/large-removals.md and conditions-in-the-entry.md.
///
/// @param atMost this partition's share of a total that the caller has judged
/// @param judgesTotal whether the other partitions count too. A node of release 0.4.0 would not say
///   so in its dry run
record GuardedRemoval(
    PartitionLeaders leaders,
    int partition,
    Type type,
    boolean dryRun,
    Optional<ExpectedDrops> expected,
    Optional<Long> atMost,
    boolean judgesTotal) {
  private static final String ADVICE =
      "nothing was changed. Check the request with ?dryRun=true, and then give that count as ?expect=";

  enum Type {
    ERASURE,
    EXPIRY
  }

  interface Removal {
    /// @param limit of no account in a dry run
    PartitionReply submit(int partition, boolean dryRun, long limit, Duration timeout)
        throws InterruptedException;
  }

  private interface Count {
    PartitionReply in(int partition) throws InterruptedException;
  }

  /// @param complete false if a partition that might make it large has not answered
  private record Total(long drops, boolean large, boolean complete) {
    static final Total SMALL = new Total(0, false, true);
  }

  static GuardedRemoval of(
      HttpCall call, PartitionLeaders leaders, int partition, Type type, int formatLevel) {
    boolean dryRun = RemovalRoutes.isDryRun(call, "dryRun", "expect", "atMost");
    Optional<ExpectedDrops> expected = dropsIn(call, "expect");
    Optional<Long> atMost = dropsIn(call, "atMost").map(ExpectedDrops::drops);
    boolean judgesTotal =
        expected.isEmpty() && atMost.isEmpty() && formatLevel >= FormatLevels.RELEASE_0_5;
    return new GuardedRemoval(leaders, partition, type, dryRun, expected, atMost, judgesTotal);
  }

  private static Optional<ExpectedDrops> dropsIn(HttpCall call, String parameter) {
    try {
      return call.query(parameter).map(ExpectedDrops::parse);
    } catch (IllegalArgumentException bad) {
      throw new ProblemException(
          400, "%s: %s; nothing was changed".formatted(parameter, bad.getMessage()));
    }
  }

  PartitionReply submit(Removal removal) throws InterruptedException {
    PartitionReply count = removal.submit(partition, true, 0, Timing.CLIENT_COMMIT);
    if (dryRun || count.kind() != Kind.DONE) {
      return count;
    }
    long unconfirmed = count.drops() + count.removedBefore() - dropsToConfirm(count);
    long limit = isConfirmed(count) ? dropsToConfirm(count) : limitOf(count, removal);
    return removal.submit(partition, false, unconfirmed + limit, Timing.CLIENT_COMMIT);
  }

  /// The body of the answer, with what only a dry run tells.
  ///
  /// @param conflict what to say if the id is known with other content
  ObjectNode describe(PartitionReply outcome, Removal removal, String conflict)
      throws InterruptedException {
    ObjectNode body = RemovalRoutes.describe(partition, conflict, outcome);
    if (!dryRun) {
      return body;
    }
    if (outcome.replayed()) {
      body.put("removedBefore", outcome.removedBefore());
    }
    if (!isConfirmed(outcome) && needsExpect(outcome, removal)) {
      body.put("needsExpect", true);
    }
    return atMost.isPresent() ? body.put("held", dropsHeld()) : body;
  }

  /// The repeat of an erasure takes only what an unfinished one has left, under that one's limit.
  /// That of an expiry also takes what its limit has kept it from.
  private boolean isConfirmed(PartitionReply count) {
    return count.replayed() && (type == Type.ERASURE || count.drops() == 0);
  }

  /// The same number for a request and for its repeat.
  private static long dropsToConfirm(PartitionReply count) {
    return count.drops() + (count.replayed() ? count.removedBefore() : 0);
  }

  private boolean needsExpect(PartitionReply count, Removal removal) throws InterruptedException {
    if (dropsToConfirm(count) > unconfirmedLimitOf(count)) {
      return true;
    }
    Total total = total(count, removal);
    return total.large() || !total.complete();
  }

  /// @throws ProblemException unless the request confirms that count, or need not
  private long limitOf(PartitionReply count, Removal removal) throws InterruptedException {
    long drops = dropsToConfirm(count);
    long limit = expected.isPresent() ? expected.get().greatestMatch() : unconfirmedLimitOf(count);
    if (drops > 0 && expected.filter(it -> !it.matches(drops)).isPresent()) {
      throw refusal(drops, "not %,d".formatted(expected.orElseThrow().drops()));
    } else if (drops > limit) {
      throw refusal(drops, "which is over 1% of them");
    } else if (drops > atMost.orElse(limit)) {
      throw refusal(drops, "not at most %,d".formatted(atMost.orElseThrow()));
    }
    Total total = total(count, removal);
    if (total.large()) {
      throw refusal(
          drops, "and %,d of all partitions, which is over 1%% of them".formatted(total.drops()));
    } else if (!total.complete()) {
      throw new ProblemException(
          503, "some partition is unavailable, so the total of all is unknown; " + ADVICE);
    }
    return Math.min(limit, atMost.orElse(limit));
  }

  private ProblemException refusal(long drops, String objection) {
    return new ProblemException(
        409,
        "this would take %,d drops of partition %s, %s; %s"
            .formatted(drops, partition, objection, ADVICE));
  }

  /// A partition's size is read only if it matters.
  private long unconfirmedLimitOf(PartitionReply count) throws InterruptedException {
    return dropsToConfirm(count) <= MAX_UNCONFIRMED_DROPS
        ? MAX_UNCONFIRMED_DROPS
        : unconfirmedLimit(dropsHeld() + count.removedBefore());
  }

  /// Counts every partition, unless this one's drops are negligible: at most half of its share of
  /// either limit. If that is so of all, their total is not large. An expiry also closes its months
  /// for good, so a negligible one is judged by the partitions that answer at once.
  private Total total(PartitionReply count, Removal removal) throws InterruptedException {
    int partitions = leaders.partitions();
    long own = dropsToConfirm(count);
    if (!judgesTotal || partitions == 1 || own == 0) {
      return Total.SMALL;
    }
    boolean negligible =
        2 * own * partitions <= MAX_UNCONFIRMED_DROPS
            || 2 * 100 * own <= MAX_UNCONFIRMED_PERCENT * dropsHeld();
    if (negligible && type == Type.ERASURE) {
      return Total.SMALL;
    }
    Duration timeout = negligible ? Timing.CLIENT_READ : Timing.CLIENT_COMMIT;
    List<PartitionReply> counts =
        inEach(partitions, it -> it == partition ? count : removal.submit(it, true, 0, timeout));
    long drops = sum(counts);
    long before = counts.stream().mapToLong(PartitionReply::removedBefore).sum();
    if (drops + before <= MAX_UNCONFIRMED_DROPS) {
      return new Total(drops + before, false, negligible || haveAnswered(counts));
    }
    List<PartitionReply> held = inEach(partitions, it -> leaders.countDrops(it, timeout));
    boolean complete = haveAnswered(counts) && haveAnswered(held);
    return new Total(
        drops + before,
        complete && drops + before > unconfirmedLimit(sum(held) + before),
        complete || negligible);
  }

  /// A partition that rejects the request, or knows its id otherwise, will lose nothing.
  private static boolean haveAnswered(List<PartitionReply> replies) {
    return replies.stream()
        .map(PartitionReply::kind)
        .allMatch(it -> it == Kind.DONE || it == Kind.REJECTED || it == Kind.CONFLICT);
  }

  private static long sum(List<PartitionReply> replies) {
    return replies.stream()
        .filter(it -> it.kind() == Kind.DONE)
        .mapToLong(PartitionReply::drops)
        .sum();
  }

  private static List<PartitionReply> inEach(int partitions, Count count) {
    return BoundedFanOut.map(
        IntStream.range(0, partitions).boxed().toList(),
        partition -> {
          try {
            return count.in(partition);
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return new PartitionReply(Kind.UNKNOWN, 0, 0, 0, "it was interrupted");
          }
        });
  }

  private long dropsHeld() throws InterruptedException {
    PartitionReply held = leaders.countDrops(partition, Timing.CLIENT_COMMIT);
    if (held.kind() != Kind.DONE) {
      throw new ProblemException(
          503, "partition %s is unavailable; nothing was changed".formatted(partition));
    }
    return held.drops();
  }
}
