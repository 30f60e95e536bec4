package depot.plan;

import static depot.plan.FormatLevel.FIRST;
import static depot.plan.Question.MAX_SITES;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Every [Setting], and the values that one question gives them. Immutable.
///
/// A question's JSON has them in the order of their declarations, so a new one goes last.
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public final class Settings {
  private static final List<Setting<?>> DECLARED = new ArrayList<>();

  /// The time limit.
  public static final Setting<Double> SECONDS =
      declare(
          Setting.number("seconds", 0, Question.MAX_SECONDS)
              .orElse(Question.DEFAULT_SECONDS)
              .writtenAlways()
              .since(FIRST)
              .alsoForScores()
              .described(
                  "S",
                  "The time limit, after any files are read: 10 by default, and on a cluster at most its --max-seconds. 0 asks for the first plan within a factor of 2+epsilon. A score never waits: this only puts off its refusal as too slow."));

  /// The search stops once this is proved.
  public static final Setting<Double> FACTOR =
      declare(
          Setting.number("factor", 1, Double.POSITIVE_INFINITY)
              .orElse(1.0)
              .writtenAlways()
              .since(FIRST)
              .described("F", "Stop as soon as this factor is proved."));

  /// The ε of the guaranteed factor.
  public static final Setting<Double> EPSILON =
      declare(
          Setting.number("epsilon", 1e-4, 100)
              .orElse(Question.DEFAULT_EPSILON)
              .writtenAlways()
              .since(FIRST)
              .described(
                  "E", "Every plan is within a factor of 2+epsilon of the best (default: 0.1)."));

  // Gains a plan while some partitions are unavailable; how often that helps was not measured. Off,
  // because such a plan ignores their drops. Turn it on when a plan for the rest is better than
  // none. See journal/bugs/healthy-partitions-named-as-missing.md.
  /// Whether a cluster may leave out the partitions that it cannot reach.
  public static final Setting<Boolean> ALLOW_PARTIAL =
      declare(
          Setting.flag("allowPartial")
              .writtenAlways()
              .since(FIRST)
              .alsoForScores()
              .described(
                  "",
                  "Accept an answer that lists the partitions it could not reach; the command then exits with 3."));

  // Gains a search that owes nothing to earlier plans: ten fresh seconds ended 0.3 to 0.6% below
  // one warm second. Off, because the sites then move and get new ids. Turn it on to compare runs,
  // or when the earlier plan cannot be read. See journal/decisions/warm-plans.md.
  /// Whether to start from no earlier plan's sites or certificate.
  public static final Setting<Boolean> FRESH =
      declare(
          Setting.flag("fresh")
              .writtenAlways()
              .since(FIRST)
              .described("", "Do not start from any of the cluster's earlier plans."));

  // Gains the classic algorithm, with one exchange and no audit. No gain in time was found: on 100
  // million drops it took 0.54 s against 0.10. Off, because its radius is only a bound, and it
  // refused uniform data at the default epsilon. Turn it on to compare with the literature. See
  // journal/decisions/rounds.md.
  /// Whether to use the merged coreset alone, with no pass over all the drops.
  public static final Setting<Boolean> ONE_ROUND =
      declare(
          Setting.flag("oneRound")
              .writtenAlways()
              .since(FIRST)
              .described(
                  "",
                  "Use only the merged coreset, with no audit; the radius is then only an upper bound."));

  /// The most threads; 0 leaves the number to the planner.
  public static final Setting<Integer> THREADS =
      declare(
          Setting.integer("threads", 0, Question.MAX_THREADS)
              .mustBe("from 1 to " + Question.MAX_THREADS)
              .orElse(0)
              .since(FIRST)
              .withoutOption()
              .described("N", "The most threads to use. A plan shows how many it was granted."));

  /// Under which a cluster keeps the plan.
  public static final Setting<String> NAME =
      declare(
          Setting.text(
                  "name",
                  "[A-Za-z0-9][A-Za-z0-9._-]{0,63}",
                  "1 to 64 letters, digits, dots, dashes and underscores")
              .since(FIRST)
              .alsoForScores()
              .described(
                  "NAME",
                  "A cluster keeps named plans until they are deleted, or their retention ends. Its schedule's name is reserved."));

  /// The most sites that may end over a tenth of the radius from every starting site.
  public static final Setting<Integer> MAX_MOVED =
      declare(
          Setting.integer("maxMoved", 0, MAX_SITES)
              .orElse(MAX_SITES)
              .since(FIRST)
              .described(
                  "N",
                  "Move at most N sites by over a tenth of the radius, from those that the plan starts from. If there are none, or the guaranteed factor needs more, there is no plan."));

  /// The sites to start from, in place of an earlier plan's.
  public static final Setting<Points> FROM =
      declare(
          Setting.places("from", "the sites to start from")
              .since(FIRST)
              .described(
                  "DIR",
                  "Start from these sites, in place of an earlier plan's. The command takes a plan, or a file in any format of drops."));

  /// The plan of a cluster to start from, in place of the usual one.
  public static final Setting<Long> BASE_PLAN =
      declare(
          Setting.id("basePlan")
              .withoutOption()
              .described(
                  "ID",
                  "Start from this plan, in place of the question's own last plan or the schedule's. Sites that stay keep their ids."));

  /// The sites of the base plan that are taken away.
  public static final Setting<SiteIds> CLOSE =
      declare(
          Setting.ids("close")
              .partOfSeries()
              .described(
                  "ID",
                  "Take these sites of the base plan away. No site then stands within a tenth of its radius of them, and k is by default its k less these."));

  /// Those of a question that sets none.
  public static final Settings DEFAULT = new Settings(new TreeMap<>());

  /// By name, and without defaults.
  private final SortedMap<String, Object> values;

  private Settings(SortedMap<String, Object> values) {
    this.values = values;
  }

  /// Every setting, in the order of a question's JSON.
  public static List<Setting<?>> declared() {
    return List.copyOf(DECLARED);
  }

  /// A setting's value, or else its default, if it has one.
  public <T> Optional<T> find(Setting<T> setting) {
    return Optional.ofNullable(values.get(setting.name()))
        .map(setting.valueClass()::cast)
        .or(setting::byDefault);
  }

  /// The value of a setting that has a default.
  public <T> T get(Setting<T> setting) {
    return find(setting).orElseThrow();
  }

  /// Whether a setting has another value than its default.
  public boolean has(Setting<?> setting) {
    return values.containsKey(setting.name());
  }

  /// These with another value, or with the default for null.
  ///
  /// @throws IllegalArgumentException if the value is of another class, or out of range
  public Settings with(Setting<?> setting, @Nullable Object value) {
    var changed = new TreeMap<>(values);
    if (value == null || setting.isDefault(value)) {
      changed.remove(setting.name());
    } else {
      setting.check(value);
      changed.put(setting.name(), value);
    }
    return new Settings(changed);
  }

  /// These with the defaults of all that are not [part of a series][Setting#isPartOfSeries].
  public Settings ofSeries() {
    var kept = new TreeMap<String, Object>();
    given(Setting::isPartOfSeries).forEach(it -> kept.put(it.name(), get(it)));
    return new Settings(kept);
  }

  /// All the places that they give.
  public List<Points> places() {
    return givenPlaces().stream().map(it -> (Points) get(it)).toList();
  }

  int formatLevel() {
    return given(_ -> true).stream().mapToInt(Setting::formatLevel).reduce(FIRST, Math::max);
  }

  void requireIn(Space space) {
    for (Setting<?> setting : givenPlaces()) {
      Space theirs = ((Points) get(setting)).space();
      Arguments.require(theirs == space, setting.words(), theirs, "of space " + space);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Settings settings && values.equals(settings.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  /// Counts places and does not list them, as [SiteConstraints#toString] does.
  @Override
  public String toString() {
    return DECLARED.stream()
        .filter(it -> has(it) || it.isAlwaysWritten())
        .map(it ->
            it + "=" + (get(it) instanceof Points places ? places.size() + " sites" : get(it)))
        .collect(Collectors.joining(", ", "Settings[", "]"));
  }

  private List<Setting<?>> givenPlaces() {
    return given(it -> it.type() == Setting.Type.PLACES);
  }

  private List<Setting<?>> given(Predicate<Setting<?>> wanted) {
    return DECLARED.stream().filter(this::has).filter(wanted).toList();
  }

  private static <T> Setting<T> declare(Setting<T> setting) {
    DECLARED.add(setting);
    return setting;
  }
}
