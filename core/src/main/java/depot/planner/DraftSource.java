package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.query.DropLookupQuery;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.workingset.NetSizes;
import java.util.BitSet;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/// Keeps a [NearestRadiusEngine]'s draft of k sites, and makes it valid on each cut that it is
/// wanted for.
///
/// The first draft is a lost planner's, a background search's, an earlier plan's, the question's
/// own sites, or else a greedy solution. A draft outlives any one cut, so that a silent partition
/// or a failed publication costs only the step that it interrupted. After a removal it loses the
/// sites and rows that showed a removed drop, and its bound is proved again.
final class DraftSource {
  /// The time for a new certificate after a removal or a loss. After a removal, a question of less
  /// than the default time gets that much less.
  private static final double MAX_REPROOF_SECONDS = 2;

  private final SearchContext context;
  private final Problem problem;
  private final @Nullable Plan earlier;
  private final SiteExchange exchange;
  private final MoveLimit limit;

  private @Nullable DraftPlan draft;
  private boolean hurried;

  /// The search's best certificate among those that no new drop can weaken.
  private Certificate forAnyCentre;

  private Coverage forAnyCentreSource = Coverage.NONE;

  /// The radius of the background search whose sites the first draft has, if it has such.
  private OptionalDouble preparedRadius = OptionalDouble.empty();

  DraftSource(SearchContext context, Problem problem) {
    this.context = context;
    this.problem = problem;
    this.earlier = context.origin().earlier();
    this.forAnyCentre = Certificate.none(problem.space());
    this.exchange = new SiteExchange(problem, context.deadline().cancelled());
    Points origin = context.origin().seen();
    this.limit = new MoveLimit(origin, context.question().maxMoved(), exchange);
    SearchDraft inherited = context.origin().inherited().orElse(null);
    if (inherited != null) {
      this.draft =
          new DraftPlan(
              problem,
              inherited.sites(),
              inherited.certificate(),
              inherited.cut(),
              !origin.isEmpty());
    }
  }

  SiteExchange exchange() {
    return exchange;
  }

  OptionalDouble preparedRadius() {
    return preparedRadius;
  }

  MoveLimit limit() {
    return limit;
  }

  /// A greedy draft will be made quickly, on the cached nets, whatever they lack.
  void hurry() {
    hurried = true;
  }

  /// Replaces the draft. Call it before the next query, which may fail.
  void keep(DraftPlan better) {
    draft = better;
  }

  /// Replaces the draft, and then tallies its sites.
  AuditedDraft keepAndTally(DraftPlan better, Cut cut) {
    keep(better);
    return AuditedDraft.of(better, cut);
  }

  /// Sets aside a certificate that no new drop can weaken, in case one weakens the draft's own.
  ///
  /// @param source the cut on which it holds
  void keepForAnyCentre(Certificate certificate, Coverage source) {
    forAnyCentre = certificate;
    forAnyCentreSource = source;
  }

  /// The draft, with only what holds on this cut.
  DraftPlan on(Cut cut) {
    boolean lostPartition =
        draft != null && !cut.coverage().partitions().containsAll(draft.source().partitions());
    // Only a missing partition could tell which sites stand on its drops, so the draft then gives
    // up all of them, and keeps its certificate.
    DraftPlan withoutSites = null;
    if (draft != null && maySiteBeVacated(draft.source(), cut)) {
      if (lostPartition) {
        withoutSites = draft;
        draft = null;
      } else {
        Points left = Origin.surviving(draft.sites(), draft.source(), cut);
        draft = left.isEmpty() ? null : draft.withSites(left);
      }
    }
    if (draft == null) {
      draft = firstDraft(cut);
    }
    if (withoutSites != null) {
      draft =
          new DraftPlan(
              problem,
              draft.sites(),
              withoutSites.certificate(),
              withoutSites.source(),
              draft.searched());
    }
    // The wait for a lost partition leaves too little time for a whole proof and then a repair.
    double asked = context.question().seconds() * context.valuesOfK();
    double seconds =
        lostPartition
            ? MAX_REPROOF_SECONDS - LateDropRepair.MAX_REPAIR_SECONDS
            : MAX_REPROOF_SECONDS * Math.min(1, asked / Question.DEFAULT_SECONDS);
    draft = draft.movedTo(cut, context.scheduler(seconds / context.valuesOfK()));
    if (forAnyCentre.lowerBound() > draft.certificate().lowerBound()
        && cut.descendsFrom(forAnyCentreSource)) {
      draft = draft.with(forAnyCentre);
    }
    return draft;
  }

  private DraftPlan firstDraft(Cut cut) {
    preparedRadius = OptionalDouble.empty();
    SearchDraft prepared =
        context.origin().prepared().filter(it -> cut.descendsFrom(it.cut())).orElse(null);
    if (prepared != null && !prepared.sites().isEmpty()) {
      preparedRadius = OptionalDouble.of(prepared.radius());
      return new DraftPlan(problem, prepared.sites(), prepared.certificate(), prepared.cut(), true);
    } else if (prepared != null
        && prepared.certificate().centres() == Certificate.Centres.ANYWHERE) {
      keepForAnyCentre(prepared.certificate(), prepared.cut());
    }
    // A partial plan keeps what it can of the earlier certificate, like any other draft.
    if (earlier != null && (!cut.missing().isEmpty() || cut.descendsFrom(earlier.coverage()))) {
      return new DraftPlan(
          problem, usableOrigin(cut), earlier.certificate(), earlier.coverage(), true);
    }
    boolean hasOrigin = earlier != null || context.question().from() != null;
    boolean unsearched = !hasOrigin && context.question().seconds() == 0;
    // A new place that the net lacked would cost two more audits.
    NetSource nets =
        unsearched
            ? context.coarselyUpdatedNets(cut)
            : hurried ? context.cachedNets(cut) : context.nets(cut);
    NetSource.Coreset net = nets.fetch(0, NetSizes.coarse(problem.k()));
    context.timer().charge("summarise");
    DraftPlan first =
        hasOrigin
            ? fromOrigin(net.points(), cut)
            : unsearched
                ? DraftPlan.solveUnsearched(problem, net, cut)
                : hurried
                    ? DraftPlan.solveRoughly(problem, net.points(), cut)
                    : DraftPlan.solve(problem, net.points(), cut);
    context.timer().charge("solve");
    return first;
  }

  /// The sites to start from, filled up as far as the limit on moves allows, with a greedy bound.
  private DraftPlan fromOrigin(Points net, Cut cut) {
    Certificate witnesses = GreedySolution.on(net, problem, cut::isCancelled).certificate();
    Points sites = startingSites(net, cut);
    if (earlier != null && !limit.binds()) {
      sites = serving(sites, cut.tally(problem.withFixed(sites)));
    }
    int lacking =
        Math.clamp(limit.movesLeft(sites, witnesses.lowerBound()), 0, problem.k() - sites.size());
    return new DraftPlan(
        problem, exchange.extended(sites, net, lacking, 0), witnesses, cut.coverage(), true);
  }

  /// Without the sites whose drops have all been removed, which no search would bring back from
  /// afar. One stays in any case.
  Points serving(Points sites, AuditResult tally) {
    int[] serving =
        tally.findings().stream()
            .mapToInt(finding -> finding.site() - problem.fixed().size())
            .filter(site -> site >= 0)
            .toArray();
    return serving.length == 0 ? DraftPlan.firstOf(sites, 1) : sites.select(serving);
  }

  /// The sites to start from, each moved to where a site may stand on this cut.
  Points startingSites(Points net, Cut cut) {
    boolean atDrops = problem.siting() instanceof Siting.AtDrops;
    BitSet areDrops = atDrops ? cut.ask(new DropLookupQuery(limit.origin())) : new BitSet();
    return exchange.admitted(usableOrigin(cut), areDrops, net);
  }

  /// The sites to start from, less those that show a removed drop; but some depot in any case.
  private Points usableOrigin(Cut cut) {
    if (earlier == null || !maySiteBeVacated(earlier.coverage(), cut)) {
      return limit.origin();
    }
    Points left = context.origin().seenOn(cut);
    return problem.withFixed(left).isEmpty()
        ? DraftPlan.firstOf(DraftPlan.coarseNet(problem, context.nets(cut)), 1)
        : left;
  }

  /// Sites at drops are looked up anyway, and candidates were given. A drop of a missing partition
  /// counts as removed: it may have been, or may be later, and a partial plan hides it from a
  /// purge.
  private boolean maySiteBeVacated(Coverage since, Cut cut) {
    return problem.siting() instanceof Siting.Anywhere && !cut.descendsFrom(since);
  }
}
