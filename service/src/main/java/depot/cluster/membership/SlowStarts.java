package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.NodeRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/// The nodes that have lately said that they are starting on a starved machine. Their silence
/// towards their peers proves nothing, so nobody reports them or rebuilds around them.
///
/// It makes no call. The [SlowStartInquiry] asks about the nodes that were looked up here.
final class SlowStarts {
  /// A node is asked about once it has been silent for this part of the repair delay, so the answer
  /// is there before a report is due.
  private static final int DOUBT_DELAY_DIVISOR = 5;

  private final LongSupplier nanoClock;
  private final Map<String, Long> sparedUntilNanos = new HashMap<>();
  private final Set<String> doubted = new TreeSet<>();
  private volatile boolean amidOwnStart;

  SlowStarts(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /// Whether a silent node must be left alone for now. Call it well before the answer matters.
  synchronized boolean spares(String node) {
    doubted.add(node);
    return timeLeft(node).isPositive();
  }

  /// The silences that count towards a report.
  Map<String, Duration> withoutSpared(
      CatalogMap map, Map<String, Duration> silences, Duration repairDelay) {
    var counted = new HashMap<>(silences);
    counted
        .entrySet()
        .removeIf(it ->
            it.getValue().compareTo(repairDelay.dividedBy(DOUBT_DELAY_DIVISOR)) >= 0
                && map.nodeRecord(it.getKey()).filter(NodeRecord::away).isEmpty()
                && spares(it.getKey()));
    return counted;
  }

  synchronized List<String> takeDoubted() {
    List<String> nodes = List.copyOf(doubted);
    doubted.clear();
    return nodes;
  }

  /// @param time from now; zero if the node is not starting slowly, or has ended
  synchronized void spareFor(String node, Duration time) {
    sparedUntilNanos.put(node, nanoClock.getAsLong() + time.toNanos());
  }

  /// It omits the nodes of which nothing is known.
  synchronized Map<String, Duration> timesLeft(List<String> nodes) {
    var times = new TreeMap<String, Duration>();
    nodes.stream().filter(sparedUntilNanos::containsKey).forEach(it -> times.put(it, timeLeft(it)));
    return times;
  }

  private Duration timeLeft(String node) {
    long now = nanoClock.getAsLong();
    return Duration.ofNanos(Math.max(0, sparedUntilNanos.getOrDefault(node, now) - now));
  }

  /// Whether this node is still starting. If its peers are silent, they probably are too.
  boolean isAmidOwnStart() {
    return amidOwnStart;
  }

  void noteOwnStart(boolean goesOn) {
    amidOwnStart = goesOn;
  }
}
