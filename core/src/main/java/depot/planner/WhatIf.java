package depot.planner;

import depot.geometry.Points;
import depot.plan.BasePlan;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Settings;
import depot.plan.SiteIds;
import depot.spatial.Area;
import depot.spatial.NearestNeighbourIndex;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/// A question that starts from a *base plan*, which answered another question.
///
/// @param question with its k
/// @param planner for all the drops, whatever the question's scope
record WhatIf(Question question, Basis basis, ClosedSites closed, Planner planner) {
  /// A change of up to this share of the sites, or of so many, is *local*.
  private static final double MAX_LOCAL_SHARE = 0.02;

  private static final int MIN_LOCAL_SITES = 3;

  /// Closing the gaps of a greater share takes longer than a search from nothing.
  private static final double MAX_SPARED_SHARE = 0.003;

  /// @throws UnanswerableException if the question does not fit the base
  static WhatIf of(Question asked, Basis basis, Planner planner) {
    Plan base = basis.plan();
    if (base.space() != planner.drops().space()) {
      throw new UnanswerableException(
          "the base plan is of space %s, but the drops are of space %s"
              .formatted(base.space(), planner.drops().space()));
    }
    int[] closed = sitesWith(asked.settings().find(Settings.CLOSE), base);
    var ban =
        new ClosedSites(
            base.sites().select(closed), closed.length == 0 ? 0 : base.straightRadius() / 10);
    if (!ban.allowsAll(asked.fixedIn(base.space()))) {
      throw new UnanswerableException(
          "a fixed depot stands within a tenth of the base plan's radius of a closed site; leave it out, or do not close that site");
    }
    long k =
        asked.k() > 0
            ? asked.k()
            : base.k() - Arrays.stream(closed).filter(site -> site >= base.fixedSites()).count();
    if (k < 1) {
      throw new UnanswerableException("no site of the base plan would be left; give k");
    }
    return new WhatIf(asked.k() > 0 ? asked : asked.withK((int) k), basis, ban, planner);
  }

  private static int[] sitesWith(Optional<SiteIds> wanted, Plan base) {
    var siteById = new HashMap<Long, Integer>();
    IntStream.range(0, base.sites().size())
        .forEach(site -> siteById.put(base.labels().get(site).id(), site));
    return wanted.map(SiteIds::ids).orElse(List.of()).stream()
        .mapToInt(id ->
            Optional.ofNullable(siteById.get(id))
                .orElseThrow(() ->
                    new UnanswerableException(
                        "the base plan %s has no site with the id %s".formatted(base.id(), id))))
        .toArray();
  }

  Plan base() {
    return basis.plan();
  }

  BasePlan stated() {
    return new BasePlan(base().id(), closed.places(), closed.clearance());
  }

  Points fixed() {
    return question.fixedIn(base().space());
  }

  /// How many sites a local change may add or take away.
  int maxLocalSites() {
    return Math.max(MIN_LOCAL_SITES, (int) (MAX_LOCAL_SHARE * question.k()));
  }

  /// Whether a local change can do without the sites of a plan that are too many. A fixed depot
  /// that is added makes up for much of one.
  boolean canSpareSitesOf(Plan plan) {
    int excess = staying(plan).length - question.k();
    int added = Math.max(0, fixed().size() - plan.fixedSites());
    return excess <= maxLocalSites()
        && excess - added <= Math.max(MIN_LOCAL_SITES, MAX_SPARED_SHARE * question.k());
  }

  /// For an engine that knows no what-ifs: the sites that may stay, as an earlier plan of other
  /// drops. Empty if they are so many more or fewer than k that they would hinder the search.
  Optional<Plan> asEarlier() {
    int[] staying = staying(base());
    boolean near =
        Math.abs(staying.length - question.k()) <= maxLocalSites()
            && base().question().scope().only().equals(question.scope().only());
    return staying.length > 0 && (near || question.maxMoved() < question.k())
        ? Optional.of(part(staying))
        : Optional.empty();
  }

  /// The sites whose ids pass on: all but the closed ones, and the fixed depots that have gone.
  Plan lendingIds() {
    var depots = new NearestNeighbourIndex(fixed());
    return part(
        IntStream.range(0, base().sites().size())
            .filter(site -> closed.allows(base().sites(), site))
            .filter(
                site -> site >= base().fixedSites() || depots.distance(base().sites(), site) == 0)
            .toArray());
  }

  /// Those of a plan's new sites that are not closed, not fixed now, and may have drops in scope.
  int[] staying(Plan plan) {
    Scope scope = question.scope();
    Area area = Area.ofPlaces(plan.space(), scope.within(), scope.exclude());
    var depots = new NearestNeighbourIndex(fixed());
    Points sites = plan.sites();
    Plan.SiteStatistics statistics = plan.statistics();
    boolean straight = plan.straightRadius() == plan.radius();
    return IntStream.range(plan.fixedSites(), sites.size())
        .filter(site -> closed.allows(sites, site) && depots.distance(sites, site) > 0)
        .filter(site -> {
          double reach =
              statistics != null && straight ? statistics.radii()[site] : plan.straightRadius();
          return area.overlapWithBall(sites, site, reach) != Area.Overlap.NONE;
        })
        .toArray();
  }

  /// Whether every drop of the question is in a plan's scope, as far as its polygons show.
  boolean isWithinScopeOf(Plan plan) {
    Scope theirs = plan.question().scope();
    Scope own = question.scope();
    return theirs.only().equals(own.only())
        && theirs.window().equals(own.window())
        && (theirs.within().isEmpty() || theirs.within().equals(own.within()))
        && Set.copyOf(own.exclude()).containsAll(theirs.exclude());
  }

  /// Some of the base's sites, with their labels, and with what tells which stood on a drop.
  private Plan part(int[] sites) {
    Plan.SiteStatistics all = base().statistics();
    return Planner.ofOtherDrops(
        Plan.builder(
                Question.sites(Math.clamp(sites.length, 1, Question.MAX_SITES))
                    .withSiting(base().question().siting()),
                base().sites().select(sites),
                base().radius())
            .id(base().id())
            .statistics(all == null ? null : all.of(sites))
            .labels(Arrays.stream(sites).mapToObj(base().labels()::get).toList())
            .nextSiteId(base().nextSiteId())
            .build());
  }
}
