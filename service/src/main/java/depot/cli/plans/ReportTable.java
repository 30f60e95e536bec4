package depot.cli.plans;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A table of a report, for the terminal and for the map's page alike.
///
/// @param rows the headings, and then the rows that matter most first
record ReportTable(String title, List<List<String>> rows) {
  private static final int MAX_ROWS_IN_TERMINAL = 10;

  static JsonNode toJson(List<ReportTable> tables) {
    return JsonMapper.shared().valueToTree(tables);
  }

  /// Of a long table, only the first rows.
  List<String> firstLines() {
    int shown = Math.min(rows.size(), 1 + MAX_ROWS_IN_TERMINAL);
    var lines = new ArrayList<>(new ReportTable(title, rows.subList(0, shown)).lines());
    if (shown < rows.size()) {
      lines.add("  and %,d more, which --out writes".formatted(rows.size() - shown));
    }
    return lines;
  }

  List<String> lines() {
    String format =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(column ->
                rows.stream().mapToInt(row -> row.get(column).length()).reduce(1, Math::max) + "s")
            .collect(Collectors.joining("   %", "  %-", ""));
    var lines = new ArrayList<>(List.of(title + ":"));
    rows.forEach(row -> lines.add(format.formatted(row.toArray()).replaceAll("\\p{Cntrl}", " ")));
    return lines;
  }
}
