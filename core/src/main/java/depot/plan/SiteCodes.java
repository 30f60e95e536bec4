package depot.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// How a user's table identifies its sites. A site's id is a whole number, so any other way to
/// write one, such as `01` or `DEP-7`, or a column such as `Depot ID`, is its *code*.
public final class SiteCodes {
  /// The column of ids.
  public static final String ID = "id";

  /// The column in which a plan gives each site's code, exactly as the table had it.
  public static final String CODE = "code";

  /// A number must come back as it was written, also from a reader that takes numbers for doubles.
  /// Such a program may write it with a fraction of zero.
  private static final Pattern NUMBER = Pattern.compile("(0*)(0|[1-9][0-9]{0,14})(\\.0+)?");

  private static final Pattern FORMULA_START = Pattern.compile("[\t\r]|\\s*[=+@-]");

  /// The other names for a column of codes, the likeliest first. The Python client has them too.
  private static final List<Pattern> CODE_HEADERS =
      Stream.of("depot|site", "warehouse|facility|hub|dc|branch|store|location")
          .map("(?i)(%s)[ _.-]*(id|code|no\\.?|nr\\.?|number|#)"::formatted)
          .map(Pattern::compile)
          .toList();

  private final Map<String, List<String>> columns;
  private final Optional<String> codeColumn;

  /// Finds the columns that identify a table's sites.
  public SiteCodes(SiteColumns table) {
    this(table.valuesByName());
  }

  private SiteCodes(Map<String, List<String>> columns) {
    this.columns = columns;
    boolean idsAreCodes =
        columns.getOrDefault(ID, List.of()).stream()
            .anyMatch(text -> !text.isEmpty() && !isPlainNumber(text));
    Stream<String> named =
        CODE_HEADERS.stream()
            .flatMap(header -> columns.keySet().stream().filter(header.asMatchPredicate()));
    codeColumn =
        Stream.of(
                Stream.of(CODE).filter(columns::containsKey),
                Stream.of(ID).filter(_ -> idsAreCodes),
                named,
                columns.keySet().stream().filter(CODE::equalsIgnoreCase))
            .flatMap(names -> names)
            .findFirst();
  }

  /// The names of those columns.
  public List<String> columnNames() {
    return Stream.concat(Stream.of(ID), codeColumn.stream()).distinct().toList();
  }

  /// A site's code, or an empty text if the table has none for it.
  public String code(int site) {
    return codeColumn.map(name -> value(name, site)).orElse("");
  }

  /// The number that a site's id spells, or its code in a table without ids.
  public OptionalLong number(int site) {
    return numberIn(columns.containsKey(ID) ? value(ID, site) : code(site));
  }

  /// The code in one site's row, or an empty text.
  public static String codeIn(Map<String, String> row) {
    var table = new LinkedHashMap<String, List<String>>();
    row.forEach((name, value) -> table.put(name, List.of(value)));
    return new SiteCodes(table).code(0);
  }

  /// The whole number that a text spells, with or without leading zeros.
  public static OptionalLong numberIn(String text) {
    Matcher number = NUMBER.matcher(text);
    return number.matches()
        ? OptionalLong.of(Long.parseLong(number.group(2)))
        : OptionalLong.empty();
  }

  /// Whether a text is a whole number that nothing is lost from when it becomes an id.
  public static boolean isPlainNumber(String text) {
    Matcher number = NUMBER.matcher(text);
    return number.matches() && number.group(1).isEmpty();
  }

  /// Whether a spreadsheet would run a text as a formula, unless it is a number.
  public static boolean startsLikeAFormula(String text) {
    return FORMULA_START.matcher(text).lookingAt();
  }

  private String value(String column, int site) {
    List<String> values = columns.get(column);
    return values == null ? "" : values.get(site);
  }
}
