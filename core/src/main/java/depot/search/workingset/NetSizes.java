package depot.search.workingset;

import depot.geometry.Points;
import depot.search.NetSource;
import depot.search.schedule.Scheduler;
import java.util.Optional;

/// How many cells each user of a net asks for. The [NetSource] may give fewer, to fit the memory.
public final class NetSizes {
  /// For a greedy cover at a given radius, whose number of sites is not yet known.
  public static final int FOR_GREEDY_COVER = 1 << 18;

  /// Limits on the nets of greedy methods.
  private static final int MIN_GREEDY_CELLS = 1 << 14;

  private static final int MAX_GREEDY_CELLS = 1 << 20;

  /// With this many, one audit is enough to confirm 2+ε on a map, at the usual ε.
  private static final long COARSE_CELLS_PER_DEPOT = 64;

  private static final long PACKING_CELLS_PER_SITE = 512;

  // The search for sites.

  /// However few the sites, a net of this size is cheap and saves audits.
  private static final int MIN_FINE_CELLS = 200_000;

  private static final int FINE_CELLS_PER_DEPOT = 2_000;

  /// A warm start does little work, all of it at a fine scale. It takes this many times the
  /// affordable cells, if they are cached.
  private static final int WARM_CELLS_RATIO = 8;

  /// A net that is not cached has at most this many times the cells of the one before. Its cost
  /// depends on the links and on how partitions overlap, and only a fetch measures that.
  private static final int MAX_GROWTH = 8;

  /// A net with less than this many times the cells of the one before is not worth indexing.
  private static final double MIN_GROWTH = 2.5;

  /// Drops of more than this dimension fill a surface solidly. The repair by projection then
  /// accounts for the drops between the cells, so this share of the cells is enough.
  private static final double SOLID_DIMENSION = 1.75;

  private static final double SOLID_SURFACE_SHARE = 0.4;

  // The search for a bound.

  private static final int MIN_BOUND_CELLS = 50_000;
  private static final int MAX_BOUND_CELLS = 1 << 22;
  private static final int FIRST_BOUND_CELLS_PER_SITE = 50;
  private static final int PRICED_CELLS_PER_ROW = 16;
  private static final int THINNED_CELLS_PER_ROW = 40;
  private static final int FIRST_SOLID_CELLS_PER_SITE = 140;
  private static final double CELLS_PER_LATTICE_NODE = 2.2;

  /// A net for pricing that is larger than this many coarse nets gains too little to be worth a
  /// fetch, which would delay audits. It is used only if it is cached.
  private static final int MAX_PRICED_COARSE_NETS = 6;

  /// The same for a raster, to which doubling the cells is worth about 0.15% of the bound.
  private static final double MAX_RASTER_COARSE_NETS = 32;

  private static final double RASTER_COARSE_NETS_PER_WORK = 6;

  /// A long search on a raster ends on a net of this many coarse nets, if it has the memory.
  private static final long FINEST_RASTER_COARSE_NETS = 128;

  private static final long HEAP_BYTES_PER_FINEST_RASTER_CELL = 256;
  private static final int MAX_FINEST_RASTER_CELLS = 1 << 24;

  /// As [#MIN_GROWTH].
  private static final double MIN_BOUND_GROWTH = 1.6;

  /// Cells smaller than this share of the radius would add nothing that a proof could use.
  private static final double MIN_BOUND_ERROR_RADII = 1e-4;

  private NetSizes() {}

  /// The net on which all work for this many depots starts.
  public static int coarse(int depots) {
    return Math.clamp(COARSE_CELLS_PER_DEPOT * depots, MIN_GREEDY_CELLS, MAX_GREEDY_CELLS);
  }

  /// For a greedy packing that is not followed by a search.
  public static int forPacking(int k) {
    return Math.clamp(PACKING_CELLS_PER_SITE * k, MIN_GREEDY_CELLS, MAX_GREEDY_CELLS);
  }

  /// For a linear programme that chooses this many rows by pricing.
  public static int forPricing(double rows, int k, int cachedCells) {
    double cheap = Math.max(cachedCells, MAX_PRICED_COARSE_NETS * coarse(k));
    return forBound(Math.min(PRICED_CELLS_PER_ROW * rows, cheap));
  }

  /// For the next stage of a linear programme that has thinned a net to this many rows.
  public static int forThinning(int rows) {
    return forBound((double) THINNED_CELLS_PER_ROW * rows);
  }

  /// For a linear programme on a raster, whose cost hardly depends on the size of its net.
  ///
  /// @param work that of its search, as a multiple of the least
  public static int forRaster(int k, double work, int cachedCells) {
    double coarseNets =
        Math.clamp(
            RASTER_COARSE_NETS_PER_WORK * work, MAX_PRICED_COARSE_NETS, MAX_RASTER_COARSE_NETS);
    return forBound(
        Math.min(
            MAX_RASTER_COARSE_NETS * coarse(k), Math.max(cachedCells, coarseNets * coarse(k))));
  }

  /// The net at whose border the same programme gets the outermost drops. Their query names every
  /// cell of that border to every node.
  public static int forRim(int k) {
    return forBound((double) MAX_PRICED_COARSE_NETS * coarse(k));
  }

  /// For the same programme in a long search. This net is not cached.
  public static int finestForRaster(int k, long heapBytes) {
    return (int)
        Math.min(
            Math.min(FINEST_RASTER_COARSE_NETS * coarse(k), MAX_FINEST_RASTER_CELLS),
            heapBytes / HEAP_BYTES_PER_FINEST_RASTER_CELL);
  }

  /// For a lattice of this many nodes, each of which chooses its nearest drop.
  public static int forLattice(double nodes) {
    return forBound(CELLS_PER_LATTICE_NODE * nodes);
  }

  static int firstForSolidVolume(int k) {
    return forBound((double) FIRST_SOLID_CELLS_PER_SITE * k);
  }

  static int firstForBound(int k) {
    return forBound((double) FIRST_BOUND_CELLS_PER_SITE * k);
  }

  static double minErrorForBound(double radius) {
    return MIN_BOUND_ERROR_RADII * radius;
  }

  static boolean isWorthFetchingForBound(int cells, int previous) {
    return cells > previous && cells >= Math.min(MIN_BOUND_GROWTH * previous, MAX_BOUND_CELLS);
  }

  static boolean isMuchFiner(int cells, int previous) {
    return cells > MIN_GROWTH * previous;
  }

  /// The finest net of a search for sites.
  ///
  /// @param warmCells the cached cells for a warm start, and 0 for a fresh one
  static int maxForSites(int depots, double affordableCells, int warmCells) {
    double useful = MIN_FINE_CELLS + (double) FINE_CELLS_PER_DEPOT * depots;
    double affordable = Math.max(MIN_FINE_CELLS, affordableCells);
    return (int) Math.min(useful, Math.clamp(warmCells, affordable, WARM_CELLS_RATIO * affordable));
  }

  /// The share of [#maxForSites] that is worth fetching, judged by the shape of a net.
  static double usefulShare(Points net, int depots, Scheduler scheduler) {
    boolean solidSurface =
        net.space().axes() == 2
            && net.size() > coarse(depots)
            && scheduler.compute(loop -> new NetLevels(net, loop)).dimension(net.size())
                > SOLID_DIMENSION;
    return solidSurface ? SOLID_SURFACE_SHARE : 1;
  }

  /// The net to follow one that was fetched with this budget, or empty if none is worth fetching.
  static Optional<Integer> nextForSites(
      NetSource.Coreset net, int budget, double maxCells, int cachedCells) {
    int next = (int) Math.min(maxCells, Math.max(MAX_GROWTH * (double) budget, cachedCells));
    return net.error() > 0 && next > budget && next >= MIN_GROWTH * net.points().size()
        ? Optional.of(next)
        : Optional.empty();
  }

  private static int forBound(double cells) {
    return (int) Math.clamp(cells, MIN_BOUND_CELLS, MAX_BOUND_CELLS);
  }
}
