package depot.formats;

import static depot.formats.BadInputException.quote;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Parquet and GeoParquet. Only the columns that matter are read, and Hardwood decodes them ahead
/// on threads of its own.
final class ParquetChunkReader implements ChunkReader {
  /// Batch ids depend on this.
  private static final int PIECE_ROWS = 131_072;

  private static final int DECODERS = 2;

  /// Hardwood tells stderr which decoders it chose. A logger keeps its level only while it is held.
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.OFF);
  }

  private final DropFile file;
  private final Options manner;
  private final HardwoodContext decoders;
  private final ParquetFileReader reader;
  private final ParquetProjection schema;
  private final long totalRows;
  private @Nullable RowReader rows;
  private long rowsTaken;
  private boolean finished;

  private ParquetChunkReader(
      DropFile file, Options manner, HardwoodContext decoders, ParquetFileReader reader) {
    this.file = file;
    this.manner = manner;
    this.decoders = decoders;
    this.reader = reader;
    this.schema = ParquetProjection.of(file.toString(), reader, manner.columns());
    this.totalRows = reader.getFileMetaData().numRows();
  }

  static ParquetChunkReader open(DropFile file, Options manner) {
    if (file.isPipe()) {
      throw new BadInputException(
          file.toString(), "Parquet is read from its end, so it cannot come through a pipe");
    }
    HardwoodContext decoders = HardwoodContext.create(DECODERS);
    try {
      InputFile input = InputFile.of(file.content());
      input.open();
      ParquetPageCheck.checkFooter(input);
      var feed =
          new ParquetChunkReader(file, manner, decoders, ParquetFileReader.open(input, decoders));
      for (var group : feed.reader.getFileMetaData().rowGroups()) {
        for (ParquetField cell : feed.schema.cells()) {
          ParquetPageCheck.check(
              input, group.columns().get(cell.column().columnIndex()), group.numRows());
        }
      }
      return feed;
    } catch (IOException | RuntimeException | StackOverflowError failure) {
      decoders.close();
      throw unreadable(file, failure);
    }
  }

  @Override
  public ColumnHeader header() {
    return schema.header();
  }

  @Override
  public synchronized Optional<RawChunk> next(byte[] unused) {
    if (finished) {
      return Optional.empty();
    }
    long before = rowsTaken;
    try {
      ParsedRows table = take();
      long bytes = (long) ((double) file.bytes() * (rowsTaken - before) / Math.max(1, totalRows));
      return Optional.of(new RawChunk(before / PIECE_ROWS, bytes, () -> table));
    } catch (RuntimeException | InternalError failure) {
      close();
      throw unreadable(file, failure);
    }
  }

  @Override
  public synchronized void close() {
    if (finished) {
      return;
    }
    finished = true;
    try (decoders;
        reader) {
      if (rows != null) {
        rows.close();
      }
    } catch (IOException e) {
      throw BadInputException.unreadable(file.toString(), e);
    }
  }

  private ParsedRows take() {
    if (rows == null) {
      rows =
          reader.buildRowReader().projection(ColumnProjection.columns(schema.projection())).build();
    }
    var table =
        new ParsedRows(
            header(), Math.clamp(totalRows - rowsTaken, 1, PIECE_ROWS), manner.setsAside());
    var slots = new double[schema.cells().size()];
    for (int row = 0; row < PIECE_ROWS && rows.hasNext(); row++) {
      rows.next();
      rowsTaken++;
      add(rows, slots, table);
    }
    if (rowsTaken > totalRows || !rows.hasNext()) {
      close();
      if (rowsTaken != totalRows) {
        throw new BadInputException(
            file.toString(),
            "it should have %s rows, but %s were read".formatted(totalRows, rowsTaken));
      }
    }
    return table;
  }

  private void add(RowReader row, double[] slots, ParsedRows table) {
    for (int slot = 0; slot < slots.length; slot++) {
      Object value = schema.cells().get(slot).in(row);
      slots[slot] = ParquetField.number(value);
      if (!header().allows(slot, slots[slot])) {
        String reason =
            value instanceof Wkb.Other(String kind)
                ? "the geometry is %s, not a point".formatted(kind)
                : header().objection(slot, slots[slot], String.valueOf(value));
        table.reject(
            rowsTaken,
            reason,
            schema.cells().stream()
                .map(cell -> cell.name() + "=" + cell.in(row))
                .collect(Collectors.joining(" ")));
        return;
      }
    }
    table.add(slots);
  }

  /// Hardwood meets a damaged file with whatever exception comes first.
  private static BadInputException unreadable(DropFile file, Throwable failure) {
    if (failure instanceof BadInputException explained) {
      return explained;
    }
    String detail =
        Objects.requireNonNullElse(failure.getMessage(), failure.getClass().getSimpleName());
    return new BadInputException(
        file.toString(),
        "it is damaged, cut off or not Parquet: "
            + quote(detail.replace("[" + file.content().getFileName() + "] ", "")));
  }
}
