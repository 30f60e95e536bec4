package depot.plan;

import depot.geometry.Points;
import depot.geometry.Space;
import java.time.Duration;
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
/// @param k how many new sites; 0 if a radius is given instead, or the fixed depots are scored
/// @param seconds the time limit; 0 asks for the first plan that keeps the guaranteed factor
/// @param factor the search stops early once this is proved; 1 lets it use all its time
/// @param epsilon the ε of the guaranteed factor
/// @param siting where a new site may stand
/// @param allowPartial whether a cluster may leave out the partitions that it cannot reach
/// @param fresh whether to start from no earlier plan's sites or certificate
/// @param oneRound whether to use the merged coreset alone, with no pass over all the drops
/// @param threads 0 leaves the number to the planner
/// @param name under which a cluster keeps the plan, or null
/// @param fixed depots that exist already and stay, or null
/// @param radius to be reached by the fewest new sites; 0 if k is given
/// @param scope the drops that are to be served
/// @param from the sites to start from in place of an earlier plan's, or null
/// @param maxMoved the most sites that may end over a tenth of the radius from every starting site;
///   [#MAX_SITES] for no limit
/// @param smallerKs more values of k to plan for on the same drops, ascending and all below `k`
/// @param columns names and other columns of the given sites, which the plan passes on
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record Question(
    int k,
    double seconds,
    double factor,
    double epsilon,
    Siting siting,
    boolean allowPartial,
    boolean fresh,
    boolean oneRound,
    int threads,
    @Nullable String name,
    @Nullable Points fixed,
    double radius,
    Scope scope,
    @Nullable Points from,
    int maxMoved,
    List<Integer> smallerKs,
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

  /// What is to be found.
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

  /// Checks every field. The factories and `with` methods are easier to read.
  public Question {
    require(
        radius >= 0 && radius <= Space.MAX_MAGNITUDE, "radius", radius, "above 0 and at most 1e18");
    refuse(k != 0 && radius > 0, "give either k or a radius, not both");
    int minK = radius > 0 || fixed != null ? 0 : 1;
    require(k >= minK && k <= MAX_SITES, "k", k, "from 1 to " + MAX_SITES);
    require(seconds >= 0 && seconds <= MAX_SECONDS, "seconds", seconds, "from 0 to " + MAX_SECONDS);
    require(factor >= 1 && Double.isFinite(factor), "factor", factor, "at least 1");
    require(epsilon >= 1e-4 && epsilon <= 100, "epsilon", epsilon, "from 0.0001 to 100");
    require(threads >= 0 && threads <= MAX_THREADS, "threads", threads, "from 1 to " + MAX_THREADS);
    require(
        name == null || name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}"),
        "name",
        name,
        "1 to 64 letters, digits, dots, dashes and underscores");
    int depots = fixed == null ? 1 : fixed.size();
    require(depots >= 1 && depots <= MAX_SITES, "the given depots", depots, "1 to " + MAX_SITES);
    if (fixed != null) {
      fixed.requireValid("the given depots");
    }
    refuse(
        k == 0 && radius == 0 && !(siting instanceof Siting.Anywhere),
        "a score chooses no sites, so it cannot say where they may stand");
    refuse(
        fixed != null
            && siting instanceof Siting.Among among
            && among.candidates().space() != fixed.space(),
        "the fixed depots and the candidate sites are of different spaces");
    refuse(
        oneRound && (fixed != null || radius > 0 || siting instanceof Siting.Among),
        "one round cannot be combined with fixed depots, candidate sites, a radius or a score");
    require(maxMoved >= 0 && maxMoved <= MAX_SITES, "maxMoved", maxMoved, "from 0 to " + MAX_SITES);
    if (from != null) {
      require(
          !from.isEmpty() && from.size() <= MAX_SITES,
          "the sites to start from",
          from.size(),
          "1 to " + MAX_SITES);
      from.requireValid("the sites to start from");
    }
    refuse(
        (from != null || maxMoved < MAX_SITES) && (k == 0 || fresh || oneRound),
        "sites to start from, and a limit on moves, cannot be combined with fresh, one round, a radius or a score");
    smallerKs = List.copyOf(smallerKs);
    require(
        smallerKs.size() < MAX_VALUES_OF_K,
        "the values of k",
        smallerKs.size() + 1,
        "at most " + MAX_VALUES_OF_K);
    for (int i = 0; i < smallerKs.size(); i++) {
      int next = i + 1 < smallerKs.size() ? smallerKs.get(i + 1) : k;
      require(
          smallerKs.get(i) >= 1 && smallerKs.get(i) < next,
          "each k",
          smallerKs.get(i),
          "at least 1, and below the next");
    }
    refuse(
        !smallerKs.isEmpty() && (oneRound || from != null || maxMoved < MAX_SITES),
        "several values of k cannot be combined with one round, sites to start from or a limit on moves");
    refuse(
        !columns.fixed().fits(fixed == null ? 0 : fixed.size())
            || !columns.from().fits(from == null ? 0 : from.size())
            || !columns
                .candidates()
                .fits(siting instanceof Siting.Among among ? among.candidates().size() : 0),
        "each column needs a value for each of its sites");
  }

  /// Asks for the smallest radius that `k` new sites reach.
  public static Question sites(int k) {
    return new Fields().change(fields -> fields.k = k);
  }

  /// Asks for a plan for each of several values of k, in any order. They share the time limit. See
  /// [Plan#forEachK()].
  public static Question sites(List<Integer> ks) {
    refuse(ks.isEmpty(), "give at least one k");
    List<Integer> ascending = ks.stream().distinct().sorted().toList();
    return sites(ascending.getLast())
        .with(copy -> copy.smallerKs = ascending.subList(0, ascending.size() - 1));
  }

  /// Asks for the fewest new sites that reach a radius: in metres for [Space#GEO], and otherwise in
  /// the unit of the coordinates.
  public static Question fewestSites(double radius) {
    require(radius > 0, "radius", radius, "above 0 and at most 1e18");
    return new Fields().change(fields -> fields.radius = radius);
  }

  /// Asks for the radius that existing depots reach. It chooses no sites, and so needs no time.
  public static Question score(Points depots) {
    return new Fields().change(fields -> fields.fixed = depots).withSeconds(0);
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
    return with(copy -> copy.seconds = limit);
  }

  /// Stops the search as soon as the radius is proved to be within this factor of the optimum.
  public Question withFactor(double target) {
    return with(copy -> copy.factor = target);
  }

  /// Sets the ε of the [guaranteed factor][#guaranteedFactor()], which is 0.1 by default.
  public Question withEpsilon(double tolerance) {
    return with(copy -> copy.epsilon = tolerance);
  }

  /// Says where a new site may stand, which is anywhere by default.
  public Question withSiting(Siting rule) {
    return with(copy -> copy.siting = rule);
  }

  /// Chooses the new sites among these candidates.
  public Question withCandidates(Points candidates) {
    return withSiting(new Siting.Among(candidates));
  }

  /// Keeps these existing depots, or none if null. They serve drops, but do not count towards k.
  public Question withFixed(@Nullable Points depots) {
    return with(copy -> copy.fixed = depots);
  }

  /// Restricts the question to some of the drops.
  public Question withScope(Scope drops) {
    return with(copy -> copy.scope = drops);
  }

  /// Sets the number of threads. The default of 0 leaves it to the planner.
  public Question withThreads(int count) {
    return with(copy -> copy.threads = count);
  }

  /// Says whether to ignore earlier plans, which a cluster starts from by default.
  public Question withFresh(boolean ignoreEarlier) {
    return with(copy -> copy.fresh = ignoreEarlier);
  }

  /// Starts from these sites, or as usual if null. They may be more or fewer than k, and are moved
  /// to where sites may stand.
  public Question withFrom(@Nullable Points sites) {
    return with(copy -> copy.from = sites);
  }

  /// Limits how many sites may end over a tenth of the radius from every site that the plan starts
  /// from. If no such plan is found that keeps the guaranteed factor, the question is refused.
  public Question withMaxMoved(int sites) {
    return with(copy -> copy.maxMoved = sites);
  }

  /// Says whether to use the coreset alone. The plan's radius is then only an upper bound.
  public Question withOneRound(boolean coresetOnly) {
    return with(copy -> copy.oneRound = coresetOnly);
  }

  /// Says whether a cluster may leave out the partitions that it cannot reach.
  public Question withAllowPartial(boolean allowed) {
    return with(copy -> copy.allowPartial = allowed);
  }

  /// Names the plan, or not if null. A cluster keeps a named plan until it is deleted.
  public Question withName(@Nullable String planName) {
    return with(copy -> copy.name = planName);
  }

  /// Sets the columns of the fixed depots, candidates and starting sites, after those are set.
  public Question withColumns(SiteColumns.Given given) {
    return with(copy -> copy.columns = given);
  }

  /// This question for each of its values of k alone, ascending.
  public List<Question> forEachK() {
    return Stream.concat(smallerKs.stream(), Stream.of(k))
        .map(one ->
            with(copy -> {
              copy.k = one;
              copy.smallerKs = List.of();
            }))
        .toList();
  }

  /// Which of the three kinds of question this is.
  public Kind kind() {
    return k > 0 ? Kind.PLAN : radius > 0 ? Kind.FEWEST : Kind.SCORE;
  }

  /// The factor that every plan of k sites keeps, however little time it had: 2 + ε, or 3 + ε among
  /// candidates.
  public double guaranteedFactor() {
    return Siting.greedyFactor(siting) + epsilon;
  }

  /// Whether an earlier plan's sites and certificate could be of use.
  public boolean startsWarm() {
    return kind() == Kind.PLAN && !fresh && !oneRound && from == null && smallerKs.isEmpty();
  }

  /// Whether both have the same k, siting, fixed depots and scope, so that the sites and
  /// certificate that answer one also hold for the other.
  public boolean hasSameConstraints(Question other) {
    return k == other.k
        && siting.equals(other.siting)
        && Objects.equals(fixed, other.fixed)
        && scope.equals(other.scope);
  }

  /// Checks that the question can be asked of drops of this space in these partitions.
  ///
  /// @throws IllegalArgumentException if it has points of another space, or names another partition
  public void requireCompatible(Space space, Set<Integer> partitions) {
    if (fixed != null) {
      require(fixed.space() == space, "the given depots", fixed.space(), "of space " + space);
    }
    if (siting instanceof Siting.Among among) {
      Space theirs = among.candidates().space();
      require(theirs == space, "the candidate sites", theirs, "of space " + space);
    }
    if (from != null) {
      require(from.space() == space, "the sites to start from", from.space(), "of space " + space);
    }
    scope.requireAmong(partitions);
    scope.requireIn(space);
  }

  /// The number of threads to use on this machine.
  public int effectiveThreads() {
    return threads > 0 ? threads : Runtime.getRuntime().availableProcessors();
  }

  /// The fixed depots, or else an empty set of points of this space.
  public Points fixedIn(Space space) {
    return fixed == null ? Points.of(space) : fixed;
  }

  /// Counts the given sites, and does not list them: a site may stand on a drop, and a log that
  /// names it is beyond the reach of a purge.
  @Override
  public String toString() {
    return ("Question[k=%s, seconds=%s, factor=%s, epsilon=%s, siting=%s, allowPartial=%s, fresh=%s,"
            + " oneRound=%s, threads=%s, name=%s, fixed=%s sites, radius=%s, scope=%s, from=%s sites,"
            + " maxMoved=%s, smallerKs=%s, columns=%s]")
        .formatted(
            k,
            seconds,
            factor,
            epsilon,
            siting,
            allowPartial,
            fresh,
            oneRound,
            threads,
            name,
            fixed == null ? 0 : fixed.size(),
            radius,
            scope,
            from == null ? 0 : from.size(),
            maxMoved,
            smallerKs,
            columns);
  }

  private Question with(Consumer<Fields> change) {
    var copy = new Fields();
    copy.k = k;
    copy.seconds = seconds;
    copy.factor = factor;
    copy.epsilon = epsilon;
    copy.siting = siting;
    copy.allowPartial = allowPartial;
    copy.fresh = fresh;
    copy.oneRound = oneRound;
    copy.threads = threads;
    copy.name = name;
    copy.fixed = fixed;
    copy.radius = radius;
    copy.scope = scope;
    copy.from = from;
    copy.maxMoved = maxMoved;
    copy.smallerKs = smallerKs;
    copy.columns = columns;
    return copy.change(change);
  }

  private static void require(boolean holds, String field, @Nullable Object value, String rule) {
    if (!holds) {
      throw new IllegalArgumentException("%s must be %s, not %s".formatted(field, rule, value));
    }
  }

  private static void refuse(boolean impossible, String reason) {
    if (impossible) {
      throw new IllegalArgumentException(reason);
    }
  }

  /// A question's fields with their defaults, while one of them is being changed.
  private static final class Fields {
    int k;
    double seconds = DEFAULT_SECONDS;
    double factor = 1;
    double epsilon = DEFAULT_EPSILON;
    Siting siting = Siting.ANYWHERE;
    // Gains a plan while partitions are unavailable; how often was not measured. Off, because it
    // ignores their drops. Turn it on when a plan for the rest is better than none. See
    // journal/bugs/healthy-partitions-named-as-missing.md.
    boolean allowPartial;
    // Gained 0.3 to 0.6% of the radius, with ten seconds against a warm one. Off, because sites
    // then move. Turn it on to compare runs, or if the last plan is unreadable. See
    // journal/decisions/warm-plans.md.
    boolean fresh;
    // Gains the classic algorithm, but no time: 0.54 s against 0.10. Off, because its radius is
    // only a bound. Turn it on to compare with the literature. See journal/decisions/rounds.md.
    boolean oneRound;
    int threads;
    @Nullable String name;
    @Nullable Points fixed;
    double radius;
    Scope scope = Scope.EVERYTHING;
    @Nullable Points from;
    int maxMoved = MAX_SITES;
    List<Integer> smallerKs = List.of();
    SiteColumns.Given columns = SiteColumns.Given.NONE;

    Question change(Consumer<Fields> change) {
      change.accept(this);
      return new Question(
          k,
          seconds,
          factor,
          epsilon,
          siting,
          allowPartial,
          fresh,
          oneRound,
          threads,
          name,
          fixed,
          radius,
          scope,
          from,
          maxMoved,
          smallerKs,
          columns);
    }
  }
}
