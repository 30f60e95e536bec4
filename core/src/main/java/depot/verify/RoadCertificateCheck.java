package depot.verify;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.ByRoad;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Siting;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Checks a certificate by drive time, with one search backwards from each row.
///
/// Suppose that k sites reach every drop in under L. The rows are drops, and no fixed depot reaches
/// one so soon, so the rows that those sites reach weigh at least the total W. That cannot be if
/// the rows that any one allowed site reaches in under L weigh less than W/k.
record RoadCertificateCheck(Plan plan, ReferenceRoads roads) {
  void report(int threads, VerificationErrors errors) {
    Certificate stated = plan.certificate();
    errors.require(
        stated.discs().isEmpty()
            && stated.boxes() == null
            && stated.centres() == Certificate.Centres.ANYWHERE,
        "a certificate by road has only drops, and holds for every allowed site");
    int k = Verifier.sitesRuledOut(plan);
    long limit = roads.ruledOutMillis();
    if (k < 0 || limit == 0) {
      return;
    }
    BigInteger total =
        Arrays.stream(plan.certificate().weights())
            .mapToObj(BigInteger::valueOf)
            .reduce(BigInteger.ZERO, BigInteger::add);
    boolean weighable = total.signum() > 0 && total.bitLength() < Long.SIZE;
    errors.require(
        weighable, "the certificate's rows weigh %s in all, which is out of range", total);
    if (!weighable) {
      return;
    }
    Points fixed = plan.question().fixedIn(plan.space());
    Siting siting = plan.question().siting();
    Points given = siting instanceof Siting.Among among ? fixed.concat(among.candidates()) : fixed;
    Reached reached = weightsReached(given, Math.min(limit, RoadGraph.UNREACHABLE), threads);
    for (int depot = 0; depot < fixed.size(); depot++) {
      errors.require(
          reached.byGiven.get(depot) == 0,
          "the fixed depot at %s reaches a row of the certificate too soon",
          Verifier.text(fixed, depot));
    }
    long heaviest = k == 0 ? Long.MAX_VALUE : (total.longValue() - 1) / k;
    boolean atStops = !(siting instanceof Siting.Among);
    AtomicLongArray weights = atStops ? reached.byVertex : reached.byGiven;
    (atStops ? roads.graph.stops().stream() : IntStream.range(fixed.size(), given.size()))
        .filter(site -> weights.get(site) > heaviest)
        .forEach(site ->
            errors.require(
                false,
                "a site at %s reaches rows that weigh %s in under %s s, which is not less than %s / %s",
                atStops ? Verifier.text(roads.graph.places(site), 0) : Verifier.text(given, site),
                weights.get(site),
                (double) limit / 1000,
                total,
                k));
  }

  /// The weight of the rows that are reached from each vertex, and from each given place.
  private record Reached(AtomicLongArray byVertex, AtomicLongArray byGiven) {}

  /// Counts the trips of under a time. A row that is off the map is no covered drop, and is
  /// reported as such.
  private Reached weightsReached(Points given, long limit, int threads) {
    Points rows = plan.certificate().rows();
    List<ReferenceStops.Snap> snaps =
        IntStream.range(0, given.size()).mapToObj(place -> roads.snap(given, place)).toList();
    Map<Integer, List<Integer>> givenAt =
        IntStream.range(0, given.size())
            .boxed()
            .collect(Collectors.groupingBy(place -> snaps.get(place).stop()));
    var reached =
        new Reached(new AtomicLongArray(roads.graph.vertices()), new AtomicLongArray(given.size()));
    RoadGraph.Arcs towardsSites = roads.arcs(ByRoad.Direction.TO);
    var next = new AtomicInteger();
    IntStream.range(0, threads)
        .parallel()
        .forEach(_ -> {
          var search = new ReferenceDijkstra(towardsSites);
          for (int row = next.getAndIncrement(); row < rows.size(); row = next.getAndIncrement()) {
            ReferenceStops.Snap snap = roads.snap(rows, row);
            long weight = plan.certificate().weights()[row];
            search.run(
                snap.stop() < 0 ? List.of() : List.of(snap),
                limit,
                (vertex, millis, _) -> {
                  reached.byVertex.addAndGet(vertex, weight);
                  for (int place : givenAt.getOrDefault(vertex, List.of())) {
                    if (millis + snaps.get(place).legMillis() < limit) {
                      reached.byGiven.addAndGet(place, weight);
                    }
                  }
                });
          }
        });
    return reached;
  }
}
