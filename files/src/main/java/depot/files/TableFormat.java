package depot.files;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Writes one table in blocks of rows. Any number of threads may each fill a block; the blocks are
/// then appended one at a time.
public interface TableFormat {
  /// What a column holds. CSV has only text.
  enum Kind {
    TEXT,
    WHOLE,
    REAL,
    FLAG,
    DATE
  }

  record Column(String name, Kind kind) {}

  /// Takes each row's cells in the order of the columns. For one thread.
  interface Block {
    /// For a column of any kind. An empty text is no value.
    void text(char[] chars, int offset, int length);

    default void text(String text) {
      text(text.toCharArray(), 0, text.length());
    }

    /// One of some [RowValues], for a column of any kind.
    default void value(@Nullable Object value) {
      text(RowValues.textOf(value));
    }

    void whole(long value);

    void real(double value);

    void flag(boolean value);

    void endRow();

    /// The columns that were given a text which is not of their kind. The block has lost those.
    Set<Integer> misfits();

    /// Does all the work that needs no turn, such as compressing.
    Encoded encode() throws IOException;
  }

  /// A finished block.
  interface Encoded {
    void appendTo(OutputStream file) throws IOException;
  }

  /// Writes what comes before the rows. Call it first, and once.
  void begin(List<Column> columns, OutputStream file) throws IOException;

  /// @param rows about how many it will get
  Block newBlock(int rows);

  /// Writes what comes after them.
  void end(OutputStream file) throws IOException;
}
