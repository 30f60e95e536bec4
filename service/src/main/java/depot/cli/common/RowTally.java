package depot.cli.common;

import depot.files.DropFile;
import depot.formats.ParsedRows;
import depot.formats.RejectedRow;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/// How many rows each file had in one pass. Safe for any number of threads.
public final class RowTally {
  /// @param rows the good ones and the rejected
  /// @param example an early one of the rejected
  public record Count(long rows, long rejected, Optional<RejectedRow> example) {
    static final Count NONE = new Count(0, 0, Optional.empty());

    Count plus(Count other) {
      return new Count(rows + other.rows, rejected + other.rejected, example.or(other::example));
    }
  }

  private final Map<DropFile, Count> byFile = new ConcurrentHashMap<>();

  void add(DropFile file, ParsedRows rows) {
    byFile.merge(
        file,
        new Count(rows.rowCount(), rows.rejects().size(), rows.rejects().stream().findFirst()),
        Count::plus);
  }

  public Count of(DropFile file) {
    return byFile.getOrDefault(file, Count.NONE);
  }

  public Count total() {
    return byFile(_ -> true).stream().reduce(Count.NONE, Count::plus);
  }

  /// In the order of the files' names.
  List<Count> byFile(Predicate<DropFile> among) {
    return byFile.keySet().stream()
        .filter(among)
        .sorted(Comparator.comparing(DropFile::toString))
        .map(this::of)
        .toList();
  }
}
