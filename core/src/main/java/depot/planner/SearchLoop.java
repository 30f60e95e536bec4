package depot.planner;

import depot.bound.boxes.ProvedBoxes;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Goal;
import depot.planner.HelpingPlanners.Times;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;

/// Searches for one value of k, or for one radius, whatever the rules. It decides what the [Engine]
/// starts from, on which cut, and for how long; and when a final cut calls for another search.
final class SearchLoop implements PlanSearch {
  /// A removal that raises the factor by this much is worth a short search on the final cut: the
  /// sites may suit drops that are gone.
  private static final double FACTOR_GROWTH_TO_REPAIR = 1.1;

  private static final double USUAL_REPAIR_SECONDS = 0.7;
  private static final int MAX_REPAIRS = 2;

  private final SearchContext context;
  private final BestSoFar best;
  private final Engine engine;

  private final Optional<HelpingPlanners> helpers;
  private Optional<HelperResults> help = Optional.empty();
  private boolean mayTakeOver = true;
  private int repairs;

  SearchLoop(SearchContext context, Optional<HelpingPlanners> helpers) {
    this.helpers = helpers;
    this.context = context;
    this.best = context.best();
    this.engine = Engines.of(context);
  }

  @Override
  public void search(Cut newest, double pinSeconds, SearchListener listener) {
    if (mayTakeOver && finishesOwnHelp(newest, listener)) {
      return;
    }
    SearchStart start = firstStart(newest, pinSeconds);
    help = askForHelp(start, listener);
    SearchTerms terms = engine.start(start);
    double seconds = terms.searchSeconds(context.deadline());
    double helpedSeconds = help.map(HelperResults::secondsLeft).orElse(0.0);
    boolean isPunctual = (terms.isPunctual() && seconds > 0) || helpedSeconds > 0;
    if (isPunctual) {
      listener.endsIn(Math.max(seconds, helpedSeconds), start.cut().coverage());
    }
    boolean searches = !terms.equals(SearchTerms.NO_SEARCH);
    if (searches) {
      run(start.cut(), terms, seconds > 0 ? seconds - engine.polishSeconds(seconds) : 0);
    }
    boolean adopted = help.isPresent() && adopt(help.get().await(), start.cut());
    if (isPunctual && (searches || adopted)) {
      listener.proved(best.bound().certificate());
    }
    if (searches) {
      engine.polish();
    }
  }

  /// Searches for another planner, until the deadline.
  HelpingPlanners.Ending help(SearchFocus focus, Cut cut) {
    engine.helpWith(focus);
    SearchTerms terms = engine.start(start(cut, SearchStart.Reason.SEARCH, best.radius(), 0));
    if (terms.equals(SearchTerms.NO_SEARCH)) {
      return HelpingPlanners.Ending.GIVEN_UP;
    }
    run(cut, terms, context.deadline().secondsLeft());
    if (cut.isCancelled()) {
      return HelpingPlanners.Ending.GIVEN_UP;
    }
    return best.isRadiusAudited()
        ? HelpingPlanners.Ending.AUDITED
        : HelpingPlanners.Ending.ESTIMATED;
  }

  /// Once a helper has finished, this planner's own search gets no overtime.
  private void run(Cut cut, SearchTerms terms, double seconds) {
    try {
      terms.handedOver().ifPresent(uncovered -> beginDrafts(cut, uncovered));
      best.report();
      Scheduler span = context.scheduler(seconds);
      HelperResults results = help.orElse(null);
      engine.improve(
          span.until(() ->
              best.isGoodEnough()
                  || (results != null
                      && (results.areGoodEnough() || (results.isAnyFinished() && span.isOver())))));
    } finally {
      context.reports().endDrafts();
      context.timer().charge("search");
    }
  }

  private Optional<HelperResults> askForHelp(SearchStart start, SearchListener listener) {
    OptionalDouble reserve = engine.reserveWhenHelped(start.cut(), start.pinSeconds());
    if (helpers.isEmpty() || reserve.isEmpty()) {
      return Optional.empty();
    }
    double seconds = context.deadline().secondsLeft() - reserve.getAsDouble();
    var times = new Times(seconds, Math.max(seconds, listener.secondsForCertificate(seconds)));
    return Optional.of(ask(helpers.get(), start.cut(), times));
  }

  private HelperResults ask(HelpingPlanners others, Cut cut, Times times) {
    var task = new SearchTask(context.question(), context.origin().earlierId(), cut.coverage());
    return HelperResults.ask(others, task, times, context);
  }

  @Override
  public Optional<Certificate> awaitCertificate(Cut cut, Deadline limit) {
    return help.flatMap(results -> results.awaitCertificate(cut, limit));
  }

  private boolean adopt(List<HelperResults.Result> results, Cut cut) {
    if (!results.isEmpty()) {
      engine.adopt(results, cut);
      context.timer().charge("search");
    }
    return !results.isEmpty();
  }

  /// A planner that was helping the one that it replaces begins no search. It lets those that are
  /// under way end, and takes their best. False if none ran to its end and there is time for one.
  private boolean finishesOwnHelp(Cut newest, SearchListener listener) {
    HelpingPlanners others = helpers.orElse(null);
    HelpingPlanners.OwnSearch own =
        others == null
            ? null
            : others.ownSearch(context.question(), context.origin().earlierId()).orElse(null);
    if (others == null || own == null) {
      return false;
    }
    Times times = own.left().plus(HelperResults.DELIVERY);
    Cut cut = newest.at(own.cut());
    HelperResults results = ask(others, cut, times);
    if (!SearchDraft.canResume(own.cut(), newest)) {
      return false;
    }
    context.timer().charge("take over");
    listener.endsIn(times.sitesSeconds(), own.cut());
    var found = new ArrayList<>(results.await());
    if (found.isEmpty() || results.haveAllGivenUp()) {
      return false;
    }
    mayTakeOver = false;
    help = Optional.of(results);
    context
        .origin()
        .inherited()
        .filter(lost -> lost.cut().entries().equals(own.cut().entries()))
        .ifPresent(lost -> found.add(new HelperResults.Result("the lost planner", lost, false)));
    var _ = adopt(found, cut);
    listener.proved(best.bound().certificate());
    return true;
  }

  @Override
  public SiteEvaluation evaluate(Cut cut, boolean inHaste) {
    if (!holdsOn(cut)) {
      double before = best.factor();
      SearchTerms terms = engine.start(start(cut, SearchStart.Reason.RESTART, best.radius(), 0));
      improveOnFinalCut(
          terms, best.factor() > FACTOR_GROWTH_TO_REPAIR * before && mayRepair(inHaste));
    }
    double searched = best.radius();
    Engine.Fit fit = engine.absorb(cut, inHaste);
    if (fit == Engine.Fit.NONE || (fit == Engine.Fit.POOR && mayRepair(inHaste))) {
      improveOnFinalCut(
          engine.start(start(cut, SearchStart.Reason.LATE_DROPS, searched, 0)), mayRepair(inHaste));
    }
    return engine.audit(cut, inHaste);
  }

  /// The first attempt goes on where a lost planner stopped, and on its cut, so that the drops
  /// which have arrived since are absorbed at the end as usual. If batches were lost meanwhile, or
  /// other partitions are missing, that draft is only a start like any other.
  private SearchStart firstStart(Cut newest, double pinSeconds) {
    Optional<SearchDraft> lost = mayTakeOver ? context.origin().inherited() : Optional.empty();
    mayTakeOver = false;
    if (lost.isEmpty() || !SearchDraft.canResume(lost.get().cut(), newest)) {
      return start(newest, SearchStart.Reason.SEARCH, best.radius(), pinSeconds);
    }
    context.timer().charge("take over");
    return start(
        newest.at(lost.get().cut()), SearchStart.Reason.TAKEOVER, best.radius(), pinSeconds);
  }

  /// @param radius that of the best sites, before any late drops lengthened it
  private SearchStart start(Cut cut, SearchStart.Reason reason, double radius, double pinSeconds) {
    Origin origin = context.origin();
    if (!best.hasSites()) {
      return new SearchStart(
          cut, reason, () -> origin.sitesOn(cut), origin.radius(), false, pinSeconds);
    }
    Points sites = best.sites();
    Coverage source = best.source();
    return new SearchStart(
        cut, reason, () -> Origin.surviving(sites, source, cut), radius, holdsOn(cut), pinSeconds);
  }

  /// Whether there are sites, and no drop has gone since they were found.
  private boolean holdsOn(Cut cut) {
    return best.hasSites() && cut.descendsFrom(best.source());
  }

  /// A lost planner's certificate of boxes holds on its own cut, and is not proved again.
  private void beginDrafts(Cut cut, long uncovered) {
    context.reports().beginDrafts(cut.coverage(), uncovered);
    context
        .origin()
        .inherited()
        .filter(lost ->
            lost.certificate().boxes() != null
                && lost.cut().entries().equals(cut.coverage().entries()))
        .ifPresent(lost ->
            best.offer(new ProvedBoxes(lost.certificate(), context.question().k(), uncovered)));
  }

  /// Sites for a radius are only completed there.
  private boolean mayRepair(boolean inHaste) {
    return !inHaste && repairs < MAX_REPAIRS && context.model().goal() instanceof Goal.MinRadius;
  }

  private void improveOnFinalCut(SearchTerms terms, boolean isRepair) {
    double repair =
        isRepair ? terms.repairSeconds().orElse(USUAL_REPAIR_SECONDS / context.valuesOfK()) : 0;
    repairs += repair > 0 ? 1 : 0;
    improve(Math.max(terms.searchSeconds(context.deadline()), repair));
  }

  private void improve(double seconds) {
    engine.improve(context.scheduler(seconds).until(best::isGoodEnough));
  }
}
