package depot.formats;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// CSV, plain or gzipped. A file's pieces are the same either way.
final class CsvChunkReader implements ChunkReader {
  private final @Nullable StrictGzipInputStream gunzip;
  private final CsvBlockReader blocks;
  private final Options manner;
  private long pieces;
  private long bytesTaken;

  CsvChunkReader(String source, InputStream in, boolean gzipped, Options manner)
      throws IOException {
    this.gunzip = gzipped ? StrictGzipInputStream.of(in) : null;
    this.blocks = new CsvBlockReader(source, gunzip == null ? in : gunzip, manner.columns());
    this.manner = manner;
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
          long bytes = gunzip == null ? block.length() : gunzip.bytesTaken() - bytesTaken;
          bytesTaken += bytes;
          return new RawChunk(pieces++, bytes, () -> parse(block));
        });
  }

  @Override
  public void close() {
    blocks.close();
  }

  private ParsedRows parse(CsvBlock block) {
    ParsedRows table = CsvRowParser.parse(header(), block, manner.setsAside());
    table.warnings().forEach(manner.warnings());
    TruncationCheck.check(header(), block, manner.warnings());
    return table;
  }
}
