package depot.cut;

import static java.util.Objects.requireNonNull;

import depot.coreset.Net;
import depot.cut.NetCache.Known;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.query.NetQuery;
import depot.search.NetSource;
import depot.spatial.NestedGrid;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/// The merged nets of one cut, coarse first and finer on demand.
///
/// Asked only for a budget, each regional partition would fill all of it at its own far finer
/// scale. So the level is agreed first: a tiny net shows how fast cells multiply from level to
/// level, and each fetch goes only as deep as that predicts the budget to reach.
public final class NetFetcher implements NetSource {
  private static final int FIRST_CELLS = 256;

  /// The most that any node but the planner holds of a net at once: 4 MB on a map.
  private static final int SLICE_CELLS = 1 << 18;

  /// A remembered net that lacks less than this share of the drops serves as it is. The few that it
  /// misses and that matter are found by audits.
  private static final double NEGLIGIBLE_GROWTH = 1e-3;

  /// A search makes do with a net that fills this share of its budget.
  private static final double AMPLE_SHARE = 0.4;

  private final Cut cut;
  private final Space space;
  private final NetCache memory;
  private final int mostCells;
  private final double toleratedGrowth;
  private final NavigableMap<Integer, Known> known;
  private final Map<Integer, Net> served = new ConcurrentHashMap<>();
  private final ReentrantLock deepening = new ReentrantLock();

  /// With nothing remembered and every partition asked, so that every sample's error holds for all
  /// of the cut.
  public NetFetcher(Cut cut) {
    this(cut, new NetCache(), NetQuery.MAX_CELLS, 0, Map.of());
  }

  /// For searches, to which a net is a hint.
  public NetFetcher(Cut cut, NetCache memory, int mostCells) {
    this(cut, memory, mostCells, NEGLIGIBLE_GROWTH, memory.within(cut));
  }

  private NetFetcher(
      Cut cut, NetCache memory, int mostCells, double toleratedGrowth, Map<Integer, Known> known) {
    this.cut = cut;
    this.toleratedGrowth = toleratedGrowth;
    this.space = cut.drops().space();
    this.memory = memory;
    this.mostCells = mostCells;
    this.known = new ConcurrentSkipListMap<>(known);
  }

  /// For a search that has no time to wait: what is remembered serves as it is, whatever it lacks.
  /// Finding even a day's new cells takes a walk of every partition.
  public static NetFetcher asRemembered(Cut cut, NetCache memory, int mostCells) {
    return new NetFetcher(cut, memory, mostCells, Double.POSITIVE_INFINITY, memory.within(cut));
  }

  @Override
  public Coreset fetch(double error, int budget) {
    int cells = Math.clamp(budget, 1, mostCells);
    int wanted = NestedGrid.levelFor(space, error);
    if (known.isEmpty() || levelsToGo(wanted, cells) > 0) {
      deepen(wanted, cells);
    }
    Known finest = finest();
    int level = Math.min(wanted, finest.net().level());
    while (finest.cellsByLevel()[level] > cells) {
      level--;
    }
    Net net = served.computeIfAbsent(level, this::upToDate);
    net = net.size() <= cells ? net : net.coarsened(level, cells);
    return new Coreset(net.points(), net.error());
  }

  @Override
  public int cachedCells() {
    return known.isEmpty() ? 0 : finest().net().size();
  }

  private Net upToDate(int level) {
    Known source = requireNonNull(known.ceilingEntry(level)).getValue();
    Net net =
        source.net().level() == level
            ? source.net()
            : source.net().coarsened(level, NetQuery.MAX_CELLS);
    Coverage coverage = source.coverage();
    double tolerated = net.exhaustive() ? 0 : toleratedGrowth * coverage.drops();
    if (cut.coverage().drops() - coverage.drops() > tolerated) {
      var growth = new SlicedNetFetcher(cut, SLICE_CELLS, level, NetQuery.MAX_CELLS, coverage);
      net = net.merge(growth.fetch(net.points(), net.size()), NetQuery.MAX_CELLS);
      coverage = cut.coverage();
    }
    if (source.net().level() != level || !coverage.entries().equals(source.coverage().entries())) {
      keep(new Known(net, coverage, 0));
    }
    return net;
  }

  private void deepen(int wanted, int budget) {
    deepening.lock();
    try {
      if (known.isEmpty()) {
        fetchFirst(wanted, Math.min(budget, SLICE_CELLS));
      }
      // Growth can stall and then resume, so the longest stride starts short and doubles.
      for (int stride = 12; levelsToGo(wanted, budget) > 0; stride *= 2) {
        Known guide = finest();
        int level = guide.net().level() + Math.min(stride, levelsToGo(wanted, budget));
        Net net = finerThan(guide, level, budget);
        keep(net, level, budget);
        if (net.level() < level) {
          return;
        }
      }
    } finally {
      deepening.unlock();
    }
  }

  private void fetchFirst(int wanted, int budget) {
    OptionalInt likely = memory.likelyLevel(budget);
    int level = likely.isPresent() ? Math.min(likely.getAsInt(), wanted) : NestedGrid.FINEST;
    int cells = likely.isPresent() ? budget : FIRST_CELLS;
    keep(fetch(cut, level, cells, Points.of(space), 0), level, cells);
  }

  private Net finerThan(Known guide, int level, int budget) {
    Net coarse = guide.net();
    double expected =
        coarse.size() * StrictMath.exp((level - coarse.level()) * guide.growthPerLevel());
    Function<Cut, Net> fetch = from -> fetch(from, level, budget, coarse.points(), expected);
    return toleratedGrowth == 0
        ? fetch.apply(cut)
        : PartitionSampling.net(cut, guide, expected, fetch).orElseGet(() -> fetch.apply(cut));
  }

  private static Net fetch(Cut from, int level, int budget, Points guide, double expectedCells) {
    return new SlicedNetFetcher(from, SLICE_CELLS, level, budget, Coverage.NONE)
        .fetch(guide, expectedCells);
  }

  private void keep(Net net, int askedLevel, int budget) {
    keep(new Known(net, cut.coverage(), net.level() < askedLevel ? budget : 0));
  }

  private void keep(Known net) {
    known.put(net.net().level(), net);
    memory.keep(net);
  }

  private Known finest() {
    return known.lastEntry().getValue();
  }

  /// How many more levels are wanted and are expected to fit, at the latest rate of growth.
  private int levelsToGo(int wanted, int budget) {
    Known finest = finest();
    Net net = finest.net();
    // For the last level or two, a second trip would cost more than the first.
    boolean ample = toleratedGrowth > 0 && AMPLE_SHARE * budget <= net.size();
    if (ample || net.exhaustive() || net.size() >= budget || finest.overflows() >= budget) {
      return 0;
    }
    return (int)
        Math.min(
            wanted - net.level(),
            StrictMath.log((double) budget / net.size()) / finest.growthPerLevel());
  }
}
