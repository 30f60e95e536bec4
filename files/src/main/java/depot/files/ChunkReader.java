package depot.files;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.formats.ParsedRows;
import depot.formats.RowRules;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// An open file of drops, which hands its rows to any number of threads, a chunk at a time. The
/// same file is always cut into the same chunks.
sealed interface ChunkReader extends AutoCloseable
    permits CsvChunkReader, GeoJsonChunkReader, ParquetChunkReader {
  /// Consecutive rows.
  ///
  /// @param number of the chunk in its file, from 0
  /// @param bytes how much of the file they took
  /// @param parse parses the rows, without holding the reader's lock
  record RawChunk(long number, long bytes, Supplier<ParsedRows> parse) {}

  /// How to read.
  ///
  /// @param warnings gets a message for input that is suspect but allowed
  /// @param keepText whether all the fields of each good row are wanted
  record Options(
      ColumnMapping columns, RowRules rules, Consumer<String> warnings, boolean keepText) {}

  /// Detects the format from the first bytes, so that it also works for a pipe.
  static ChunkReader open(DropFile file, Options options) throws IOException {
    byte[] parquet = {'P', 'A', 'R', '1', 0x15};
    var in = new PushbackInputStream(file.open(), ForeignFormat.START_BYTES);
    try {
      byte[] start = in.readNBytes(ForeignFormat.START_BYTES);
      in.unread(start);
      Optional<BadInputException> foreign = ForeignFormat.refusal(file.toString(), start);
      if (foreign.isPresent()) {
        throw foreign.get();
      }
      if (Arrays.equals(Arrays.copyOf(start, parquet.length), parquet)
          || file.toString().matches(".*\\.(?i:(geo)?parquet)")) {
        in.close();
        return ParquetChunkReader.open(file, options);
      }
      var text = new TextInput(in, StrictGzipInputStream.isGzip(start));
      return text.isJsonObject()
          ? new GeoJsonChunkReader(file.toString(), text, options)
          : new CsvChunkReader(file, text, options);
    } catch (IOException | RuntimeException failure) {
      in.close();
      throw failure;
    }
  }

  ColumnHeader header();

  /// Empty once there are no more rows, or after [#close].
  ///
  /// @param buffer of [CsvBlockReader#BLOCK_BYTES], which the chunk may use until it is parsed
  Optional<RawChunk> next(byte[] buffer) throws IOException;

  @Override
  void close();
}
