package depot.plan;

import static depot.plan.Arguments.require;

import depot.geometry.Points;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The declaration of one field of a [Question]. Its JSON, its option, its schema in the API's
/// description, its format level, and its part in a series' name and in a purge all follow from
/// this. [Settings] has the declarations, and a question's values.
///
/// @param <T> the class of its values
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public final class Setting<T> {
  /// What a value is.
  public enum Type {
    /// A [Boolean], which is false unless it is set.
    FLAG,
    /// An [Integer] within limits.
    INTEGER,
    /// A finite [Double] within limits.
    NUMBER,
    /// A [String] that matches a pattern.
    TEXT,
    /// A [Long] that names a plan.
    ID,
    /// [SiteIds].
    IDS,
    /// [Points] that the user gives. A purge withdraws a plan whose question has a removed one.
    PLACES
  }

  private final String name;
  private final Type type;
  private final Class<T> valueClass;
  private @Nullable T byDefault;
  private double min;
  private double max;
  private String pattern = "";
  private String rule = "";
  private String label = "";
  private String help = "";
  private int formatLevel = FormatLevel.RELEASE_0_4;
  private boolean alwaysWritten;
  private boolean inSeries;
  private boolean forScores;
  private boolean hasOption = true;

  private Setting(String name, Type type, Class<T> valueClass) {
    this.name = name;
    this.type = type;
    this.valueClass = valueClass;
  }

  static Setting<Boolean> flag(String name) {
    return new Setting<>(name, Type.FLAG, Boolean.class).orElse(false);
  }

  static Setting<Integer> integer(String name, int min, int max) {
    return new Setting<>(name, Type.INTEGER, Integer.class).between(min, max);
  }

  /// @param max may be infinite
  static Setting<Double> number(String name, double min, double max) {
    return new Setting<>(name, Type.NUMBER, Double.class).between(min, max);
  }

  /// @param rule the pattern in words
  static Setting<String> text(String name, String pattern, String rule) {
    var setting = new Setting<>(name, Type.TEXT, String.class);
    setting.pattern = pattern;
    return setting.mustBe(rule);
  }

  static Setting<Long> id(String name) {
    return new Setting<>(name, Type.ID, Long.class).between(1, Double.POSITIVE_INFINITY);
  }

  static Setting<SiteIds> ids(String name) {
    return new Setting<>(name, Type.IDS, SiteIds.class);
  }

  /// @param what their name in messages
  static Setting<Points> places(String name, String what) {
    return new Setting<>(name, Type.PLACES, Points.class).mustBe(what);
  }

  /// The value of a question that does not set it, which its JSON then leaves out.
  Setting<T> orElse(T value) {
    byDefault = value;
    return this;
  }

  /// Its limits in the words of a refusal.
  Setting<T> mustBe(String words) {
    rule = words;
    return this;
  }

  /// @param valueLabel stands for the value in the command's help
  Setting<T> described(String valueLabel, String text) {
    label = valueLabel;
    help = text;
    return this;
  }

  /// The release that added it, if that is not the next one.
  Setting<T> since(int level) {
    formatLevel = level;
    return this;
  }

  /// The JSON has even its default. No new setting may: request ids hash a question's bytes.
  Setting<T> writtenAlways() {
    alwaysWritten = true;
    return this;
  }

  /// It changes what is asked, and not only how: plans that differ in it are of different series,
  /// and `depot verify` takes it as an option.
  Setting<T> partOfSeries() {
    inSeries = true;
    return this;
  }

  /// `depot score` takes it too.
  Setting<T> alsoForScores() {
    forScores = true;
    return this;
  }

  /// The commands have an option of their own for it.
  Setting<T> withoutOption() {
    hasOption = false;
    return this;
  }

  /// Its name in JSON.
  public String name() {
    return name;
  }

  /// Its option, such as `--max-moved`, unless the commands have one of their own.
  public Optional<String> option() {
    return Optional.of("--" + name.replaceAll("[A-Z]", "-$0").toLowerCase(Locale.ROOT))
        .filter(_ -> hasOption);
  }

  /// What a value is.
  public Type type() {
    return type;
  }

  /// The class of its values.
  public Class<T> valueClass() {
    return valueClass;
  }

  /// The value of a question that does not set it, if there is one.
  public Optional<T> byDefault() {
    return Optional.ofNullable(byDefault);
  }

  /// The least and the greatest value of a number, or only the least if it has no limit.
  public List<BigDecimal> limits() {
    return Double.isFinite(max) ? List.of(plain(min), plain(max)) : List.of(plain(min));
  }

  /// What the whole of a text must match.
  public String pattern() {
    return pattern;
  }

  /// Stands for the value in the command's help.
  public String label() {
    return label;
  }

  /// What it does, for the command's help and the API's description.
  public String help() {
    return help;
  }

  /// The least [FormatLevel] at which a cluster takes a question that sets it.
  public int formatLevel() {
    return formatLevel;
  }

  /// Whether the JSON has even its default.
  public boolean isAlwaysWritten() {
    return alwaysWritten;
  }

  /// Whether plans that differ in it are of different [series][Question#isOfSameSeries].
  public boolean isPartOfSeries() {
    return inSeries;
  }

  /// Whether `depot score` takes it.
  public boolean isForScores() {
    return forScores;
  }

  @Override
  public String toString() {
    return name;
  }

  /// @throws IllegalArgumentException naming the value and the limits
  void check(Object value) {
    require(valueClass.isInstance(value), name, value, "a " + valueClass.getSimpleName());
    switch (type) {
      case FLAG, IDS -> {}
      case INTEGER, NUMBER, ID -> {
        double number = ((Number) value).doubleValue();
        require(number >= min && number <= max && Double.isFinite(number), name, value, rule);
      }
      case TEXT -> require(((String) value).matches(pattern), name, value, rule);
      case PLACES -> {
        var places = (Points) value;
        int limit = Question.MAX_SITES;
        require(!places.isEmpty() && places.size() <= limit, rule, places.size(), "1 to " + limit);
        places.requireValid(rule);
      }
    }
  }

  boolean isDefault(Object value) {
    return value.equals(byDefault);
  }

  /// The name of places in messages.
  String words() {
    return rule;
  }

  private Setting<T> between(double least, double greatest) {
    min = least;
    max = greatest;
    return mustBe(
        Double.isFinite(max)
            ? "from %s to %s".formatted(plain(min), plain(max))
            : "at least " + plain(min));
  }

  private static BigDecimal plain(double number) {
    return new BigDecimal(BigDecimal.valueOf(number).stripTrailingZeros().toPlainString());
  }
}
