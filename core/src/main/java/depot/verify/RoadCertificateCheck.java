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
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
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
    AtomicLongArray reached = weightsReached(Math.min(limit, RoadGraph.UNREACHABLE), threads);
    stopsOf(plan.question().fixedIn(plan.space())).stream()
        .filter(stop -> reached.get(stop) > 0)
        .forEach(stop ->
            errors.require(
                false,
                "the fixed depot by %s reaches a row of the certificate too soon",
                text(stop)));
    long heaviest = k == 0 ? Long.MAX_VALUE : (total.longValue() - 1) / k;
    BitSet allowed =
        plan.question().siting() instanceof Siting.Among among
            ? stopsOf(among.candidates())
            : graph.stops();
    allowed.stream()
        .filter(stop -> reached.get(stop) > heaviest)
        .forEach(stop ->
            errors.require(
                false,
                "a site at %s reaches rows that weigh %s in under %s s, which is not less than %s / %s",
                text(stop),
                reached.get(stop),
                (double) limit / 1000,
                total,
                k));
  }

  /// For each vertex, the weight of the rows that a site there reaches in under a time. A row that
  /// is off the map is no covered drop, and is reported as such.
  private AtomicLongArray weightsReached(long limit, int threads) {
    Points rows = plan.certificate().rows();
    var reached = new AtomicLongArray(graph.vertices());
    var next = new AtomicInteger();
    IntStream.range(0, threads)
        .parallel()
        .forEach(_ -> {
          var search = new ReferenceDijkstra(towardsSites);
          for (int row = next.getAndIncrement(); row < rows.size(); row = next.getAndIncrement()) {
            ReferenceStops.Snap snap = stops.snap(rows.coordinate(row, 0), rows.coordinate(row, 1));
            long weight = plan.certificate().weights()[row];
            if (snap.stop() >= 0) {
              search.run(
                  new int[] {snap.stop()},
                  limit - snap.legMillis(),
                  (vertex, _, _) -> reached.addAndGet(vertex, weight));
            }
          }
        });
    return reached;
  }

  private BitSet stopsOf(Points places) {
    var found = new BitSet();
    IntStream.range(0, places.size())
        .map(place -> stops.snap(places.coordinate(place, 0), places.coordinate(place, 1)).stop())
        .filter(stop -> stop >= 0)
        .forEach(found::set);
    return found;
  }

  private String text(int vertex) {
    return Verifier.text(graph.places(vertex), 0);
  }

  private static long millis(double seconds, RoundingMode rounding) {
    return BigDecimal.valueOf(Math.min(seconds, 1e12))
        .movePointRight(3)
        .setScale(0, rounding)
        .longValue();
  }
}
