package depot.planner;

import depot.cut.Cut;
import depot.cut.VacatedSites;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.HullSchedule;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/// Answers a [WhatIf] for the smallest radius from its base plan, or from a plan of its ladder.
///
/// A [LocalRepair] changes that plan's sites only where they no longer serve, and a
/// [certificate][BaseBounds] of one proves them. If that is about as good as the plan was, nothing
/// is searched. Otherwise the time goes to the bound alone, or to a [NearestRadiusEngine]. That
/// engine always has the final cut, after which no site may be left at a closed place.
final class WhatIfEngine implements Engine {
  /// The result needs no search if its factor is within this of the factor that it started from.
  private static final double MAX_FACTOR_LOSS = 0.015;

  /// The same for a plan of the ladder, whose bound comes from the next.
  private static final double MAX_LADDER_FACTOR_LOSS = 0.05;

  /// With fewer sites, one change can move the optimum by much.
  private static final int MIN_SITES_TO_TRUST_RADIUS = 100;

  /// If a greater share of the sites is to be added, however few, the others are misplaced too.
  private static final double MAX_LACKING_SHARE = 0.1;

  /// The share of the time left that a search for the bound alone leaves for the final cut, besides
  /// the usual reserve.
  private static final double FINAL_SHARE = 0.05;

  /// What is left to do after the derivation.
  private enum Rest {
    NOTHING,
    BOUND,
    /// A search that starts from the derived sites, and moves few.
    WARM_SEARCH,
    /// One that starts from nothing. The derived sites, if any, compete with its own.
    FRESH_SEARCH
  }

  /// @param draft its sites are empty if none were derived
  /// @param source the plan that they come from
  /// @param targetFactor that which needs no more search
  private record Derived(SearchDraft draft, Rest rest, Plan source, double targetFactor) {}

  private final SearchContext context;
  private final WhatIf whatIf;
  private final Question question;
  private final Problem problem;
  private final BaseBounds bounds;

  private @Nullable Derived derived;
  private @Nullable NearestRadiusEngine general;
  private @Nullable Cut searchedCut;

  WhatIfEngine(SearchContext context, WhatIf whatIf) {
    this.context = context;
    this.whatIf = whatIf;
    this.question = context.question();
    this.problem = context.model().problem(question.k());
    this.bounds = new BaseBounds(whatIf, problem);
  }

  @Override
  public SearchTerms start(SearchStart start) {
    boolean isFirst = general == null || !start.isFinal();
    if (!isFirst) {
      searchedCut = null;
      return general().start(start);
    }
    Cut cut = start.cut();
    Derived found = prepare(cut);
    if (found.rest == Rest.NOTHING || found.rest == Rest.BOUND) {
      adoptDerived(found.draft, cut);
    }
    searchedCut = start.isFinal() ? null : cut;
    return switch (found.rest) {
      case NOTHING -> SearchTerms.NO_SEARCH;
      case BOUND ->
          start.isFinal()
              ? SearchTerms.NO_SEARCH
              : SearchTerms.reserving(
                      general().reserveWhenHelped(cut, 0).orElse(0)
                          + FINAL_SHARE * context.deadline().secondsLeft())
                  .punctual(0);
      case WARM_SEARCH, FRESH_SEARCH -> startSearch(start, found);
    };
  }

  private SearchTerms startSearch(SearchStart start, Derived found) {
    SearchTerms terms = general().start(start);
    if (terms.equals(SearchTerms.NO_SEARCH) && !found.draft.sites().isEmpty()) {
      adoptDerived(found.draft, start.cut());
    }
    return terms;
  }

  /// Derives a draft, and sets up the general engine to go on from it.
  private Derived prepare(Cut cut) {
    Derived found = derive(cut);
    boolean fresh = found.rest == Rest.FRESH_SEARCH;
    var origin =
        new Origin(
            fresh && question.maxMoved() >= question.k() ? null : context.origin().earlier(),
            Points.of(problem.space()),
            found.rest == Rest.WARM_SEARCH || fresh
                ? context.origin().inherited()
                : Optional.empty(),
            // A bound that is far too low would mislead the search for a higher one.
            Optional.of(found.draft).filter(_ -> !fresh),
            Optional.empty());
    general = new NearestRadiusEngine(context.withOrigin(origin));
    derived = found;
    return found;
  }

  private Derived derive(Cut cut) {
    Optional<Certificate> carried = bounds.carried(cut);
    carried.ifPresent(_ -> context.timer().name("bound from the base plan"));
    Plan source = source();
    var summaries = new BaseSummaries(context, whatIf, source, cut);
    Solution sites =
        Optional.of(source)
            .filter(whatIf::canSpareSitesOf)
            .map(plan -> sitesOf(plan, summaries.wideCut()))
            .flatMap(staying ->
                new LocalRepair(context, whatIf, summaries, cut)
                    .repaired(staying, source.straightRadius()))
            .filter(this::keepsLimit)
            .filter(this::isWorthKeeping)
            .orElse(null);
    context.timer().charge("solve");
    if (sites == null) {
      Certificate certificate = carried.orElse(Certificate.none(problem.space()));
      return new Derived(withoutSites(cut, certificate), Rest.FRESH_SEARCH, source, 1);
    }
    context.timer().name("sites from the base plan");
    Points net = sites.sites().size() < problem.k() ? summaries.coarseNet() : noPoints();
    var draft =
        new SearchDraft(
            cut.coverage(),
            sites.sites(),
            sites.radius(),
            net,
            carried.orElseGet(() ->
                GreedySolution.on(summaries.coarseNet(), problem, cut::isCancelled).certificate()));
    double target = question.factor() > 1 ? question.factor() : source.factor() + lossFrom(source);
    return new Derived(draft, restAfter(draft, source, target), source, target);
  }

  private Rest restAfter(SearchDraft draft, Plan source, double targetFactor) {
    boolean isBase = source.k() == whatIf.base().k();
    // A longer search than the source's own may do better than it did.
    boolean hadTime =
        source.question().kind() == Question.Kind.PLAN
            && source.question().rules().equals(question.rules())
            && (isBase
                ? question.seconds() <= source.question().seconds()
                : question.seconds() < HullSchedule.MAX_SHORT_SECONDS);
    if (reaches(draft, targetFactor)
        && (hadTime || (question.factor() > 1 && context.model().trips().isEmpty()))) {
      return Rest.NOTHING;
    } else if (isBase ? lacksManySites(draft) : !hadTime) {
      return Rest.FRESH_SEARCH;
    }
    return hadTime
            && problem.k() >= MIN_SITES_TO_TRUST_RADIUS
            && targetFactor >= source.factor()
            && draft.radius() <= (1 + lossFrom(source)) * source.radius()
        ? Rest.BOUND
        : Rest.WARM_SEARCH;
  }

  private boolean lacksManySites(SearchDraft draft) {
    int lacking = problem.k() - draft.sites().size();
    return lacking > whatIf.maxLocalSites()
        || (lacking > MAX_LACKING_SHARE * problem.k() && !question.limitsMoves());
  }

  private double lossFrom(Plan source) {
    return source.k() == whatIf.base().k() ? MAX_FACTOR_LOSS : MAX_LADDER_FACTOR_LOSS;
  }

  private static boolean reaches(SearchDraft draft, double factor) {
    return draft.radius() <= factor * draft.certificate().lowerBound();
  }

  /// Half of k sites or fewer stand in the wrong places for k, and adding to them can gain nothing.
  private boolean isWorthKeeping(Solution sites) {
    return 2 * sites.sites().size() > problem.k() || question.limitsMoves();
  }

  private boolean keepsLimit(Solution sites) {
    var exchange = new SiteExchange(problem, context.deadline().cancelled());
    return new MoveLimit(context.origin().seen(), question.maxMoved(), exchange)
        .allows(sites.sites(), sites.radius());
  }

  /// The base if the change is local, and otherwise the plan of the ladder with the most sites that
  /// are not too many.
  private Plan source() {
    Plan base = whatIf.base();
    int k = question.k();
    int staying = whatIf.staying(base).length;
    if ((whatIf.canSpareSitesOf(base) && k - staying <= whatIf.maxLocalSites())
        || question.maxMoved() < k) {
      return base;
    }
    int least = staying <= k ? staying : 0;
    return whatIf.basis().ladder().stream()
        .filter(whatIf::isWithinScopeOf)
        .filter(rung -> rung.question().siting().equals(question.siting()))
        .filter(rung -> rung.k() > least && rung.k() <= k)
        .max(Comparator.comparingInt(Plan::k))
        .orElse(base);
  }

  /// Less those that show a removed drop.
  private Points sitesOf(Plan source, Cut cut) {
    BitSet vacated =
        cut.descendsFrom(source.coverage()) ? new BitSet() : VacatedSites.of(source, cut);
    return source
        .sites()
        .select(Arrays.stream(whatIf.staying(source)).filter(site -> !vacated.get(site)).toArray());
  }

  private Points noPoints() {
    return Points.of(problem.space());
  }

  private SearchDraft withoutSites(Cut cut, Certificate certificate) {
    return new SearchDraft(
        cut.coverage(), noPoints(), Double.POSITIVE_INFINITY, noPoints(), certificate);
  }

  private void adoptDerived(SearchDraft draft, Cut cut) {
    general().adopt(List.of(new HelperResults.Result("the base plan", draft, true)), cut);
  }

  @Override
  public void improve(Scheduler scheduler) {
    Derived found = Objects.requireNonNull(derived);
    Cut cut = searchedCut;
    if (cut != null && found.rest == Rest.BOUND) {
      adoptDerived(withHigherBound(found, cut, scheduler), cut);
      return;
    }
    general().improve(scheduler);
    if (cut != null && found.rest == Rest.FRESH_SEARCH && !found.draft.sites().isEmpty()) {
      adoptDerived(found.draft, cut);
    }
  }

  private SearchDraft withHigherBound(Derived found, Cut cut, Scheduler scheduler) {
    var summaries = new BaseSummaries(context, whatIf, found.source, cut);
    Optional<Certificate> reproved = bounds.reproved(found.source, summaries, cut, scheduler);
    reproved.ifPresent(_ -> context.timer().name("bound from the base plan, proved again"));
    SearchDraft draft = reproved.map(it -> with(found.draft, it)).orElse(found.draft);
    if (reaches(draft, found.targetFactor)
        || (reproved.isPresent() && HullSchedule.isShort(scheduler))) {
      return draft;
    }
    var searches =
        new Searches(
            new DraftPlan(problem, draft.sites(), draft.certificate(), cut.coverage(), true),
            draft.radius(),
            cut,
            summaries.netsInArea(),
            summaries.holes(),
            context.best());
    try {
      searches.raiseBound(scheduler.until(() -> context.best().factor() <= found.targetFactor));
    } finally {
      searches.workingSet().close();
    }
    return with(draft, searches.best().certificate());
  }

  /// Keeps the stronger of the two certificates.
  private static SearchDraft with(SearchDraft draft, Certificate other) {
    return other.lowerBound() > draft.certificate().lowerBound()
        ? new SearchDraft(draft.cut(), draft.sites(), draft.radius(), draft.spareSites(), other)
        : draft;
  }

  /// Helpers know no base plan, so they serve only a search that starts from nothing.
  @Override
  public OptionalDouble reserveWhenHelped(Cut cut, double pinSeconds) {
    return context.origin().earlier() == null && whatIf.closed().places().isEmpty()
        ? new NearestRadiusEngine(context).reserveWhenHelped(cut, pinSeconds)
        : OptionalDouble.empty();
  }

  @Override
  public void adopt(List<HelperResults.Result> results, Cut cut) {
    if (general == null) {
      var _ = prepare(cut);
    }
    general().adopt(results, cut);
  }

  @Override
  public double polishSeconds(double searchSeconds) {
    return general().polishSeconds(searchSeconds);
  }

  @Override
  public void polish() {
    general().polish();
  }

  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    searchedCut = null;
    return general().absorb(cut, inHaste);
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    SiteEvaluation found = general().audit(cut, inHaste);
    SearchDraft first = Objects.requireNonNull(derived).draft;
    if (first.certificate().lowerBound() > found.certificate().lowerBound()
        && cut.descendsFrom(first.cut())) {
      found = found.withCertificate(first.certificate());
    }
    ClosedSites closed = whatIf.closed();
    if (closed.allowsAll(found.sites())) {
      return found;
    } else if (found.certificate().lowerBound() == 0) {
      throw new UnanswerableException(
          "k sites could stand on every drop, so nothing bounds the cost of closing one; ask for fewer");
    }
    var repair =
        new LocalRepair(
            context, whatIf, new BaseSummaries(context, whatIf, whatIf.base(), cut), cut);
    Solution sites = repair.cleared(context.best().sites(), found.radius());
    if (problem.withFixed(sites.sites()).isEmpty() || !keepsLimit(sites)) {
      throw new UnanswerableException(
          "no plan was found whose sites keep away from the closed ones; allow more moves or more candidates");
    }
    Points all = problem.withFixed(sites.sites());
    return SiteEvaluation.exact(cut, all, found.certificate(), cut.tally(all))
        .withoutUselessSites(problem.fixed().size(), Points.of(problem.space()));
  }

  private NearestRadiusEngine general() {
    return Objects.requireNonNull(general, "the engine has not been started");
  }
}
