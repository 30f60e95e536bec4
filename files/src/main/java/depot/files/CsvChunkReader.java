package depot.files;

import depot.formats.AmbiguityCheck;
import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.CsvBlock;
import depot.formats.CsvBlockReader;
import depot.formats.CsvRowParser;
import depot.formats.ParsedRows;
import depot.formats.SecondHeaderCheck;
import depot.formats.TruncationCheck;
import java.io.IOException;
import java.util.Optional;

/// CSV, plain or gzipped. A file's chunks are the same either way.
final class CsvChunkReader implements ChunkReader {
  private final TextInput text;
  private final CsvBlockReader blocks;
  private final Options options;
  private final AmbiguityCheck ambiguity = new AmbiguityCheck();
  private final Optional<String> plane;
  private long nextChunkNumber;

  CsvChunkReader(DropFile file, TextInput text, Options options) throws IOException {
    this.text = text;
    this.blocks =
        new CsvBlockReader(file.toString(), text.utf8(), options.columns(), options.rules());
    this.options = options;
    plane =
        ProjectionFile.beside(file.path())
            .flatMap(declared -> declared.requireAgreement(blocks.header(), options.rules()));
  }

  @Override
  public ColumnHeader header() {
    return blocks.header();
  }

  @Override
  public synchronized Optional<RawChunk> next(byte[] buffer) throws IOException {
    return blocks
        .next(buffer)
        .map(block -> new RawChunk(nextChunkNumber++, text.takeBytesRead(), () -> parse(block)));
  }

  @Override
  public void close() {
    blocks.close();
  }

  private ParsedRows parse(CsvBlock block) {
    Optional<BadInputException> unwritten = block.unwrittenPart(header().source());
    if (unwritten.isPresent()) {
      throw unwritten.get();
    }
    ParsedRows rows =
        options.keepText()
            ? CsvRowParser.parseWithText(header(), block, options.rules(), ambiguity)
            : CsvRowParser.parse(header(), block, options.rules(), ambiguity);
    Optional<BadInputException> fault = ambiguity.fault(header().source());
    if (fault.isPresent()) {
      throw fault.get();
    }
    if (options.rules().current()) {
      SecondHeaderCheck.check(header(), rows.rejects(), options.keepText());
      TruncationCheck.requireWholeValue(header(), block, options.keepText());
    }
    plane.ifPresent(rows::declarePlane);
    rows.warnings().forEach(options.warnings());
    TruncationCheck.check(header(), block, rows.rejects(), options.warnings());
    return rows;
  }
}
