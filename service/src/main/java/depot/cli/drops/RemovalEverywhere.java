package depot.cli.drops;

import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.RemovalAcknowledgment;
import depot.client.RemovalClient;
import depot.formats.ExpectedDrops;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/// One run of an erasure or an expiry in every partition of a cluster. All are counted before any
/// is changed, so a mistyped one takes nothing from the small partitions either.
final class RemovalEverywhere {
  private static final int PARTITIONS_AT_ONCE = 16;

  interface Removal {
    RemovalAcknowledgment in(RemovalClient client, int partition) throws IOException;
  }

  /// @param name such as "erasure"
  /// @param advice what to do if only some partitions have confirmed it
  /// @param reach the number of partitions that it must reach
  record Request(
      String name, String advice, ToIntFunction<PartitionClient.Counts> reach, Removal removal) {}

  private final ClusterConnection connection;
  private final Terminal terminal;
  private final Request request;
  private final SortedMap<Integer, RemovalAcknowledgment> counts = new ConcurrentSkipListMap<>();
  private final SortedMap<Integer, RemovalAcknowledgment> answers = new ConcurrentSkipListMap<>();

  /// Otherwise no count says what its partition holds, and any total over 1,000 is large.
  private final boolean takesLimits;

  RemovalEverywhere(ClusterConnection connection, Terminal terminal, Request request)
      throws IOException {
    this.takesLimits = new RemovalClient(connection, true).takesLimits();
    this.connection = connection;
    this.terminal = terminal;
    this.request = request;
  }

  /// Says how many drops would go, those included that the same request has taken already.
  String dryRun() throws IOException {
    countUpTo(confirmedPartitions());
    long before = counts.values().stream().mapToLong(RemovalAcknowledgment::removedBefore).sum();
    if (needsExpect()) {
      terminal.note(
          "So large an %s needs --expect %s".formatted(request.name(), total(counts.values())));
    }
    return describe(counts.values())
        + (before == 0 ? "" : ", of which it has taken %,d already".formatted(before));
  }

  /// Says how many drops went, and from how many partitions.
  String run(Optional<ExpectedDrops> expected) throws IOException {
    // A small removal asks the catalog afterwards, so the known partitions lose their drops even if
    // that is down. A total needs them all.
    int partitions =
        expected.isPresent()
            ? confirmedPartitions()
            : new PartitionClient(connection).shape().partitions();
    // Read before the counts, which any node may then give.
    boolean guarded = new RemovalClient(connection, true).isGuarded();
    try {
      while (answers.size() < partitions) {
        countUpTo(partitions);
        if (!guarded) {
          requireSmall();
        }
        requireConfirmed(expected);
        removeUpTo(partitions, expected);
        partitions = confirmedPartitions();
      }
    } catch (IOException failure) {
      if (!answers.isEmpty()) {
        terminal.note(
            answers.size() == partitions
                ? "%s partitions have confirmed the %s, but there may be more; %s"
                    .formatted(partitions, request.name(), request.advice())
                : "only %s of %s partitions have confirmed the %s; %s"
                    .formatted(answers.size(), partitions, request.name(), request.advice()));
      }
      throw failure;
    }
    return describe(answers.values());
  }

  /// After [#run]: the drops that it left, because their partitions had made it before.
  long remaining() {
    return answers.values().stream().mapToLong(RemovalAcknowledgment::remaining).sum();
  }

  private int confirmedPartitions() throws IOException {
    return request.reach().applyAsInt(new PartitionClient(connection).confirmedCounts());
  }

  private void countUpTo(int partitions) throws IOException {
    // With any limit, a partition counts only itself.
    RemovalClient client = limited(new RemovalClient(connection, true), 0);
    ParallelTasks.forEach(
        range(counts.size(), partitions),
        PARTITIONS_AT_ONCE,
        partition -> {
          counts.put(partition, request.removal().in(client, partition));
          terminal.progress("Counted %s of %s partitions".formatted(counts.size(), partitions));
        });
  }

  /// A node of release 0.3.0 neither asks for a count nor takes one.
  private void requireSmall() throws IOException {
    if (counts.values().stream()
        .anyMatch(it -> it.removed() > RemovalClient.MAX_UNCONFIRMED_DROPS)) {
      throw new IOException(
          "this %s would take %s. Until every node has release 0.4.0, it may take %,d of each partition; nothing %swas changed. Finish the upgrade first"
              .formatted(
                  request.name(),
                  describe(counts.values()),
                  RemovalClient.MAX_UNCONFIRMED_DROPS,
                  answers.isEmpty() ? "" : "more "));
    }
  }

  private void requireConfirmed(Optional<ExpectedDrops> expected) throws IOException {
    long total = total(counts.values());
    if (counts.values().stream().anyMatch(it -> it.removed() > 0)
        && expected.map(it -> !it.matches(total)).orElseGet(this::needsExpect)) {
      throw new IOException(
          "this %s would take %s, %s; nothing %swas changed. Check it with --dry-run, and then give that total as --expect"
              .formatted(
                  request.name(),
                  describe(counts.values()),
                  expected
                      .map(it -> "not %,d".formatted(it.drops()))
                      .orElse("which is over 1% of some partition or of all"),
                  answers.isEmpty() ? "" : "more "));
    }
  }

  private boolean needsExpect() {
    return counts.values().stream().anyMatch(RemovalAcknowledgment::needsExpect)
        || total(counts.values()) > unconfirmedLimit();
  }

  private long unconfirmedLimit() {
    return RemovalClient.unconfirmedLimit(
        counts.values().stream().mapToLong(it -> it.held() + it.removedBefore()).sum());
  }

  private RemovalClient limited(RemovalClient client, long limit) {
    return takesLimits ? client.atMost(limit) : client;
  }

  /// Drops keep arriving, mostly where there are some. So each partition may exceed its count by a
  /// share, in proportion, of what the total may still grow by.
  private void removeUpTo(int partitions, Optional<ExpectedDrops> expected) throws IOException {
    long total = total(counts.values());
    long limit =
        Math.max(unconfirmedLimit(), expected.map(ExpectedDrops::greatestMatch).orElse(0L));
    double growth = (double) Math.max(0, limit - total) / (total + counts.size());
    ParallelTasks.forEach(
        List.copyOf(counts.tailMap(answers.size()).values()),
        PARTITIONS_AT_ONCE,
        count -> {
          long drops = dropsOf(count);
          RemovalClient client =
              limited(new RemovalClient(connection, false), drops + (long) (growth * (drops + 1)));
          RemovalClient confirming = count.needsExpect() ? client.expecting(drops) : client;
          answers.put(count.partition(), request.removal().in(confirming, count.partition()));
          terminal.progress("%s of %s partitions".formatted(answers.size(), partitions));
        });
  }

  private static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  private static long total(Collection<RemovalAcknowledgment> replies) {
    return replies.stream().mapToLong(RemovalEverywhere::dropsOf).sum();
  }

  private static long dropsOf(RemovalAcknowledgment reply) {
    return reply.removed() + reply.removedBefore();
  }

  private static String describe(Collection<RemovalAcknowledgment> replies) {
    return "%s in %s"
        .formatted(
            PlanSummaryText.count(total(replies), "drop"),
            PlanSummaryText.count(
                replies.stream().filter(it -> dropsOf(it) > 0).count(), "partition"));
  }
}
