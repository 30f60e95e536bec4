package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.PartitionWeights;
import depot.cluster.rpc.GroupId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// On the catalog's leader: asks the nodes for their partitions' sizes now and then, in the
/// background, so that no repair waits for a silent node. For one thread.
final class SizeSurvey {
  private static final Duration PERIOD = Duration.ofMinutes(1);
  private static final Duration PERIOD_WHILE_INCOMPLETE = Duration.ofSeconds(2);

  /// The periods grow by their own length for every so many nodes.
  private static final int NODES_PER_PERIOD = 200;

  /// Sizes that grow by more than this share each second, and by more than [#MIN_GROWTH_BYTES], are
  /// a backfill's. They would be out of date before a copy had ended, and copies would slow it.
  private static final double BACKFILL_GROWTH_PER_SECOND = 0.0005;

  private static final long MIN_GROWTH_BYTES = 128L << 20;

  private final Function<List<Member>, Map<String, NodeReport>> reports;
  private final LongSupplier nanoClock;
  private PartitionWeights weights = PartitionWeights.UNKNOWN;
  private @Nullable CompletableFuture<Map<GroupId, Long>> running;
  private Map<GroupId, Long> lastBytes = Map.of();
  private boolean growing;

  /// Whether it is known if they grow.
  private boolean isCompared;

  private long runningEpoch;
  private long surveyedEpoch;
  private long lastEndNanos;
  private long lastCallNanos;

  SizeSurvey(Function<List<Member>, Map<String, NodeReport>> reports, LongSupplier nanoClock) {
    this.reports = reports;
    this.nanoClock = nanoClock;
    this.lastCallNanos = nanoClock.getAsLong();
    this.lastEndNanos = lastCallNanos - PERIOD_WHILE_INCOMPLETE.toNanos();
  }

  /// Never waits.
  PartitionWeights current(CatalogMap map) {
    if (nanoClock.getAsLong() - lastCallNanos > PERIOD.toNanos()) {
      // Another node has led meanwhile.
      weights = PartitionWeights.UNKNOWN;
      lastBytes = Map.of();
      running = null;
    }
    lastCallNanos = nanoClock.getAsLong();
    CompletableFuture<Map<GroupId, Long>> survey = running;
    Duration period = weights.complete() && isCompared ? PERIOD : PERIOD_WHILE_INCOMPLETE;
    long periods = 1L + map.nodeRecords().size() / NODES_PER_PERIOD;
    if (survey != null && survey.isDone()) {
      running = null;
      noteGrowth(survey.join(), (nanoClock.getAsLong() - lastEndNanos) / 1e9);
      lastEndNanos = nanoClock.getAsLong();
      weights = weights.updatedBy(survey.join(), map);
      surveyedEpoch = runningEpoch;
    } else if (survey == null
        && map.formed()
        && nanoClock.getAsLong() - lastEndNanos >= periods * period.toNanos()) {
      runningEpoch = map.epoch();
      running = CompletableFuture.supplyAsync(() -> bytesByGroup(map), Thread::startVirtualThread);
    }
    PartitionWeights expected = weights.withGrowth(map, surveyedEpoch);
    return growing ? new PartitionWeights(expected.measured(), false) : expected;
  }

  /// A first survey counts as growth from nothing, unless all is small.
  private void noteGrowth(Map<GroupId, Long> bytes, double seconds) {
    long before = 0;
    long now = 0;
    for (Map.Entry<GroupId, Long> group : bytes.entrySet()) {
      before += lastBytes.getOrDefault(group.getKey(), lastBytes.isEmpty() ? 0 : group.getValue());
      now += group.getValue();
    }
    growing =
        now - before > Math.max(MIN_GROWTH_BYTES, BACKFILL_GROWTH_PER_SECOND * seconds * before);
    isCompared = !growing || !lastBytes.isEmpty();
    lastBytes = bytes;
  }

  /// The least of the running replicas, since each may also keep the files of old versions.
  private Map<GroupId, Long> bytesByGroup(CatalogMap map) {
    var bytes = new HashMap<GroupId, Long>();
    reports
        .apply(map.membersWith(NodeRole.DATA))
        .forEach((node, report) -> {
          for (NodeReport.Held held : report.replicas()) {
            if (held.status().phase().running()
                && map.assignment(held.group())
                    .filter(it -> it.replicas().contains(node))
                    .isPresent()) {
              held.contents().ifPresent(it -> bytes.merge(held.group(), it.bytes(), Math::min));
            }
          }
        });
    return bytes;
  }
}
