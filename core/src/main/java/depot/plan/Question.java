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
/// @param start the sites from which the search starts
/// @param effort how much it may spend, and what it settles for
/// @param naming what the plan and its sites are to be called
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record Question(
    Goal goal,
    ServiceRules rules,
    Scope scope,
    SiteConstraints constraints,
    StartingSites start,
    Effort effort,
    Naming naming) {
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
    SCORE("score");

    private final String label;

    Kind(String label) {
      this.label = label;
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
      StartingSites start,
      Effort effort,
      Naming naming) {
    this.goal = goal;
    this.rules =
        rules
            .find(Capacity.class)
            .map(rule -> rules.with(rule.withColumns(naming.columns())))
            .orElse(rules);
    this.scope = scope;
    this.constraints = constraints;
    this.start = start;
    this.effort = effort;
    this.naming = naming;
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

  /// Asks for the radius that existing depots reach. It chooses no sites, and so needs no time.
  public static Question score(Points depots) {
    return withDefaults(new Goal.Score(), new SiteConstraints(Siting.ANYWHERE, depots))
        .withSeconds(0);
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
    return with(copy -> copy.effort = effort.withSeconds(limit));
  }

  /// Stops the search as soon as the radius is proved to be within this factor of the optimum.
  public Question withFactor(double target) {
    return with(copy -> copy.effort = effort.withFactor(target));
  }

  /// Sets the ε of the [guaranteed factor][#guaranteedFactor()], which is 0.1 by default.
  public Question withEpsilon(double tolerance) {
    return with(copy -> copy.effort = effort.withEpsilon(tolerance));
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
    return with(copy -> copy.effort = effort.withThreads(count));
  }

  /// Says whether to ignore earlier plans, which a cluster starts from by default.
  public Question withFresh(boolean ignoreEarlier) {
    return with(copy -> copy.start = start.withFresh(ignoreEarlier));
  }

  /// Starts from these sites, or as usual if null. They may be more or fewer than k, and are moved
  /// to where sites may stand.
  public Question withFrom(@Nullable Points sites) {
    return with(copy -> copy.start = start.withFrom(sites));
  }

  /// Limits how many sites may end over a tenth of the radius from every site that the plan starts
  /// from. If no such plan is found that keeps the guaranteed factor, the question is refused.
  public Question withMaxMoved(int sites) {
    return with(copy -> copy.start = start.withMaxMoved(sites));
  }

  /// Says whether to use the coreset alone. The plan's radius is then only an upper bound.
  public Question withOneRound(boolean coresetOnly) {
    return with(copy -> copy.effort = effort.withOneRound(coresetOnly));
  }

  /// Says whether a cluster may leave out the partitions that it cannot reach.
  public Question withAllowPartial(boolean allowed) {
    return with(copy -> copy.effort = effort.withAllowPartial(allowed));
  }

  /// Names the plan, or not if null. A cluster keeps a named plan until it is deleted.
  public Question withName(@Nullable String planName) {
    return with(copy -> copy.naming = new Naming(planName, columns()));
  }

  /// Sets the columns of the fixed depots, candidates and starting sites, after those are set.
  public Question withColumns(SiteColumns.Given given) {
    return with(copy -> copy.naming = new Naming(name(), given));
  }

  /// This question for each of its values of k alone, ascending.
  public List<Question> forEachK() {
    return smallerKs().isEmpty()
        ? List.of(this)
        : Stream.concat(smallerKs().stream(), Stream.of(k()))
            .map(one -> with(copy -> copy.goal = new Goal.MinRadius(one, List.of())))
            .toList();
  }

  /// The kind of its goal.
  public Kind kind() {
    return goal.kind();
  }

  /// How many new sites; 0 if the goal does not say.
  public int k() {
    return goal instanceof Goal.MinRadius given ? given.k() : 0;
  }

  /// More values of k to plan for on the same drops, ascending and all below [#k()].
  public List<Integer> smallerKs() {
    return goal instanceof Goal.MinRadius given ? given.smallerKs() : List.of();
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

  /// See [StartingSites].
  public boolean fresh() {
    return start.fresh();
  }

  /// See [StartingSites].
  public @Nullable Points from() {
    return start.from();
  }

  /// See [StartingSites].
  public int maxMoved() {
    return start.maxMoved();
  }

  /// See [Effort].
  public double seconds() {
    return effort.seconds();
  }

  /// See [Effort].
  public double factor() {
    return effort.factor();
  }

  /// See [Effort].
  public double epsilon() {
    return effort.epsilon();
  }

  /// See [Effort].
  public int threads() {
    return effort.threads();
  }

  /// See [Effort].
  public boolean oneRound() {
    return effort.oneRound();
  }

  /// See [Effort].
  public boolean allowPartial() {
    return effort.allowPartial();
  }

  /// See [Naming].
  public @Nullable String name() {
    return naming.name();
  }

  /// See [Naming].
  public SiteColumns.Given columns() {
    return naming.columns();
  }

  /// The least [FormatLevel] at which a cluster can answer it: the greatest that any part needs.
  public int formatLevel() {
    return scope.window().equals(DateWindow.ALL_TIME)
        ? rules.formatLevel()
        : Math.max(rules.formatLevel(), FormatLevel.RELEASE_0_2);
  }

  /// The factor that every plan of k sites keeps, however little time it had: 2 + ε, or 3 + ε among
  /// candidates. Under a [PartialCover] or a [Capacity] no factor is guaranteed.
  public double guaranteedFactor() {
    return Siting.greedyFactor(siting()) + epsilon();
  }

  /// Whether an earlier plan's sites and certificate could be of use.
  public boolean startsWarm() {
    return kind() == Kind.PLAN
        && !fresh()
        && !oneRound()
        && from() == null
        && smallerKs().isEmpty();
  }

  /// Whether the sites of a plan for one, and their ids, carry over to a plan for the other: both
  /// have the same k, rules, siting, fixed depots, partitions, polygons and months of the year.
  public boolean isOfSameSeries(Question other) {
    return k() == other.k()
        && rules.equals(other.rules)
        && constraints.equals(other.constraints)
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
    Points from = from();
    if (fixed != null) {
      require(fixed.space() == space, "the given depots", fixed.space(), "of space " + space);
    }
    if (siting() instanceof Siting.Among among) {
      Space theirs = among.candidates().space();
      require(theirs == space, "the candidate sites", theirs, "of space " + space);
    }
    if (from != null) {
      require(from.space() == space, "the sites to start from", from.space(), "of space " + space);
    }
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

  private void requireCombinable() {
    Points fixed = fixed();
    Points from = from();
    int candidates = siting() instanceof Siting.Among among ? among.candidates().size() : 0;
    refuse(goal instanceof Goal.Score && fixed == null, "a score needs depots");
    refuse(
        goal instanceof Goal.Score && !(siting() instanceof Siting.Anywhere),
        "a score chooses no sites, so it cannot say where they may stand");
    refuse(
        oneRound() && (fixed != null || kind() != Kind.PLAN || candidates > 0),
        "one round cannot be combined with fixed depots, candidate sites, a radius or a score");
    refuse(
        start.constrains() && (kind() != Kind.PLAN || fresh() || oneRound()),
        "sites to start from, and a limit on moves, cannot be combined with fresh, one round, a radius or a score");
    refuse(
        !smallerKs().isEmpty() && (oneRound() || start.constrains()),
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
        StartingSites.DEFAULT,
        Effort.DEFAULT,
        Naming.NONE);
  }

  private Question with(Consumer<Parts> change) {
    var copy = new Parts(this);
    change.accept(copy);
    return new Question(
        copy.goal, copy.rules, copy.scope, copy.constraints, copy.start, copy.effort, copy.naming);
  }

  /// A question's parts, while one of them is being changed.
  private static final class Parts {
    Goal goal;
    ServiceRules rules;
    Scope scope;
    SiteConstraints constraints;
    StartingSites start;
    Effort effort;
    Naming naming;

    Parts(Question question) {
      goal = question.goal;
      rules = question.rules;
      scope = question.scope;
      constraints = question.constraints;
      start = question.start;
      effort = question.effort;
      naming = question.naming;
    }
  }
}
