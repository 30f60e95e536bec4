package depot.plan;

import depot.geometry.Space;
import depot.geometry.Weights;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// Limits the weight that one depot serves. The plan then has an [Assignment], and its radius is
/// the longest trip which that allows. Several depots may stand at one place, unless that is a
/// candidate's, and a place's weight may be split among depots. No factor is guaranteed beforehand.
///
/// @param unit what the amounts mean
/// @param amount in thousandths, for every depot that has none of its own
/// @param fixed each fixed depot's own capacity in thousandths, or 0; empty if none has one. It is
///   a weight, and for [Unit#PER_DAY] that of one day
/// @param candidates the same for each candidate site
/// @param perCandidate the most depots that one candidate takes, with any fixed depot at its place
public record Capacity(
    Unit unit, long amount, List<Long> fixed, List<Long> candidates, int perCandidate)
    implements ServiceRule {
  /// The column of the fixed depots' and the candidates' own capacities, in upper or lower case.
  public static final String COLUMN = "capacity";

  /// Why a limit on the depots at a candidate is refused in a question with no capacity.
  public static final String PER_CANDIDATE_NEEDS_CAPACITY =
      "perCandidate needs a capacity; without one, a second depot at a candidate would serve nothing";

  private static final String NO_AMOUNT = "column";
  private static final Pattern LIKE_THE_COLUMN = Pattern.compile("(?is).*capacity.*");
  private static final Pattern NUMBER = Pattern.compile("\\d{1,16}(\\.\\d{1,3}0{0,20})?");
  private static final String FORMS =
      "a weight such as 5000, a multiple of the mean such as 2x, a daily weight such as 300/day"
          + " (each above 0, with at most three decimals), or 'column'";

  /// What a capacity's amount means.
  public enum Unit {
    /// A weight.
    WEIGHT(""),
    /// A multiple of the drops' weight on the first cut, over the number of depots.
    TIMES_MEAN("x"),
    /// A weight for each day of the question's window.
    PER_DAY("/day"),
    /// Nothing: every depot has a capacity of its own.
    NONE(NO_AMOUNT);

    private final String suffix;

    Unit(String suffix) {
      this.suffix = suffix;
    }
  }

  /// What a plan says under this rule, beside its [Assignment].
  ///
  /// @param factorGuaranteed whether a factor was promised beforehand
  /// @param perDepot the capacity of a depot that has none of its own, in thousandths; 0 for
  ///   [Unit#NONE]
  /// @param meanOf for [Unit#TIMES_MEAN], the weight whose mean was taken, in thousandths;
  ///   otherwise 0
  /// @param perCandidate the limit that the plan keeps; 0 if it has no candidates, or is from
  ///   before format level 7, when a candidate could take any number of depots
  public record Outcome(boolean factorGuaranteed, long perDepot, long meanOf, int perCandidate)
      implements ServiceRule.Details {}

  /// Checks that the amounts are in range.
  public Capacity {
    fixed = List.copyOf(fixed);
    candidates = List.copyOf(candidates);
    Arguments.require(
        unit == Unit.NONE ? amount == 0 : amount > 0 && amount <= Weights.MAX_TOTAL,
        "capacity",
        Weights.decimal(amount),
        FORMS);
    Arguments.refuse(
        Stream.concat(fixed.stream(), candidates.stream())
            .anyMatch(own -> own < 0 || own > Weights.MAX_TOTAL),
        "a depot's own capacity must be a positive weight");
    Arguments.require(
        perCandidate >= 1 && perCandidate <= Question.MAX_SITES,
        "perCandidate",
        perCandidate,
        "1 to " + Question.MAX_SITES);
  }

  /// With at most one depot at each candidate.
  public Capacity(Unit unit, long amount, List<Long> fixed, List<Long> candidates) {
    this(unit, amount, fixed, candidates, 1);
  }

  /// The same, but each candidate may take this many depots.
  public Capacity withPerCandidate(int depots) {
    return new Capacity(unit, amount, fixed, candidates, depots);
  }

  /// Reads `5000`, `2x`, `300/day` or `column`.
  public static Capacity parse(String text) {
    String plain = text.strip().toLowerCase(Locale.ROOT);
    if (plain.equals(NO_AMOUNT)) {
      return new Capacity(Unit.NONE, 0, List.of(), List.of());
    }
    Unit unit =
        Stream.of(Unit.TIMES_MEAN, Unit.PER_DAY)
            .filter(it -> plain.endsWith(it.suffix))
            .findAny()
            .orElse(Unit.WEIGHT);
    long amount = thousandths(plain.substring(0, plain.length() - unit.suffix.length()));
    Arguments.require(amount > 0, "capacity", Arguments.shown(text), FORMS);
    return new Capacity(unit, amount, List.of(), List.of());
  }

  /// The amount and its unit, as [#parse] reads them.
  public String text() {
    return (unit == Unit.NONE ? "" : Weights.decimal(amount).toString()) + unit.suffix;
  }

  /// The same with the depots' own capacities, as texts. An empty one stands for none.
  public Capacity withOwn(List<String> ofFixed, List<String> ofCandidates) {
    return new Capacity(
        unit,
        amount,
        ofFixed.isEmpty() ? fixed : own("fixed depot", ofFixed),
        ofCandidates.isEmpty() ? candidates : own("candidate site", ofCandidates),
        perCandidate);
  }

  /// The same with the capacities in the sites' [column][#COLUMN], where they have one.
  public Capacity withColumns(SiteColumns.Given given) {
    return withOwn(column(given.fixed()), column(given.candidates()));
  }

  /// The sites' columns, with any own capacities that came without a [column][#COLUMN] in one. A
  /// plan's sites then bring them to the next question.
  public SiteColumns.Given addedTo(SiteColumns.Given given) {
    return new SiteColumns.Given(
        addedTo(given.fixed(), fixed), addedTo(given.candidates(), candidates), given.from());
  }

  private static SiteColumns addedTo(SiteColumns table, List<Long> own) {
    if (own.isEmpty()
        || !column(table).isEmpty()
        || table.valuesByName().size() == SiteColumns.MAX_COLUMNS) {
      return table;
    }
    var columns = new LinkedHashMap<>(table.valuesByName());
    columns.put(
        COLUMN, own.stream().map(it -> it == 0 ? "" : Weights.decimal(it).toString()).toList());
    return new SiteColumns(columns);
  }

  @Override
  public String name() {
    return "capacity";
  }

  @Override
  public int formatLevel() {
    return perCandidate == 1 ? FormatLevel.RELEASE_0_2 : FormatLevel.RELEASE_0_4;
  }

  @Override
  public boolean definesRadius() {
    return true;
  }

  @Override
  public boolean combinesWith(ServiceRule other) {
    return other instanceof PartialCover;
  }

  @Override
  public void requireBuiltFor(Question question) {
    Arguments.refuse(question.oneRound(), "capacity cannot be combined with one round");
    Arguments.refuse(
        question.maxMoved() < Question.MAX_SITES, "capacity cannot be combined with maxMoved");
    Arguments.refuse(
        !question.smallerKs().isEmpty(), "capacity cannot be combined with several values of k");
    Arguments.refuse(
        unit == Unit.TIMES_MEAN && question.kind() == Question.Kind.FEWEST,
        "a capacity of %s cannot be combined with a radius, since the mean depends on the number of depots; give a weight"
            .formatted(text()));
  }

  /// Checks what depends on options that may be set after the rule.
  void requireComplete(Question question, Space space) {
    Arguments.refuse(
        space.axes() > 2,
        "capacity is for the plane and the sphere, and cannot be combined with " + space);
    Arguments.refuse(
        perCandidate > 1 && !(question.siting() instanceof Siting.Among),
        "perCandidate needs candidate sites; elsewhere any number of depots may stand at one place");
    DateWindow window = question.scope().window();
    Arguments.refuse(
        unit == Unit.PER_DAY
            && (window.until() == null || (window.since() == null && window.last() == null)),
        "a capacity of %s needs a window with both ends; give since and until".formatted(text()));
    int depots = question.fixedIn(space).size();
    Arguments.refuse(
        !fixed.isEmpty() && fixed.size() != depots,
        "there are %s capacities for %s fixed depots".formatted(fixed.size(), depots));
    Arguments.refuse(
        unit == Unit.NONE
            && (fixed.size() < depots
                || fixed.contains(0L)
                || candidates.contains(0L)
                || (candidates.isEmpty() && question.kind() != Question.Kind.SCORE)),
        "with a capacity of 'column', new sites need candidates, and every candidate and fixed depot needs a value in the column 'capacity'; or give a weight for those that have none");
  }

  /// Lists no depot's own capacity, as there may be a million.
  @Override
  public String toString() {
    return "Capacity[%s]".formatted(text());
  }

  private static List<String> column(SiteColumns table) {
    List<String> names =
        table.valuesByName().keySet().stream()
            .filter(name -> name.strip().equalsIgnoreCase(COLUMN))
            .toList();
    Arguments.refuse(names.size() > 1, "the sites have several columns named 'capacity'; keep one");
    for (String name : table.valuesByName().keySet()) {
      Arguments.refuse(
          names.isEmpty() && LIKE_THE_COLUMN.matcher(name).matches(),
          "the sites' column %s is not read; name it 'capacity' if it has their capacities, and otherwise give it a name without that word"
              .formatted(Arguments.shown(name)));
    }
    return names.isEmpty()
        ? List.of()
        : table.valuesByName().getOrDefault(names.getFirst(), List.of());
  }

  private static List<Long> own(String kind, List<String> texts) {
    var amounts = new ArrayList<Long>();
    for (String text : texts) {
      amounts.add(thousandths(text));
      if (amounts.getLast() == 0 && !text.isBlank()) {
        throw new IllegalArgumentException(
            "the capacity of %s number %s must be empty, or a number above 0 with at most three decimals and no separators, not %s"
                .formatted(kind, amounts.size(), Arguments.shown(text)));
      }
    }
    return amounts;
  }

  /// 0 if the text is no amount.
  private static long thousandths(String text) {
    if (!NUMBER.matcher(text.strip()).matches()) {
      return 0;
    }
    BigDecimal amount = new BigDecimal(text.strip()).movePointRight(3);
    return amount.compareTo(BigDecimal.valueOf(Weights.MAX_TOTAL)) > 0 ? 0 : amount.longValue();
  }
}
