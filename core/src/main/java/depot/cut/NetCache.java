package depot.cut;

import depot.coreset.Net;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.plan.Scope;
import depot.query.NetQuery;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The merged nets that a planner keeps from one plan to the next, one for each level, so that it
/// fetches only what is new; and with them its hulls, bitmaps and fine cells. Losing them costs
/// time alone.
public final class NetCache {
  /// Past this much growth, fetching afresh costs little more than fetching the difference.
  private static final double MAX_GROWTH = 1.25;

  /// Until then, new drops move the faces of a volume by too little to matter to a bound.
  private static final double MAX_OUTERMOST_GROWTH = 1.05;

  private static final long MAX_CELLS = 2L * NetQuery.MAX_CELLS;

  /// A net of exactly these versions.
  ///
  /// @param overflowedBudget a budget in which the next level is known not to fit, or 0
  record CachedNet(Net net, Coverage coverage, int[] cellsByLevel, int overflowedBudget) {
    CachedNet(Net net, Coverage coverage, int overflowedBudget) {
      this(net, coverage, net.cellsByLevel(), overflowedBudget);
    }

    /// The logarithm of the factor by which the last few levels each multiplied the cells.
    double growthPerLevel() {
      int axes = net.points().space().axes();
      return StrictMath.log((double) net.size() / cellsByLevel[Math.max(0, net.level() - axes)])
          / axes;
    }
  }

  /// With fewer drops than this in a cell, more drops would still occupy many more cells.
  private static final int MIN_DROPS_PER_CELL = 8;

  /// The nets are in no plan's share of the heap, so they may take only this fraction of it. That
  /// is twice the largest net of a plan that has all of it.
  private static final int HEAP_DIVISOR = 16;

  private final long heapBytes;
  private final NavigableMap<Integer, CachedNet> byLevel = new TreeMap<>();

  private final OccupancyCache occupancy = new OccupancyCache();

  /// The finest net from before a removal, until a search wants it [repaired][CutChange].
  private @Nullable CachedNet beforeRemoval;

  /// At most one: that of the scheduled question.
  private final Map<Scope, NetCache> ofScopes = new ConcurrentHashMap<>();

  private record Window(Scope scope, NetCache summaries) {}

  /// The window of dates that was asked about last. Only its own questions bring it up to date.
  private SoftReference<@Nullable Window> lastWindow = new SoftReference<>(null);

  /// A net is *stale* once the drops have grown by [#MAX_GROWTH]. These are the cell counts of the
  /// last such net, for each level that had [#MIN_DROPS_PER_CELL].
  private int[] staleCellsByLevel = {};

  private boolean countsAreOfMoreDrops;

  /// The outermost drops of a level's border cells, at exactly these versions.
  record Outermost(int level, Points drops, Coverage coverage) {}

  private volatile @Nullable Outermost outermost;

  private volatile @Nullable SoftReference<StopDemandFetcher.Kept> stopDemand;

  /// Whether the latest [PartitionSampling] of a net succeeded.
  private volatile boolean partitionsAlike;

  private final HullCache hulls = new HullCache();

  private final FineCellCache fineCells;

  /// By the name of an engine, how long its work on a final cut took the last time.
  private final Map<String, Double> finalSeconds = new ConcurrentHashMap<>();

  private int talliedSites;
  private double lastTallySeconds;

  /// The quicker of the last two, since one may have waited for a failed node.
  private double tallySeconds;

  /// An empty cache that is sized for this process.
  public NetCache() {
    this(Runtime.getRuntime().maxMemory());
  }

  public NetCache(long heapBytes) {
    this.heapBytes = heapBytes;
    this.fineCells = new FineCellCache(heapBytes);
  }

  /// From now on it also keeps the summaries of this scope.
  public void keepAlso(Scope scope) {
    ofScopes.keySet().retainAll(Set.of(scope));
    if (!scope.equals(Scope.EVERYTHING)) {
      ofScopes.computeIfAbsent(scope, _ -> new NetCache(heapBytes));
    }
  }

  /// The cache for only some of the drops. It is a new one unless that scope is [kept][#keepAlso],
  /// or has no area and is the last such to have had a window.
  public synchronized NetCache within(Scope scope) {
    if (ofScopes.containsKey(scope) || scope.hasArea() || !scope.window().filters()) {
      return ofScopes.getOrDefault(scope, new NetCache(heapBytes));
    }
    Window last = lastWindow.get();
    if (last == null || !last.scope().equals(scope)) {
      last = new Window(scope, new NetCache(heapBytes));
      last.summaries().rememberCellCountsOfMore(this);
      lastWindow = new SoftReference<>(last);
    }
    return last.summaries();
  }

  /// A new cache, with only the summaries of the cuts that pass a test.
  public synchronized NetCache retaining(Predicate<Coverage> wanted) {
    var copy = new NetCache(heapBytes);
    nets().stream().filter(cached -> wanted.test(cached.coverage())).forEach(copy::put);
    hulls.copyTo(copy.hulls, wanted);
    occupancy.copyTo(copy.occupancy, wanted);
    fineCells.copyTo(copy.fineCells, wanted);
    ofScopes.forEach((scope, cache) -> copy.ofScopes.put(scope, cache.retaining(wanted)));
    Window last = lastWindow.get();
    if (last != null) {
      copy.lastWindow =
          new SoftReference<>(new Window(last.scope(), last.summaries().retaining(wanted)));
    }
    copy.partitionsAlike = partitionsAlike;
    copy.rememberTally(talliedSites, tallySeconds);
    return copy;
  }

  /// How many of these it has: a fine net, hulls and a bitmap; and the same for a kept scope.
  public int kinds() {
    return (nets().stream().anyMatch(it -> it.net().size() > NetFetcher.COARSE_CELLS) ? 1 : 0)
        + (hulls.coverages().isEmpty() ? 0 : 1)
        + (occupancy.latestCoverages().isEmpty() ? 0 : 1)
        + ofScopes.values().stream().mapToInt(NetCache::kinds).sum();
  }

  /// Brings its summaries up to a complete cut, as far as a search would. One that a removal has
  /// left beyond repair is forgotten.
  ///
  /// @param planHeapBytes about the most that a plan's searches may take
  /// @return false if a partition did not answer, or the cut was cancelled
  public boolean bringUpTo(Cut cut, long planHeapBytes) {
    try {
      new NetFetcher(cut, this, NetQuery.MAX_CELLS).updateAll();
      hulls.updateAll(cut);
      new HoleFetcher(cut, this, planHeapBytes).updateAll();
    } catch (Cut.UnreachableException _) {
      return false;
    }
    // Most questions do without these, so a failure waits for the next update.
    var _ = cut.tryFetch(() -> false, fineCells::update);
    return ofScopes.entrySet().stream()
            .allMatch(kept -> kept.getValue().bringUpTo(cut.within(kept.getKey()), planHeapBytes))
        && !cut.isCancelled();
  }

  /// The remembered outermost drops of a level, if they are drops of a cut that has hardly grown.
  Optional<Points> outermost(Cut cut, int level) {
    return Optional.ofNullable(outermost)
        .filter(known ->
            known.level() == level
                && cut.coverage().drops() <= MAX_OUTERMOST_GROWTH * known.coverage().drops()
                && cut.descendsFrom(known.coverage()))
        .map(Outermost::drops);
  }

  Optional<StopDemandFetcher.Kept> stopDemand() {
    return Optional.ofNullable(stopDemand).map(SoftReference::get);
  }

  void put(StopDemandFetcher.Kept kept) {
    stopDemand = new SoftReference<>(kept);
  }

  void put(Outermost found) {
    outermost = found;
  }

  /// Notes how long a counting audit of the same drops took.
  public synchronized void rememberTally(int sites, double seconds) {
    tallySeconds = sites == talliedSites ? Math.min(seconds, lastTallySeconds) : seconds;
    lastTallySeconds = seconds;
    talliedSites = sites;
  }

  /// How long a counting audit should take, if the last had within four times as many sites. Its
  /// work follows the length of the borders between them.
  public synchronized OptionalDouble tallySeconds(int sites) {
    return sites <= 4 * talliedSites && talliedSites <= 4 * sites && talliedSites > 0
        ? OptionalDouble.of(tallySeconds * Math.sqrt((double) sites / talliedSites))
        : OptionalDouble.empty();
  }

  public void rememberFinalSeconds(String engine, double seconds) {
    finalSeconds.put(engine, seconds);
  }

  public Optional<Double> finalSeconds(String engine) {
    return Optional.ofNullable(finalSeconds.get(engine));
  }

  public FineCellCache fineCells() {
    return fineCells;
  }

  HullCache hulls() {
    return hulls;
  }

  /// The bitmaps of the same drops.
  OccupancyCache occupancy() {
    return occupancy;
  }

  /// The nets whose drops are all in a cut, and are most of it.
  NavigableMap<Integer, CachedNet> usableFor(Cut cut) {
    NavigableMap<Integer, CachedNet> usable = notAheadOf(cut.coverage());
    // One query also answers for the other summaries, which saves each of them a round trip.
    List<Coverage> ancestors =
        cut.ancestors(
            Stream.of(
                    usable.values().stream().map(CachedNet::coverage).toList(),
                    hulls.coverages(),
                    occupancy.latestCoverages())
                .flatMap(List::stream)
                .toList());
    List<CachedNet> lost =
        usable.values().stream().filter(cached -> !ancestors.contains(cached.coverage())).toList();
    usable.values().removeAll(lost);
    remove(lost);
    return usable;
  }

  private synchronized NavigableMap<Integer, CachedNet> notAheadOf(Coverage cut) {
    for (CachedNet cached : nets()) {
      if (MAX_GROWTH * cached.coverage().drops() < cut.drops()) {
        byLevel.remove(cached.net().level());
        rememberCellCounts(cached);
      }
    }
    var usable = new TreeMap<>(byLevel);
    usable.values().removeIf(cached -> !cut.isNotBehind(cached.coverage()));
    return usable;
  }

  private synchronized void remove(List<CachedNet> lost) {
    byLevel.values().removeAll(lost);
    // A coarse net is fetched sooner than it is repaired.
    if (!lost.isEmpty()
        && lost.getLast().net().size() > NetFetcher.COARSE_CELLS
        && !lost.getLast().net().exhaustive()) {
      beforeRemoval = lost.getLast();
    }
  }

  /// The cells of the net that awaits its repair; 0 if none does.
  synchronized int cellsBeforeRemoval() {
    return beforeRemoval == null ? 0 : beforeRemoval.net().size();
  }

  synchronized Optional<CachedNet> beforeRemoval() {
    return Optional.ofNullable(beforeRemoval);
  }

  synchronized void forgetBeforeRemoval() {
    beforeRemoval = null;
  }

  /// Learns the scale of the drops from another cache's nets, without keeping them.
  public void rememberCellCountsOf(NetCache other) {
    other.nets().forEach(this::rememberCellCounts);
    partitionsAlike = other.partitionsAlike;
  }

  /// The same from a cache of more drops, which occupy every cell that these do.
  private synchronized void rememberCellCountsOfMore(NetCache other) {
    rememberCellCountsOf(other);
    countsAreOfMoreDrops = true;
  }

  void rememberSampling(boolean succeeded) {
    partitionsAlike = succeeded;
  }

  private synchronized List<CachedNet> nets() {
    return List.copyOf(byLevel.values());
  }

  private synchronized void rememberCellCounts(CachedNet cached) {
    staleCellsByLevel =
        Arrays.stream(cached.cellsByLevel(), 0, cached.net().level() + 1)
            .takeWhile(cells -> cells <= cached.coverage().drops() / MIN_DROPS_PER_CELL)
            .toArray();
  }

  /// The finest level at which a stale net left a third of a budget for cells that have been
  /// occupied since. More drops seldom change the level, so this saves the round trips that find
  /// it.
  ///
  /// Empty where partitions are alike: those trips cost less than asking them all for every cell.
  synchronized OptionalInt likelyLevel(int budget) {
    if (partitionsAlike) {
      return OptionalInt.empty();
    }
    int most = countsAreOfMoreDrops ? budget : budget - budget / 3;
    return IntStream.range(0, staleCellsByLevel.length)
        .filter(level -> staleCellsByLevel[level] > 1 && staleCellsByLevel[level] <= most)
        .max();
  }

  synchronized void put(CachedNet cached) {
    byLevel.merge(
        cached.net().level(),
        cached,
        (old, newer) -> newer.coverage().drops() >= old.coverage().drops() ? newer : old);
    // A coarse net can be made again from a finer one.
    long maxCoordinates = heapBytes / HEAP_DIVISOR / Double.BYTES;
    long maxCells = Math.min(MAX_CELLS, maxCoordinates / cached.net().points().space().axes());
    while (byLevel.size() > 1 && cells() > maxCells) {
      byLevel.pollFirstEntry();
    }
  }

  synchronized long cells() {
    return byLevel.values().stream().mapToLong(kept -> kept.net().size()).sum();
  }
}
