package depot.cli.plans;

import depot.cli.plans.AssignedRows.Rows;
import depot.cli.plans.AssignmentDealer.Part;
import depot.files.CsvTable;
import depot.formats.PackedRowTexts;
import depot.formats.RowText;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One pass of `depot assign`. Blocks of rows are taken in order, assigned and encoded side by side
/// on the threads that bring them, and written in that order.
///
/// The table has the first block's columns. If a later row has another, the pass only learns the
/// columns, and must be repeated with those.
final class AssignedTable {
  private final AssignedRows assigned;
  private final CsvTable format;
  private final OutputStream file;
  private final SequencedSet<String> seen;

  /// The copied columns of the table; null until it has begun.
  private @Nullable List<String> begun;

  private CompletableFuture<?> lastWritten = CompletableFuture.completedFuture(true);

  /// @param known the columns that an earlier pass has seen
  AssignedTable(AssignedRows assigned, CsvTable format, OutputStream file, List<String> known) {
    this.assigned = assigned;
    this.format = format;
    this.file = file;
    seen = new LinkedHashSet<>(known);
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
        seen.addAll(rows.inPath().keySet());
        names = begin();
        dealt = assigned.deal(rows);
        turn = lastWritten;
        lastWritten = written;
      }
      onTaken.run();
      CsvTable.Block block = format.newBlock(rows.drops().size());
      assigned.write(rows, dealt, names, block);
      if (!mustBeRepeated()) {
        byte[] encoded = block.encode();
        turn.join();
        file.write(encoded);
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
        seen.addAll(last);
      }
    }
  }

  private List<String> begin() throws IOException {
    if (begun == null) {
      begun = List.copyOf(seen);
      List<String> added = assigned.columns();
      List<String> names =
          RowText.distinctNames(
              Stream.concat(
                      begun.stream().map(it -> added.contains(it) ? "input_" + it : it),
                      added.stream())
                  .toList());
      format.begin(names, file);
    }
    return begun;
  }

  /// After the last rows.
  synchronized void end() throws IOException {
    var _ = begin();
  }

  synchronized boolean mustBeRepeated() {
    return !columnsSeen().equals(begun);
  }

  synchronized List<String> columnsSeen() {
    return List.copyOf(seen);
  }
}
