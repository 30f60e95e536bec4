package depot.files;

import static depot.formats.BadInputException.quote;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.DateFormat;
import depot.formats.DateSource;
import depot.formats.GeometryValue;
import depot.formats.ParsedRows;
import depot.formats.PositionResolver;
import depot.formats.RowText;
import depot.geometry.Days;
import depot.geometry.Weights;
import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Parquet and GeoParquet. Only the columns that matter are read, and Hardwood decodes them ahead
/// on threads of its own.
final class ParquetChunkReader implements ChunkReader {
  /// Batch ids depend on this.
  private static final int CHUNK_ROWS = 131_072;

  private static final int DECODER_THREADS = 2;

  private static final int SECONDS_PER_DAY = 86_400;

  /// Spark's timestamps: the nanoseconds of the day, and then the Julian day.
  private static final int INT96_BYTES = 12;

  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  /// Hardwood logs to stderr which decoders it chose. A logger keeps its level only while it is
  /// held.
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.OFF);
  }

  private final DropFile file;
  private final Options options;
  private final HardwoodContext decoders;
  private final ParquetFileReader reader;
  private final ParquetProjection schema;
  private final Optional<PandasRangeIndex> index;
  private final List<String> textNames;
  private final Set<String> coordinateNames;
  private final String referenceSystem;
  private final long totalRows;
  private final ZoneId zoneOfDays;
  private final IdentityHashMap<ParquetField, TimestampZone> zonesOfTexts = new IdentityHashMap<>();
  private @Nullable RowReader rows;
  private long rowsRead;
  private boolean finished;

  private ParquetChunkReader(
      DropFile file, Options options, HardwoodContext decoders, ParquetFileReader reader) {
    this.file = file;
    this.options = options;
    this.decoders = decoders;
    this.reader = reader;
    this.schema =
        ParquetProjection.of(
            file.toString(), reader, options.columns(), options.rules(), options.keepText());
    this.index =
        options.keepText()
            ? PandasRangeIndex.of(reader)
                .filter(it ->
                    schema.textFields().stream()
                        .map(ParquetField::name)
                        .noneMatch(it.name()::equalsIgnoreCase))
            : Optional.empty();
    this.textNames =
        RowText.distinctNames(
            Stream.concat(
                    schema.textFields().stream().map(ParquetField::name),
                    index.map(PandasRangeIndex::name).stream())
                .toList());
    this.coordinateNames = schema.header().coordinateNames();
    this.referenceSystem = schema.geometry().map(GeoParquet::system).orElse("");
    this.totalRows = reader.getFileMetaData().numRows();
    this.zoneOfDays = zoneOfDays();
    schema
        .textFields()
        .forEach(field -> zonesOfTexts.put(field, TimestampZone.of(reader, field.column())));
  }

  static ParquetChunkReader open(DropFile file, Options options) {
    if (file.isPipe()) {
      throw new BadInputException(
          file.toString(), "Parquet is read from its end, so it cannot come through a pipe");
    }
    HardwoodContext decoders = HardwoodContext.create(DECODER_THREADS);
    try {
      InputFile input = InputFile.of(file.content());
      input.open();
      ParquetPageCheck.checkFooter(input);
      var chunks =
          new ParquetChunkReader(file, options, decoders, ParquetFileReader.open(input, decoders));
      for (var group : chunks.reader.getFileMetaData().rowGroups()) {
        long pageBytes = 0;
        for (ColumnSchema column : chunks.schema.decodedColumns()) {
          ColumnChunk chunk = group.columns().get(column.columnIndex());
          ParquetPageCheck.loadCodec(chunk.metaData().codec());
          pageBytes =
              ParquetPageCheck.check(
                  file.toString(), input, column, chunk, group.numRows(), pageBytes);
        }
      }
      return chunks;
    } catch (ParquetPageCheck.CodecUnavailableException failure) {
      decoders.close();
      throw new UncheckedIOException(failure);
    } catch (IOException | RuntimeException | StackOverflowError | OutOfMemoryError failure) {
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
    long before = rowsRead;
    try {
      ParsedRows parsed = readChunk();
      long bytes = (long) ((double) file.bytes() * (rowsRead - before) / Math.max(1, totalRows));
      return Optional.of(new RawChunk(before / CHUNK_ROWS, bytes, () -> parsed));
    } catch (RuntimeException | InternalError | OutOfMemoryError failure) {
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

  private ParsedRows readChunk() {
    if (rows == null) {
      rows = reader.buildRowReader().projection(schema.projection()).build();
    }
    var parsed =
        new ParsedRows(
            header(),
            Math.clamp(totalRows - rowsRead, 1, CHUNK_ROWS),
            options.rules().keepRejects());
    var positions =
        new PositionResolver(
            header(),
            options.rules(),
            parsed,
            schema.geometry().map(GeoParquet::name).orElse("NAME"));
    var slots = new double[schema.fields().size()];
    for (int row = 0; row < CHUNK_ROWS && rows.hasNext(); row++) {
      rows.next();
      rowsRead++;
      add(rows, slots, parsed, positions);
    }
    if (rowsRead > totalRows || !rows.hasNext()) {
      close();
      if (rowsRead != totalRows) {
        throw new BadInputException(
            file.toString(),
            "it should have %s rows, but %s were read".formatted(totalRows, rowsRead));
      }
    }
    return parsed;
  }

  private void add(RowReader row, double[] slots, ParsedRows parsed, PositionResolver positions) {
    for (int slot = 0; slot < slots.length; slot++) {
      Object value = schema.fields().get(slot).valueIn(row);
      Optional<String> ambiguity =
          value instanceof String text ? header().ambiguityOfText(slot, text) : Optional.empty();
      if (ambiguity.isPresent()) {
        reject(row, ambiguity.get(), parsed);
        return;
      } else if (slot == header().dateSlot()) {
        slots[slot] = day(value);
      } else {
        slots[slot] = slot == header().weightSlot() ? weight(value) : ParquetField.number(value);
      }
    }
    if (schema.xyColumns().size() == 2) {
      requireAgreementWithXy(row, slots, positions);
    }
    if (schema.compared().isEmpty() && !Double.isNaN(slots[0] + slots[1])) {
      positions.resolve(systemOf(schema.fields().getFirst(), row), slots);
    }
    for (int slot = 0; slot < slots.length; slot++) {
      if (!header().allows(slot, slots[slot])) {
        Object value = schema.fields().get(slot).valueIn(row);
        String reason =
            value instanceof GeometryValue.NonPoint other
                ? other.complaint()
                : header().describeError(slot, slots[slot], String.valueOf(value));

        reject(row, reason, parsed);
        return;
      }
    }
    String error = header().errorIn(slots, options.rules());
    if (error != null) {
      reject(row, error, parsed);
      return;
    }
    if (schema.compared().size() == 2) {
      requireAgreement(row, slots, positions);
    }
    parsed.add(slots);
    if (options.keepText()) {
      var values = new @Nullable Object[textNames.size()];
      for (int column = 0; column < schema.textFields().size(); column++) {
        values[column] = value(schema.textFields().get(column), row);
      }
      index.ifPresent(it -> values[values.length - 1] = it.textAt(rowsRead - 1));
      parsed.addText(new RowText(textNames, new RowValues(values), coordinateNames));
    }
  }

  private ZoneId zoneOfDays() {
    if (header().dateSlot() < 0) {
      return ZoneOffset.UTC;
    }
    ParquetField dates = schema.fields().get(header().dateSlot());
    return TimestampZone.of(reader, dates.column())
        .forDays(header().dates().format().zone())
        .orElseThrow(() ->
            new BadInputException(
                file.toString(),
                "the column %s has instants with no zone, %s"
                    .formatted(quote(dates.name()), DateSource.NEEDS_ZONE)));
  }

  /// A timestamp keeps the offset of its zone, and so its day.
  private @Nullable Object value(ParquetField field, RowReader row) {
    Object value = field.valueIn(row);
    return value instanceof Instant time
            && zonesOfTexts.get(field) instanceof TimestampZone.Stated(ZoneId zone)
        ? DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atZone(zone))
        : value;
  }

  private int day(@Nullable Object value) {
    return switch (value) {
      case null -> Days.NONE;
      case LocalDate date -> DateFormat.checked(date.toEpochDay());
      case LocalDateTime time -> day(time.toLocalDate());
      case Instant time -> DateFormat.dayIn(zoneOfDays, time);
      case byte[] int96 when int96.length == INT96_BYTES -> {
        ByteBuffer bytes = ByteBuffer.wrap(int96).order(LITTLE_ENDIAN);
        yield day(
            Instant.ofEpochSecond(
                (bytes.getInt(Long.BYTES) - JULIAN_DAY_OF_1970) * SECONDS_PER_DAY,
                bytes.getLong(0)));
      }
      case Double number when Double.isFinite(number) ->
          day(BigDecimal.valueOf(number).toPlainString());
      default -> header().parseDay(value.toString(), rowsRead);
    };
  }

  private static double weight(@Nullable Object value) {
    return switch (value) {
      case null -> ColumnHeader.NO_WEIGHT;
      case String text when text.isBlank() -> ColumnHeader.NO_WEIGHT;
      case Float single -> Weights.ofFloat(single);
      default -> ParquetField.number(value);
    };
  }

  private void reject(RowReader row, String reason, ParsedRows parsed) {
    parsed.reject(
        rowsRead,
        reason,
        schema.fields().stream()
            .map(field -> field.name() + "=" + field.valueIn(row))
            .collect(Collectors.joining(" ")));
  }

  private void requireAgreement(RowReader row, double[] slots, PositionResolver positions) {
    var point =
        new GeometryValue.Point(
            ParquetField.number(schema.compared().getFirst().valueIn(row)),
            ParquetField.number(schema.compared().getLast().valueIn(row)),
            Double.NaN,
            systemOf(schema.compared().getFirst(), row));
    Optional<BadInputException> conflict = positions.disagreement(rowsRead, slots, point);
    if (conflict.isPresent()) {
      throw conflict.get();
    }
  }

  /// Before any conversion, since columns that were made from the geometry are in its system.
  private void requireAgreementWithXy(RowReader row, double[] slots, PositionResolver positions) {
    Optional<BadInputException> conflict =
        positions.disagreementOfXy(
            rowsRead,
            ParquetField.number(schema.xyColumns().getFirst().valueIn(row)),
            ParquetField.number(schema.xyColumns().getLast().valueIn(row)),
            new GeometryValue.Point(slots[1], slots[0], Double.NaN, ""));
    if (conflict.isPresent()) {
      throw conflict.get();
    }
  }

  /// PostGIS's WKB names its own, which a tool that copies the bytes may not know of.
  private String systemOf(ParquetField field, RowReader row) {
    return field.geometryIn(row) instanceof GeometryValue.Point point && !point.system().isEmpty()
        ? point.system()
        : referenceSystem;
  }

  /// Hardwood may throw any kind of exception for a damaged file.
  private static BadInputException unreadable(DropFile file, Throwable failure) {
    if (failure instanceof BadInputException explained) {
      return explained;
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof OutOfMemoryError) {
        return new BadInputException(
            file.toString(),
            "memory ran out while it was decoded; allow more with DEPOT_JAVA_OPTIONS=-Xmx<size>, or if its pages are large, write smaller row groups");
      }
    }
    String detail =
        Objects.requireNonNullElse(failure.getMessage(), failure.getClass().getSimpleName());
    return new BadInputException(
        file.toString(),
        "it is damaged, cut off or not Parquet: "
            + quote(detail.replace("[" + file.content().getFileName() + "] ", "")));
  }
}
