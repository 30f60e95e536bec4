package depot.plan;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a planner asks for.
///
/// @param k how many new sites; 0 if a radius is given instead, or the fixed ones are to be scored
/// @param seconds the whole wait; 0 asks for the first plan that keeps the guarantee
/// @param factor the search stops early once this is proved; 1 lets it use all its time
/// @param fresh start from no earlier plan's sites or certificate
/// @param oneRound use the merged summary alone, with no audit
/// @param threads 0 leaves the number to the planner
/// @param fixed depots that exist already, and stay
/// @param radius to be reached by the fewest new sites; 0 if k is given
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
    Scope scope) {
  public static final int MAX_SITES = 100_000;
  public static final int MAX_SECONDS = 86_400;
  public static final int MAX_THREADS = 1_024;
  public static final double DEFAULT_SECONDS = 10;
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

  public Question {
    require(radius >= 0 && radius <= Space.LARGEST, "radius", radius, "above 0 and at most 1e18");
    refuse(k != 0 && radius > 0, "give either k or a radius, not both");
    int leastK = radius > 0 || fixed != null ? 0 : 1;
    require(k >= leastK && k <= MAX_SITES, "k", k, "from 1 to " + MAX_SITES);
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
  }

  /// k sites for all the drops, with no fixed depots.
  public Question(
      int k,
      double seconds,
      double factor,
      double epsilon,
      Siting siting,
      boolean allowPartial,
      boolean fresh,
      boolean oneRound,
      int threads,
      @Nullable String name) {
    this(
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
        null,
        0,
        Scope.EVERYTHING);
  }

  /// k sites anywhere, with every other choice left at its default.
  public static Question of(int k, double seconds) {
    return new Question(
        k, seconds, 1, DEFAULT_EPSILON, Siting.ANYWHERE, false, false, false, 0, null);
  }

  public Question withThreads(int granted) {
    return new Question(
        k,
        seconds,
        factor,
        epsilon,
        siting,
        allowPartial,
        fresh,
        oneRound,
        granted,
        name,
        fixed,
        radius,
        scope);
  }

  public Kind kind() {
    return k > 0 ? Kind.PLAN : radius > 0 ? Kind.FEWEST : Kind.SCORE;
  }

  /// The factor that every plan of k sites keeps, however little time it had.
  public double guaranteedFactor() {
    return Siting.greedyFactor(siting) + epsilon;
  }

  /// Whether an earlier plan's sites and certificate could be of use.
  public boolean startsWarm() {
    return kind() == Kind.PLAN && !fresh && !oneRound;
  }

  /// Whether the sites and certificate that answer one also hold for the other.
  public boolean sharesSubjectWith(Question other) {
    return k == other.k
        && siting.equals(other.siting)
        && Objects.equals(fixed, other.fixed)
        && scope.equals(other.scope);
  }

  /// @throws IllegalArgumentException if the question cannot be put to drops like these
  public void requireSuits(Space space, Set<Integer> partitions) {
    if (fixed != null) {
      require(fixed.space() == space, "the given depots", fixed.space(), "of space " + space);
    }
    if (siting instanceof Siting.Among among) {
      Space theirs = among.candidates().space();
      require(theirs == space, "the candidate sites", theirs, "of space " + space);
    }
    scope.requireAmong(partitions);
    if (space == Space.GEO) {
      Stream.concat(scope.within().stream(), scope.exclude().stream())
          .forEach(Question::requireOnEarth);
    }
  }

  public int threadsHere() {
    return threads > 0 ? threads : Runtime.getRuntime().availableProcessors();
  }

  public Points fixedIn(Space space) {
    return fixed == null ? Points.of(space) : fixed;
  }

  private static void requireOnEarth(Polygon polygon) {
    Points shell = polygon.rings().getFirst();
    for (int vertex = 0; vertex < shell.size(); vertex++) {
      if (Math.abs(shell.coordinate(vertex, 0)) > 180
          || Math.abs(shell.coordinate(vertex, 1)) > 90) {
        throw new IllegalArgumentException(
            "a polygon's position %s is not [longitude, latitude] within ±180 and ±90"
                .formatted(Arrays.toString(shell.at(vertex))));
      }
    }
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
}
