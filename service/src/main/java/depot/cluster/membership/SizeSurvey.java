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

  private final Function<List<Member>, Map<String, NodeReport>> reports;
  private final LongSupplier nanoClock;
  private PartitionWeights weights = PartitionWeights.UNKNOWN;
  private @Nullable CompletableFuture<Map<GroupId, Long>> running;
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
      running = null;
    }
    lastCallNanos = nanoClock.getAsLong();
    CompletableFuture<Map<GroupId, Long>> survey = running;
    Duration period = weights.complete() ? PERIOD : PERIOD_WHILE_INCOMPLETE;
    long periods = 1L + map.nodeRecords().size() / NODES_PER_PERIOD;
    if (survey != null && survey.isDone()) {
      running = null;
      lastEndNanos = nanoClock.getAsLong();
      weights = weights.updatedBy(survey.join(), map);
      surveyedEpoch = runningEpoch;
    } else if (survey == null
        && map.formed()
        && nanoClock.getAsLong() - lastEndNanos >= periods * period.toNanos()) {
      runningEpoch = map.epoch();
      running = CompletableFuture.supplyAsync(() -> bytesByGroup(map), Thread::startVirtualThread);
    }
    return weights.withGrowth(map, surveyedEpoch);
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
