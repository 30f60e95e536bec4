package depot.planner;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.roads.SnappedPlaces;
import depot.roads.StopDemand;
import depot.roadsearch.RoadGoal;
import depot.roadsearch.RoadProblem;
import depot.roadsearch.RoadSearch;
import depot.roadsearch.RoadSolution;
import depot.search.schedule.Scheduler;
import depot.spatial.Rounding;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Every kind of question [ByRoad]. It asks a cut only for the [SnappedDrops], which say exactly
/// how any sites serve it.
final class RoadStrategy implements PlanStrategy {
  /// The final tally takes about this long for each stop with drops, on one thread.
  private static final double TALLY_SECONDS_PER_CLIENT = 1e-8;

  /// What is known of one cut.
  ///
  /// @param sites the vertices of the new sites
  private record Draft(
      SnappedDrops drops,
      SnappedSites places,
      int[] sites,
      Certificate certificate,
      int leastSites) {}

  private final StrategyContext context;
  private final Question question;
  private final ByRoad rule;
  private @Nullable Draft draft;

  RoadStrategy(StrategyContext context, ByRoad rule) {
    this.context = context;
    this.question = context.question();
    this.rule = rule;
  }

  @Override
  public void search(Cut cut, double pinSeconds) {
    var _ = draftOn(cut);
  }

  @Override
  public SiteEvaluation evaluate(Cut cut) {
    Draft last = draftOn(cut);
    return last.drops
        .evaluate(
            context.fixed().concat(last.places.places(last.sites)),
            last.places.fixed().size(),
            last.certificate,
            untimed())
        .withLeastSites(last.leastSites);
  }

  private Draft draftOn(Cut cut) {
    Draft last = draft;
    if (last != null && last.drops.coverage().entries().equals(cut.coverage().entries())) {
      return last;
    }
    SnappedSites places = last == null ? new SnappedSites(question, rule) : last.places;
    int expectedSites = question.k() + places.fixed().size();
    SnappedDrops raised =
        last == null ? null : last.drops.raisedTo(cut, expectedSites, untimed()).orElse(null);
    if (last != null && raised != null) {
      draft =
          withArrivals(
              new Draft(raised, places, last.sites, last.certificate, last.leastSites),
              expectedSites);
      return draft;
    }
    SnappedDrops drops = SnappedDrops.of(cut, rule, expectedSites, untimed());
    context.timer().charge("summarise");
    draft =
        question.kind() == Question.Kind.SCORE
            ? new Draft(drops, places, new int[0], Certificate.none(Space.GEO), 0)
            : solve(drops, places, last == null ? places.near(earlierSites()) : last.sites);
    return draft;
  }

  /// New drops spoil no proof. The sites change only if they would break the guarantee.
  private Draft withArrivals(Draft last, int expectedSites) {
    if (question.kind() == Question.Kind.SCORE) {
      return last;
    }
    SnappedDrops.Part arrived = last.drops.arrived();
    SnappedPlaces standing =
        rule.requireMap()
            .stopIndex()
            .snapWithLegs(last.places.places(last.sites))
            .concat(last.places.fixed());
    int radius = arrived.radius(standing, untimed());
    if (question.kind() == Question.Kind.FEWEST) {
      if (radius <= radiusMillis()) {
        return last;
      }
      RoadProblem late = problem(arrived, last.places, standing);
      RoadSolution more =
          RoadSearch.run(
              late,
              goalWithinReach(late, arrived),
              new int[0],
              context.scheduler(0),
              untimed(),
              _ -> {});
      requireGuarantee(more);
      int[] sites =
          IntStream.concat(Arrays.stream(last.sites), Arrays.stream(more.sites())).toArray();
      if (sites.length <= Question.MAX_SITES) {
        return new Draft(last.drops, last.places, sites, last.certificate, last.leastSites);
      }
    } else if (radius < UNREACHABLE
        && Rounding.factorUp(radius / 1000.0, last.certificate.lowerBound())
            <= question.guaranteedFactor()) {
      return last;
    }
    Draft found = solve(last.drops.merged(expectedSites, untimed()), last.places, last.sites);
    return last.certificate.lowerBound() > found.certificate.lowerBound()
            || last.leastSites > found.leastSites
        ? new Draft(found.drops, found.places, found.sites, last.certificate, last.leastSites)
        : found;
  }

  private Points earlierSites() {
    Points from = question.from();
    Plan earlier = context.earlier();
    return from != null ? from : earlier != null ? earlier.newSites() : Points.of(Space.GEO);
  }

  private RoadProblem problem(
      SnappedDrops.Part drops, SnappedSites places, SnappedPlaces standing) {
    return untimed()
        .compute(loop ->
            new RoadProblem(
                drops.demand(),
                drops.times(),
                places.allowed(),
                places.allowsEveryStop(),
                standing,
                loop));
  }

  /// Searches for whatever time is left.
  private Draft solve(SnappedDrops drops, SnappedSites places, int[] start) {
    RoadProblem problem = problem(drops.searched(), places, places.fixed());
    RoadGoal goal = goalWithinReach(problem, drops.searched());
    StopDemand demand = drops.searched().demand();
    double reserve =
        TALLY_SECONDS_PER_CLIENT * demand.size() * (1 + 2.0 / question.effectiveThreads());
    Scheduler time = context.scheduler(Math.max(0, context.deadline().secondsLeft() - reserve));
    RoadSolution solution = RoadSearch.run(problem, goal, start, time, untimed(), this::report);
    context.timer().charge("search");
    requireGuarantee(solution);
    RoadSolution.Packing packing = solution.packing();
    boolean hasK = question.kind() == Question.Kind.PLAN;
    var certificate =
        new Certificate(
            demand.farthest().select(packing.clients()),
            packing.weights(),
            hasK ? packing.bound() / 1000.0 : 0);
    return new Draft(drops, places, solution.sites(), certificate, hasK ? 0 : packing.sites());
  }

  private RoadGoal goalWithinReach(RoadProblem problem, SnappedDrops.Part drops) {
    int remotest = problem.remotestClient();
    int least = problem.leastMillis(remotest);
    if (least >= UNREACHABLE) {
      throw new UnanswerableException(drops.unreachable(remotest));
    }
    if (question.kind() == Question.Kind.PLAN) {
      return new RoadGoal.LeastRadius(question.k(), question.guaranteedFactor(), question.factor());
    }
    int radius = radiusMillis();
    if (least > radius) {
      throw new UnanswerableException(
          "no site can reach %s within %s s: with its leg from the road, that takes at least %s s"
              .formatted(drops.describe(remotest), question.radius(), least / 1000.0));
    }
    return new RoadGoal.FewestSites(radius, Question.MAX_SITES, question.factor());
  }

  private int radiusMillis() {
    return BigDecimal.valueOf(question.radius())
        .movePointRight(3)
        .min(BigDecimal.valueOf(UNREACHABLE - 1))
        .intValue();
  }

  private void requireGuarantee(RoadSolution solution) {
    boolean hasK = question.kind() == Question.Kind.PLAN;
    if (solution.radius() == UNREACHABLE) {
      throw new UnanswerableException(
          hasK
              ? ("no plan with k = %s was found that reaches every drop: they lie in parts of the map that no road joins."
                      + " Ask with --radius 100h to see those parts; then allow more sites, or leave some out with --exclude")
                  .formatted(question.k())
              : "no plan of at most %s sites was found for this radius"
                  .formatted(Question.MAX_SITES));
    }
    double factor =
        Rounding.factorUp(solution.radius() / 1000.0, solution.packing().bound() / 1000.0);
    if (hasK && factor > question.guaranteedFactor()) {
      throw new UnanswerableException(
          "only a factor of %s was proved, and not %s; with one-way roads that can be the best there is. Allow it with --epsilon"
              .formatted(factor, question.guaranteedFactor()));
    }
  }

  private void report(RoadSolution solution) {
    double seconds = context.deadline().secondsElapsed();
    RoadSolution.Packing packing = solution.packing();
    context
        .progress()
        .accept(
            question.kind() == Question.Kind.PLAN
                ? new PlanProgress(seconds, solution.radius() / 1000.0, packing.bound() / 1000.0)
                : new PlanProgress(
                    seconds, question.radius(), 0, solution.sites().length, packing.sites()));
  }

  /// Its time is over only if the question is withdrawn.
  private Scheduler untimed() {
    return context.scheduler(2.0 * Question.MAX_SECONDS);
  }
}
