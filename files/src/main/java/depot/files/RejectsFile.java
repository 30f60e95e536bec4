package depot.files;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import depot.formats.FormulaGuard;
import depot.formats.RejectedRow;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/// Rows that were set aside, as CSV with the columns `file,line,reason,row`. Safe for any number of
/// threads, whose rows it keeps in the order in which they come.
public final class RejectsFile implements AutoCloseable {
  static final String HEADER = "file,line,reason,row";

  private final CsvWriter csv;

  /// It closes the stream.
  public RejectsFile(OutputStream file) {
    csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file);
    csv.writeRecord(HEADER.split(",", -1));
  }

  public synchronized void add(List<RejectedRow> rejects) {
    for (RejectedRow reject : rejects) {
      csv.writeRecord(
          FormulaGuard.cell(reject.source()),
          Long.toString(reject.line()),
          reject.reason(),
          FormulaGuard.cell(reject.row()));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    csv.close();
  }
}
