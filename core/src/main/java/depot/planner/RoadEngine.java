package depot.planner;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.cut.Cut;
import depot.plan.ByRoad;
import depot.plan.Certificate;
import depot.plan.Question;
import depot.roads.SnappedPlaces;
import depot.roads.StopDemand;
import depot.roadsearch.RoadGoal;
import depot.roadsearch.RoadProblem;
import depot.roadsearch.RoadSearch;
import depot.roadsearch.RoadSolution;
import depot.search.Bound;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.spatial.Rounding;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Every kind of question [ByRoad]. It asks a cut only for the [SnappedDrops], which say exactly
/// how any sites serve it.
final class RoadEngine implements Engine {
  /// The final tally takes about this long for each stop with drops, on one thread.
  private static final double TALLY_SECONDS_PER_CLIENT = 1e-8;

  /// What is known of one cut.
  ///
  /// @param sites the vertices of the new sites
  /// @param radius in seconds, for the drops that were searched
  private record Draft(
      SnappedDrops drops,
      SnappedSites places,
      int[] sites,
      double radius,
      Certificate certificate,
      int leastSites) {
    Draft with(SnappedDrops later, int[] others) {
      return new Draft(later, places, others, radius, certificate, leastSites);
    }
  }

  private final SearchContext context;
  private final Question question;
  private final ByRoad rule;

  /// A search that is ready to run.
  private record Run(Draft start, RoadSolution first, RoadProblem problem, RoadGoal goal) {}

  /// A search's packing, whose certificate is made only if it is wanted.
  private record PackingBound(StopDemand demand, RoadSolution.Packing packing, boolean hasK)
      implements Bound {
    @Override
    public double radius() {
      return hasK ? packing.bound() / 1000.0 : 0;
    }

    @Override
    public double sitesAllowing(long uncovered) {
      return uncovered == 0 ? packing.sites() : 0;
    }

    @Override
    public Certificate certificate() {
      return new Certificate(
          demand.farthest().select(packing.clients()), packing.weights(), radius());
    }
  }

  private @Nullable Draft draft;
  private @Nullable Run run;

  RoadEngine(SearchContext context, ByRoad rule) {
    this.context = context;
    this.question = context.question();
    this.rule = rule;
  }

  @Override
  public SearchTerms start(SearchStart start) {
    Draft last = draft;
    run = null;
    SnappedSites places = last == null ? new SnappedSites(question, rule) : last.places;
    SnappedDrops drops;
    if (last != null && isOn(last, start.cut())) {
      drops = last.drops.merged(expectedSites(places), untimed());
    } else {
      drops =
          SnappedDrops.of(
              start.cut(), context.planner().cache(), rule, expectedSites(places), untimed());
      context.timer().charge("summarise");
    }
    Draft first = last == null ? first(drops, places) : last.with(drops, last.sites);
    if (question.kind() == Question.Kind.SCORE) {
      keep(first);
      return SearchTerms.NO_SEARCH;
    }
    var solution = new RoadSolution(first.sites, millis(first.radius), packingOf(first));
    RoadProblem problem = problem(drops.searched(), places, places.fixed());
    run = new Run(first, solution, problem, goalWithinReach(problem, drops.searched()));
    context.best().forgetSites(drops.coverage());
    context.best().forgetBound();
    var terms =
        SearchTerms.reserving(
            TALLY_SECONDS_PER_CLIENT
                * drops.searched().demand().size()
                * (1 + 2.0 / question.effectiveThreads()));
    return question.kind() == Question.Kind.PLAN ? terms.handingOver(0) : terms;
  }

  @Override
  public void improve(Scheduler scheduler) {
    Run ready = run;
    if (ready == null) {
      return;
    }
    run = null;
    RoadSolution solution;
    try {
      solution =
          RoadSearch.run(
              ready.problem,
              ready.goal,
              ready.first,
              scheduler,
              untimed(),
              better -> report(ready.start, better));
    } finally {
      // The drops may yet prove unanswerable, and a later cut then starts again.
      context.best().forgetSites(ready.start.drops.coverage());
    }
    context.timer().charge("search");
    requireGuarantee(solution);
    PackingBound bound = boundOf(ready.start, solution);
    keep(
        new Draft(
            ready.start.drops,
            ready.start.places,
            solution.sites(),
            solution.radius() / 1000.0,
            bound.certificate(),
            bound.hasK ? 0 : solution.packing().sites()));
  }

  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    Draft last = Objects.requireNonNull(draft);
    if (isOn(last, cut)) {
      return Fit.GOOD;
    }
    SnappedDrops raised =
        last.drops.raisedTo(cut, expectedSites(last.places), untimed()).orElse(null);
    if (raised == null) {
      return Fit.NONE;
    }
    Draft later = last.with(raised, last.sites);
    Optional<Draft> fitted = withArrivals(later);
    draft = later;
    context.best().forgetSites(raised.coverage());
    fitted.ifPresent(this::keep);
    return fitted.isPresent() ? Fit.GOOD : Fit.NONE;
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    Draft last = Objects.requireNonNull(draft);
    return last.drops
        .evaluate(
            context.fixed().concat(last.places.places(last.sites)),
            last.places.fixed().size(),
            last.certificate,
            untimed())
        .withLeastSites(last.leastSites);
  }

  private void keep(Draft found) {
    draft = found;
    context
        .best()
        .replace(
            new Solution(found.places.places(found.sites), found.radius), found.drops.coverage());
  }

  private static boolean isOn(Draft found, Cut cut) {
    return found.drops.coverage().entries().equals(cut.coverage().entries());
  }

  private int expectedSites(SnappedSites places) {
    return question.k() + places.fixed().size();
  }

  /// New drops spoil no proof. Empty if it takes a search to keep the guarantee.
  private Optional<Draft> withArrivals(Draft last) {
    if (question.kind() == Question.Kind.SCORE) {
      return Optional.of(last);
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
        return Optional.of(last);
      }
      RoadProblem late = problem(arrived, last.places, standing);
      RoadSolution more =
          RoadSearch.run(
              late,
              goalWithinReach(late, arrived),
              RoadSolution.NONE,
              context.scheduler(0),
              untimed(),
              _ -> {});
      requireGuarantee(more);
      int[] sites =
          IntStream.concat(Arrays.stream(last.sites), Arrays.stream(more.sites())).toArray();
      if (sites.length <= Question.MAX_SITES) {
        return Optional.of(last.with(last.drops, sites));
      }
    } else if (radius < UNREACHABLE
        && Rounding.factorUp(radius / 1000.0, last.certificate.lowerBound())
            <= question.guaranteedFactor()) {
      return Optional.of(last);
    }
    return Optional.empty();
  }

  private Draft first(SnappedDrops drops, SnappedSites places) {
    Origin origin = context.origin();
    return new Draft(
        drops, places, places.near(origin.sites()), origin.radius(), origin.certificate(), 0);
  }

  /// The rows of an earlier certificate, as clients. It still holds if each row's stop has a drop
  /// with a leg at least as long; otherwise the rest are only a start.
  private RoadSolution.Packing packingOf(Draft earlier) {
    StopDemand demand = earlier.drops.searched().demand();
    SnappedPlaces rows = rule.requireMap().stopIndex().snapWithLegs(earlier.certificate.rows());
    int[] clients =
        Arrays.stream(rows.stops())
            .map(stop -> Arrays.binarySearch(demand.stops(), stop))
            .toArray();
    int[] kept =
        IntStream.range(0, rows.size())
            .filter(row ->
                clients[row] >= 0 && demand.legMillis()[clients[row]] >= rows.legMillis()[row])
            .toArray();
    long[] weights = earlier.certificate.weights();
    boolean hasK = question.kind() == Question.Kind.PLAN;
    return new RoadSolution.Packing(
        Arrays.stream(kept).map(row -> clients[row]).toArray(),
        Arrays.stream(kept).mapToLong(row -> weights[row]).toArray(),
        hasK ? millis(earlier.certificate.lowerBound()) : radiusMillis() + 1,
        kept.length < rows.size() ? 0 : hasK ? question.k() + 1 : earlier.leastSites);
  }

  private static int millis(double seconds) {
    return (int) Math.round(1000 * seconds);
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
    // A search that was stopped does not show that there is no plan.
    if (context.deadline().cancelled().getAsBoolean()) {
      throw new CancellationException();
    }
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

  private void report(Draft start, RoadSolution solution) {
    if (solution.radius() < UNREACHABLE) {
      context
          .best()
          .replace(
              new Solution(start.places.places(solution.sites()), solution.radius() / 1000.0),
              boundOf(start, solution),
              start.drops.coverage());
      context.best().report();
    }
  }

  private PackingBound boundOf(Draft start, RoadSolution solution) {
    return new PackingBound(
        start.drops.searched().demand(), solution.packing(), question.kind() == Question.Kind.PLAN);
  }

  /// Its time is over only if the question is withdrawn.
  private Scheduler untimed() {
    return context.scheduler(2.0 * Question.MAX_SECONDS);
  }
}
