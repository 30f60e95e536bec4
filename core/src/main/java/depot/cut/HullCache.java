package depot.cut;

import depot.coreset.HullExtractor;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.HullQuery;
import depot.search.HullSource;
import depot.search.HullSource.HullSummary;
import depot.spatial.CellHulls;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntBinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/// Fetches the [CellHulls] of a cut, and keeps them from one plan to the next. A later cut is asked
/// only about the segments that have newer drops. Hulls are hints: losing them costs time alone.
public final class HullCache {
  /// The side of a new grid's cells is between this share of the radius and half of that. A grid
  /// twice as coarse or as fine gave radii 0.2% longer: see journal/decisions/hull-annealing.md.
  private static final double MAX_SIDE_RADII = 1 / 3.5;

  private static final double MAX_COARSE_SIDE_RADII = 1 / 2.2;

  /// A remembered grid serves while its exponent is no further than this outside that range.
  private static final double EXPONENT_TOLERANCE = 0.2;

  /// A search that cannot wait for a fetch takes any remembered grid in this range.
  private static final double MIN_USABLE_SIDE_RADII = 1 / 16.0;

  private static final double MAX_USABLE_SIDE_RADII = 0.75;

  /// Nor may the drops have grown by more than this since, as at the end of a backfill.
  private static final double MAX_USABLE_GROWTH = 1.25;

  /// With fewer drops for each depot, few cells can be full.
  private static final int MIN_DROPS_PER_DEPOT = 1_000;

  /// The sample covers the area of about this many depots, and at least one slice.
  private static final int SAMPLED_DEPOTS = 50;

  /// A grid that is expected to have more cells gives way to a coarser one: about 30 MB.
  private static final int MAX_CELLS = 1 << 20;

  /// Annealing needs under a quarter of the memory for a cell that a search on a net does.
  private static final int CELLS_PER_NET_CELL = 4;

  private static final int CELLS_PER_QUERY = HullQuery.MAX_CELLS / 3;
  private static final int CONCURRENT_QUERIES = 8;
  private static final int MAX_GRIDS = 3;

  /// The hulls of exactly these versions.
  private record Remembered(CellHulls hulls, Coverage coverage) {}

  /// A grid whose sample was too sparse is not sampled again until the drops have grown by this.
  private static final double GROWTH_TO_SAMPLE_AGAIN = 1.1;

  private final SequencedMap<Integer, Remembered> byExponent = new LinkedHashMap<>();

  private record Sample(long drops, double fullShare) {}

  /// By exponent, the last sample that was too sparse, or overflowed.
  private final Map<Integer, Sample> sparseSamples = new ConcurrentHashMap<>();

  /// @param maxNetCells the largest net for which the plan has memory
  /// @param guide gives a coarse net of the cut, for the places that a [PartitionSampling] misses
  public HullSource sourceFor(Cut cut, int maxNetCells, Supplier<Points> guide) {
    int maxCells = (int) Math.min(MAX_CELLS, (long) CELLS_PER_NET_CELL * maxNetCells);
    return new Source(cut, maxCells, guide);
  }

  /// That of a new grid, for a search that is not brief.
  public static int exponentFor(Space space, double radius) {
    return (int) Math.floor(log2(MAX_SIDE_RADII * inUnits(space, radius)));
  }

  private static double inUnits(Space space, double length) {
    return space == Space.GEO ? length / Sphere.METRES_PER_DEGREE : length;
  }

  private final class Source implements HullSource {
    private final Cut cut;
    private final int maxCells;
    private final Supplier<Points> guide;

    Source(Cut cut, int maxCells, Supplier<Points> guide) {
      this.guide = guide;
      this.cut = cut;
      this.maxCells = maxCells;
    }

    @Override
    public Optional<HullSummary> fetch(
        double radius, int depots, double minFullShare, boolean coarse) {
      double units = inUnits(cut.drops().space(), radius);
      double minExponent = log2(MAX_SIDE_RADII * units) - 1;
      double maxExponent = log2((coarse ? MAX_COARSE_SIDE_RADII : MAX_SIDE_RADII) * units);
      if (cut.coverage().drops() < (long) MIN_DROPS_PER_DEPOT * depots
          || !(minExponent > HullQuery.MIN_EXPONENT && maxExponent < HullQuery.MAX_EXPONENT)) {
        return Optional.empty();
      }
      int exponent =
          rememberedBetween(minExponent, maxExponent).orElse((int) Math.floor(maxExponent));
      CellHulls hulls =
          grid(exponent)
              .flatMap(known -> movedTo(cut, exponent, known))
              .orElseGet(() -> fetchIfDense(exponent, depots, minFullShare));
      keep(exponent, new Remembered(hulls, cut.coverage()));
      if (hulls.overflows() && !coarse) {
        return fetch(radius, depots, minFullShare, true);
      }
      return hulls.size() == 0 || hulls.fullShare() < minFullShare
          ? Optional.empty()
          : Optional.of(new HullSummary(exponent, hulls));
    }

    @Override
    public Optional<HullSummary> remembered(double radius, double minFullShare) {
      double units = inUnits(cut.drops().space(), radius);
      return grids().entrySet().stream()
          .filter(grid ->
              grid.getKey() >= log2(MIN_USABLE_SIDE_RADII * units)
                  && grid.getKey() <= log2(MAX_USABLE_SIDE_RADII * units)
                  && grid.getValue().hulls().fullShare() >= minFullShare
                  && cut.coverage().drops()
                      <= MAX_USABLE_GROWTH * grid.getValue().coverage().drops()
                  && cut.descendsFrom(grid.getValue().coverage()))
          .min(
              Comparator.comparingDouble(
                  grid -> Math.abs(grid.getKey() - log2(MAX_SIDE_RADII * units / 2))))
          .map(grid -> new HullSummary(grid.getKey(), grid.getValue().hulls()));
    }

    @Override
    public Optional<Points> lacking(HullSummary summary) {
      if (grid(summary.exponent())
          .filter(known ->
              known.coverage().drops() == cut.coverage().drops()
                  && known.hulls().equals(summary.hulls()))
          .isPresent()) {
        return Optional.empty();
      }
      Points net = guide.get();
      IntBinaryOperator index =
          (drop, axis) ->
              (int) Math.floor(Math.scalb(net.coordinate(drop, axis), -summary.exponent()));
      return Optional.of(
          net.select(
              IntStream.range(0, net.size())
                  .filter(drop ->
                      !summary
                          .hulls()
                          .hasCell(index.applyAsInt(drop, 1), index.applyAsInt(drop, 0)))
                  .toArray()));
    }

    @Override
    public boolean isCached(double minFullShare) {
      return grids().values().stream().anyMatch(grid -> grid.hulls().fullShare() >= minFullShare);
    }

    /// Starts with a sample. No cells if it is too sparse, and an overflow if it has too many.
    private CellHulls fetchIfDense(int exponent, int depots, double minFullShare) {
      long drops = cut.coverage().drops();
      Sample last = sparseSamples.get(exponent);
      if (last != null
          && last.fullShare() < minFullShare
          && drops < GROWTH_TO_SAMPLE_AGAIN * last.drops()) {
        return CellHulls.EMPTY;
      }
      int sampled = Math.min(Long.SIZE, Math.ceilDiv(Long.SIZE * SAMPLED_DEPOTS, depots));
      CellHulls sample = ask(cut, exponent, slices(0, sampled), Coverage.NONE);
      if (sample.size() == 0 && !sample.overflows() && sampled < Long.SIZE) {
        // A small area may lie in the other slices alone.
        return fetchIfDense(exponent, SAMPLED_DEPOTS, minFullShare);
      }
      if (sample.fullShare() < minFullShare) {
        sparseSamples.put(exponent, new Sample(drops, sample.fullShare()));
        return CellHulls.EMPTY;
      }
      long expectedCells = (long) sample.size() * Long.SIZE / sampled;
      if (expectedCells > maxCells) {
        return CellHulls.OVERFLOW;
      }
      Optional<Cut> few =
          PartitionSampling.forHulls(
              cut,
              sample,
              expectedCells,
              from -> ask(from, exponent, slices(0, sampled), Coverage.NONE));
      CellHulls rest = askInParts(few.orElse(cut), exponent, sampled, expectedCells, Coverage.NONE);
      CellHulls missed =
          few.isEmpty()
              ? CellHulls.EMPTY
              : HullExtractor.of(
                  Segment.of(guide.get()), exponent, HullExtractor.ALL_SLICES, MAX_CELLS);
      return sample.merge(rest, 2 * MAX_CELLS).merge(missed, 2 * MAX_CELLS);
    }
  }

  /// Brings every grid up to a cut, or forgets it.
  void updateAll(Cut cut) {
    grids()
        .forEach((exponent, known) -> {
          CellHulls hulls = movedTo(cut, exponent, known).orElse(CellHulls.EMPTY);
          if (!cut.isCancelled()) {
            keep(exponent, new Remembered(hulls, cut.coverage()));
          }
        });
  }

  void copyTo(HullCache other, Predicate<Coverage> wanted) {
    grids()
        .forEach((exponent, known) -> {
          if (wanted.test(known.coverage())) {
            other.keep(exponent, known);
          }
        });
  }

  private synchronized SequencedMap<Integer, Remembered> grids() {
    return new LinkedHashMap<>(byExponent);
  }

  private static Optional<CellHulls> movedTo(Cut cut, int exponent, Remembered known) {
    if (cut.descendsFrom(known.coverage())) {
      return Optional.of(updated(cut, exponent, known));
    }
    return CutChange.between(known.coverage(), cut)
        .flatMap(change ->
            change
                .repair(known.hulls(), exponent)
                .map(left -> updated(cut, exponent, new Remembered(left, change.untouched()))));
  }

  private static CellHulls updated(Cut cut, int exponent, Remembered known) {
    Cut changed = cut.changedSince(known.coverage());
    if (changed.coverage().entries().isEmpty()) {
      return known.hulls();
    }
    CellHulls growth = ask(changed, exponent, HullExtractor.ALL_SLICES, known.coverage());
    if (growth.overflows()) {
      // Compaction may have merged a new drop into a segment with all the old ones.
      growth = askInParts(changed, exponent, 0, known.hulls().size(), known.coverage());
    }
    return known.hulls().merge(growth, 2 * MAX_CELLS);
  }

  /// Asks for the slices from `first` on, in parts that each fit in a message.
  private static CellHulls askInParts(
      Cut cut, int exponent, int first, long expectedCells, Coverage known) {
    int step = Math.clamp((long) Long.SIZE * CELLS_PER_QUERY / (expectedCells + 1), 1, Long.SIZE);
    List<CellHulls> parts =
        IntStream.iterate(first, from -> from < Long.SIZE, from -> from + step)
            .mapToObj(from -> slices(from, Math.min(Long.SIZE, from + step)))
            .gather(Gatherers.mapConcurrent(CONCURRENT_QUERIES, s -> ask(cut, exponent, s, known)))
            .toList();
    return parts.stream().reduce(CellHulls.EMPTY, (all, part) -> all.merge(part, 2 * MAX_CELLS));
  }

  private static CellHulls ask(Cut cut, int exponent, long slices, Coverage known) {
    return cut.ask(new HullQuery(cut.drops().space(), exponent, slices, known));
  }

  private static long slices(int from, int to) {
    return HullExtractor.ALL_SLICES >>> (Long.SIZE - (to - from)) << from;
  }

  private static double log2(double value) {
    return StrictMath.log(value) / StrictMath.log(2);
  }

  private synchronized Optional<Integer> rememberedBetween(double min, double max) {
    return byExponent.reversed().keySet().stream()
        .filter(known -> known > min - EXPONENT_TOLERANCE && known < max + EXPONENT_TOLERANCE)
        .findFirst();
  }

  synchronized List<Coverage> coverages() {
    return byExponent.values().stream().map(Remembered::coverage).toList();
  }

  private synchronized Optional<Remembered> grid(int exponent) {
    return Optional.ofNullable(byExponent.get(exponent));
  }

  private synchronized void keep(int exponent, Remembered grid) {
    byExponent.remove(exponent);
    if (grid.hulls().size() > 0) {
      byExponent.putLast(exponent, grid);
    }
    if (byExponent.size() > MAX_GRIDS) {
      byExponent.pollFirstEntry();
    }
  }
}
