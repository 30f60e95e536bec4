package depot.cli.plans;

import depot.cli.plans.AssignedRows.Rows;
import depot.cli.plans.AssignmentDealer.Part;
import depot.files.TableFormat;
import depot.files.TableFormat.Column;
import depot.files.TableFormat.Kind;
import depot.formats.PackedRowTexts;
import depot.formats.RowText;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One pass of `depot assign`. Blocks of rows are taken in order, assigned and encoded side by side
/// on the threads that bring them, and written in that order.
///
/// The table has the first block's columns. If a later row has another, or a value that is not of
/// its column's kind, the pass only learns the columns, and must be repeated with those.
final class AssignedTable {
  private final AssignedRows assigned;
  private final TableFormat format;
  private final OutputStream file;
  private final Map<String, Kind> declared;
  private final SequencedMap<String, Kind> seen;

  /// The copied columns of the table; null until it has begun.
  private @Nullable SequencedMap<String, Kind> begun;

  private CompletableFuture<?> lastWritten = CompletableFuture.completedFuture(true);

  /// @param declared the kinds of some columns. Of the others, only coordinates are numbers
  /// @param known the columns that an earlier pass has seen
  AssignedTable(
      AssignedRows assigned,
      TableFormat format,
      OutputStream file,
      Map<String, Kind> declared,
      SequencedMap<String, Kind> known) {
    this.assigned = assigned;
    this.format = format;
    this.file = file;
    this.declared = declared;
    seen = new LinkedHashMap<>(known);
  }

  /// @param onTaken is run once these rows have their place, and the next may be brought
  void add(Rows rows, Runnable onTaken) {
    var written = new CompletableFuture<Boolean>();
    try {
      CompletableFuture<?> turn;
      List<String> names;
      List<List<Part>> dealt;
      synchronized (this) {
        noteColumns(rows.texts());
        names = List.copyOf(begin().keySet());
        dealt = assigned.deal(rows);
        turn = lastWritten;
        lastWritten = written;
      }
      onTaken.run();
      TableFormat.Block block = format.newBlock(rows.drops().size());
      assigned.write(rows, dealt, names, block);
      synchronized (this) {
        block.misfits().forEach(column -> seen.put(names.get(column), Kind.TEXT));
      }
      if (!mustBeRepeated()) {
        TableFormat.Encoded encoded = block.encode();
        turn.join();
        encoded.appendTo(file);
      } else {
        turn.join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      written.complete(true);
    }
  }

  private void noteColumns(List<RowText> texts) {
    List<String> last = List.of();
    for (RowText row : texts instanceof PackedRowTexts ? texts.subList(0, 1) : texts) {
      if (!row.names().equals(last)) {
        last = row.names();
        for (String name : last) {
          Kind usual = row.coordinates().contains(name) ? Kind.REAL : Kind.TEXT;
          seen.putIfAbsent(name, declared.getOrDefault(name, usual));
        }
      }
    }
  }

  private SequencedMap<String, Kind> begin() throws IOException {
    if (begun == null) {
      begun = new LinkedHashMap<>(seen);
      List<String> added = assigned.columns().stream().map(Column::name).toList();
      List<String> names =
          RowText.distinctNames(
              Stream.concat(
                      begun.keySet().stream().map(it -> added.contains(it) ? "input_" + it : it),
                      added.stream())
                  .toList());
      var columns = new ArrayList<Column>();
      Stream.concat(begun.values().stream(), assigned.columns().stream().map(Column::kind))
          .forEach(kind -> columns.add(new Column(names.get(columns.size()), kind)));
      format.begin(columns, file);
    }
    return begun;
  }

  /// After the last rows.
  synchronized void end() throws IOException {
    var _ = begin();
    format.end(file);
  }

  synchronized boolean mustBeRepeated() {
    return !seen.equals(begun);
  }

  synchronized SequencedMap<String, Kind> columnsSeen() {
    return new LinkedHashMap<>(seen);
  }
}
