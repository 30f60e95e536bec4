package depot.formats;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.BadInputException.Fault;
import depot.geometry.Days;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.load.LoadPeriod;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The names of a file's columns, which say what space its points are in and where their
/// coordinates are.
///
/// A row is read into *slots*: one for each axis, and then those of its partition, its count, its
/// weight and its day.
///
/// @param names each column's name as it is written, made distinct
/// @param slotByColumn -1 for a column that fills no slot
/// @param partitionSlot -1 if rows name no partition
/// @param countSlot -1 if each row is one drop
/// @param weightSlot -1 if each drop weighs 1
/// @param dateSlot -1 if no column has dates
/// @param namedByUser whether the coordinates' columns were given, and not inferred
public record ColumnHeader(
    String source,
    Space space,
    List<String> names,
    int[] slotByColumn,
    int partitionSlot,
    int countSlot,
    int weightSlot,
    int dateSlot,
    DateSource dates,
    boolean namedByUser,
    CsvLayout layout) {
  /// In the weight's slot: the row has none, so each of its drops weighs 1.
  public static final double NO_WEIGHT = -Double.MIN_VALUE;

  private static final Pattern PUNCTUATION = Pattern.compile("[\\s_()°-]");
  private static final Pattern UNIT =
      Pattern.compile("^decimal|(coord|coordinate|dd|deg|degrees)$");
  private static final Pattern SPELLED_ANGLE =
      Pattern.compile("(?i)[NSEW] ?\\d.*|-?\\d[\\d.,: ]*+([NSEW]|[°º].*)");
  private static final int MAX_PARTITION = 999_999;
  private static final int MAX_COUNT = 1_000_000_000;

  /// The first space whose columns are all there is the file's.
  private static final List<Space> SPACES_BY_PRIORITY =
      List.of(Space.GEO, Space.EUCLIDEAN_4, Space.EUCLIDEAN_3, Space.EUCLIDEAN_2);

  /// The header of a file that depot wrote.
  static ColumnHeader parse(String source, byte[] start, ColumnMapping columns) {
    return CsvHeaderReader.read(source, start, columns, RowRules.OWN_FILES);
  }

  public static ColumnHeader of(String source, List<String> written, ColumnMapping columns) {

    Space space =
        columns
            .space()
            .or(() -> inferSpace(written))
            .orElseThrow(() ->
                headerError(
                    source, written, "names neither lat,lon nor x,y[,z[,w]]", Fault.COLUMNS));
    List<String> names = written.stream().map(ColumnHeader::canonicalName).toList();
    var wanted = new ArrayList<String>();
    space.axisNames().forEach(axis -> wanted.add(columns.byAxis().getOrDefault(axis, axis)));
    int partitionSlot = columns.partition().isPresent() ? wanted.size() : -1;
    columns.partition().ifPresent(wanted::add);
    int countSlot = columns.count().isPresent() ? wanted.size() : -1;
    columns.count().ifPresent(wanted::add);
    int weightSlot = columns.weight().isPresent() ? wanted.size() : -1;
    columns.weight().ifPresent(wanted::add);
    int dateSlot = columns.dates().column().isPresent() ? wanted.size() : -1;
    columns.dates().column().ifPresent(wanted::add);
    var slotByColumn = new int[names.size()];
    Arrays.fill(slotByColumn, -1);
    for (int slot = 0; slot < wanted.size(); slot++) {
      // If the user named the column, an exact match is preferred to other spellings of it.
      boolean exact =
          (slot >= space.axes() || columns.space().isPresent())
              && written.contains(wanted.get(slot));
      List<String> among = exact ? written : names;
      String name = exact ? wanted.get(slot) : canonicalName(wanted.get(slot));
      int column = among.indexOf(name);
      if (column < 0) {
        throw headerError(
            source,
            written,
            "has no column " + quote(wanted.get(slot)),
            slot < space.axes() ? Fault.COLUMNS : Fault.OTHER);
      } else if (column != among.lastIndexOf(name)) {
        throw headerError(
            source, written, "names %s twice".formatted(wanted.get(slot)), Fault.OTHER);
      } else if (slotByColumn[column] >= 0) {
        throw new BadInputException(
            source, "the column %s is given two uses".formatted(quote(name)));
      }
      slotByColumn[column] = slot;
    }
    return new ColumnHeader(
        source,
        space,
        RowText.distinctNames(written),
        slotByColumn,
        partitionSlot,
        countSlot,
        weightSlot,
        dateSlot,
        columns.dates(),
        columns.space().isPresent(),
        CsvLayout.PLAIN);
  }

  /// @param rows the first of the file, which may show how its dates are written
  ColumnHeader with(CsvLayout other, List<List<String>> rows) {
    int column = Arrays.stream(slotByColumn).boxed().toList().indexOf(dateSlot);
    DateSource seen =
        dateSlot < 0
            ? dates
            : dates.seeing(
                rows.stream().filter(row -> column < row.size()).map(row -> row.get(column)));
    return new ColumnHeader(
        source,
        space,
        names,
        slotByColumn,
        partitionSlot,
        countSlot,
        weightSlot,
        dateSlot,
        seen,
        namedByUser,
        other);
  }

  /// The same with only its first columns.
  public ColumnHeader narrowedTo(int columns, boolean named) {
    return new ColumnHeader(
        source,
        space,
        names.subList(0, columns),
        Arrays.copyOf(slotByColumn, columns),
        partitionSlot,
        countSlot,
        weightSlot,
        dateSlot,
        dates,
        named,
        layout);
  }

  char separator() {
    return layout.separator();
  }

  private static BadInputException headerError(
      String source, List<String> written, String complaint, Fault fault) {
    return new BadInputException(
        source,
        0,
        "the header %s %s".formatted(quote(String.join(",", written)), complaint),
        fault);
  }

  /// The space that columns of these names are taken to be of.
  public static Optional<Space> inferSpace(List<String> written) {
    List<String> names = written.stream().map(ColumnHeader::canonicalName).toList();
    return SPACES_BY_PRIORITY.stream()
        .filter(space -> names.containsAll(space.axisNames()))
        .findFirst();
  }

  /// The names of the columns that hold the point.
  public Set<String> coordinateNames() {
    return IntStream.range(0, names.size())
        .filter(column ->
            (slotByColumn[column] >= 0 && slotByColumn[column] < space.axes())
                || (layout.readsGeometry() && column == layout.geometryColumn()))
        .mapToObj(names::get)
        .collect(Collectors.toSet());
  }

  int slots() {
    return Math.max(space.axes(), Arrays.stream(slotByColumn).max().orElseThrow() + 1);
  }

  /// A weight of 0 suits only a row of no drops, which [#errorIn] checks.
  public boolean allows(int slot, double value) {
    if (slot == weightSlot) {
      return value == NO_WEIGHT || (value == 0 && countSlot >= 0) || Weights.thousandths(value) > 0;
    } else if (slot == dateSlot) {
      return value >= 0;
    }
    return slot < space.axes()
        ? space.allows(slot, value)
        : value >= 0 && value <= maxWholeNumber(slot) && value == Math.rint(value);
  }

  private int maxWholeNumber(int slot) {
    return slot == partitionSlot ? MAX_PARTITION : MAX_COUNT;
  }

  /// Whether a comma in the slot's number is a decimal mark. It could also group thousands, but not
  /// in degrees, nor where semicolons separate the fields, which is the sign of decimal commas.
  boolean allowsDecimalComma(int slot) {
    return slot < space.axes() && (space == Space.GEO || separator() == ';');
  }

  /// Why a count or a weight that a typed format holds as text, such as `12.000`, cannot be read.
  public Optional<String> ambiguityOfText(int slot, String text) {
    return (slot == countSlot || slot == weightSlot) && WeightText.mayGroupThousands(text)
        ? Optional.of(
            "the text %s may have three decimals or a thousands separator; store the column as numbers"
                .formatted(quote(text)))
        : Optional.empty();
  }

  /// The count of a row whose slots are allowed.
  long count(double[] slots) {
    return countSlot < 0 ? 1 : (long) slots[countSlot];
  }

  /// Its weight in thousandths.
  long weight(double[] slots) {
    return weightSlot < 0 || slots[weightSlot] == NO_WEIGHT
        ? count(slots) * Weights.UNIT
        : Weights.thousandths(slots[weightSlot]);
  }

  /// Its [day][Days].
  int day(double[] slots) {
    return dateSlot < 0 ? dates.dayOfAll() : (int) slots[dateSlot];
  }

  /// The value for the date's slot.
  ///
  /// @throws BadInputException if it is ambiguous. To set such rows aside would lose the first
  ///   twelve days of every month
  public int parseDay(char[] text, int offset, int length, long line) {
    int day = dates.format().parse(text, offset, length);
    if (day == DateFormat.AMBIGUOUS) {
      throw new BadInputException(
          source, line, dates.format().error(new String(text, offset, length)), Fault.OTHER);
    }
    return day;
  }

  public int parseDay(String text, long line) {
    return parseDay(text.toCharArray(), 0, text.length(), line);
  }

  /// Why slots that are each allowed do not make a row, if they do not.
  public @Nullable String errorIn(double[] slots, RowRules rules) {
    if (day(slots) > rules.lastDay()) {
      return Days.tooFarAhead(day(slots));
    } else if (weightSlot >= 0 && rules.current() && Weights.isRounded(slots[weightSlot])) {
      return WeightText.error(BigDecimal.valueOf(slots[weightSlot]).toPlainString());
    }
    if (dates.period().isPresent() && !dates.period().get().allows(day(slots))) {
      LoadPeriod period = dates.period().get();
      return day(slots) > period.last()
          ? "the date %s is outside the period, which ends on %s"
              .formatted(Days.text(day(slots)), Days.text(period.last()))
          : "the date %s is outside the period %s (--late admits earlier rows)"
              .formatted(Days.text(day(slots)), period);
    }
    return weightSlot < 0 || countSlot < 0 || Segment.canWeigh(count(slots), weight(slots))
        ? null
        : "%s drops cannot weigh %s together; each weighs at least 0.001"
            .formatted(count(slots), Weights.decimal(weight(slots)));
  }

  /// Why a slot does not take a value, which the file gave as `text`.
  public String describeError(int slot, double value, String text) {
    if (slot == weightSlot) {
      return WeightText.error(text, layout);
    } else if (slot == dateSlot) {
      return dates.format().error(text);
    } else if (slot >= space.axes()) {
      return "%s %s is not a whole number from 0 to %s%s"
          .formatted(
              slot == partitionSlot ? "partition" : "count",
              quote(text),
              maxWholeNumber(slot),
              WeightText.isAmbiguous(text, layout)
                  ? " for certain: it may have three decimals or a thousands separator, and the file does not show which; write it with digits alone"
                  : "");
    }
    String name = space.axisNames().get(slot);
    if (space == Space.GEO
        && Double.isNaN(value)
        && SPELLED_ANGLE.matcher(text.strip()).matches()) {
      return "%s %s has minutes, a sign for degrees, or a hemisphere's letter that cannot be read here; write plain decimal degrees, with a minus for south and west"
          .formatted(name, quote(text));
    }
    return space
        .describeError(slot, value)
        .orElseThrow()
        .replace(name + " " + value, name + " " + quote(text));
  }

  /// @param holder what is in the expected space, such as another file
  public ColumnHeader requireSpace(Space expected, String holder) {
    if (space != expected) {
      throw new BadInputException(
          source,
          1,
          "the columns %s are of space %s, but %s is of space %s"
              .formatted(quote(String.join(",", space.axisNames())), space, holder, expected));
    }
    return this;
  }

  /// The bytes after the byte order mark, which some spreadsheets put first.
  static byte[] withoutByteOrderMark(byte[] start) {
    byte[] mark = "\uFEFF".getBytes(UTF_8);
    boolean marked = Arrays.equals(Arrays.copyOf(start, mark.length), mark);
    return marked ? Arrays.copyOfRange(start, mark.length, start.length) : start;
  }

  public static String canonicalName(String name) {
    String bare =
        UNIT.matcher(PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll(""))
            .replaceAll("");
    return switch (bare) {
      case "latitude" -> "lat";
      case "longitude", "long", "lng" -> "lon";
      default -> bare;
    };
  }
}
