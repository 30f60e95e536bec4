package depot.client.format;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// CSV, plain or gzipped. A file's pieces are the same either way.
final class CsvFeed implements Feed {
  private final @Nullable Gunzip gunzip;
  private final BlockReader blocks;
  private final Manner manner;
  private long pieces;
  private long bytesTaken;

  CsvFeed(String source, InputStream in, boolean gzipped, Manner manner) throws IOException {
    this.gunzip = gzipped ? Gunzip.of(in) : null;
    this.blocks = new BlockReader(source, gunzip == null ? in : gunzip, manner.columns());
    this.manner = manner;
  }

  @Override
  public Header header() {
    return blocks.header();
  }

  @Override
  public synchronized Optional<Piece> next(byte[] buffer) throws IOException {
    return blocks
        .next(buffer)
        .map(block -> {
          long bytes = gunzip == null ? block.length() : gunzip.bytesTaken() - bytesTaken;
          bytesTaken += bytes;
          return new Piece(pieces++, bytes, () -> parse(block));
        });
  }

  @Override
  public void close() {
    blocks.close();
  }

  private Table parse(Block block) {
    Table table = Rows.parse(header(), block, manner.setsAside());
    table.warnings().forEach(manner.warnings());
    Truncation.check(header(), block, manner.warnings());
    return table;
  }
}
