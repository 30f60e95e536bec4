package depot.cut;

import static java.util.Objects.requireNonNull;

import depot.coreset.Net;
import depot.cut.NetCache.CachedNet;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.query.NetQuery;
import depot.query.OutermostDropsQuery;
import depot.search.HullSource;
import depot.search.NetSource;
import depot.search.NetSource.Coreset;
import depot.spatial.NestedGrid;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/// The merged nets of one cut, coarse first and finer on demand.
///
/// Asked only for a budget, each regional partition would fill all of it at its own far finer
/// scale. So the level is agreed first: a tiny net shows how fast cells multiply from level to
/// level, and each fetch goes only as deep as that predicts the budget to reach.
///
/// A cached net follows the data in two ways. Its coarse levels are brought up to date for every
/// cut, which is cheap and finds every new place. Its fine levels take in the coarse cells that
/// they lack, and are themselves brought up to date only once enough drops have arrived.
public final class NetFetcher implements NetSource {
  private static final int FIRST_NET_CELLS = 256;

  /// The most that any node but the planner holds of a net at once: 4 MB on a map.
  private static final int SLICE_CELLS = 1 << 18;

  /// The levels of at most this many cells are brought up to date for every cut.
  static final int COARSE_CELLS = 1 << 17;

  /// A fine level that lacks less than this share of the drops is not brought up to date. Those
  /// drops lie in coarse cells that it does occupy, and audits find the few that matter.
  private static final double NEGLIGIBLE_GROWTH = 1e-3;

  /// A search accepts a net that fills this share of its budget.
  private static final double SUFFICIENT_BUDGET_SHARE = 0.4;

  private final Cut cut;
  private final Space space;
  private final NetCache cache;
  private final int maxCells;
  private final double toleratedGrowth;
  private final int updatedCells;
  private final NavigableMap<Integer, CachedNet> nets;
  private final Map<Integer, Net> served = new ConcurrentHashMap<>();
  private final ReentrantLock refineLock = new ReentrantLock();

  /// With nothing cached and every partition asked, so that every sample's error holds for all of
  /// the cut.
  public NetFetcher(Cut cut) {
    this(cut, new NetCache(), NetQuery.MAX_CELLS, 0, 0, Map.of());
  }

  /// For searches, to which a net is a hint.
  public NetFetcher(Cut cut, NetCache cache, int maxCells) {
    this(cut, cache, maxCells, NEGLIGIBLE_GROWTH, COARSE_CELLS, cache.usableFor(cut));
  }

  /// @param updatedCells the levels of at most this many cells tolerate no growth
  private NetFetcher(
      Cut cut,
      NetCache cache,
      int maxCells,
      double toleratedGrowth,
      int updatedCells,
      Map<Integer, CachedNet> nets) {
    this.cut = cut;
    this.toleratedGrowth = toleratedGrowth;
    this.updatedCells = updatedCells;
    this.space = cut.drops().space();
    this.cache = cache;
    this.maxCells = maxCells;
    this.nets = new ConcurrentSkipListMap<>(nets);
  }

  /// For a brief search: only the coarse levels are brought up to date. Finding even a day's new
  /// cells at a fine level takes a long walk of every partition.
  public static NetFetcher updatingCoarseLevels(Cut cut, NetCache cache, int maxCells) {
    return new NetFetcher(
        cut, cache, maxCells, Double.POSITIVE_INFINITY, COARSE_CELLS, cache.usableFor(cut));
  }

  /// For a plan that has no time to wait: a cached net serves as it is, whatever it lacks.
  public static NetFetcher fromCache(Cut cut, NetCache cache, int maxCells) {
    return new NetFetcher(cut, cache, maxCells, Double.POSITIVE_INFINITY, 0, cache.usableFor(cut));
  }

  /// The same nets, but none that is finer than the coarse and the cached ones.
  public NetFetcher noFinerThanCached() {
    int cells = Math.max(COARSE_CELLS, nets.isEmpty() ? 0 : finest().net().size());
    return new NetFetcher(
        cut, cache, Math.min(maxCells, cells), toleratedGrowth, updatedCells, nets);
  }

  @Override
  public Coreset fetch(double error, int budget) {
    int cells = Math.clamp(budget, 1, maxCells);
    int wanted = NestedGrid.levelFor(space, error);
    if (nets.isEmpty() || levelsToGo(wanted, cells) > 0) {
      refine(wanted, cells);
    }
    int level = Math.min(wanted, finestLevelWith(cells));
    Net net = withNewPlaces(served.computeIfAbsent(level, this::upToDate));
    net = net.size() <= cells ? net : net.coarsened(level, cells);
    return new Coreset(net.points(), net.error());
  }

  @Override
  public Optional<Points> fetchOnce(int budget, BooleanSupplier abandoned) {
    return cut.tryFetch(
        abandoned,
        from ->
            new NetFetcher(from, new NetCache(), budget, toleratedGrowth, updatedCells, nets)
                .fetch(0, budget)
                .points());
  }

  @Override
  public int cachedCells() {
    return Math.max(cache.cellsBeforeRemoval(), nets.isEmpty() ? 0 : finest().net().size());
  }

  @Override
  public HullSource hulls() {
    return cache
        .hulls()
        .sourceFor(
            cut,
            maxCells,
            () ->
                (updatedCells == 0 ? updatingCoarseLevels(cut, cache, maxCells) : this)
                    .coarseNet());
  }

  /// The finest coarse level that is at hand.
  private Points coarseNet() {
    return fetch(0, Math.clamp(cachedCells(), FIRST_NET_CELLS, COARSE_CELLS)).points();
  }

  private int finestLevelWith(int cells) {
    CachedNet finest = finest();
    int level = finest.net().level();
    while (finest.cellsByLevel()[level] > cells) {
      level--;
    }
    return level;
  }

  /// Adds the coarse cells that a fine net lacks. The result is not cached, since it holds drops
  /// that are newer than the cached net's coverage.
  private Net withNewPlaces(Net net) {
    CachedNet cached = requireNonNull(nets.ceilingEntry(net.level())).getValue();
    if (updatedCells == 0 || cached.coverage().drops() == cut.coverage().drops()) {
      return net;
    }
    int coarseLevel = Math.min(net.level(), finestLevelWith(updatedCells));
    return net.including(served.computeIfAbsent(coarseLevel, this::upToDate));
  }

  @Override
  public Points outermost(Coreset net) {
    if (net.error() == 0) {
      return Points.of(space);
    }
    int level = NestedGrid.levelFor(space, net.error());
    return cache.outermost(cut, level).orElseGet(() -> fetchOutermost(net.points(), level));
  }

  private Points fetchOutermost(Points net, int level) {
    var query = OutermostDropsQuery.ofBorder(net, level);
    if (query.formatLevel() > cut.drops().formatLevel()) {
      return Points.of(space);
    }
    Points found = query.sites().isEmpty() ? query.sites() : cut.ask(query).drops(space);
    cache.put(new NetCache.Outermost(level, found, cut.coverage()));
    return found;
  }

  private Net upToDate(int level) {
    CachedNet source = requireNonNull(nets.ceilingEntry(level)).getValue();
    Net net =
        source.net().level() == level
            ? source.net()
            : source.net().coarsened(level, NetQuery.MAX_CELLS);
    Coverage coverage = source.coverage();
    double tolerated =
        net.exhaustive() || net.size() <= updatedCells ? 0 : toleratedGrowth * coverage.drops();
    if (cut.coverage().drops() - coverage.drops() > tolerated) {
      net = withGrowthSince(coverage, net);
      coverage = cut.coverage();
    }
    if (source.net().level() != level || !coverage.entries().equals(source.coverage().entries())) {
      keep(new CachedNet(net, coverage, 0));
    }
    return net;
  }

  private Net withGrowthSince(Coverage known, Net net) {
    var growth =
        new SlicedNetFetcher(
            cut.changedSince(known), SLICE_CELLS, net.level(), NetQuery.MAX_CELLS, known);
    return net.merge(growth.fetch(net.points(), net.size()), NetQuery.MAX_CELLS);
  }

  /// Brings every cached level up to the cut, however little it lacks.
  void updateAll() {
    repairAfterRemoval();
    if (nets.isEmpty() || nets.values().stream().allMatch(this::isOfCut)) {
      return;
    }
    CachedNet finest = finest();
    Net net = isOfCut(finest) ? finest.net() : withGrowthSince(finest.coverage(), finest.net());
    for (CachedNet old : List.copyOf(nets.descendingMap().values())) {
      net = net.coarsened(old.net().level(), NetQuery.MAX_CELLS);
      keep(new CachedNet(net, cut.coverage(), old.overflowedBudget()));
    }
  }

  private boolean isOfCut(CachedNet cached) {
    return cached.coverage().entries().equals(cut.coverage().entries());
  }

  private void repairAfterRemoval() {
    CachedNet old = cache.beforeRemoval().orElse(null);
    if (old == null) {
      return;
    }
    CutChange.between(old.coverage(), cut)
        .flatMap(
            change -> change.repair(old.net()).map(net -> withGrowthSince(change.untouched(), net)))
        .ifPresent(net -> keep(new CachedNet(net, cut.coverage(), old.overflowedBudget())));
    if (!cut.isCancelled()) {
      cache.forgetBeforeRemoval();
    }
  }

  private void refine(int wanted, int budget) {
    refineLock.lock();
    try {
      if (budget > COARSE_CELLS) {
        repairAfterRemoval();
      }
      if (nets.isEmpty()) {
        fetchFirst(wanted, Math.min(budget, SLICE_CELLS));
      }
      // Growth can stall and then resume, so the longest stride starts short and doubles.
      for (int stride = 12; levelsToGo(wanted, budget) > 0; stride *= 2) {
        CachedNet guide = finest();
        int level = guide.net().level() + Math.min(stride, levelsToGo(wanted, budget));
        Net net = finerThan(guide, level, budget);
        keep(net, level, budget);
        if (net.level() < level) {
          return;
        }
      }
    } finally {
      refineLock.unlock();
    }
  }

  private void fetchFirst(int wanted, int budget) {
    OptionalInt likely = cache.likelyLevel(budget);
    int level = likely.isPresent() ? Math.min(likely.getAsInt(), wanted) : NestedGrid.FINEST;
    int cells = likely.isPresent() ? budget : FIRST_NET_CELLS;
    keep(fetch(cut, level, cells, Points.of(space), 0), level, cells);
  }

  private Net finerThan(CachedNet guide, int level, int budget) {
    Net coarse = guide.net();
    double expected =
        coarse.size() * StrictMath.exp((level - coarse.level()) * guide.growthPerLevel());
    Function<Cut, Net> fetch = from -> fetch(from, level, budget, coarse.points(), expected);
    if (toleratedGrowth == 0) {
      return fetch.apply(cut);
    }
    Optional<Net> sampled = PartitionSampling.net(cut, guide, expected, fetch);
    cache.rememberSampling(sampled.isPresent());
    return sampled.orElseGet(() -> fetch.apply(cut));
  }

  private static Net fetch(Cut from, int level, int budget, Points guide, double expectedCells) {
    return new SlicedNetFetcher(from, SLICE_CELLS, level, budget, Coverage.NONE)
        .fetch(guide, expectedCells);
  }

  private void keep(Net net, int askedLevel, int budget) {
    keep(new CachedNet(net, cut.coverage(), net.level() < askedLevel ? budget : 0));
  }

  private void keep(CachedNet net) {
    nets.put(net.net().level(), net);
    cache.put(net);
  }

  private CachedNet finest() {
    return nets.lastEntry().getValue();
  }

  /// How many more levels are wanted and are expected to fit, at the latest rate of growth.
  private int levelsToGo(int wanted, int budget) {
    CachedNet finest = finest();
    Net net = finest.net();
    // For the last level or two, a second round trip would cost more than the first.
    boolean sufficient = toleratedGrowth > 0 && SUFFICIENT_BUDGET_SHARE * budget <= net.size();
    if (sufficient
        || net.exhaustive()
        || net.size() >= budget
        || finest.overflowedBudget() >= budget) {
      return 0;
    }
    return (int)
        Math.min(
            wanted - net.level(),
            StrictMath.log((double) budget / net.size()) / finest.growthPerLevel());
  }
}
