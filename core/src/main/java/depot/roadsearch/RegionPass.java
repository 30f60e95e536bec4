package depot.roadsearch;

import depot.roads.IntMap;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/// One pass of local search over a set cover. The sites are split into random regions of
/// neighbours. A thread takes a region, and covers with as few sites as it can the rows that no
/// other covers.
final class RegionPass {
  private static final int NONE = -1;
  private static final int WALKS_PER_SITE = 24;
  private static final int SPARE_SLOTS = 6;

  /// What is left of a row's weight at the next pass.
  private static final float WEIGHT_DECAY = 0.5f;

  /// @param sites columns
  /// @param bareRows those that no site covers, and that this region is to
  private record Region(IntList sites, IntList bareRows, SplittableRandom random) {}

  private final TripEnds rows;
  private final TripEnds columns;
  private final Incidence incidence;
  private final ParallelLoop loop;
  private final RoadLoops loops;
  private final int[] sites;

  /// For each row, the index of some site that covered it at the start.
  private final int[] owners;

  /// For each row, how many sites cover it, apart from those of the regions being searched. Whoever
  /// takes that to zero must cover the row. Guarded by this object.
  private final int[] counts;

  private final AtomicInteger siteCount;

  /// @param sites indices of columns
  RegionPass(
      TripEnds rows, TripEnds columns, Incidence incidence, int[] sites, RoadContext context) {
    this.rows = rows;
    this.columns = columns;
    this.incidence = incidence;
    this.sites = sites;
    this.loop = context.loop();
    this.loops = context.loops();
    siteCount = new AtomicInteger(sites.length);
    counts = new int[rows.size()];
    owners = new int[rows.size()];
    Arrays.fill(owners, NONE);
    for (int site = 0; site < sites.length; site++) {
      for (int row : incidence.rowsOf()[sites[site]]) {
        counts[row]++;
        owners[row] = site;
      }
    }
  }

  /// Returns the new sites. They cover every row, unless a region ran out of slots.
  ///
  /// @param enough no site is given up once there are only this many
  int[] run(int sitesPerRegion, int stepsPerSite, int enough) {
    List<Region> regions;
    regions = split(sitesPerRegion);
    return loop
        .map(regions.size(), index -> search(regions.get(index), stepsPerSite, enough))
        .stream()
        .flatMapToInt(Arrays::stream)
        .sorted()
        .distinct()
        .toArray();
  }

  /// The largest first.
  private List<Region> split(int sitesPerRegion) {
    SplittableRandom random = loop.random();
    var regions = new ArrayList<Region>();
    var regionOf = new int[sites.length];
    Arrays.fill(regionOf, NONE);
    var order = new int[sites.length];
    for (int i = 0; i < order.length; i++) {
      int other = random.nextInt(i + 1);
      order[i] = order[other];
      order[other] = i;
    }
    for (int seed : order) {
      if (regionOf[seed] == NONE) {
        grow(seed, sitesPerRegion, regionOf, regions);
      }
    }
    Region strays = newRegion(regions);
    for (int row = 0; row < owners.length; row++) {
      int owner = owners[row];
      for (int walk = 0; owner == NONE && walk < WALKS_PER_SITE; walk++) {
        owner = siteNear(row);
      }
      if (owner == NONE) {
        strays = strays.bareRows.size() < SPARE_SLOTS ? strays : newRegion(regions);
        strays.bareRows.add(row);
      } else if (owners[row] == NONE) {
        regions.get(regionOf[owner]).bareRows.add(row);
      }
    }
    regions.sort(Comparator.comparingInt(region -> -region.sites.size()));
    return regions;
  }

  /// Grows a region breadth first. If it stays small, it joins one beside it.
  private void grow(int seed, int limit, int[] regionOf, List<Region> regions) {
    int own = regions.size();
    int joined = own;
    var members = new IntList();
    members.add(seed);
    regionOf[seed] = own;
    for (int next = 0; next < members.size(); next++) {
      int[] covered = incidence.rowsOf()[sites[members.get(next)]];
      for (int walk = 0;
          walk < WALKS_PER_SITE && covered.length > 0 && members.size() < limit;
          walk++) {
        int site = siteNear(anyOf(covered));
        if (site != NONE && regionOf[site] == NONE) {
          regionOf[site] = own;
          members.add(site);
        } else if (site != NONE
            && regionOf[site] != own
            && (joined == own
                || regions.get(regionOf[site]).sites.size() < regions.get(joined).sites.size())) {
          joined = regionOf[site];
        }
      }
    }
    boolean joins =
        joined != own && regions.get(joined).sites.size() + members.size() <= limit + limit / 6;
    Region region = joins ? regions.get(joined) : newRegion(regions);
    for (int site : members.toArray()) {
      regionOf[site] = joins ? joined : own;
      region.sites.add(sites[site]);
    }
  }

  private Region newRegion(List<Region> regions) {
    regions.add(new Region(new IntList(), new IntList(), loop.random().split()));
    return regions.getLast();
  }

  /// The owner of a random row that shares a column with this one.
  private int siteNear(int row) {
    return owners[anyOf(incidence.rowsOf()[anyOf(incidence.columnsOf()[row])])];
  }

  private int anyOf(int[] values) {
    return values[loop.random().nextInt(values.length)];
  }

  private int[] search(Region region, int stepsPerSite, int enough) {
    int[] start = region.sites.toArray();
    if (region.bareRows.size() == 0 && siteCount.get() <= enough) {
      return start;
    }
    int[] ownRows = takeRows(start, region.bareRows.toArray());
    var localColumns = new IntMap();
    int[] localStart = Arrays.stream(start).map(site -> localColumns.entry(site, 0)).toArray();
    Incidence local = restrictTo(ownRows, localColumns);
    var merits = new float[localColumns.size()];
    for (int column = 0; column < merits.length; column++) {
      merits[column] = columns.get(localColumns.key(column)).value;
    }
    int[] weights =
        Arrays.stream(ownRows).map(row -> 1 + (int) (WEIGHT_DECAY * rows.get(row).value)).toArray();
    int capacity = start.length + Math.min(SPARE_SLOTS, region.bareRows.size());
    var swaps =
        new WeightedSwaps(local, weights, merits, localStart, capacity, region.random, loops);
    int steps = 10 + stepsPerSite * start.length * Math.min(16, start.length) / 16;
    int[] found = Arrays.stream(minimise(swaps, steps, enough)).map(localColumns::key).toArray();
    for (int row = 0; row < ownRows.length; row++) {
      rows.get(ownRows[row]).value = weights[row];
    }
    putBack(found);
    return found;
  }

  /// Swaps until all rows are covered, adding sites if that takes too long. Then it gives up one
  /// site after another, for as long as it can cover the rows again.
  private int[] minimise(WeightedSwaps swaps, int budget, int enough) {
    int[] kept = swaps.sites();
    int steps = 0;
    for (int limit = budget; !swaps.coversAll(); limit += 1 + budget / 8) {
      steps += swap(swaps, limit - steps, NONE);
      if (swaps.coversAll() || swaps.isFull()) {
        break;
      }
      swaps.addSite();
    }
    do {
      int count = siteCount.addAndGet(swaps.size() - kept.length);
      kept = swaps.sites();
      if (!swaps.coversAll() || count <= enough || swaps.size() == 0) {
        break;
      }
      swaps.removeLeastUseful();
      steps += swap(swaps, budget - steps, enough);
    } while (swaps.coversAll());
    return kept;
  }

  /// Returns the number of steps.
  private int swap(WeightedSwaps swaps, int maxSteps, int enough) {
    int steps = 0;
    for (;
        steps < maxSteps && swaps.size() > 0 && !swaps.coversAll() && siteCount.get() > enough;
        steps++) {
      swaps.step();
      if (steps % 256 == 0) {
        loop.countWork(256 * 3_000);
        loop.abortIfOver();
      }
    }
    return steps;
  }

  private synchronized int[] takeRows(int[] own, int[] bareRows) {
    var taken = new IntList();
    Arrays.stream(bareRows).filter(row -> counts[row] == 0).forEach(taken::add);
    for (int site : own) {
      for (int row : incidence.rowsOf()[site]) {
        if (--counts[row] == 0) {
          taken.add(row);
        }
      }
    }
    return taken.toArray();
  }

  private synchronized void putBack(int[] own) {
    for (int site : own) {
      for (int row : incidence.rowsOf()[site]) {
        counts[row]++;
      }
    }
  }

  /// @param localColumns numbers the columns that reach these rows
  private Incidence restrictTo(int[] ownRows, IntMap localColumns) {
    var columnsOf = new int[ownRows.length][];
    for (int row = 0; row < ownRows.length; row++) {
      columnsOf[row] = incidence.columnsOf()[ownRows[row]].clone();
      for (int at = 0; at < columnsOf[row].length; at++) {
        int column = localColumns.entry(columnsOf[row][at], 0);
        localColumns.setValue(column, localColumns.value(column) + 1);
        columnsOf[row][at] = column;
      }
    }
    var rowsOf = new int[localColumns.size()][];
    Arrays.setAll(rowsOf, column -> new int[localColumns.value(column)]);
    var filled = new int[rowsOf.length];
    for (int row = 0; row < ownRows.length; row++) {
      for (int column : columnsOf[row]) {
        rowsOf[column][filled[column]++] = row;
      }
    }
    return new Incidence(columnsOf, rowsOf);
  }
}
