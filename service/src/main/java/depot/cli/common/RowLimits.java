package depot.cli.common;

import static depot.formats.BadInputException.quote;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options that say how many rows the files have, and how many of them may be bad.
final class RowLimits {
  private static final String DEFAULT_MAX_REJECTS = "1%";

  @Option(
      names = "--max-rejects",
      paramLabel = "N|P%",
      description = "Refuse the files if --rejects sets more rows aside than this (default: 1%%).")
  private String maxRejects = DEFAULT_MAX_REJECTS;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description =
          "Refuse the files of drops unless they have this many rows in all, bad ones included.")
  private @Nullable Long rows;

  boolean statesRows() {
    return rows != null;
  }

  /// Call it before any long reading.
  void requireValid() {
    if (!maxRejects.matches("\\d{1,18}|(100|\\d{1,2}(\\.\\d{1,9})?)%")) {
      throw new IllegalArgumentException(
          "--max-rejects is a number of rows or a share such as 5%, not " + quote(maxRejects));
    }
  }

  void requireStatedRows(RowTally.Count found) {
    if (rows != null && rows != found.rows()) {
      throw new IllegalArgumentException(
          "the files have %s, but --rows says %,d; %s"
              .formatted(
                  PlanSummaryText.count(found.rows(), "row"),
                  rows,
                  found.rows() < rows
                      ? "an export may be cut off or missing"
                      : "exports may overlap, or one may be given twice"));
    }
  }

  boolean allowsRejects(RowTally.Count found) {
    requireValid();
    BigDecimal limit = new BigDecimal(maxRejects.replace("%", ""));
    if (maxRejects.endsWith("%")) {
      limit = limit.movePointLeft(2).multiply(BigDecimal.valueOf(found.rows()));
    }
    return BigDecimal.valueOf(found.rejected()).compareTo(limit) <= 0;
  }

  /// A share holds for each file too, so that one region's export cannot vanish among the others.
  void requireFewRejects(List<RowTally.Count> byFile) {
    requireFewRejects(byFile.stream().reduce(RowTally.Count.NONE, RowTally.Count::plus));
    byFile.forEach(this::requireFewRejects);
  }

  void requireFewRejects(RowTally.Count found) {
    if (!allowsRejects(found)) {
      throw new IllegalArgumentException(
          "%,d of %s are bad, which is over %s, so the rest may mislead. One is %s. Correct them, or allow them with --max-rejects %s%%"
              .formatted(
                  found.rejected(),
                  PlanSummaryText.count(found.rows(), "row"),
                  maxRejects,
                  found
                      .example()
                      .map(row -> "%s:%s: %s".formatted(row.source(), row.line(), row.reason()))
                      .orElseThrow(),
                  Math.ceilDiv(100 * found.rejected(), found.rows())));
    }
  }
}
