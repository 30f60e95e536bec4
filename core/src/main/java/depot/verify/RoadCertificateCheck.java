package depot.verify;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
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
///
/// @param towardsSites the arcs, pointing from the drops' side
record RoadCertificateCheck(
    Plan plan, RoadGraph graph, ReferenceStops stops, RoadGraph.Arcs towardsSites) {
  void report(int threads, VerificationErrors errors) {
    Certificate stated = plan.certificate();
    errors.require(
        stated.discs().isEmpty()
            && stated.boxes() == null
            && stated.centres() == Certificate.Centres.ANYWHERE,
        "a certificate by road has only drops, and holds for every allowed site");
    boolean fewest = plan.question().kind() == Question.Kind.FEWEST;
    int k = Verifier.sitesRuledOut(plan);
    // Times are whole milliseconds, so within a radius is under one more.
    long limit =
        fewest
            ? millis(plan.question().radius(), RoundingMode.FLOOR) + 1
            : millis(plan.lowerBound(), RoundingMode.CEILING);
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
    (atStops ? graph.stops().stream() : IntStream.range(fixed.size(), given.size()))
        .filter(site -> weights.get(site) > heaviest)
        .forEach(site ->
            errors.require(
                false,
                "a site at %s reaches rows that weigh %s in under %s s, which is not less than %s / %s",
                atStops ? Verifier.text(graph.places(site), 0) : Verifier.text(given, site),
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
        IntStream.range(0, given.size()).mapToObj(place -> snap(given, place)).toList();
    Map<Integer, List<Integer>> givenAt =
        IntStream.range(0, given.size())
            .boxed()
            .collect(Collectors.groupingBy(place -> snaps.get(place).stop()));
    var reached =
        new Reached(new AtomicLongArray(graph.vertices()), new AtomicLongArray(given.size()));
    var next = new AtomicInteger();
    IntStream.range(0, threads)
        .parallel()
        .forEach(_ -> {
          var search = new ReferenceDijkstra(towardsSites);
          for (int row = next.getAndIncrement(); row < rows.size(); row = next.getAndIncrement()) {
            ReferenceStops.Snap snap = snap(rows, row);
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

  private ReferenceStops.Snap snap(Points places, int place) {
    return stops.snap(places.coordinate(place, 0), places.coordinate(place, 1));
  }

  private static long millis(double seconds, RoundingMode rounding) {
    return BigDecimal.valueOf(Math.min(seconds, 1e12))
        .movePointRight(3)
        .setScale(0, rounding)
        .longValue();
  }
}
