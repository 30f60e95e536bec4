package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.cut.HoleFetcher;
import depot.cut.NetFetcher;
import depot.cut.RefusalDeadline;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Question;
import depot.plan.Siting;
import depot.search.Auditor.AuditFindings;
import depot.search.Deadline;
import depot.search.HoleSource;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.HullSchedule;
import depot.search.schedule.Scheduler;
import depot.search.workingset.NetSizes;
import depot.solver.MovePenalty;
import depot.solver.RadiusSearch;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds the smallest radius for k sites, each drop being served by the nearest.
///
/// It runs the [Searches] on nets and hulls. A [DraftSource] keeps the draft, which a
/// [LateDropRepair] and a [MoveLimitRepair] fit to the final cut.
final class NearestRadiusEngine implements Engine {
  /// A site that is moved may take all the drops of another.
  private static final int MAX_IDLE_ROUNDS = 2;

  /// Once new places have taken this share of the sites, the bound can rise by enough to be worth
  /// half of the repair's threads.
  private static final double MIN_DISPLACED_SHARE_TO_RAISE_BOUND = 0.02;

  /// Beyond this share, the old weights are for too small a radius to be a good start.
  private static final double MIN_DISPLACED_SHARE_TO_RESTART_BOUND = 0.08;

  /// A warm start with less time than this would spend most of it on bringing nets up to date.
  private static final double MIN_SECONDS_TO_UPDATE_NETS = 3;

  /// A quick audit looks beyond the radius over one in this many drops of the coarse net.
  private static final int QUICK_AUDIT_STRIDE = 16;

  /// The query for late drops stays in the zone, and takes no longer than this or than a pin. The
  /// final pin itself runs beside the search.
  private static final double LATE_DROPS_QUERY_SECONDS = 0.03;

  /// With less time, a planner that takes over could not fetch its nets and improve on its draft,
  /// unless the plan is so short that the draft has had little search.
  private static final double MIN_SECONDS_TO_RESUME_SEARCH = 1.5;

  /// A trial audit, the final pin and the final audit each take at least as long as the first pin.
  /// With no time beyond that, as on a busy cluster, a search would only make the plan later.
  private static final int MIN_PINS_LEFT_TO_SEARCH = 3;

  private static final double MAX_SKIPPED_SECONDS = 0.4;

  /// A search that needs no query takes the factor from 2 to under 1.3 in so many seconds. It gets
  /// those, or this share of the question's if that is less, even if the plan is then late.
  private static final double MIN_HURRIED_SECONDS = 0.2;

  private static final double MIN_HURRIED_SHARE = 0.2;

  /// The search for sites gets at most this share of the processor time that is left.
  private static final double SITES_WORK_SHARE = 0.35;

  /// After a pin that took more of the question's time, the data nodes are probably too busy for
  /// other planners' audits.
  private static final double MAX_PIN_SHARE_FOR_HELP = 0.3;

  private static final double PUBLISHED_ROWS_PER_SECOND = 2e6;
  private static final double CERTIFICATE_SHARE = 0.01;
  private static final double MAX_CERTIFICATE_SECONDS = 0.5;

  private final SearchContext context;
  private final Question question;
  private final Problem problem;
  private final Deadline deadline;
  private final StepTimer timer;
  private final DraftSource drafts;
  private final SiteExchange exchange;
  private final MoveLimit limit;
  private final LateDropRepair lateDrops;
  private final TripShortening trips;

  /// A search that is ready to run.
  ///
  /// @param audit of the draft's sites, or an estimate of one
  /// @param isEstimate whether it is one
  /// @param auditSeconds how long that took
  /// @param tallySeconds how long the final audit should take
  private record Run(
      DraftPlan start,
      Cut cut,
      NetFetcher nets,
      AuditFindings audit,
      boolean isEstimate,
      boolean hurried,
      double auditSeconds,
      double tallySeconds,
      double reserveSeconds) {}

  private @Nullable Run run;

  /// Whether the search is for another planner, so that nothing follows it here.
  private boolean isHelping;

  private SearchFocus focus = SearchFocus.BOTH;

  /// The end of that run, or of other planners' searches.
  ///
  /// @param draft with none of the sites that are kept for late drops
  /// @param places where those may stand
  /// @param forAnyCentre see [Searches#forAnyCentre]
  private record Searched(
      DraftPlan draft, double radius, Points places, Certificate forAnyCentre) {}

  private @Nullable Searched searched;

  /// How many sites it places, with none of those that are kept for late drops.
  private int siteCount;

  /// A short search on the final cut that is ready to run.
  private record Repair(Searches searches, double targetRadius, Cut cut) {}

  private @Nullable Repair repair;
  private LateDropRepair.@Nullable Absorbed absorbed;

  NearestRadiusEngine(SearchContext context) {
    this.context = context;
    this.question = context.question();
    this.problem = context.model().problem(question.k());
    this.deadline = context.deadline();
    this.timer = context.timer();
    this.drafts = new DraftSource(context, problem);
    this.exchange = drafts.exchange();
    this.limit = drafts.limit();
    this.lateDrops = new LateDropRepair(context, drafts);
    this.trips = new TripShortening(context, drafts, this::searchWithFewer);
  }

  @Override
  public SearchTerms start(SearchStart start) {
    run = null;
    searched = null;
    repair = null;
    context.best().forgetSites(start.cut().coverage());
    context.best().forgetBound();
    return switch (start.reason()) {
      case SEARCH -> begin(start.cut(), start.pinSeconds());
      case TAKEOVER ->
          resume(context.origin().inherited().orElseThrow(), start.cut(), start.pinSeconds());
      case RESTART -> {
        drafts.keep(drafts.on(start.cut()));
        yield SearchTerms.repairingIn(0);
      }
      case LATE_DROPS -> prepareRepair(start.cut());
    };
  }

  /// Summarises, solves and audits on an early cut.
  private SearchTerms begin(Cut cut, double pinSeconds) {
    boolean skipsAudit = mayDoWithoutFirstAudit(cut);
    boolean hurried = skipsAudit && isShort();
    if (skipsAudit) {
      drafts.hurry();
    }
    DraftPlan start = drafts.on(cut);
    if (skipsAudit && !start.searched()) {
      NetFetcher cached = hurried ? context.cachedNets(cut).noFinerThanCached() : context.nets(cut);
      AuditFindings estimate = estimatedAudit(start, context.cachedNets(cut));
      var greedy = new Solution(start.sites(), estimate.radius());
      if (RadiusSearch.canStartAtOnce(
          problem,
          greedy,
          cached.hulls(),
          context.scheduler(SITES_WORK_SHARE * deadline.secondsLeft()))) {
        return prepare(
            lateDrops.withoutLastPicks(start, cut), cut, cached, pinSeconds, Optional.of(estimate));
      }
    }
    Optional<Solution> fitted =
        isShort() ? lateDrops.fittedToNewPlaces(start, cut) : Optional.empty();
    fitted.ifPresent(sites ->
        endSearch(
            new Searched(
                start.withSites(sites.sites()),
                sites.radius(),
                Points.of(problem.space()),
                noCertificate()),
            cut));
    if (deadline.secondsLeft()
        <= Math.min(MIN_PINS_LEFT_TO_SEARCH * pinSeconds, MAX_SKIPPED_SECONDS)) {
      return SearchTerms.NO_SEARCH;
    }
    if (fitted.isPresent()) {
      return prepare(
          start.withSites(fitted.get().sites()),
          cut,
          context.coarselyUpdatedNets(cut),
          pinSeconds,
          Optional.empty());
    }
    boolean brief = start.searched() && deadline.secondsLeft() < MIN_SECONDS_TO_UPDATE_NETS;
    NetFetcher nets = brief ? context.coarselyUpdatedNets(cut) : context.nets(cut);
    DraftPlan first = withFirstSites(lateDrops.withRoomForNewPlaces(start, cut, nets), nets);
    // A helper has no final audit to time, and its summaries would wait for this one.
    boolean estimates =
        isHelping && !first.searched() && problem.siting() instanceof Siting.Anywhere;
    return prepare(
        first,
        cut,
        nets,
        pinSeconds,
        estimates ? Optional.of(estimatedAudit(first, nets)) : Optional.empty());
  }

  private boolean isShort() {
    return deadline.secondsLeft() < HullSchedule.MAX_SHORT_SECONDS;
  }

  /// Whether a fresh search is likely to anneal against remembered hulls, and so has no use for
  /// good greedy sites or for their audit. A short one then takes its nets as they are, too.
  private boolean mayDoWithoutFirstAudit(Cut cut) {
    return cut.clock().secondsLeft() > RefusalDeadline.PROMISED_GRACE_SECONDS / 2
        && limit.origin().isEmpty()
        && question.factor() <= 1
        && !trips.wasAskedFor()
        && problem.siting() instanceof Siting.Anywhere
        && (isHelping
            || context
                .planner()
                .cache()
                .tallySeconds(problem.k() + problem.fixed().size())
                .isPresent())
        && context.cachedNets(cut).hulls().isCached(0);
  }

  /// A search only moves sites, and an earlier plan may have needed none beside the fixed depots.
  private DraftPlan withFirstSites(DraftPlan start, NetSource nets) {
    if (!start.sites().isEmpty()) {
      return start;
    }
    int count = Math.min(problem.k() - lateDrops.spareSites(), limit.maxMoved());
    Points net = DraftPlan.coarseNet(problem, nets);
    DraftPlan first =
        start
            .withSites(exchange.extended(start.sites(), net, count, 0))
            .with(GreedySolution.on(net, problem, deadline.cancelled()).certificate());
    return limit.binds() ? first : first.unsearched();
  }

  private SearchTerms resume(SearchDraft taken, Cut cut, double pinSeconds) {
    DraftPlan start = drafts.on(cut);
    lateDrops.setSpareSites(taken.spareSites().size());
    if (deadline.secondsLeft() >= Math.min(MIN_SECONDS_TO_RESUME_SEARCH, question.seconds() / 2)) {
      NetFetcher nets = isShort() ? context.cachedNets(cut) : context.nets(cut);
      Points far = taken.spareSites().concat(sampleOf(DraftPlan.coarseNet(problem, nets)));
      return prepare(
          start, cut, nets, pinSeconds, Optional.of(new AuditFindings(taken.radius(), far)));
    }
    endSearch(new Searched(start, taken.radius(), taken.spareSites(), noCertificate()), cut);
    return SearchTerms.NO_SEARCH;
  }

  /// @param estimate for a search that has no time to audit its start
  private SearchTerms prepare(
      DraftPlan start,
      Cut cut,
      NetFetcher nets,
      double pinSeconds,
      Optional<AuditFindings> estimate) {
    boolean hurried = estimate.isPresent() && isShort();
    // A trial of the final audit tells how much time to leave for it, unless one has been timed.
    OptionalDouble timed = context.planner().cache().tallySeconds(start.allSites().size());
    AuditFindings audit =
        estimate.orElseGet(() ->
            timed.isPresent() || isHelping ? quickAudit(start, cut, nets) : trialTally(start, cut));
    double auditSeconds = timer.charge("audit");
    double tallySeconds =
        Math.max(auditSeconds, timed.orElse(estimate.isPresent() ? pinSeconds : 0));
    double reserve =
        isHelping
            ? 0
            : reserveSeconds(tallySeconds, pinSeconds, start.certificate().rows().size(), cut);
    double leastSeconds =
        Math.min(MIN_HURRIED_SECONDS, MIN_HURRIED_SHARE * question.seconds()) / context.valuesOfK();
    SearchTerms terms =
        SearchTerms.reserving(reserve).punctual(hurried ? leastSeconds : 0).handingOver(0);
    if (terms.searchSeconds(deadline) <= 0) {
      endSearch(new Searched(start, audit.radius(), audit.violators(), noCertificate()), cut);
      return SearchTerms.NO_SEARCH;
    }
    run =
        new Run(
            start,
            cut,
            nets,
            audit,
            estimate.isPresent(),
            hurried,
            auditSeconds,
            tallySeconds,
            reserve);
    return terms;
  }

  @Override
  public void improve(Scheduler scheduler) {
    if (run != null) {
      search(run, scheduler);
    } else if (repair != null) {
      closeGaps(repair, scheduler);
      repair = null;
    }
  }

  private void search(Run run, Scheduler scheduler) {
    Cut cut = run.cut;
    Points first = run.start.sites();
    Points filled = exchange.extended(first, run.audit.violators(), lateDrops.spareSites(), 0);
    context
        .reports()
        .setSpareSites(filled.select(IntStream.range(first.size(), filled.size()).toArray()));
    var holes = new HoleFetcher(cut, context.planner().cache(), context.planner().heapBytes());
    var searches =
        searches(
            run.start, run.audit.radius(), cut, run.nets, run.hurried ? holes.hurried() : holes);
    searches.startWasAuditedIn(run.isEstimate ? run.tallySeconds : run.auditSeconds);
    if (!trips.wasAskedFor()) {
      searches.leaveLastAuditToCaller(run.hurried || (run.isEstimate && !run.start.searched()));
    }
    searches.startSitesFrom(lateDrops.unchangedSites());
    searches.focusOn(focus);
    siteCount = problem.k() - lateDrops.spareSites();
    try {
      searches.run(siteCount, scheduler);
    } finally {
      endSearch(
          new Searched(
              searches.best(), searches.radius(), run.audit.violators(), searches.forAnyCentre()),
          cut);
      timer.note("radius", searches.radius());
      timer.note("bound", searches.best().certificate().lowerBound());
      timer.charge("search");
      searches.siteMethod().ifPresent(timer::name);
      searches.boundMethod().ifPresent(method -> timer.name(method.stepName()));
    }
  }

  private void endSearch(Searched end, Cut cut) {
    searched = end;
    lateDrops.endSearch(end.draft, end.radius, end.places, cut);
    drafts.keepForAnyCentre(end.forAnyCentre, cut.coverage());
  }

  private Certificate noCertificate() {
    return Certificate.none(problem.space());
  }

  @Override
  public void helpWith(SearchFocus asked) {
    isHelping = true;
    focus = asked;
  }

  /// Shorter trips take half of the time, and are this planner's work alone.
  @Override
  public OptionalDouble reserveWhenHelped(Cut cut, double pinSeconds) {
    double tallySeconds =
        context
            .planner()
            .cache()
            .tallySeconds(problem.k() + problem.fixed().size())
            .orElse(pinSeconds);
    return trips.wasAskedFor() || pinSeconds > MAX_PIN_SHARE_FOR_HELP * question.seconds()
        ? OptionalDouble.empty()
        : OptionalDouble.of(reserveSeconds(tallySeconds, pinSeconds, 0, cut));
  }

  /// A warm plan's sites compete with the same penalty for their moves as within one search.
  @Override
  public void adopt(List<HelperResults.Result> results, Cut cut) {
    Searched own = searched;
    ToDoubleFunction<Solution> cost =
        sites ->
            limit.origin().isEmpty() ? sites.radius() : MovePenalty.cost(limit.origin(), sites);
    Function<SearchDraft, Solution> sitesOf = draft -> new Solution(draft.sites(), draft.radius());
    HelperResults.Result first =
        Collections.min(
            results,
            Comparator.comparingDouble(it -> cost.applyAsDouble(sitesOf.apply(it.draft()))));
    SearchDraft theirs = first.draft();
    boolean keepsOwn =
        own != null
            && cost.applyAsDouble(new Solution(own.draft.sites(), own.radius))
                <= cost.applyAsDouble(sitesOf.apply(theirs));
    boolean isAudited = keepsOwn ? context.best().isRadiusAudited() : first.isAudited();
    DraftPlan draft =
        own != null && keepsOwn
            ? own.draft
            : new DraftPlan(
                problem,
                theirs.sites(),
                own == null ? noCertificate() : own.draft.certificate(),
                cut.coverage(),
                true);
    for (HelperResults.Result result : results) {
      draft = draft.with(result.draft().certificate());
    }
    double radius = own != null && keepsOwn ? own.radius : theirs.radius();
    endSearch(
        own == null
            ? new Searched(draft, radius, theirs.spareSites(), noCertificate())
            : new Searched(draft, radius, own.places, own.forAnyCentre),
        cut);
    BestSoFar best = context.best();
    best.replace(
        new Solution(draft.sites(), radius),
        new PlainBound(draft.certificate(), problem.k() + 1),
        cut.coverage());
    if (!isAudited) {
      best.markEstimate();
    }
    best.report();
  }

  @Override
  public double polishSeconds(double searchSeconds) {
    return run == null ? 0 : trips.reservedSeconds(searchSeconds, run.tallySeconds, run.nets);
  }

  /// Shortens the trips.
  @Override
  public void polish() {
    Searched end = searched;
    Run ran = run;
    run = null;
    if (end == null || ran == null || !context.best().isRadiusAudited()) {
      return;
    }
    // Unused sites go to the farthest drops first, in case they lower the radius there.
    DraftPlan found =
        end.draft.withSites(
            DraftPlan.firstOf(
                lateDrops.filled(end.draft, end.places).sites(),
                Math.max(siteCount, end.draft.sites().size())));
    Optional<Solution> shorter =
        trips.shorten(
            found,
            end.radius,
            siteCount,
            lateDrops.unchangedSites(),
            ran.cut,
            ran.nets,
            ran.tallySeconds,
            deadline.secondsLeft() - ran.reserveSeconds);
    if (shorter.isPresent()) {
      endSearch(
          new Searched(
              found.with(shorter.get()), shorter.get().radius(), end.places, end.forAnyCentre),
          ran.cut);
      if (trips.wasAskedFor()) {
        lateDrops.forgetUnchangedSites();
      } else {
        lateDrops.setUnshortenedSites(lateDrops.filled(found, end.places).sites());
      }
    }
    timer.charge("search");
  }

  private AuditFindings trialTally(DraftPlan start, Cut cut) {
    AuditResult tally = cut.tally(start.allSites());
    return new AuditFindings(tally.radius(), tally.drops(problem.space()));
  }

  /// The exact radius, and some far drops, in a fraction of the time that counting all drops takes.
  private AuditFindings quickAudit(DraftPlan start, Cut cut, NetSource nets) {
    Points sample = sampleOf(DraftPlan.coarseNet(problem, nets));
    AuditFindings found = cut.audit(start.allSites(), exchange.radius(start.sites(), sample));
    return new AuditFindings(found.radius(), found.violators().concat(sample));
  }

  /// With no query. Farthest-first covers its net within twice its bound.
  private AuditFindings estimatedAudit(DraftPlan greedy, NetSource nets) {
    NetSource.Coreset net = nets.fetch(0, NetSizes.coarse(problem.k()));
    return new AuditFindings(
        2 * greedy.certificate().lowerBound() + net.error(), sampleOf(net.points()));
  }

  private static Points sampleOf(Points net) {
    return net.select(
        IntStream.iterate(0, drop -> drop < net.size(), drop -> drop + QUICK_AUDIT_STRIDE)
            .toArray());
  }

  /// The time to leave after a search, for the late drops, the final audit and publication.
  ///
  /// Publishing takes the time of the certificate's bytes: those of the earlier plan's, or of one
  /// that grows with the time given. [LastStepTimes] allows for its round trips.
  private double reserveSeconds(double tallySeconds, double pinSeconds, int earlierRows, Cut cut) {
    double earlier = earlierRows / PUBLISHED_ROWS_PER_SECOND;
    double grown = Math.min(CERTIFICATE_SHARE * question.seconds(), MAX_CERTIFICATE_SECONDS);
    return tallySeconds
        + Math.min(pinSeconds, LATE_DROPS_QUERY_SECONDS)
        + Math.max(earlier, grown)
        + lateDrops.slackSeconds(cut);
  }

  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    absorbed = lateDrops.absorb(cut, inHaste);
    return absorbed.search().isPresent() ? Fit.POOR : Fit.GOOD;
  }

  /// Repairs until the guaranteed factor and the limit on moves hold.
  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    AuditedDraft last =
        withinFactor(lateDrops.orFormer(Objects.requireNonNull(absorbed), cut), cut);
    last = new MoveLimitRepair(context, drafts).withinLimit(last, cut);
    for (int round = 0; !inHaste && round < MAX_IDLE_ROUNDS && hasIdleSitesToMove(last); round++) {
      DraftPlan serving =
          last.draft().withSites(drafts.serving(last.draft().sites(), last.tally()));
      last = AuditedDraft.of(lateDrops.filled(serving, last.tally().drops(problem.space())), cut);
    }
    Certificate certificate = last.draft().certificate();
    BestSoFar best = context.best();
    best.replace(
        new Solution(last.draft().sites(), last.radius()),
        new PlainBound(certificate, problem.k() + 1),
        cut.coverage());
    if (question.seconds() > 0) {
      // A search that had no time has reported nothing, and late drops outdate any other's report.
      best.report();
    }
    Points given =
        question.from() != null || limit.binds() ? limit.origin() : Points.of(problem.space());
    return SiteEvaluation.exact(cut, last.draft().allSites(), certificate, last.tally())
        .withoutUselessSites(problem.fixed().size(), given);
  }

  private AuditedDraft withinFactor(AuditedDraft last, Cut cut) {
    double factor = question.guaranteedFactor();
    if (last.draft().meetsFactor(factor, last.radius())) {
      return last;
    }
    var findings = new AuditFindings(last.radius(), last.tally().drops(problem.space()));
    lateDrops.setSpareSites(0);
    return drafts.keepAndTally(
        last.draft().repaired(factor, limit.binds(), findings, context.nets(cut), cut), cut);
  }

  /// A search sees only a net, and may leave a site that no drop is nearest to. Moving it to the
  /// worst served drop lengthens no distance, but takes another tally, so that must be quick.
  private boolean hasIdleSitesToMove(AuditedDraft last) {
    return question.from() == null
        && !limit.binds()
        && !(problem.siting() instanceof Siting.Among)
        && lateDrops.hasSearchEnded()
        && last.radius() > 0
        && drafts.serving(last.draft().sites(), last.tally()).size() < problem.k()
        && context.planner().cache().tallySeconds(last.draft().allSites().size()).stream()
            .anyMatch(seconds ->
                seconds
                    < LateDropRepair.MAX_REPAIR_SECONDS / context.valuesOfK() / MAX_IDLE_ROUNDS);
  }

  private SearchTerms prepareRepair(Cut cut) {
    LateDropRepair.ShortSearch wanted = Objects.requireNonNull(absorbed).search().orElseThrow();
    repair =
        new Repair(
            searches(wanted.start(), wanted.radius(), cut, context.nets(cut), HoleSource.NONE),
            wanted.targetRadius(),
            cut);
    return SearchTerms.repairingIn(wanted.seconds());
  }

  private void closeGaps(Repair ready, Scheduler scheduler) {
    Searches searches = ready.searches;
    if (lateDrops.hasDisplacedOver(MIN_DISPLACED_SHARE_TO_RAISE_BOUND)) {
      searches.run(problem.k(), scheduler);
    } else {
      searches.shrinkRadius(
          problem.k(), scheduler.until(() -> searches.radius() <= ready.targetRadius));
    }
    absorbed =
        lateDrops.searched(
            Objects.requireNonNull(absorbed), searches.best(), searches.radius(), ready.cut);
  }

  private Solution searchWithFewer(
      DraftPlan start,
      double radius,
      double targetRadius,
      Cut cut,
      NetSource nets,
      double seconds) {
    var fewer = new Searches(start, radius, cut, nets);
    try {
      fewer.shrinkRadius(
          start.sites().size(),
          context.scheduler(seconds).until(() -> fewer.radius() <= targetRadius));
    } finally {
      fewer.workingSet().close();
    }
    return new Solution(fewer.best().sites(), fewer.radius());
  }

  private Searches searches(
      DraftPlan start, double radius, Cut cut, NetSource nets, HoleSource holes) {
    var searches = new Searches(start, radius, cut, nets, holes, context.best());
    searches.keepWithin(limit);
    if (lateDrops.hasDisplacedOver(MIN_DISPLACED_SHARE_TO_RESTART_BOUND)
        || start.certificate().centres() == Certificate.Centres.DROPS) {
      Points net = DraftPlan.coarseNet(problem, nets);
      searches.startBoundFrom(GreedySolution.on(net, problem, cut::isCancelled).certificate());
    }
    return searches;
  }
}
