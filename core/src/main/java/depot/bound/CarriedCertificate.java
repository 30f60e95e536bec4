package depot.bound;

import depot.bound.raster.RasterLp;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.NearestSite;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Settings;
import depot.plan.ShorterTrips;
import depot.plan.Siting;
import depot.plan.SolidDiscs;
import depot.spatial.Area;
import depot.spatial.KdTree;
import depot.spatial.Slack;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// What is left of one plan's certificate for another question.
///
/// Taking rows and discs away makes no ball heavier. So it drops the rows that a further fixed
/// depot serves, and the rows and discs that the new area lacks. What is left proves the same bound
/// for any k whose balls cannot hold all of its weight.
///
/// It *holds* if `sites` is above the question's k, and every drop of the plan is still there, with
/// a day of the question's window and in a partition of its scope.
///
/// @param weight what is left for new sites to take
/// @param heaviestBall no ball holds more
public record CarriedCertificate(Certificate certificate, double weight, double heaviestBall) {
  /// Empty if the plan's certificate is of another kind than the question needs.
  public static Optional<CarriedCertificate> of(Plan plan, Question question) {
    Certificate whole = plan.certificate();
    if (!isPlain(plan) || !countsAllCentresOf(plan, question) || whole.lowerBound() == 0) {
      return Optional.empty();
    }
    Space space = plan.space();
    Area area = narrowing(plan.question().scope(), question.scope(), space);
    Points fixed = question.fixedIn(space);
    int[] rows = rowsLeft(whole, area, without(fixed, plan.question().fixedIn(space)));
    long[] weights = Arrays.stream(rows).mapToLong(row -> whole.weights()[row]).toArray();
    SolidDiscs discs = discsLeft(whole, area);
    double left =
        Arrays.stream(weights).sum() + RasterLp.weightOf(discs, whole.lowerBound(), fixed);
    // The plan's own claim may be the better limit: a ball holds only one of k + 1 witnesses.
    double heaviestBall =
        whole.discs().isEmpty()
            ? Math.min(
                (double) Math.floorDiv(Arrays.stream(whole.weights()).sum() - 1, plan.k()),
                RasterLp.MAX_BALL_UNITS)
            : RasterLp.MAX_BALL_UNITS;
    return Optional.of(
        new CarriedCertificate(
            new Certificate(
                whole.rows().select(rows),
                weights,
                whole.lowerBound(),
                discs,
                Certificate.Centres.ANYWHERE),
            left,
            heaviestBall));
  }

  /// How many balls it takes to hold the weight, with their fraction.
  public double sites() {
    return weight == 0 ? 0 : weight / heaviestBall;
  }

  /// With only some of its rows.
  public CarriedCertificate withRows(BitSet kept) {
    long[] weights = kept.stream().mapToLong(row -> certificate.weights()[row]).toArray();
    long lost = Arrays.stream(certificate.weights()).sum() - Arrays.stream(weights).sum();
    return new CarriedCertificate(
        new Certificate(
            certificate.rows().select(kept.stream().toArray()),
            weights,
            certificate.lowerBound(),
            certificate.discs(),
            certificate.centres()),
        weight - lost,
        heaviestBall);
  }

  /// Whether it proves a radius in a straight line, for k sites that serve every drop.
  private static boolean isPlain(Plan plan) {
    Question asked = plan.question();
    return asked.kind() == Question.Kind.PLAN
        && asked.rules().all().stream()
            .allMatch(rule -> rule instanceof NearestSite || rule instanceof ShorterTrips)
        && asked.settings().ofSeries().with(Settings.CLOSE, null).equals(Settings.DEFAULT)
        && plan.certificate().boxes() == null
        && plan.certificate().discs().kernelTables() == null;
  }

  private static boolean countsAllCentresOf(Plan plan, Question question) {
    Siting theirs = plan.question().siting();
    return plan.certificate().centres() == Certificate.Centres.ANYWHERE
        && (!(theirs instanceof Siting.Among) || theirs.equals(question.siting()));
  }

  /// Only the polygons that are new, since the certificate keeps to the others already.
  private static Area narrowing(Scope before, Scope now, Space space) {
    var excluded = new HashSet<>(before.exclude());
    List<Polygon> within = now.within().equals(before.within()) ? List.of() : now.within();
    return Area.ofPlaces(
        space, within, now.exclude().stream().filter(it -> !excluded.contains(it)).toList());
  }

  private static Points without(Points places, Points others) {
    var known = new HashSet<Points>();
    IntStream.range(0, others.size()).forEach(other -> known.add(others.select(other)));
    return places.select(
        IntStream.range(0, places.size())
            .filter(place -> !known.contains(places.select(place)))
            .toArray());
  }

  private static int[] rowsLeft(Certificate whole, Area area, Points newDepots) {
    Points rows = whole.rows();
    Space space = rows.space();
    Vectors depots = Vectors.of(newDepots);
    var tree = new KdTree(depots);
    double served = whole.lowerBound() * (1 + 2 * Slack.CHECKABLE);
    double limit = Vec.square(Slack.widen(space, space.toChord(served), 1));
    var vector = new double[space.components()];
    return IntStream.range(0, rows.size())
        .filter(row -> area.contains(rows.coordinates(), rows.offset(row)))
        .filter(row -> {
          if (newDepots.isEmpty()) {
            return true;
          }
          space.embed(rows.coordinates(), rows.offset(row), vector, 0);
          return depots.squaredChord(tree.nearest(vector, 0), vector, 0) > limit;
        })
        .toArray();
  }

  /// A disc rests on the drops within its hole of it.
  private static SolidDiscs discsLeft(Certificate whole, Area area) {
    SolidDiscs all = whole.discs();
    int[] kept =
        IntStream.range(0, all.count())
            .filter(disc -> {
              double reach =
                  RasterLp.solidRadiusOf(all, disc, whole.lowerBound()) + all.holes()[disc];
              return area.overlapWithBall(all.centres(), disc, reach) == Area.Overlap.ALL;
            })
            .toArray();
    return new SolidDiscs(
        all.centres().select(kept),
        Arrays.stream(kept).mapToDouble(disc -> all.sizes()[disc]).toArray(),
        Arrays.stream(kept).mapToDouble(disc -> all.holes()[disc]).toArray(),
        Arrays.stream(kept).mapToLong(disc -> all.weights()[disc]).toArray());
  }
}
