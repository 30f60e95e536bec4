package depot.solver.table;

import static depot.solver.table.OpenSites.NONE;
import static depot.solver.table.TripTable.client;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// One thread's Metropolis walk: each step closes a site and opens another, within the [Homes].
final class SwapWalk {
  /// The shares of the steps that go to a client in need, and back to a home. The others go to a
  /// column near the site.
  private static final double FAR_SHARE = 0.25;

  private static final double HOME_SHARE = 0.1;

  private static final int COLUMNS_TRIED_TO_OPEN = 24;
  private static final int SITES_TRIED_TO_CLOSE = 64;

  /// The site at this rank, by what closing it would lose, stands for the marginal one.
  private static final double MARGINAL_RANK = 0.15;

  /// What a walk minimises.
  ///
  /// @param perTrip the price of the trips' cost
  /// @param perUnserved that of the penalties and the blocked weight, beyond what is free
  /// @param free how much of those costs nothing
  /// @param perMove that of a site away from home
  record Prices(double perTrip, double perUnserved, double free, double perMove) {
    static Prices ofService(double perMove) {
      return new Prices(0, 1, 0, perMove);
    }

    double ofUnserved(double unserved) {
      return unserved > free ? perUnserved * (unserved - free) : 0;
    }
  }

  final OpenSites open;
  private final TripTable table;
  private final ClientColumns columns;
  private final Homes homes;
  private final int[] homeCounts;
  private final SplittableRandom random;

  /// The weight of the clients up to each.
  private final long[] weightUpTo;

  private int moved;
  private int maxMoved;

  SwapWalk(
      TripTable table, ClientColumns columns, Homes homes, int radius, SplittableRandom random) {
    this.table = table;
    this.columns = columns;
    this.homes = homes;
    this.random = random;
    open = new OpenSites(table, radius);
    homeCounts = homes.countsIn(table);
    weightUpTo = table.weights().clone();
    Arrays.parallelPrefix(weightUpTo, Long::sum);
    maxMoved = homes.maxMoved();
  }

  int size() {
    return open.sites.size();
  }

  int moved() {
    return moved;
  }

  boolean isAllowed() {
    return open.servesEnough() && moved <= homes.maxMoved() && size() - moved >= homes.minKept();
  }

  void reset(int[] sites, int radius) {
    open.reset(sites, radius);
    moved =
        Arrays.stream(sites)
            .distinct()
            .map(column -> Math.max(0, open.count(column) - homeCounts[column]))
            .sum();
  }

  /// Closes and opens sites greedily, until they are so many and within the limits, or no more can
  /// be opened.
  ///
  /// @param movesAllowed no more than the homes allow
  void fit(int count, int movesAllowed, Prices prices) {
    maxMoved = Math.max(0, Math.min(movesAllowed, count - homes.minKept()));
    while (moved > maxMoved) {
      closeLeastMissed(this::isAway, prices);
    }
    while (size() > count) {
      closeLeastMissed(_ -> true, prices);
    }
    boolean opens = true;
    while (opens && size() < count) {
      opens = openMostUseful(prices);
    }
  }

  private void closeLeastMissed(IntPredicate eligible, Prices prices) {
    int best = NONE;
    double least = Double.POSITIVE_INFINITY;
    int first = random.nextInt(size());
    for (int i = 0, tried = 0; i < size() && tried < SITES_TRIED_TO_CLOSE; i++) {
      int site = (first + i) % size();
      int column = open.sites.get(site);
      if (eligible.test(column)) {
        tried++;
        double loss = loss(column, prices) - (isAway(column) ? prices.perMove : 0);
        best = best == NONE || loss < least ? site : best;
        least = Math.min(least, loss);
      }
    }
    close(best);
    open.settle();
  }

  /// Under a capacity, some of a site's load is likely to find no room.
  private double loss(int column, Prices prices) {
    open.foresee(column, NONE);
    double load =
        open.flow == null
            ? 0
            : (double) Arrays.stream(open.flow.flows(column)).sum() / open.count(column);
    return prices.perTrip * open.tripCostChange + prices.ofUnserved(open.penaltyChange + load / 4);
  }

  private boolean openMostUseful(Prices prices) {
    int best = NONE;
    double most = Double.NEGATIVE_INFINITY;
    int[] tried =
        IntStream.concat(
                Arrays.stream(homes.columns())
                    .filter(column -> open.count(column) < homeCounts[column])
                    .limit(COLUMNS_TRIED_TO_OPEN),
                IntStream.range(0, COLUMNS_TRIED_TO_OPEN).map(_ -> columnInNeed(prices)))
            .toArray();
    for (int column : tried) {
      if (mayOpen(column, moved)) {
        open.foresee(NONE, column);
        double gain =
            -prices.perTrip * open.tripCostChange
                + (prices.perTrip > 0 ? 0 : blockedNear(column) - open.penaltyChange)
                - (wouldBeAway(column) ? prices.perMove : 0);
        best = gain > most ? column : best;
        most = Math.max(most, gain);
      }
    }
    if (best == NONE) {
      best =
          IntStream.range(table.fixed(), table.columns())
              .filter(column -> mayOpen(column, moved))
              .findFirst()
              .orElse(NONE);
    }
    if (best != NONE) {
      open(best);
      open.settle();
    }
    return best != NONE;
  }

  private double blockedNear(int column) {
    TableFlow flow = open.flow;
    if (flow == null) {
      return 0;
    }
    return (double)
        Math.min(
            table.capacities()[column],
            Arrays.stream(table.trips()[column], 0, table.within(column, open.radius()))
                .map(trip -> open.links.count(client(trip)) > 0 ? flow.left(client(trip)) : 0)
                .sum());
  }

  /// About what the service would lose with the least useful sites.
  double marginalLoss() {
    double[] losses =
        IntStream.range(0, Math.min(size(), 4 * SITES_TRIED_TO_CLOSE))
            .mapToDouble(site -> loss(open.sites.get(site), Prices.ofService(0)))
            .filter(loss -> loss > 0)
            .sorted()
            .toArray();
    return losses.length == 0 ? 1 : losses[(int) (MARGINAL_RANK * losses.length)];
  }

  /// Tries one swap, and says whether it was made.
  boolean step(Prices prices, double temperature) {
    if (size() == 0) {
      return false;
    }
    int site = random.nextInt(size());
    double kind = random.nextDouble();
    int to;
    if (kind < FAR_SHARE) {
      to = columnInNeed(prices);
      site = random.nextBoolean() ? site : siteNear(to, site);
    } else if (kind < FAR_SHARE + HOME_SHARE && homes.columns().length > 0) {
      to = homes.columns()[random.nextInt(homes.columns().length)];
      site = random.nextBoolean() ? site : siteNear(to, site);
    } else {
      to = columnNear(open.sites.get(site));
    }
    int from = open.sites.get(site);
    int others = moved - (isAway(from) ? 1 : 0);
    if (to == from || !mayOpen(to, others)) {
      return false;
    }
    open.foresee(from, to);
    double unserved = open.penalty() + open.penaltyChange;
    double affordable =
        -temperature * StrictMath.log(1 - random.nextDouble())
            + prices.ofUnserved(open.penalty() + open.blockedWeight())
            - prices.perTrip * open.tripCostChange
            - prices.perMove * (others + (wouldBeAway(to) ? 1 : 0) - moved);
    if (prices.ofUnserved(unserved) > affordable) {
      return false;
    }
    TableFlow flow = open.flow;
    int movedBefore = moved;
    if (flow != null) {
      flow.remember();
    }
    close(site);
    open(to);
    if (flow == null) {
      return true;
    }
    flow.maximise();
    if (prices.ofUnserved(unserved + open.blockedWeight()) > affordable) {
      open.takeBack(from);
      moved = movedBefore;
      return false;
    }
    flow.forget();
    return true;
  }

  private void close(int site) {
    moved -= isAway(open.sites.get(site)) ? 1 : 0;
    open.close(site);
  }

  private void open(int column) {
    moved += wouldBeAway(column) ? 1 : 0;
    open.open(column);
  }

  private boolean isAway(int column) {
    return open.count(column) > homeCounts[column];
  }

  private boolean wouldBeAway(int column) {
    return open.count(column) >= homeCounts[column];
  }

  private boolean mayOpen(int column, int othersMoved) {
    return column != NONE
        && open.count(column) < table.openings()[column]
        && (othersMoved < maxMoved || !wouldBeAway(column));
  }

  /// For a client that is unserved; or for any, by weight, if there is none or trips count.
  private int columnInNeed(Prices prices) {
    IndexSet needy =
        open.flow != null
                && open.flow.blocked().size() > 0
                && (open.unreached.size() == 0 || random.nextBoolean())
            ? open.flow.blocked()
            : open.unreached;
    if (needy.size() == 0 || (prices.perTrip > 0 && open.servesEnough())) {
      int found =
          Arrays.binarySearch(weightUpTo, 1 + random.nextLong(weightUpTo[weightUpTo.length - 1]));
      return columns.any(found < 0 ? -found - 1 : found, true, random);
    }
    int client = needy.any(random);
    int other = needy.any(random);
    return columns.any(
        table.weights()[other] > table.weights()[client] ? other : client,
        random.nextBoolean(),
        random);
  }

  private int columnNear(int column) {
    int client = clientNear(column, open.reached(column));
    return client == NONE ? NONE : columns.any(client, random.nextInt(4) > 0, random);
  }

  /// Every scale of distance is about as likely.
  private int clientNear(int column, int reached) {
    return reached == 0
        ? NONE
        : client(table.trips()[column][random.nextInt(1 + ((reached - 1) >> random.nextInt(6)))]);
  }

  private int siteNear(int column, int otherwise) {
    int client = column == NONE ? NONE : clientNear(column, table.within(column, open.radius()));
    int near = client == NONE ? NONE : open.links.nearestColumn[client];
    for (int site = 0; near >= table.fixed() && site < size(); site++) {
      if (open.sites.get(site) == near) {
        return site;
      }
    }
    return otherwise;
  }
}
