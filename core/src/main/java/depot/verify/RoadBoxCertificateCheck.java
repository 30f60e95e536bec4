package depot.verify;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.geometry.Weights;
import depot.plan.ByRoad;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.RowBoxes;
import depot.plan.Siting;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Checks a certificate of [RoadBoxes], with one search backwards from each box. A site *touches* a
/// box if it could reach a drop of it in under L.
///
/// Under a cover alone each box has a weight. One that no site touches is left out whole, so k
/// sites that cover enough touch all the weight but the most that can be left out. Under a capacity
/// each box has a price for its demand, and they earn the price of all but the dearest that can be
/// left out. Either way, the certificate shows that no k allowed sites get so much.
final class RoadBoxCertificateCheck {
  /// Sums of up to a million values are rounded against the certificate by this share of them all.
  private static final double ERROR = 1e-9;

  /// So many boxes are searched side by side, and then sold in their order.
  private static final int BOXES_PER_BATCH = 256;

  /// Some sites at one place, which earn alike.
  private static final class Buyer {
    final ReferenceStops.Snap at;
    final long count;
    long room;
    double earned;

    Buyer(ReferenceStops.Snap at, long capacity, long count) {
      this.at = at;
      this.room = capacity;
      this.count = count;
    }
  }

  final RoadBoxes boxes;

  private final Plan plan;
  private final ReferenceRoads roads;
  private final @Nullable ReferenceCapacities capacities;
  private final long[] demands;

  /// Of each box's whole demand.
  private final double[] values;

  private final boolean isWellFormed;

  RoadBoxCertificateCheck(
      Plan plan, ReferenceRoads roads, @Nullable ReferenceCapacities capacities) {
    this.plan = plan;
    this.roads = roads;
    this.capacities = capacities;
    Certificate stated = plan.certificate();
    Points none = Points.of(plan.space());
    RowBoxes given = stated.boxes() == null ? new RowBoxes(none, new long[0]) : stated.boxes();
    isWellFormed =
        stated.discs().isEmpty()
            && stated.centres() == Certificate.Centres.ANYWHERE
            && given.highs().size() == stated.rows().size()
            && (capacities == null ? given.priced().size() : stated.rows().size()) == 0;
    if (capacities == null && isWellFormed) {
      boxes = new RoadBoxes(roads, stated.rows(), given.highs());
      demands = given.demands();
      values =
          IntStream.range(0, demands.length)
              .mapToDouble(box -> (double) stated.weights()[box])
              .toArray();
    } else {
      boxes = new RoadBoxes(roads, given.priced().lows(), given.priced().highs());
      demands = given.priced().demands();
      values =
          IntStream.range(0, demands.length)
              .mapToDouble(box -> given.priced().prices()[box] / Weights.UNIT * demands[box])
              .toArray();
    }
  }

  /// @param allowed the weight that may be left out
  void report(long allowed, VerificationErrors errors) {
    errors.require(
        isWellFormed && boxes.areInOrder(),
        "a certificate by road must have ascending boxes on the map: with prices under a capacity, and otherwise with weights");
    int k = Verifier.sitesRuledOut(plan);
    long limit = Math.min(roads.ruledOutMillis(), RoadGraph.UNREACHABLE);
    if (k < 0 || limit == 0 || !isWellFormed || !boxes.areInOrder()) {
      return;
    }
    for (int box = 0; box < demands.length; box++) {
      errors.require(
          boxes.weight(box) >= demands[box],
          "box %s of the certificate holds a weight of %s, and not %s",
          box,
          Weights.decimal(boxes.weight(box)),
          Weights.decimal(demands[box]));
    }
    int[] dearestFirst =
        IntStream.range(0, demands.length)
            .boxed()
            .sorted(Comparator.comparingDouble(box -> -values[box] / demands[box]))
            .mapToInt(box -> box)
            .toArray();
    List<Buyer> fixed = new ArrayList<>();
    for (int depot = 0; depot < Math.min(plan.fixedSites(), roads.sites.size()); depot++) {
      fixed.add(
          new Buyer(
              roads.sites.get(depot),
              capacities == null ? Long.MAX_VALUE : capacities.ofSite(depot),
              1));
    }
    List<Buyer> others = allowedSites();
    sell(dearestFirst, fixed, others, limit);
    double total = IntStream.range(0, values.length).mapToDouble(box -> values[box]).sum();
    double owed =
        total * (1 - ERROR)
            - leftOut(dearestFirst, allowed)
            - fixed.stream().mapToDouble(depot -> depot.earned).sum() * (1 + ERROR);
    others.sort(Comparator.comparingDouble(site -> -site.earned));
    double most = 0;
    long left = k;
    for (Buyer site : others) {
      most += site.earned * (double) Math.min(left, site.count);
      left -= Math.min(left, site.count);
    }
    errors.require(
        most * (1 + ERROR) < owed,
        "in under %s s, %s allowed sites can get %s of the certificate, and they need only %s",
        (double) limit / 1000,
        k,
        most,
        owed);
  }

  private List<Buyer> allowedSites() {
    var sites = new ArrayList<Buyer>();
    if (!(plan.question().siting() instanceof Siting.Among among)) {
      long capacity = capacities == null ? Long.MAX_VALUE : capacities.greatest();
      roads.graph.stops().stream()
          .forEach(stop ->
              sites.add(new Buyer(new ReferenceStops.Snap(stop, 0), capacity, Long.MAX_VALUE)));
    } else if (capacities == null || capacities.room().isEmpty()) {
      long capacity = capacities == null ? Long.MAX_VALUE : capacities.greatest();
      roads
          .snap(among.candidates())
          .forEach(at -> sites.add(new Buyer(at, capacity, Long.MAX_VALUE)));
    } else {
      for (Map.Entry<Points, SortedMap<Long, Long>> place : capacities.room().entrySet()) {
        ReferenceStops.Snap at = roads.snap(place.getKey(), 0);
        place.getValue().forEach((capacity, count) -> sites.add(new Buyer(at, capacity, count)));
      }
    }
    return sites;
  }

  /// Each site takes the dearest demand that it touches, until it is full.
  private void sell(int[] dearestFirst, List<Buyer> fixed, List<Buyer> others, long limit) {
    var atStop = new HashMap<Integer, List<Buyer>>();
    for (List<Buyer> some : List.of(fixed, others)) {
      some.forEach(
          site -> atStop.computeIfAbsent(site.at.stop(), _ -> new ArrayList<>(1)).add(site));
    }
    RoadGraph.Arcs towardsSites = roads.arcs(ByRoad.Direction.TO);
    var idle = new ConcurrentLinkedQueue<ReferenceDijkstra>();
    for (int first = 0; first < dearestFirst.length; first += BOXES_PER_BATCH) {
      List<List<Buyer>> touching =
          IntStream.range(first, Math.min(dearestFirst.length, first + BOXES_PER_BATCH))
              .parallel()
              .mapToObj(rank -> {
                ReferenceDijkstra search = idle.poll();
                search = search == null ? new ReferenceDijkstra(towardsSites) : search;
                List<Buyer> found = new ArrayList<>();
                search.run(
                    nearestPossible(dearestFirst[rank]),
                    limit,
                    (vertex, millis, _) -> {
                      for (Buyer site : atStop.getOrDefault(vertex, List.of())) {
                        if (millis + site.at.legMillis() < limit) {
                          found.add(site);
                        }
                      }
                    });
                idle.add(search);
                return found;
              })
              .toList();
      for (int at = 0; at < touching.size(); at++) {
        int box = dearestFirst[first + at];
        for (Buyer site : touching.get(at)) {
          long taken = Math.min(site.room, demands[box]);
          site.earned += values[box] * ((double) taken / demands[box]);
          site.room -= capacities == null ? 0 : taken;
        }
      }
    }
  }

  /// Each stop of a box, with the least leg that a drop of the box can have there.
  private List<ReferenceStops.Snap> nearestPossible(int box) {
    var sources = new ArrayList<>(List.of(boxes.lows.get(box)));
    IntStream.rangeClosed(boxes.lows.get(box).stop() + 1, boxes.highs.get(box).stop())
        .filter(roads.graph.stops()::get)
        .forEach(stop -> sources.add(new ReferenceStops.Snap(stop, 0)));
    return sources;
  }

  /// A fractional knapsack. Boxes that are left out whole each fit, and add up to a multiple of the
  /// greatest common divisor of their demands.
  private double leftOut(int[] dearestFirst, long allowed) {
    int[] eligible =
        IntStream.of(dearestFirst)
            .filter(box -> capacities != null || demands[box] <= allowed)
            .toArray();
    long step =
        capacities != null
            ? 1
            : IntStream.of(eligible)
                .mapToObj(box -> BigInteger.valueOf(demands[box]))
                .reduce(BigInteger::gcd)
                .orElse(BigInteger.ONE)
                .longValue();
    long room = allowed / step * step;
    double value = 0;
    for (int box : eligible) {
      long taken = Math.min(room, demands[box]);
      value += values[box] * ((double) taken / demands[box]);
      room -= taken;
    }
    return value;
  }
}
