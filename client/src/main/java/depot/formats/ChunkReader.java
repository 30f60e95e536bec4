package depot.formats;

import java.io.IOException;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// An open file of drops, which hands its rows to any number of threads, a piece at a time. The
/// same file is always cut into the same pieces.
sealed interface ChunkReader extends AutoCloseable permits CsvChunkReader, ParquetChunkReader {
  /// Consecutive rows.
  ///
  /// @param number of the piece in its file, from 0
  /// @param bytes how much of the file they took
  /// @param parse does whatever work need not hold the other threads up
  record RawChunk(long number, long bytes, Supplier<ParsedRows> parse) {}

  /// How to read.
  ///
  /// @param setsAside whether a bad row is kept apart, or is an error
  /// @param warnings hears of what is suspect but allowed
  record Options(ColumnMapping columns, boolean setsAside, Consumer<String> warnings) {}

  /// Tells the format by the first bytes, which a pipe has too.
  static ChunkReader open(DropFile file, Options manner) throws IOException {
    byte[] parquet = {'P', 'A', 'R', '1', 0x15};
    var in = new PushbackInputStream(file.open(), parquet.length);
    try {
      byte[] start = in.readNBytes(parquet.length);
      in.unread(start);
      if (Arrays.equals(start, parquet) || file.toString().matches(".*\\.(?i:(geo)?parquet)")) {
        in.close();
        return ParquetChunkReader.open(file, manner);
      }
      return new CsvChunkReader(
          file.toString(), in, StrictGzipInputStream.recognises(start), manner);
    } catch (IOException | RuntimeException failure) {
      in.close();
      throw failure;
    }
  }

  ColumnHeader header();

  /// Empty once there are no more rows, or after [#close].
  ///
  /// @param buffer of [CsvBlockReader#BLOCK_BYTES], which the piece may use until it is parsed
  Optional<RawChunk> next(byte[] buffer) throws IOException;

  @Override
  void close();
}
