package depot.cluster.purge;

import depot.cluster.archive.CompleteCuts;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionReply;
import depot.cut.Cut;
import depot.geometry.Days;
import depot.query.MonthsQuery;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Map;
import java.util.SortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Expires the months that are older than the retention period. Every planner does so, since an
/// expiry that is repeated changes nothing. It keeps looking after an expiry, which a loss may
/// undo. One thread calls [#expireIfDue].
///
/// No clock is trusted alone. The period counts back from the newest month that has drops, so the
/// senders' dates must agree with the cluster's calendar that the time has passed.
public final class DropRetention {
  private static final Logger log = LoggerFactory.getLogger(DropRetention.class);

  /// A few mistyped years could agree with a wrong clock.
  private static final double MIN_KEPT_SHARE = 0.01;

  /// Each look pins every partition, so within a month they grow rarer, down to one in so many
  /// calls.
  private static final int MAX_CALLS_PER_LOOK = 1_024;

  /// See [PartitionLeaders#expire].
  public interface Expirer {
    PartitionReply expire(int partition, YearMonth before, boolean dryRun, Duration timeout)
        throws InterruptedException;
  }

  private final int months;
  private final CompleteCuts cuts;
  private final Expirer partitions;
  private final Topology topology;

  private int lastMonth = Days.NONE;
  private int callsInMonth;

  /// @param months how many are kept before the current one
  public DropRetention(int months, CompleteCuts cuts, Expirer partitions, Topology topology) {
    this.topology = topology;
    this.months = months;
    this.cuts = cuts;
    this.partitions = partitions;
  }

  public void expireIfDue(LocalDate today) throws InterruptedException {
    int current = Days.isDay(today.toEpochDay()) ? Days.monthOf(Days.of(today)) : Days.NONE;
    if (current == Days.NONE) {
      return;
    }
    callsInMonth = current == lastMonth ? callsInMonth + 1 : 1;
    lastMonth = current;
    if (Integer.bitCount(callsInMonth) > 1 && callsInMonth % MAX_CALLS_PER_LOOK != 0) {
      return;
    }
    Cut cut;
    SortedMap<Integer, Long> held;
    try {
      cut = cuts.pinAll(Timing.CLIENT_COMMIT);
      held = cut.ask(new MonthsQuery(cut.drops().space()));
    } catch (IOException | Cut.UnreachableException incomplete) {
      log.debug("No drop expires until all can be counted: {}", incomplete.getMessage());
      // This look is still due.
      callsInMonth--;
      return;
    }
    int before = firstKeptMonth(held, current, months);
    if (before == Days.NONE) {
      return;
    }
    int confirmed = 0;
    for (int partition : cut.coverage().partitions()) {
      PartitionReply reply =
          partitions.expire(partition, Days.yearMonth(before), false, Timing.CLIENT_COMMIT);
      confirmed += reply.kind() == PartitionReply.Kind.DONE ? 1 : 0;
    }
    if (topology.confirmPartitions() && confirmed == topology.map().plannedPartitions()) {
      log.info("The drops before {} have expired", Days.yearMonth(before));
    }
  }

  /// [Days#NONE] if nothing is to expire.
  static int firstKeptMonth(SortedMap<Integer, Long> dropsByMonth, int current, int months) {
    SortedMap<Integer, Long> past = dropsByMonth.subMap(Days.NONE + 1, current + 1);
    if (past.isEmpty() || past.lastKey() - months <= past.firstKey()) {
      return Days.NONE;
    }
    int first = past.lastKey() - months;
    if (sum(past.tailMap(first)) < MIN_KEPT_SHARE * sum(past)) {
      log.warn(
          "The drops before {} are over 99% of all, and so are kept. If the clocks and the dates are right, use 'depot expire'",
          Days.yearMonth(first));
      return Days.NONE;
    }
    return first;
  }

  private static long sum(Map<Integer, Long> dropsByMonth) {
    return dropsByMonth.values().stream().mapToLong(count -> count).sum();
  }
}
