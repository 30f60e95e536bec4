package depot.plan;

import depot.search.Siting;
import org.jspecify.annotations.Nullable;

/// What a planner asks for.
///
/// @param seconds the whole wait; 0 asks for the first plan that keeps 2+ε
/// @param factor the search stops early once this is proved; 1 lets it use all its time
/// @param fresh start from no earlier plan's sites or certificate
/// @param oneRound use the merged summary alone, with no audit
/// @param threads 0 leaves the number to the planner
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
    @Nullable String name) {
  public static final int MOST_SITES = 100_000;
  public static final int MOST_SECONDS = 86_400;
  public static final int MOST_THREADS = 1_024;
  public static final double DEFAULT_SECONDS = 10;
  public static final double DEFAULT_EPSILON = 0.1;

  public Question {
    require(k >= 1 && k <= MOST_SITES, "k", k, "from 1 to " + MOST_SITES);
    require(
        seconds >= 0 && seconds <= MOST_SECONDS, "seconds", seconds, "from 0 to " + MOST_SECONDS);
    require(factor >= 1 && Double.isFinite(factor), "factor", factor, "at least 1");
    require(epsilon >= 1e-4 && epsilon <= 100, "epsilon", epsilon, "from 0.0001 to 100");
    require(
        threads >= 0 && threads <= MOST_THREADS, "threads", threads, "from 1 to " + MOST_THREADS);
    require(
        name == null || name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}"),
        "name",
        name,
        "1 to 64 letters, digits, dots, dashes and underscores");
  }

  /// k sites anywhere, with every other choice left at its default.
  public static Question of(int k, double seconds) {
    return new Question(
        k, seconds, 1, DEFAULT_EPSILON, Siting.ANYWHERE, false, false, false, 0, null);
  }

  public Question withThreads(int granted) {
    return new Question(
        k, seconds, factor, epsilon, siting, allowPartial, fresh, oneRound, granted, name);
  }

  /// The factor that every answer keeps, however little time it had.
  public double guaranteedFactor() {
    return 2 + epsilon;
  }

  private static void require(boolean holds, String field, @Nullable Object value, String rule) {
    if (!holds) {
      throw new IllegalArgumentException("%s must be %s, not %s".formatted(field, rule, value));
    }
  }
}
