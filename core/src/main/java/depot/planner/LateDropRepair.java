package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Siting;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.solver.HullRepair;
import depot.spatial.Rounding;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Fits a searched draft to the drops that arrive during its search.
///
/// Before the search it sets a few sites aside. On the final cut those go to the new places, and if
/// they are too few, so do the sites that are missed least. It then asks for a short search, to
/// close the gaps.
final class LateDropRepair {
  /// A short search on the final cut that would be worth its time.
  ///
  /// @param radius the audited radius of the start
  /// @param targetRadius it may stop once this is reached
  record ShortSearch(DraftPlan start, double radius, double targetRadius, double seconds) {}

  /// A draft that has been changed for the late drops.
  ///
  /// @param mayGoBack whether earlier sites may yet replace it
  record Absorbed(AuditedDraft audited, Optional<ShortSearch> search, boolean mayGoBack) {
    Absorbed(AuditedDraft audited) {
      this(audited, Optional.empty(), false);
    }
  }

  static final double MAX_REPAIR_SECONDS = 1;

  /// Searched sites have no slack, so drops that arrived during the search can cost them several
  /// per cent. A little more search on the final cut wins that back.
  private static final double MIN_GROWTH_TO_REPAIR = 1.003;

  private static final double REPAIR_SHARE = 0.05;

  /// A smaller loss is repaired only with the time that the question has left.
  private static final double MIN_GROWTH_TO_BE_LATE = 1.01;

  /// A displaced site leaves a gap that undoes most of the search. The first repair of such a loss
  /// also gets the time of its queries, which on a cluster would leave it none. See
  /// journal/bugs/gaps-left-open.md.
  private static final double MIN_GROWTH_TO_WAIT_FOR_QUERIES = 1.1;

  private static final int TALLIES_PER_REPAIR = 8;
  private static final double MAX_QUERY_WAIT_SECONDS = 2;
  private static final double MAX_QUERY_WAIT_SHARE = 0.2;

  /// A repair ends once the radius is again within this multiple of the search's.
  private static final double REPAIRED_GROWTH = 1.001;

  /// Half of a repair's time is kept free, and in a long plan all.
  private static final double SLACK_SHARE = 0.025;

  private static final double MAX_SLACK_SECONDS = 1;

  /// Where drops may arrive during the search, it leaves a few sites spare for those that fall in
  /// new places. One site in n costs about 0.7/n of the radius on a map: see
  /// journal/decisions/new-places.md.
  private static final int USUAL_SPARE_SITES = 4;

  private static final int MIN_SITES_PER_SPARE = 300;

  private static final int MAX_SITES_PER_SPARE = 1_000;

  /// A site is not spared if that leaves a drop this far from the others. Where each site has a
  /// cluster to itself, no search could close such a gap.
  private static final double MAX_GAP_OF_SPARE_RADII = 1.5;

  /// The same in greedy bounds, of which every pick is at least two from the others.
  private static final double MAX_GAP_OF_LAST_PICK_BOUNDS = 2.1;

  /// The error of the net of the drops that arrived during the search.
  private static final double ARRIVAL_ERROR_RADII = 0.125;

  /// How often the sites are changed again for drops that the final audit finds.
  private static final int MAX_ABSORBING_ROUNDS = 3;

  /// An audit finds up to about this multiple of the radius over hulls.
  private static final double AUDITED_OVER_HULL_RADIUS = 1.002;

  /// Polishing that has ended above this multiple of the radius has left gaps, for a search to
  /// close.
  private static final double MAX_POLISHED_GROWTH = 1.05;

  /// Up to this multiple they are still narrower than those of sites that are simply taken away.
  private static final double MAX_USEFUL_POLISHED_GROWTH = 1.2;

  private final SearchContext context;
  private final DraftSource drafts;

  private final Problem problem;
  private final @Nullable Plan earlier;
  private final SiteExchange exchange;
  private final MoveLimit limit;

  /// The search did without this many sites. After it, they are the last of the draft's.
  private int spareSites;

  /// The sites that have been taken from the search's layout for new places, and have left gaps.
  private int displacedSites;

  /// A warm plan's sites before any change, once a search has started from them.
  private Points unchangedSites;

  /// The search's sites before their slack went to shorter trips. Late drops may need that slack.
  private Points unshortenedSites;

  private Coverage searchedCoverage = Coverage.NONE;

  /// What the latest search reached on its own cut.
  private double searchedRadius = Double.POSITIVE_INFINITY;

  /// The draft's sites have had a final audit.
  private boolean evaluated;

  private boolean waitedForQueries;

  LateDropRepair(SearchContext context, DraftSource drafts) {
    this.context = context;
    this.drafts = drafts;

    this.earlier = context.origin().earlier();
    this.exchange = drafts.exchange();
    this.limit = drafts.limit();
    this.problem = exchange.problem();
    this.unchangedSites = Points.of(problem.space());
    this.unshortenedSites = unchangedSites;
  }

  int spareSites() {
    return spareSites;
  }

  /// For a draft whose sites this has not chosen.
  void setSpareSites(int count) {
    spareSites = count;
  }

  /// Whether over this share of the sites have left the search's layout for new places.
  boolean hasDisplacedOver(double share) {
    return displacedSites > share * problem.k();
  }

  Points unchangedSites() {
    return unchangedSites;
  }

  /// For a draft that has given up radius on purpose: the starting sites do not replace it.
  void forgetUnchangedSites() {
    unchangedSites = Points.of(problem.space());
  }

  /// For a draft whose shorter trips may cost no radius: these sites replace it if they do.
  void setUnshortenedSites(Points sites) {
    unshortenedSites = sites;
  }

  boolean hasSearchEnded() {
    return searchedRadius < Double.POSITIVE_INFINITY;
  }

  /// For a warm plan with little time, which could not close the gaps that spare sites leave: the
  /// earlier sites, changed only where places are new, and an estimate of their radius. Empty
  /// unless a [HullRepair] serves.
  Optional<Solution> fittedToNewPlaces(DraftPlan start, Cut cut) {
    double radius = drafts.preparedRadius().orElse(earlier == null ? 0 : earlier.radius());
    var before = new Solution(start.sites(), radius);
    if (radius == 0 || !start.searched() || !mayPolish(before, cut)) {
      return Optional.empty();
    }
    unchangedSites = start.sites();
    Points net = DraftPlan.coarseNet(problem, context.coarselyUpdatedNets(cut));
    Points uncovered = exchange.beyond(start.sites(), net, MIN_GROWTH_TO_BE_LATE * radius);
    return uncovered.isEmpty() ? Optional.of(before) : polished(before, uncovered, cut);
  }

  private boolean mayPolish(Solution sites, Cut cut) {
    return !limit.binds() && HullRepair.serves(problem, sites, context.cachedNets(cut).hulls());
  }

  private Optional<Solution> polished(Solution sites, Points newDrops, Cut cut) {
    Optional<Solution> found =
        HullRepair.fit(
            problem,
            sites,
            newDrops,
            context.cachedNets(cut).hulls(),
            context.scheduler(MAX_REPAIR_SECONDS));
    found.ifPresent(it -> context.timer().note("polished", it.radius()));
    return found.map(it -> new Solution(it.sites(), AUDITED_OVER_HULL_RADIUS * it.radius()));
  }

  /// Gives sites to the places that are new since an earlier plan, and sets spare sites aside.
  DraftPlan withRoomForNewPlaces(DraftPlan start, Cut cut, NetSource nets) {
    boolean warm = !limit.origin().isEmpty() || drafts.preparedRadius().isPresent();
    unchangedSites = warm ? start.sites() : limit.origin();
    int k = problem.k();
    int wanted = wantedSpareSites(cut);
    if (wanted == 0 && !warm) {
      return start;
    }
    Points net = DraftPlan.coarseNet(problem, nets);
    Points sites = start.sites();
    if (warm) {
      // Given sites come with a greedy bound, and farthest-first reaches twice that.
      double radius =
          drafts
              .preparedRadius()
              .orElse(earlier != null ? earlier.radius() : 2 * start.certificate().lowerBound());
      sites = exchange.covering(sites, net, net, radius, limit.movesLeft(sites, radius / 2));
    }
    displacedSites = exchange.countMoved(start.sites(), sites);
    sites = exchange.reduced(sites, net, k - wanted, MAX_GAP_OF_SPARE_RADII);
    spareSites = Math.min(wanted, k - sites.size());
    context.timer().charge("solve");
    return start.withSites(sites);
  }

  /// Sets the last picks of farthest-first aside, which are missed least.
  DraftPlan withoutLastPicks(DraftPlan greedy, Cut cut) {
    Points sites = DraftPlan.firstOf(greedy.sites(), problem.k() - wantedSpareSites(cut));
    if (exchange.radius(sites, greedy.sites())
        > MAX_GAP_OF_LAST_PICK_BOUNDS * greedy.certificate().lowerBound()) {
      return greedy;
    }
    spareSites = wantedSpareSites(cut);
    return greedy.withSites(sites);
  }

  private int wantedSpareSites(Cut cut) {
    int k = problem.k();
    return cut.drops().acceptsWrites() && !limit.binds()
        ? Math.min(k / MIN_SITES_PER_SPARE, Math.max(USUAL_SPARE_SITES, k / MAX_SITES_PER_SPARE))
        : 0;
  }

  /// Time for the repair that late drops may need. See journal/decisions/ending-on-time.md.
  double slackSeconds(Cut cut) {
    return cut.drops().acceptsWrites()
        ? Math.min(MAX_SLACK_SECONDS, SLACK_SHARE * context.question().seconds())
        : 0;
  }

  /// Keeps a search's result as the draft.
  ///
  /// @param places where the spare sites may stand
  void endSearch(DraftPlan best, double radius, Points places, Cut cut) {
    DraftPlan filled = filled(best, places);
    drafts.keep(filled);
    spareSites = filled.sites().size() - best.sites().size();
    displacedSites = 0;
    unshortenedSites = Points.of(problem.space());
    searchedCoverage = cut.coverage();
    // An interrupted search may have left one, of drops that this cut lacks.
    drafts.keepForAnyCentre(Certificate.none(problem.space()), searchedCoverage);
    searchedRadius = radius;
  }

  /// Puts the sites that a search did without at badly served drops. Besides the spare ones,
  /// annealing may end with a few unused. Under a limit on moves, they stay unused.
  DraftPlan filled(DraftPlan searched, Points places) {
    int lacking = limit.binds() ? 0 : problem.k() - searched.sites().size();
    return searched.withSites(exchange.extended(searched.sites(), places, lacking, 0));
  }

  /// The draft, changed for the drops that the final cut has gained, and its tally.
  ///
  /// @param inHaste as for [PlanSearch#evaluate]
  Absorbed absorb(Cut cut, boolean inHaste) {
    DraftPlan last = drafts.on(cut);
    if (!hasSearchEnded() || (inHaste && evaluated)) {
      return new Absorbed(AuditedDraft.of(last, cut));
    }
    return inHaste
        ? new Absorbed(drafts.keepAndTally(absorbing(lateDrops(last, cut), last, cut), cut))
        : withLateDrops(last, cut);
  }

  /// Takes the result of the short search that a draft asked for.
  ///
  /// @param radius the audited one of the sites that it found
  Absorbed searched(Absorbed before, DraftPlan found, double radius, Cut cut) {
    context.timer().note("repair", radius);
    AuditResult tally = before.audited.tally();
    var best = new AuditedDraft(found, tally);
    if (radius < tally.radius()) {
      spareSites = 0;
      best = drafts.keepAndTally(filled(found, tally.drops(problem.space())), cut);
    }
    displacedSites = 0;
    searchedRadius = best.radius();
    return new Absorbed(best, Optional.empty(), true);
  }

  /// That draft, or any earlier sites that are better on this cut.
  AuditedDraft orFormer(Absorbed absorbed, Cut cut) {
    AuditedDraft audited = absorbed.audited;
    if (absorbed.mayGoBack) {
      audited = orBackTo(unshortenedSites, audited, audited.radius() / REPAIRED_GROWTH, cut);
      audited = orUnchanged(audited, cut);
      drafts.keep(audited.draft());
    }
    evaluated = true;
    return audited;
  }

  /// Those near a spare site count too, since it may move.
  private Points lateDrops(DraftPlan last, Cut cut) {
    Points staying = DraftPlan.firstOf(last.sites(), last.sites().size() - spareSites);
    return cut.arrivedSince(
        searchedCoverage,
        ARRIVAL_ERROR_RADII * searchedRadius,
        problem.withFixed(staying),
        searchedRadius);
  }

  /// Absorbs the drops that arrived during the search, by local changes to its sites.
  private Absorbed withLateDrops(DraftPlan searched, Cut cut) {
    Points late = lateDrops(searched, cut);
    context.timer().note("late drops");
    DraftPlan last = absorbing(late, searched, cut);
    Deadline repairWindow =
        context.deadline().fromNow(MAX_REPAIR_SECONDS / context.valuesOfK() / 2);
    var best = AuditedDraft.of(last, cut);
    context.planner().cache().rememberTally(last.allSites().size(), repairWindow.secondsElapsed());
    context.timer().note("tally", best.radius());
    // After a slow tally no audit would end in time, and the next tally would queue behind it.
    boolean quickAudits = !repairWindow.passed();
    for (int round = 0; round < MAX_ABSORBING_ROUNDS && hasGrown(best); round++) {
      late = late.concat(best.tally().drops(problem.space()));
      last = absorbing(late, best.draft(), cut);
      if (!mayBeat(last, best.radius(), late, cut)) {
        break;
      }
      var latest = AuditedDraft.of(last, cut);
      context.timer().note("tally", latest.radius());
      if (latest.radius() >= best.radius()) {
        break;
      }
      best = latest;
    }
    double querySeconds = takeSecondsForQueries(best, cut);
    boolean searches = hasGrown(best) && (quickAudits || querySeconds > 0);
    return new Absorbed(best, searches ? shortSearch(best, querySeconds) : Optional.empty(), true);
  }

  /// None if the plan is so late that its cut could not be pinned and audited once more.
  private double takeSecondsForQueries(AuditedDraft audited, Cut cut) {
    if (waitedForQueries
        || audited.radius() <= MIN_GROWTH_TO_WAIT_FOR_QUERIES * searchedRadius
        || cut.clock().secondsLeft()
            < MAX_REPAIR_SECONDS + MAX_QUERY_WAIT_SECONDS + PlanExecution.MAX_CUT_AGE_SECONDS) {
      return 0;
    }
    waitedForQueries = true;
    double most =
        Math.min(MAX_QUERY_WAIT_SECONDS, MAX_QUERY_WAIT_SHARE * context.question().seconds());
    double lacking = TALLIES_PER_REPAIR * tallySeconds(audited.draft()) - repairSeconds() / 2;
    return Math.clamp(lacking, 0, most / context.valuesOfK());
  }

  private double repairSeconds() {
    return Math.min(
        MAX_REPAIR_SECONDS / context.valuesOfK(), REPAIR_SHARE * context.question().seconds());
  }

  private double tallySeconds(DraftPlan draft) {
    return context.planner().cache().tallySeconds(draft.allSites().size()).orElse(0);
  }

  /// Whether changed sites are worth an audit. A displaced site leaves a gap that only a net shows.
  private boolean mayBeat(DraftPlan changed, double radius, Points late, Cut cut) {
    Points drops = displacedSites == 0 ? late : late.concat(cachedCoarseNet(cut));
    return MIN_GROWTH_TO_REPAIR * exchange.radius(changed.sites(), drops) < radius;
  }

  private Points cachedCoarseNet(Cut cut) {
    return DraftPlan.coarseNet(problem, context.cachedNets(cut));
  }

  /// Goes back to the sites that the plan started from if they are better. Setting spare sites
  /// aside leaves gaps, which a short search may not close.
  private AuditedDraft orUnchanged(AuditedDraft changed, Cut cut) {
    if (unchangedSites.isEmpty()) {
      return changed;
    } else if (drafts.preparedRadius().isEmpty()) {
      return orEarlier(unchangedSites, changed, cut);
    }
    AuditedDraft best =
        drafts.preparedRadius().getAsDouble() >= changed.radius()
            ? changed
            : orBackTo(
                filled(
                        changed.draft().withSites(unchangedSites),
                        changed.tally().drops(problem.space()))
                    .sites(),
                changed,
                changed.radius(),
                cut);
    return earlier != null && cut.descendsFrom(earlier.coverage())
        ? orEarlier(earlier.newSites(), best, cut)
        : best;
  }

  private AuditedDraft orEarlier(Points sites, AuditedDraft changed, Cut cut) {
    boolean knownNoBetter =
        earlier != null
            && cut.descendsFrom(earlier.coverage())
            && earlier.radius() >= Rounding.radiusUp(changed.radius());
    return knownNoBetter ? changed : orBackTo(sites, changed, changed.radius(), cut);
  }

  /// Goes back to some sites of the searched cut, if there are any and they are within a radius.
  /// The cheapest tests come first.
  private AuditedDraft orBackTo(Points sites, AuditedDraft changed, double radius, Cut cut) {
    DraftPlan former = changed.draft().withSites(sites);
    if (sites.isEmpty()
        || !cut.descendsFrom(searchedCoverage)
        || exchange.radius(sites, changed.tally().drops(problem.space())) >= radius
        || cut.audit(former.allSites(), radius).radius() > radius) {
      return changed;
    }
    AuditResult tally = cut.tally(former.allSites());
    spareSites = 0;
    searchedRadius = tally.radius();
    return new AuditedDraft(former, tally);
  }

  private boolean hasGrown(AuditedDraft audited) {
    return audited.radius() > MIN_GROWTH_TO_REPAIR * searchedRadius;
  }

  /// Moves the spare sites to those of some drops that the search has not covered. If they are too
  /// few, the sites that are missed least go too.
  private DraftPlan absorbing(Points drops, DraftPlan last, Cut cut) {
    Points uncovered = exchange.beyond(last.sites(), drops, searchedRadius);
    if (uncovered.isEmpty()) {
      return last;
    }
    Points sites = exchange.withLastMoved(last.sites(), spareSites, drops, searchedRadius);
    Optional<Solution> polished =
        exchange.isAnyRemote(sites, uncovered, searchedRadius)
                && mayPolish(new Solution(sites, searchedRadius), cut)
            ? polished(new Solution(sites, searchedRadius), uncovered, cut)
                .filter(it -> it.radius() < MAX_USEFUL_POLISHED_GROWTH * searchedRadius)
            : Optional.empty();
    if (polished.isPresent()) {
      sites = polished.get().sites();
      spareSites = 0;
      if (polished.get().radius() < MAX_POLISHED_GROWTH * searchedRadius) {
        searchedRadius = Math.max(searchedRadius, polished.get().radius());
      } else {
        displacedSites++;
      }
    } else if (exchange.isAnyRemote(sites, uncovered, searchedRadius)) {
      Points net = cachedCoarseNet(cut);
      Points covering =
          exchange.covering(
              sites,
              uncovered,
              net.concat(drops),
              searchedRadius,
              limit.movesLeft(sites, searchedRadius));
      displacedSites += exchange.countMoved(sites, covering);
      spareSites = 0;
      sites = covering;
    }
    DraftPlan changed = last.withSites(sites);
    return problem.siting() instanceof Siting.Among among
        ? changed.with(GreedySolution.farthestFromCandidates(uncovered, among, problem.fixed()))
        : changed;
  }

  /// A short search on the final cut, from the sites as they stand. The gap that a displaced site
  /// leaves closes best if all may move, which only an earlier plan's sites should not.
  private Optional<ShortSearch> shortSearch(AuditedDraft start, double querySeconds) {
    DraftPlan from =
        displacedSites > 0 && limit.origin().isEmpty() ? start.draft().unsearched() : start.draft();
    double seconds = querySeconds + repairSeconds();
    if (start.radius() < MIN_GROWTH_TO_BE_LATE * searchedRadius) {
      seconds = Math.min(seconds, context.deadline().secondsLeft() - tallySeconds(from));
    }
    return seconds <= 0
        ? Optional.empty()
        : Optional.of(
            new ShortSearch(from, start.radius(), REPAIRED_GROWTH * searchedRadius, seconds));
  }
}
