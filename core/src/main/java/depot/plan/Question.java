package depot.plan;

import static depot.plan.Arguments.refuse;
import static depot.plan.Arguments.require;

import depot.geometry.Points;
import depot.geometry.Space;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a plan is asked for. Start from [#sites(int)], [#fewestSites(double)] or [#score(Points)],
/// and set options with the `with` methods, each of which returns a copy:
///
/// ```java
/// Question.sites(50).withFixed(depots).withCandidates(towns).within(Duration.ofSeconds(2))
/// ```
///
/// Each of these throws [IllegalArgumentException] for a value that is out of range, or options
/// that cannot be combined.
///
/// @param goal what is to be found
/// @param rules what it means to serve the drops
/// @param scope the drops that are to be served
/// @param constraints where sites may stand, and which stand already
/// @param settings its other fields, such as the time limit
/// @param columns names and other columns of the given sites, which the plan passes on
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record Question(
    Goal goal,
    ServiceRules rules,
    Scope scope,
    SiteConstraints constraints,
    Settings settings,
    SiteColumns.Given columns) {
  /// The most values of k in one question.
  public static final int MAX_VALUES_OF_K = 8;

  /// The most new sites, and the most fixed depots.
  public static final int MAX_SITES = 100_000;

  /// The longest time limit.
  public static final int MAX_SECONDS = 86_400;

  /// The most threads.
  public static final int MAX_THREADS = 1_024;

  /// The time limit, unless one is set.
  public static final double DEFAULT_SECONDS = 10;

  /// The ε of the guaranteed factor, unless one is set.
  public static final double DEFAULT_EPSILON = 0.1;

  /// The kinds of [Goal], as stored plans name them.
  public enum Kind {
    /// The smallest radius that k new sites reach.
    PLAN("plan"),
    /// The fewest new sites that reach a radius.
    FEWEST("fewest"),
    /// The radius that the fixed depots reach by themselves.
    SCORE("score"),
    /// The least mean distance that k new sites reach.
    MEAN("mean"),
    /// The least cost of new depots and trips.
    COST("cost");

    private final String label;

    Kind(String label) {
      this.label = label;
    }

    /// Whether its plans have an [Objective].
    public boolean hasObjective() {
      return this == MEAN || this == COST;
    }

    /// Whether its plans have a lower bound on the radius.
    public boolean boundsRadius() {
      return this == PLAN || hasObjective();
    }

    /// The name under which it is stored and transmitted.
    @Override
    public String toString() {
      return label;
    }
  }

  /// Checks that the parts can be combined. The factories and `with` methods are easier to read.
  public Question(
      Goal goal,
      ServiceRules rules,
      Scope scope,
      SiteConstraints constraints,
      Settings settings,
      SiteColumns.Given columns) {
    this.goal = goal instanceof Goal.MinCost cost ? cost.withColumn(columns.candidates()) : goal;
    this.rules =
        rules.find(Capacity.class).map(rule -> rules.with(rule.withColumns(columns))).orElse(rules);
    this.scope = scope;
    this.constraints = constraints;
    this.settings = settings;
    this.columns = columns;
    requireCombinable();
  }

  /// Asks for the smallest radius that `k` new sites reach.
  public static Question sites(int k) {
    return sites(List.of(k));
  }

  /// Asks for a plan for each of several values of k, in any order. They share the time limit. See
  /// [Plan#forEachK()].
  public static Question sites(List<Integer> ks) {
    return withDefaults(Goal.MinRadius.of(ks), SiteConstraints.NONE);
  }

  /// Asks for the fewest new sites that reach a radius: in metres for [Space#GEO], and otherwise in
  /// the unit of the coordinates.
  public static Question fewestSites(double radius) {
    return withDefaults(new Goal.MinSites(radius), SiteConstraints.NONE);
  }

  /// Asks for the least weighted mean distance that `k` new sites reach. See [Plan#objective()].
  public static Question leastMean(int k) {
    return of(new Goal.MinMean(k));
  }

  /// Asks for the least sum of `depotCost` for each new depot, and of `kmCost` for each kilometre
  /// (in a Euclidean space, each unit of length) times the weight that goes it. A [Goal.MinCost]
  /// can also limit the depots, or give each candidate its own cost.
  public static Question leastCost(double depotCost, double kmCost) {
    return of(Goal.MinCost.of(0, depotCost, kmCost));
  }

  /// Asks for a goal, with no option set.
  public static Question of(Goal goal) {
    return withDefaults(goal, SiteConstraints.NONE);
  }

  /// Asks for the radius that existing depots reach. It chooses no sites, and so needs no time.
  public static Question score(Points depots) {
    return withDefaults(new Goal.Score(), new SiteConstraints(Siting.ANYWHERE, depots))
        .withSeconds(0);
  }

  /// Asks for the smallest radius without some sites of the base plan, and so with fewer than it
  /// has, unless [#withK] says otherwise.
  public static Question closing(List<Long> ids) {
    return sites(1).withSetting(Settings.CLOSE, new SiteIds(ids)).withK(0);
  }

  /// Asks for this many new sites, in place of its own goal; or with 0, as [#closing] does.
  public Question withK(int sites) {
    return with(copy -> copy.goal = new Goal.MinRadius(sites, List.of()));
  }

  /// Short for `sites(k).withSeconds(seconds)`.
  public static Question of(int k, double seconds) {
    return sites(k).withSeconds(seconds);
  }

  /// Sets the time limit, which is 10 seconds by default. Zero asks for the first plan that keeps
  /// the [guaranteed factor][#guaranteedFactor()].
  public Question within(Duration limit) {
    return withSeconds(limit.getSeconds() + limit.getNano() / 1e9);
  }

  /// Sets the time limit as [#within(Duration)] does.
  public Question withSeconds(double limit) {
    return withSetting(Settings.SECONDS, limit);
  }

  /// Stops the search as soon as the radius is proved to be within this factor of the optimum.
  public Question withFactor(double target) {
    return withSetting(Settings.FACTOR, target);
  }

  /// Sets the ε of the [guaranteed factor][#guaranteedFactor()], which is 0.1 by default.
  public Question withEpsilon(double tolerance) {
    return withSetting(Settings.EPSILON, tolerance);
  }

  /// Limits the longest trip of a plan for the least mean or cost, in the unit of a radius.
  public Question withLongestTrip(double radius) {
    if (!(goal instanceof Goal.LeastTotal total)) {
      throw new IllegalArgumentException("only the least mean or cost takes a longest trip");
    }
    return with(copy -> copy.goal = total.within(radius));
  }

  /// Says where a new site may stand, which is anywhere by default.
  public Question withSiting(Siting rule) {
    return with(copy -> copy.constraints = new SiteConstraints(rule, fixed()));
  }

  /// Chooses the new sites among these candidates.
  public Question withCandidates(Points candidates) {
    return withSiting(new Siting.Among(candidates));
  }

  /// Keeps these existing depots, or none if null. They serve drops, but do not count towards k.
  public Question withFixed(@Nullable Points depots) {
    return with(copy -> copy.constraints = new SiteConstraints(siting(), depots));
  }

  /// Restricts the question to some of the drops.
  public Question withScope(Scope drops) {
    return with(copy -> copy.scope = drops);
  }

  /// Restricts the question to the drops of some days, within the rest of its scope.
  public Question withWindow(DateWindow days) {
    return withScope(scope.withWindow(days));
  }

  /// The same with a first day in place of its window's [length][DateWindow#last], if it has one.
  public Question askedOn(LocalDate today) {
    return scope.window().last() == null ? this : withWindow(scope.window().askedOn(today));
  }

  /// Says what it means to serve the drops, which by default is [NearestSite].
  public Question withRules(ServiceRules service) {
    return with(copy -> copy.rules = service);
  }

  /// Gives up this share of the radius, such as 0.05, for a lower mean distance. See
  /// [ShorterTrips].
  public Question withShorterTrips(double share) {
    return withRules(rules.with(new ShorterTrips(share)));
  }

  /// Asks that only this share of the drops' weight, such as 0.99, be within the radius. See
  /// [PartialCover].
  public Question withCover(double share) {
    return withRules(rules.with(PartialCover.ofShare(share)));
  }

  /// Lets this many drops, or this much of their weight, lie beyond the radius.
  public Question withLeaveOut(double weight) {
    return withRules(rules.with(PartialCover.leavingOut(weight)));
  }

  /// Limits the weight that one depot serves: `5000`, `2x` the mean, or `300/day`. See [Capacity].
  public Question withCapacity(String capacity) {
    int perCandidate = rules.find(Capacity.class).map(Capacity::perCandidate).orElse(1);
    return withRules(rules.with(Capacity.parse(capacity).withPerCandidate(perCandidate)));
  }

  /// Lets each candidate take this many depots, and not just one. Set the capacity first.
  public Question withPerCandidate(int depots) {
    Capacity rule =
        rules
            .find(Capacity.class)
            .orElseThrow(() -> new IllegalArgumentException(Capacity.PER_CANDIDATE_NEEDS_CAPACITY));
    return withRules(rules.with(rule.withPerCandidate(depots)));
  }

  /// Measures by drive time, as in `withRoads(ByRoad.on(map))`. A radius is then in seconds.
  public Question withRoads(ByRoad roads) {
    return withRules(rules.with(roads));
  }

  /// Sets the number of threads. The default of 0 leaves it to the planner.
  public Question withThreads(int count) {
    return withSetting(Settings.THREADS, count);
  }

  /// Says whether to ignore earlier plans, which a cluster starts from by default.
  public Question withFresh(boolean ignoreEarlier) {
    return withSetting(Settings.FRESH, ignoreEarlier);
  }

  /// Starts from these sites, or as usual if null. They may be more or fewer than k, and are moved
  /// to where sites may stand.
  public Question withFrom(@Nullable Points sites) {
    return withSetting(Settings.FROM, sites);
  }

  /// Limits how many sites may end over a tenth of the radius from every site that the plan starts
  /// from. If no such plan is found that keeps the guaranteed factor, the question is refused.
  public Question withMaxMoved(int sites) {
    return withSetting(Settings.MAX_MOVED, sites);
  }

  /// Says whether to use the coreset alone. The plan's radius is then only an upper bound.
  public Question withOneRound(boolean coresetOnly) {
    return withSetting(Settings.ONE_ROUND, coresetOnly);
  }

  /// Says whether a cluster may leave out the partitions that it cannot reach.
  public Question withAllowPartial(boolean allowed) {
    return withSetting(Settings.ALLOW_PARTIAL, allowed);
  }

  /// Names the plan, or not if null. A cluster keeps a named plan until it is deleted.
  public Question withName(@Nullable String planName) {
    return withSetting(Settings.NAME, planName);
  }

  /// Gives a setting a value, or its default for null.
  public <T> Question withSetting(Setting<T> setting, @Nullable T value) {
    return withSettings(settings.with(setting, value));
  }

  /// Replaces all its settings at once, as those that depend on each other need.
  public Question withSettings(Settings all) {
    return with(copy -> copy.settings = all);
  }

  /// Sets the columns of the fixed depots, candidates and starting sites, after those are set.
  public Question withColumns(SiteColumns.Given given) {
    return with(copy -> copy.columns = given);
  }

  /// This question for each of its values of k alone, ascending.
  public List<Question> forEachK() {
    return smallerKs().isEmpty()
        ? List.of(this)
        : Stream.concat(smallerKs().stream(), Stream.of(k()))
            .map(one ->
                with(copy ->
                    copy.goal =
                        goal instanceof Goal.LeastTotal total
                            ? total.forK(one)
                            : new Goal.MinRadius(one, List.of())))
            .toList();
  }

  /// The kind of its goal.
  public Kind kind() {
    return goal.kind();
  }

  /// How many new sites; 0 if the goal does not say.
  public int k() {
    return switch (goal) {
      case Goal.MinRadius given -> given.k();
      case Goal.LeastTotal given -> given.k();
      case Goal.MinSites _, Goal.Score _ -> 0;
    };
  }

  /// More values of k to plan for on the same drops, ascending and all below [#k()].
  public List<Integer> smallerKs() {
    return switch (goal) {
      case Goal.MinRadius given -> given.smallerKs();
      case Goal.LeastTotal given -> given.limits().smallerKs();
      case Goal.MinSites _, Goal.Score _ -> List.of();
    };
  }

  /// The radius that the fewest new sites are to reach; 0 if the goal does not say.
  public double radius() {
    return goal instanceof Goal.MinSites given ? given.radius() : 0;
  }

  /// See [SiteConstraints].
  public Siting siting() {
    return constraints.siting();
  }

  /// See [SiteConstraints].
  public @Nullable Points fixed() {
    return constraints.fixed();
  }

  /// See [Settings#FRESH].
  public boolean fresh() {
    return settings.get(Settings.FRESH);
  }

  /// See [Settings#FROM].
  public @Nullable Points from() {
    return settings.find(Settings.FROM).orElse(null);
  }

  /// See [Settings#MAX_MOVED].
  public int maxMoved() {
    return settings.get(Settings.MAX_MOVED);
  }

  /// Whether its limit on moves could forbid a plan.
  public boolean limitsMoves() {
    return maxMoved() < (k() > 0 ? k() : MAX_SITES);
  }

  /// See [Settings#SECONDS].
  public double seconds() {
    return settings.get(Settings.SECONDS);
  }

  /// See [Settings#FACTOR].
  public double factor() {
    return settings.get(Settings.FACTOR);
  }

  /// See [Settings#EPSILON].
  public double epsilon() {
    return settings.get(Settings.EPSILON);
  }

  /// See [Settings#THREADS].
  public int threads() {
    return settings.get(Settings.THREADS);
  }

  /// See [Settings#ONE_ROUND].
  public boolean oneRound() {
    return settings.get(Settings.ONE_ROUND);
  }

  /// See [Settings#ALLOW_PARTIAL].
  public boolean allowPartial() {
    return settings.get(Settings.ALLOW_PARTIAL);
  }

  /// See [Settings#NAME].
  public @Nullable String name() {
    return settings.find(Settings.NAME).orElse(null);
  }

  /// The least [FormatLevel] at which a cluster can answer it: the greatest that any part needs.
  public int formatLevel() {
    if (mixesAnew()) {
      return FormatLevel.RELEASE_0_4;
    }
    int level = Math.max(rules.formatLevel(), settings.formatLevel());
    if (goal instanceof Goal.LeastTotal) {
      level = Math.max(level, FormatLevel.RELEASE_0_4);
    }
    return scope.window().equals(DateWindow.ALL_TIME)
        ? level
        : Math.max(level, FormatLevel.RELEASE_0_2);
  }

  /// The factor that every plan of k sites keeps, however little time it had: 2 + ε, or 3 + ε among
  /// candidates. Under a [PartialCover] or a [Capacity] no factor is guaranteed.
  public double guaranteedFactor() {
    return Siting.greedyFactor(siting()) + epsilon();
  }

  /// Whether an earlier plan's sites and certificate could be of use.
  public boolean startsWarm() {
    return kind() != Kind.SCORE
        && !kind().hasObjective()
        && !fresh()
        && !oneRound()
        && from() == null
        && smallerKs().isEmpty();
  }

  /// Whether it has no answer without a base plan, and so starts from no plan of its own series.
  public boolean needsBase() {
    return settings.has(Settings.BASE_PLAN) || settings.has(Settings.CLOSE);
  }

  /// Whether it can start from the plan of another question.
  public boolean allowsBase() {
    return startsWarm() && kind() == Kind.PLAN;
  }

  /// Checks that it can start from a base plan.
  ///
  /// @throws IllegalArgumentException unless it [#allowsBase]
  public void requireBaseAllowed() {
    refuse(
        !allowsBase(),
        "a base plan, and sites to close, cannot be combined with fresh, sites to start from, one round, several values of k, a radius, a score, a mean or a cost");
  }

  /// Whether the sites of a plan for one, and their ids, carry over to a plan for the other: both
  /// have the same k or radius, rules, siting, fixed depots, partitions, polygons and months of the
  /// year.
  public boolean isOfSameSeries(Question other) {
    return k() == other.k()
        && (kind() == other.kind() || !(kind().hasObjective() || other.kind().hasObjective()))
        && radius() == other.radius()
        && rules.equals(other.rules)
        && constraints.equals(other.constraints)
        && settings.ofSeries().equals(other.settings.ofSeries())
        && scope.isOfSameSeries(other.scope);
  }

  /// Whether both select the same drops of any one cut. Within a [series][#isOfSameSeries], only
  /// then does a certificate carry over too.
  public boolean hasSameDrops(Question other) {
    return scope.equals(other.scope);
  }

  /// Checks that the question can be asked of drops of this space in these partitions.
  ///
  /// @throws IllegalArgumentException if it has points of another space, or names another partition
  public void requireCompatible(Space space, Set<Integer> partitions) {
    Points fixed = fixed();
    if (fixed != null) {
      require(fixed.space() == space, "the given depots", fixed.space(), "of space " + space);
    }
    if (siting() instanceof Siting.Among among) {
      Space theirs = among.candidates().space();
      require(theirs == space, "the candidate sites", theirs, "of space " + space);
    }
    settings.requireIn(space);
    refuse(
        space.axes() > 2 && rules.find(ShorterTrips.class).isPresent(),
        "shortenTrips is for the plane and the sphere, and cannot be combined with " + space);
    refuse(
        space.axes() > 2 && rules.find(PartialCover.class).isPresent(),
        "cover and leaveOut are for the plane and the sphere, and cannot be combined with "
            + space);
    refuse(
        space != Space.GEO && rules.find(ByRoad.class).isPresent(),
        "roads need drops with a latitude and a longitude, and cannot be combined with " + space);
    rules.find(Capacity.class).ifPresent(capacity -> capacity.requireComplete(this, space));
    refuse(
        space.axes() > 2 && goal instanceof Goal.LeastTotal,
        "the least mean and the least cost are for the plane and the sphere, and cannot be combined with "
            + space);
    refuse(
        goal instanceof Goal.MinCost cost
            && cost.depotCost() == 0
            && !(siting() instanceof Siting.Among among
                && among.candidates().size() == cost.candidateCosts().size()),
        "the depotCost 'column' needs candidate sites with a cost each, in a column named cost");
    scope.requireAmong(partitions);
    scope.requireIn(space);
  }

  /// The number of threads to use on this machine.
  public int effectiveThreads() {
    return threads() > 0 ? threads() : Runtime.getRuntime().availableProcessors();
  }

  /// The fixed depots, or else an empty set of points of this space.
  public Points fixedIn(Space space) {
    return Objects.requireNonNullElse(fixed(), Points.of(space));
  }

  /// Whether it has two parts that releases before 0.4.0 refuse together.
  private boolean mixesAnew() {
    boolean isPlain = rules.find(NearestSite.class).isPresent();
    boolean shortens = rules.find(ShorterTrips.class).isPresent();
    return (kind() == Kind.FEWEST && (from() != null || maxMoved() < MAX_SITES || shortens))
        || (!isPlain && (shortens || maxMoved() < MAX_SITES))
        || (rules.find(ByRoad.class).isPresent() && rules.all().size() > 1);
  }

  private void requireCombinable() {
    Points fixed = fixed();
    Points from = from();
    boolean constrainsStart = from != null || settings.has(Settings.MAX_MOVED);
    int candidates = siting() instanceof Siting.Among among ? among.candidates().size() : 0;
    boolean closes = settings.has(Settings.CLOSE);
    require(
        !(goal instanceof Goal.MinRadius) || k() > 0 || closes, "k", 0, "from 1 to " + MAX_SITES);
    if (needsBase()) {
      requireBaseAllowed();
    }
    refuse(
        closes
            && !(rules.equals(ServiceRules.DEFAULT)
                && settings.ofSeries().with(Settings.CLOSE, null).equals(Settings.DEFAULT)),
        "close is for the smallest radius with no other rule; give the other sites as candidates instead");
    for (ServiceRule rule : rules.all()) {
      refuse(
          goal instanceof Goal.LeastTotal total
              && !(rule instanceof NearestSite
                  || (rule instanceof PartialCover && Double.isInfinite(total.longestTrip()))),
          "the least mean and the least cost cannot be combined with "
              + (rule instanceof PartialCover ? "both a cover and a radius" : rule.name()));
    }
    refuse(
        goal instanceof Goal.LeastTotal
            && (oneRound() || constrainsStart || siting() instanceof Siting.AtDrops),
        "the least mean and the least cost cannot be combined with one round, sites to start from, a limit on moves or sites at drops");
    refuse(goal instanceof Goal.Score && fixed == null, "a score needs depots");
    refuse(
        goal instanceof Goal.Score && !(siting() instanceof Siting.Anywhere),
        "a score chooses no sites, so it cannot say where they may stand");
    refuse(
        oneRound() && (fixed != null || kind() != Kind.PLAN || candidates > 0),
        "one round cannot be combined with fixed depots, candidate sites, a radius or a score");
    refuse(
        constrainsStart && (kind() == Kind.SCORE || fresh() || oneRound()),
        "sites to start from, and a limit on moves, cannot be combined with fresh, one round or a score");
    refuse(
        !smallerKs().isEmpty() && (oneRound() || constrainsStart),
        "several values of k cannot be combined with one round, sites to start from or a limit on moves");
    refuse(
        !columns().fixed().fits(fixed == null ? 0 : fixed.size())
            || !columns().from().fits(from == null ? 0 : from.size())
            || !columns().candidates().fits(candidates),
        "each column needs a value for each of its sites");
    rules.all().forEach(rule -> rule.requireBuiltFor(this));
  }

  private static Question withDefaults(Goal goal, SiteConstraints constraints) {
    return new Question(
        goal,
        ServiceRules.DEFAULT,
        Scope.EVERYTHING,
        constraints,
        Settings.DEFAULT,
        SiteColumns.Given.NONE);
  }

  private Question with(Consumer<Parts> change) {
    var copy = new Parts(this);
    change.accept(copy);
    return new Question(
        copy.goal, copy.rules, copy.scope, copy.constraints, copy.settings, copy.columns);
  }

  /// A question's parts, while one of them is being changed.
  private static final class Parts {
    Goal goal;
    ServiceRules rules;
    Scope scope;
    SiteConstraints constraints;
    Settings settings;
    SiteColumns.Given columns;

    Parts(Question question) {
      goal = question.goal;
      rules = question.rules;
      scope = question.scope;
      constraints = question.constraints;
      settings = question.settings;
      columns = question.columns;
    }
  }
}
