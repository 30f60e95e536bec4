package depot.files;

import depot.formats.ColumnHeader;
import depot.formats.CsvBlock;
import depot.formats.CsvBlockReader;
import depot.formats.CsvRowParser;
import depot.formats.ParsedRows;
import depot.formats.TruncationCheck;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// CSV, plain or gzipped. A file's chunks are the same either way.
final class CsvChunkReader implements ChunkReader {
  private final @Nullable StrictGzipInputStream gunzip;
  private final CsvBlockReader blocks;
  private final Options options;
  private long nextChunkNumber;
  private long compressedBytesRead;

  CsvChunkReader(String source, InputStream in, boolean gzipped, Options options)
      throws IOException {
    this.gunzip = gzipped ? StrictGzipInputStream.of(in) : null;
    this.blocks = new CsvBlockReader(source, gunzip == null ? in : gunzip, options.columns());
    this.options = options;
  }

  @Override
  public ColumnHeader header() {
    return blocks.header();
  }

  @Override
  public synchronized Optional<RawChunk> next(byte[] buffer) throws IOException {
    return blocks
        .next(buffer)
        .map(block -> {
          long bytes =
              gunzip == null ? block.length() : gunzip.compressedBytesRead() - compressedBytesRead;
          compressedBytesRead += bytes;
          return new RawChunk(nextChunkNumber++, bytes, () -> parse(block));
        });
  }

  @Override
  public void close() {
    blocks.close();
  }

  private ParsedRows parse(CsvBlock block) {
    ParsedRows rows = CsvRowParser.parse(header(), block, options.keepRejects());
    rows.warnings().forEach(options.warnings());
    TruncationCheck.check(header(), block, options.warnings());
    return rows;
  }
}
