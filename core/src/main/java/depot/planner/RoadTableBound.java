package depot.planner;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Certificate;
import depot.plan.Goal;
import depot.plan.PricedBoxes;
import depot.plan.Question;
import depot.plan.RowBoxes;
import depot.plan.Siting;
import depot.roads.SnappedPlaces;
import depot.roadsearch.RoadZones;
import depot.search.Bound;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.solver.table.TableProgramme;
import depot.solver.table.TableProof;
import depot.solver.table.TripTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// The search for a lower bound by road, under a cover or a capacity. Each stage solves a
/// [TableProgramme] that is finer than the last.
///
/// A table can only flatter the sites, so its proof holds for every allowed one. A column is a
/// *group* of consecutive allowed places, which reaches what any of them does; and a trip goes to
/// the nearest drop that its zone could hold. Groups that matter are halved from stage to stage.
final class RoadTableBound {
  private static final double FIRST_STAGE_SHARE = 0.04;
  private static final double STAGE_GROWTH = 2;
  private static final int FIRST_GROUPS_PER_SITE = 8;
  private static final int MIN_FIRST_GROUPS = 256;
  private static final int FIRST_ZONES_PER_SITE = 40;
  private static final int MIN_FIRST_ZONES = 3_000;
  private static final int MAX_ZONES = 200_000;

  /// A table may take about a quarter of its stage.
  private static final double TRIPS_PER_THREAD_SECOND = 2.5e6;

  private static final int HEAP_BYTES_PER_TRIP = 48;
  private static final int ITERATIONS = 60;
  private static final int MIN_SOLVES_PER_STAGE = 6;
  private static final int MAX_SOLVES_PER_STAGE = 400;

  /// A group that earns less is left whole.
  private static final double MIN_EARNINGS_TO_SPLIT = 0.85;

  private static final double FIRST_TRIAL_SHARE = 0.7;

  /// Two points to a site's area would give 0.5. Less damps the steering.
  private static final double STEERING_EXPONENT = 0.4;

  private static final double MAX_LEAST_STEP = 0.03;
  private static final double MIN_LEAST_STEP = 1e-4;

  /// A proof, whose certificate is made only if it is wanted.
  record ZoneBound(TableProof proof, Points lows, Points highs) implements Bound {
    /// Times are whole, so those within the proof's radius are those under one more.
    @Override
    public double radius() {
      return (proof.radius() + 1) / 1000.0;
    }

    @Override
    public double sitesAllowing(long uncovered) {
      return Math.min(proof.sitesAllowing(uncovered), Question.MAX_SITES + 1);
    }

    @Override
    public Certificate certificate() {
      double[] values = proof.values();
      if (proof.areWhole()) {
        long[] weights = Arrays.stream(values).mapToLong(value -> (long) value).toArray();
        return Certificate.ofBoxes(lows, weights, radius(), new RowBoxes(highs, proof.demands()));
      }
      double[] prices =
          IntStream.range(0, values.length)
              .mapToDouble(at -> values[at] * Weights.UNIT / proof.demands()[at])
              .toArray();
      Points none = Points.of(lows.space());
      return Certificate.ofBoxes(
          none,
          new long[0],
          radius(),
          new RowBoxes(none, new long[0], new PricedBoxes(lows, highs, proof.demands(), prices)));
    }
  }

  /// The allowed places from one index up to another.
  ///
  /// @param urgency how much its extent costs the bound
  private record Group(int from, int to, double share, double urgency) {}

  private final RoadDemand on;
  private final BestSoFar best;
  private final Goal goal;
  private final long uncovered;

  /// By ascending stop.
  private final SnappedPlaces allowed;

  /// For each of those, its row of the candidates if they have capacities; otherwise empty.
  private final int[] rows;

  private final double[] prices;
  private List<Group> groups;
  private int zoneBudget;
  private double trial;

  /// The least change of the radius's logarithm, signed as the last.
  private double leastStep = MAX_LEAST_STEP;

  /// @param uncovered what its proofs must let be left out
  RoadTableBound(RoadDemand on, long uncovered) {
    this.on = on;
    this.best = on.context().best();
    this.goal = on.context().model().goal();
    this.uncovered = uncovered;
    if (on.limits().isPresent() && on.context().model().siting() instanceof Siting.Among among) {
      SnappedPlaces all = on.snap(among.candidates());
      rows =
          IntStream.of(on.candidateRows().orElseThrow())
              .boxed()
              .sorted(Comparator.comparingInt(row -> all.stops()[row]))
              .mapToInt(row -> row)
              .toArray();
      allowed = all.select(rows);
    } else {
      rows = new int[0];
      allowed = on.places().allowed();
    }
    prices = new double[on.demand().size()];
    on.capacities().ifPresent(all -> Arrays.fill(prices, 1.0 / all.greatest()));
    groups = allowed.size() == 0 ? List.of() : List.of(new Group(0, allowed.size(), 0, 1));
    zoneBudget = Math.max(MIN_FIRST_ZONES, FIRST_ZONES_PER_SITE * sites());
    trial = Math.max(1000 * best.bound().radius(), FIRST_TRIAL_SHARE * ceiling());
  }

  private int sites() {
    return Math.max(1, best.sites().size() + on.places().fixed().size());
  }

  /// The longest radius at which a proof could hold.
  private int ceiling() {
    return goal instanceof Goal.MinSites given
        ? RoadDemand.millisWithin(given.radius())
        : RoadDemand.millisWithin(best.radius()) - 1;
  }

  void search(Scheduler time) {
    time.runAbortably(loop -> {
      for (double share = FIRST_STAGE_SHARE;
          ceiling() >= 0 && !time.isOver();
          share *= STAGE_GROWTH) {
        stage(time.share(share > 0.5 ? 1 : share), loop);
      }
    });
  }

  /// One stage, however late it is. For k sites it goes on until some radius is ruled out, or none
  /// can be.
  void proveAny() {
    on.context()
        .untimedScheduler()
        .runAbortably(loop -> {
          Scheduler over = on.context().scheduler(0);
          stage(over, loop);
          for (int tries = 0;
              goal instanceof Goal.MinRadius && best.bound().radius() == 0 && tries < 12;
              tries++) {
            trial = tries < 8 ? trial / 2 : 0;
            groups = groups.stream().map(it -> new Group(it.from, it.to, it.share, 1)).toList();
            stage(on.context().scheduler(0.1 * tries), loop);
          }
        });
  }

  private void stage(Scheduler time, ParallelLoop loop) {
    int reach = Math.max(0, ceiling());
    int[] millis = on.trips(best.sites()).millis();
    RoadZones zones =
        RoadZones.of(
            on.network(),
            on.demand(),
            zoneBudget,
            millis,
            client -> RoadTrips.fineness(millis[client], reach));
    loop.countWork(100L * millis.length);
    RoadZones.Trips finder = zones.trips(RoadZones.Measure.NEAREST);
    long trips =
        (long)
            Math.min(
                TRIPS_PER_THREAD_SECOND * time.threads() / time.shareOfTimeLeft(1),
                (double) on.context().planner().heapBytes() / HEAP_BYTES_PER_TRIP);
    long affordable = trips / finder.costPerColumn(allowed, reach, loop);
    long least = Math.max(MIN_FIRST_GROUPS, (long) FIRST_GROUPS_PER_SITE * sites());
    split(
        (int)
            Math.min(
                Math.max(affordable, Math.max(least, groups.size() + sites())),
                Math.max(least, 4L * groups.size())));
    TripTable table = table(zones, finder, reach, loop);
    int fixed = table.fixed();
    var shares = new double[table.columns()];
    IntStream.range(0, groups.size()).forEach(at -> shares[fixed + at] = groups.get(at).share);
    var programme =
        new TableProgramme(
            table,
            IntStream.range(0, zones.size()).mapToDouble(zone -> priceOf(zones, zone)).toArray(),
            shares);
    for (int solves = 0;
        solves < MIN_SOLVES_PER_STAGE || (solves < MAX_SOLVES_PER_STAGE && !time.isOver());
        solves++) {
      int radius =
          goal instanceof Goal.MinSites
              ? reach
              : (int) Math.max(0, Math.min(trial, Math.min(reach, ceiling())));
      offer(programme.solve(radius, ITERATIONS, loop), zones);
    }
    for (int zone = 0; zone < zones.size(); zone++) {
      Arrays.fill(prices, zones.first(zone), zones.last(zone) + 1, programme.price(zone));
    }
    var solved = new ArrayList<Group>();
    for (Group group : groups) {
      int column = fixed + solved.size();
      double share = programme.share(column);
      double urgency =
          programme.earnings(column) < MIN_EARNINGS_TO_SPLIT ? 0 : 0.02 + Math.min(1, share);
      solved.add(new Group(group.from, group.to, share, urgency));
    }
    groups = solved;
    zoneBudget = (int) Math.min(MAX_ZONES, 1.5 * zoneBudget);
  }

  private double priceOf(RoadZones zones, int zone) {
    return IntStream.rangeClosed(zones.first(zone), zones.last(zone))
            .mapToDouble(client -> prices[client] * on.demand().weights()[client])
            .sum()
        / zones.weights()[zone];
  }

  /// Halves the groups whose extent costs most, until they are so many.
  private void split(int count) {
    var queue =
        new PriorityQueue<Group>(
            Comparator.comparingDouble(
                    (Group it) -> it.to - it.from < 2 ? 0 : -it.urgency * (1 + extent(it)))
                .thenComparingInt(Group::from));
    queue.addAll(groups);
    while (!queue.isEmpty() && queue.size() < count) {
      Group group = queue.element();
      if (group.urgency == 0 || group.to - group.from < 2) {
        break;
      }
      queue.remove();
      int middle = group.from + 1;
      while (middle < group.to - 1 && position(middle) - position(group.from) < extent(group) / 2) {
        middle++;
      }
      queue.add(new Group(group.from, middle, group.share / 2, group.urgency));
      queue.add(new Group(middle, group.to, group.share / 2, group.urgency));
    }
    groups = queue.stream().sorted(Comparator.comparingInt(Group::from)).toList();
  }

  private double extent(Group group) {
    return position(group.to - 1) - position(group.from);
  }

  private double position(int place) {
    return on.network().position(allowed.stops()[place]);
  }

  private TripTable table(RoadZones zones, RoadZones.Trips finder, int reach, ParallelLoop loop) {
    SnappedPlaces fixed = on.places().fixed();
    long[][] trips =
        finder.from(
            fixed.size() + groups.size(),
            column ->
                column < fixed.size()
                    ? fixed.select(new int[] {column})
                    : allowed.select(members(groups.get(column - fixed.size())).toArray()),
            reach,
            loop);
    SiteCapacities all = on.capacities().orElse(null);
    if (all == null) {
      return new TripTable(
          zones.weights(), uncovered, trips, fixed.size(), new long[0], new int[0]);
    }
    LongStream greatest =
        groups.stream()
            .mapToLong(group ->
                rows.length == 0
                    ? all.usual()
                    : members(group)
                        .mapToLong(at -> all.candidates()[rows[at]])
                        .max()
                        .orElseThrow());
    IntStream openings =
        groups.stream()
            .mapToInt(group ->
                rows.length == 0
                    ? Integer.MAX_VALUE
                    : Math.clamp(
                        members(group).mapToLong(at -> all.openings()[rows[at]]).sum(),
                        0,
                        Integer.MAX_VALUE));
    return new TripTable(
        zones.weights(),
        uncovered,
        trips,
        fixed.size(),
        LongStream.concat(Arrays.stream(all.fixed()), greatest).toArray(),
        IntStream.concat(IntStream.of(new int[fixed.size()]), openings).toArray());
  }

  private static IntStream members(Group group) {
    return IntStream.range(group.from, group.to);
  }

  private void offer(TableProof proof, RoadZones zones) {
    Points drops = on.demand().farthest();
    var bound =
        new ZoneBound(
            proof,
            drops.select(IntStream.of(proof.clients()).map(zones::first).toArray()),
            drops.select(IntStream.of(proof.clients()).map(zones::last).toArray()));
    double sites = bound.sitesAllowing(uncovered);
    if (!(goal instanceof Goal.MinRadius given)) {
      best.offer(bound, sites);
      return;
    }
    if (sites > given.k()) {
      best.offer(bound);
    }
    double step = STEERING_EXPONENT * StrictMath.log(Math.clamp(sites / given.k(), 0.7, 1.5));
    double least = Math.abs(leastStep) * (step * leastStep <= 0 ? 0.5 : 1.3);
    leastStep =
        Math.copySign(
            Math.clamp(least, MIN_LEAST_STEP, MAX_LEAST_STEP), sites > given.k() ? 1 : -1);
    step =
        Math.copySign(
            Math.clamp(Math.abs(step), Math.abs(leastStep), 10 * Math.abs(leastStep)), leastStep);
    trial =
        Math.max(
            Math.rint(1000 * best.bound().radius()), (proof.radius() + 0.5) * StrictMath.exp(step));
  }
}
