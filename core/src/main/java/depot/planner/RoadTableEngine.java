package depot.planner;

import static depot.planner.RoadDemand.MAX_MILLIS;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.Certificate;
import depot.plan.Goal;
import depot.plan.Question;
import depot.plan.Siting;
import depot.planner.RoadService.Served;
import depot.roadsearch.DriveTimes;
import depot.roadsearch.RoadNetwork;
import depot.search.Solution;
import depot.search.cells.Allowance;
import depot.search.cells.Openings;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.Scheduler;
import depot.solver.table.ShortAssignment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Every kind of question [ByRoad] under a cover or a capacity. It knows each stop's drops by their
/// legs, so it tells exactly how any sites serve them. [SwapRounds] finds the sites, and
/// [RoadTableBound] the bound.
final class RoadTableEngine implements Swappable {
  private static final double PUBLISHING_SHARE = 0.03;

  /// The final cut takes about as long as this many starts' audits.
  private static final int AUDITS_RESERVED = 3;

  /// The first sites overlap far more than the last, and their audit takes longer.
  private static final double MAX_FINAL_SHARE = 0.15;

  /// For first sites that cannot serve enough at any radius.
  private static final double SECONDS_TO_CONNECT = 2;

  /// Late drops that raise the radius by this factor are worth a short search on the final cut.
  private static final double GROWTH_TO_REPAIR = 1.05;

  private final SearchContext context;
  private final Model model;
  private final ByRoad rule;
  private final BestSoFar best;
  private @Nullable RoadService service;
  private @Nullable Cut cut;

  /// That of the best sites.
  private volatile @Nullable Served served;

  RoadTableEngine(SearchContext context, ByRoad rule) {
    this.context = context;
    this.model = context.model();
    this.rule = rule;
    this.best = context.best();
  }

  @Override
  public SearchTerms start(SearchStart start) {
    Points given = start.sites().get();
    boolean isFirst = service == null;
    boolean keepsLimits = moveTo(start.cut());
    if (!start.keepsBound() || !keepsLimits) {
      best.forgetBound();
    }
    context.timer().charge("summarise");
    Points standing = given.isEmpty() ? given : on().standing(allowedNear(given));
    Served first = firstServed(standing);
    keep(first);
    best.setSeen(isFirst && first.sites().equals(standing));
    if (start.isFinal() || model.goal() instanceof Goal.Score) {
      return SearchTerms.NO_SEARCH;
    }
    context.timer().charge("solve");
    var _ = evaluation();
    var terms =
        SearchTerms.reserving(
            Math.min(
                    (start.cut().drops().acceptsWrites() ? AUDITS_RESERVED : 1)
                        * context.timer().charge("audit"),
                    MAX_FINAL_SHARE * context.question().seconds())
                + context.secondsToPublish(start, PUBLISHING_SHARE));
    // A standby takes over the sites. It could not tell what a certificate holds for.
    return model.goal() instanceof Goal.MinRadius ? terms.handingOver(Long.MAX_VALUE) : terms;
  }

  /// Fetches a cut's drops, and says whether the capacities are as before.
  private boolean moveTo(Cut later) {
    RoadDemand before = service == null ? null : service.on();
    boolean isSame =
        before != null && before.drops().coverage().entries().equals(later.coverage().entries());
    if (!isSame) {
      SnappedSites places =
          before == null ? new SnappedSites(context.question(), rule) : before.places();
      int sites = Math.max(context.question().k(), best.sites().size()) + places.fixed().size();
      Scheduler threads = context.untimedScheduler();
      SnappedDrops drops =
          Optional.ofNullable(before)
              .flatMap(it -> it.drops().raisedTo(later, sites, threads))
              .map(raised -> raised.merged(sites, threads))
              .orElseGet(() ->
                  SnappedDrops.of(later, context.planner().cache(), rule, true, sites, threads));
      RoadNetwork network = before == null ? RoadDemand.networkOf(rule) : before.network();
      long total = Arrays.stream(drops.searched().demand().weights()).sum();
      Allowance allowance = model.allowance(total);
      Optional<CapacityLimits> limits =
          model
              .capacity()
              .map(_ ->
                  CapacityLimits.following(
                      before == null ? null : before.limits().orElseThrow(),
                      context,
                      later,
                      total,
                      drops.onMap().drops()));
      service =
          new RoadService(
              new RoadDemand(context, drops, places, network, allowance, limits), sites);
    }
    cut = later;
    return before == null || before.limits().equals(on().limits());
  }

  private RoadDemand on() {
    return service().on();
  }

  private RoadService service() {
    return Objects.requireNonNull(service);
  }

  private Points allowedNear(Points places) {
    return on().candidates().map(RoadTrips::nearestOf).orElse(on()::atStops).apply(places);
  }

  private Served firstServed(Points given) {
    return switch (model.goal()) {
      case Goal.LeastTotal _ -> throw new IllegalStateException("a mean or a cost by road");
      case Goal.Score _ ->
          service()
              .serve(Points.of(model.space()), 0)
              .orElseThrow(() ->
                  new UnanswerableException(
                      "no road joins enough of the drops to a given site that has room for them. Give a site that reaches them, cover less, or leave their area out with --exclude"));
      case Goal.MinSites _ ->
          serve(given, 0)
              .orElseThrow(() ->
                  new UnanswerableException(
                      "no choice of up to %s allowed sites was found that serves enough within %s s%s; raise the radius, or cover less"
                          .formatted(
                              Question.MAX_SITES,
                              context.question().radius(),
                              model.capacity().isEmpty() ? "" : " and the capacities")));
      case Goal.MinRadius goal -> {
        Points sites = withRoom(filledUp(DraftPlan.firstOf(given, goal.k()), goal.k()), goal.k());
        yield service().serve(sites, 0).orElseGet(() -> connected(sites));
      }
    };
  }

  /// Adds sites in a few rounds, at drops that are drawn by their need, as k-means++ does.
  private Points filledUp(Points given, int k) {
    var random = new SplittableRandom(context.planner().seed());
    UnaryOperator<Points> allowed =
        on().candidates().map(RoadTrips::nearestOf).orElse(on()::atStops);
    Points sites = given;
    for (int round = 0; sites.size() < k && round < 2 * Integer.SIZE; round++) {
      double[] sums = needs(sites, round % 2 == 1);
      Arrays.parallelPrefix(sums, Double::sum);
      int[] drawn =
          random
              .doubles(Math.min(k - sites.size(), 1 + sites.size() / 4))
              .mapToInt(share -> Arrays.binarySearch(sums, share * sums[sums.length - 1]))
              .map(found -> found < 0 ? -found - 1 : found)
              .toArray();
      sites = on().standing(sites.concat(allowed.apply(on().demand().farthest().select(drawn))));
    }
    Points all = sites;
    return on().capacities()
        .map(it ->
            on().standing(
                    Openings.placesOf(new Openings(model.siting(), it).takeFor(all), all.space())))
        .orElse(all);
  }

  /// @param forRoom whether the clients of sites that have too much to serve count, if there are
  ///   any
  private double[] needs(Points sites, boolean forRoom) {
    DriveTimes.Nearest trips = on().trips(sites);
    long[] weights = on().demand().weights();
    var loads = new double[context.fixed().size() + sites.size() + 1];
    IntStream.range(0, weights.length)
        .forEach(client ->
            loads[Math.min(trips.sites()[client], loads.length - 1)] += (double) weights[client]);
    double capacity =
        on().capacities().map(SiteCapacities::greatest).orElse(Long.MAX_VALUE).doubleValue();
    boolean lacksRoom = forRoom && Arrays.stream(loads).anyMatch(load -> load > capacity);
    double radius = Math.max(1, on().quantile(trips.millis()));
    return IntStream.range(0, weights.length)
        .mapToDouble(client ->
            weights[client]
                * (1e-12
                    + (lacksRoom
                        ? StrictMath.pow(
                            Math.max(
                                0,
                                1
                                    - capacity
                                        / loads[Math.min(trips.sites()[client], loads.length - 1)]),
                            2)
                        : StrictMath.pow(Math.min(1, trips.millis()[client] / radius), 8))))
        .toArray();
  }

  /// The sites, or the greatest candidates if those cannot hold the weight.
  private Points withRoom(Points sites, int k) {
    CapacityLimits limits = on().limits().orElse(null);
    if (limits == null
        || limits.hold(model.siting(), sites, on().allowance().needed())
        || !(model.siting() instanceof Siting.Among among)) {
      return sites;
    }
    return among
        .candidates()
        .select(
            IntStream.of(on().candidateRows().orElseThrow())
                .boxed()
                .sorted(Comparator.comparingLong(row -> -limits.capacities().candidates()[row]))
                .flatMapToInt(
                    row -> IntStream.range(0, limits.capacities().openings()[row]).map(_ -> row))
                .limit(k)
                .toArray());
  }

  /// Searches for any sites that serve enough, where parts of the map have no road between them.
  private Served connected(Points sites) {
    served = null;
    Scheduler time = context.scheduler(SECONDS_TO_CONNECT).until(() -> served != null);
    rounds()
        .improveGoal(
            new Trial(new Solution(sites, MAX_MILLIS / 1000.0), () -> {}),
            time,
            better -> better.keep().run());
    requireWanted();
    Served found = served;
    if (found == null) {
      throw new UnanswerableException(
          "no plan with k = %s was found that serves enough: the drops lie in parts of the map that no road joins, or no allowed site reaches them. Allow more sites, cover less, or leave some out with --exclude"
              .formatted(context.question().k()));
    }
    return found;
  }

  private SwapRounds rounds() {
    return new SwapRounds(
        context, this, new RoadTrips(on()), Objects.requireNonNull(cut), SeenSites.none(context));
  }

  @Override
  public void improve(Scheduler scheduler) {
    if (scheduler.isOver() || model.goal() instanceof Goal.Score || isPerfect()) {
      return;
    }
    RoadTableBound bound = boundSearch();
    scheduler.runSideBySide(0.5, this::improveSites, bound::search);
  }

  private RoadTableBound boundSearch() {
    return new RoadTableBound(
        on(), model.withRoomForArrivals(on().allowance(), Objects.requireNonNull(cut)).uncovered());
  }

  private boolean isPerfect() {
    return model.goal() instanceof Goal.MinSites ? best.sites().isEmpty() : best.radius() == 0;
  }

  private void improveSites(Scheduler time) {
    SwapRounds rounds = rounds();
    Trial[] last = {trialOf(Objects.requireNonNull(served))};
    while (!time.isOver() && !isPerfect()) {
      rounds.improveGoal(
          last[0],
          time.share(1),
          better -> {
            last[0] = better;
            if (best.offer(better.solution())) {
              better.keep().run();
            }
          });
    }
  }

  @Override
  public Optional<TripSource> trips(Cut same) {
    return Optional.of(new RoadTrips(on()));
  }

  @Override
  public Optional<Trial> trial(Points sites, Cut same, double slack) {
    return serve(sites, RoadDemand.millisWithin(slack)).map(this::trialOf);
  }

  @Override
  public Points standing(Points allowed) {
    return on().standing(allowed);
  }

  private Optional<Served> serve(Points sites, int slack) {
    if (!(model.goal() instanceof Goal.MinSites goal)) {
      return service().serve(sites, slack);
    }
    int radius = RoadDemand.millisWithin(goal.radius());
    return service().completed(sites, radius).flatMap(all -> service().serve(all, radius));
  }

  private Trial trialOf(Served found) {
    double mean = 0;
    if (model.trips().isPresent() && found.table().isPresent()) {
      List<ShortAssignment.Row> rows = found.rows();
      mean =
          rows.stream().mapToDouble(row -> (double) row.weight() * row.length()).sum()
              / rows.stream().mapToLong(ShortAssignment.Row::weight).sum();
    }
    return new Trial(found.solution(), mean, () -> keep(found));
  }

  private void keep(Served found) {
    served = found;
    best.replace(found.solution(), on().drops().coverage());
  }

  @Override
  public Fit absorb(Cut later, boolean inHaste) {
    Served before = Objects.requireNonNull(served);
    RoadService searched = service;
    boolean keepsLimits = moveTo(later);
    if (searched == service) {
      return Fit.GOOD;
    }
    if (!keepsLimits) {
      best.forgetBound();
    }
    Optional<Served> found = serve(before.sites(), before.millis());
    found.ifPresent(this::keep);
    return found
        .map(it -> it.millis() <= GROWTH_TO_REPAIR * before.millis() ? Fit.GOOD : Fit.POOR)
        .orElse(Fit.NONE);
  }

  @Override
  public SiteEvaluation audit(Cut same, boolean inHaste) {
    SiteEvaluation evaluation = evaluation();
    if (model.goal() instanceof Goal.Score) {
      return evaluation;
    }
    long uncovered = on().allowance().uncovered();
    if (evaluation.radius() > 0 || model.goal() instanceof Goal.MinSites) {
      requireBound(uncovered);
    }
    return best.proving(evaluation, uncovered);
  }

  private void requireBound(long uncovered) {
    int k = context.question().k();
    if (isPerfect() || best.bound().sitesAllowing(uncovered) > k) {
      return;
    }
    best.forgetBound();
    new RoadTableBound(on(), uncovered).proveAny();
    requireWanted();
    if (k > 0 && best.bound().radius() == 0) {
      throw new UnanswerableException(
          "no lower bound could be proved, since %s sites at the drops' own stops serve almost enough; change k, the cover or the capacity a little"
              .formatted(k));
    }
  }

  /// A search that was stopped does not show that there is no plan.
  private void requireWanted() {
    if (context.deadline().cancelled().getAsBoolean()) {
      throw new CancellationException();
    }
  }

  private SiteEvaluation evaluation() {
    Served found = Objects.requireNonNull(served);
    return found.table().isPresent()
        ? new RoadAssignment(service(), found).evaluation()
        : on().drops()
            .evaluate(
                context.fixed().concat(found.sites()),
                context.fixed().size(),
                Certificate.none(model.space()),
                OptionalInt.of(found.millis()),
                context.untimedScheduler());
  }
}
