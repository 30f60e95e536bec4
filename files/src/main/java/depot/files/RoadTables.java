package depot.files;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import depot.RoadMaps;
import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.CsvRowParser;
import depot.formats.TruncationCheck;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// Reads a user's own roads from two CSV files: `id,lat,lon[,stop]` and `from,to,seconds[,oneway]`.
///
/// The text is kept as bytes, one to a character, so that ids differ in any encoding if their bytes
/// do.
public final class RoadTables {
  private static final int PEEKED_BYTES = 4 << 10;
  private static final int ROWS_PER_REPORT = 1 << 16;

  private static final int COMPARED_ROWS = 1_000;
  private static final String MINUS_SIGN = new String("\u2212".getBytes(UTF_8), ISO_8859_1);

  private final Map<String, Integer> numbers = new HashMap<>();
  private final Map<String, NumberColumn> numberColumns = new HashMap<>();
  private final LongConsumer progress;

  private RoadTables(LongConsumer progress) {
    this.progress = progress;
  }

  /// @param oneWay whether each row of `arcs` is one direction, whatever the table suggests
  /// @param progress gets numbers of rows as they are read
  /// @throws BadInputException naming the file and the line
  public static void read(
      Path vertices, Path arcs, boolean oneWay, RoadMaps.Builder map, LongConsumer progress) {
    ProjectionFile.beside(vertices).ifPresent(ProjectionFile::requireLonLat);
    new RoadTables(progress).read(vertices, arcs, oneWay, map);
  }

  private void read(Path vertices, Path arcs, boolean oneWay, RoadMaps.Builder map) {
    var directions = new ArcDirections();
    readRows(
        vertices,
        List.of("id", "lat", "lon"),
        row -> {
          int vertex = map.addVertex(row.number("lat"), row.number("lon"), row.isStop());
          if (numbers.put(row.text("id"), vertex) != null) {
            throw row.fault("id", "is that of an earlier vertex");
          }
        });
    readRows(
        arcs,
        List.of("from", "to", "seconds"),
        row -> {
          double seconds = row.number("seconds");
          if (seconds < 0) {
            throw row.fault("seconds", "is negative");
          }
          int from = row.vertex("from", numbers);
          int to = row.vertex("to", numbers);
          long millis = Math.round(1000 * seconds);
          map.addArc(from, to, millis);
          if (!oneWay) {
            directions.add(from, to, millis, row.field(ArcDirections.COLUMN), row.line());
          }
        });
    column("seconds").requireUnambiguous(arcs.toString(), List.of(column("lat"), column("lon")));
    directions.addWaysBack(arcs.toString(), map);
  }

  private NumberColumn column(String name) {
    return numberColumns.computeIfAbsent(name, NumberColumn::new);
  }

  private void readRows(Path path, List<String> required, Consumer<Row> sink) {
    String source = path.toString();
    try (var file = new BufferedInputStream(DropFile.of(path).open())) {
      byte[] start = peek(file);
      ForeignFormat.refusal(source, start)
          .ifPresent(refusal -> {
            throw refusal;
          });
      var text = new TextInput(file, StrictGzipInputStream.isGzip(start));
      if (parse(source, new BufferedInputStream(text.utf8()), required, sink) == 0) {
        throw new BadInputException(
            source, "it needs the header %s, and some rows".formatted(String.join(",", required)));
      }
    } catch (IOException e) {
      throw BadInputException.unreadable(source, e);
    } catch (UncheckedIOException e) {
      throw BadInputException.unreadable(source, Objects.requireNonNull(e.getCause()));
    } catch (CsvParseException e) {
      throw new BadInputException(
          source, "it is not CSV, or a quote is never closed: " + e.getMessage());
    }
  }

  /// Returns the number of rows.
  private long parse(String source, InputStream text, List<String> required, Consumer<Row> sink)
      throws IOException {
    String start = new String(peek(text), UTF_8);
    text.skipNBytes(start.startsWith("\uFEFF") ? 3 : 0);
    List<String> lines = start.replace("\uFEFF", "").lines().toList();
    int titleLines = titleLines(source, lines, required);
    String header =
        lines.stream().skip(titleLines).filter(line -> !line.isBlank()).findFirst().orElse("");
    char separator =
        Stream.of(',', ';', '\t', '|')
            .max(Comparator.comparingLong(mark -> header.chars().filter(it -> it == mark).count()))
            .orElseThrow();
    List<String> names = List.of();
    var latest = new ArrayDeque<Row>();
    long rows = 0;
    skipLines(text, titleLines);
    var ending = new EndingInputStream(text);
    boolean endsWithRow = false;
    for (CsvRecord record :
        CsvReader.builder()
            .fieldSeparator(separator)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .ofCsvRecord(ending, ISO_8859_1)) {
      List<String> fields = record.getFields();
      long line = titleLines + record.getStartingLineNumber();
      endsWithRow = false;
      try {
        if (fields.stream().allMatch(String::isBlank)) {
          continue;
        } else if (names.isEmpty()) {
          names = names(fields, required);
          continue;
        }
        var row = new Row(names, fields, separator, line, this);
        row.requireNothingSwallowed(required.size());
        sink.accept(row);
        endsWithRow = true;
        latest.add(row);
        if (latest.size() > COMPARED_ROWS) {
          latest.remove();
        }
      } catch (IllegalArgumentException e) {
        throw new BadInputException(
            source, line, String.valueOf(e.getMessage()), BadInputException.Fault.OTHER);
      }
      if (++rows % ROWS_PER_REPORT == 0) {
        progress.accept(ROWS_PER_REPORT);
      }
    }
    if (endsWithRow && ending.endsInValue() && mayBeCut(List.copyOf(latest), required)) {
      Row last = latest.getLast();
      throw TruncationCheck.cutOff(source, last.line(), String.join("" + separator, last.fields()));
    }
    return rows;
  }

  /// A title may have quotes that are never closed, so the parser must not see it.
  private static void skipLines(InputStream text, int lines) throws IOException {
    Matcher lineBreak = Pattern.compile("\r\n?|\n").matcher(new String(peek(text), ISO_8859_1));
    text.skipNBytes(lineBreak.results().limit(lines).mapToInt(MatchResult::end).max().orElse(0));
  }

  /// Whether the last field of the last of some rows is read, and may have been longer.
  private boolean mayBeCut(List<Row> rows, List<String> required) {
    String name = rows.getLast().names().getLast();
    List<String> column = rows.stream().map(row -> row.fields().getLast().strip()).toList();
    String last = column.getLast();
    return required.contains(name)
        && switch (name) {
          case "from", "to" ->
              numbers.keySet().stream().anyMatch(id -> id.startsWith(last) && !id.equals(last));
          case "lat", "lon", "seconds" ->
              TruncationCheck.mayBeCut(
                  last, column.subList(0, column.size() - 1), !name.equals("seconds"));
          default -> false;
        };
  }

  /// How many lines stand above the header, such as a title or Excel's `sep=;`.
  private static int titleLines(String source, List<String> lines, List<String> required) {
    boolean hasRowAbove = false;
    for (int line = 0; line < lines.size(); line++) {
      List<String> fields = List.of(lines.get(line).replace("\"", "").split("[,;\t|]", -1));
      if (fields.stream().map(ColumnHeader::canonicalName).toList().containsAll(required)) {
        if (hasRowAbove) {
          throw new BadInputException(
              source,
              line + 1L,
              "a line above this header reads as a row; put the header first",
              BadInputException.Fault.OTHER);
        }
        return line;
      }
      hasRowAbove |= readsAsRow(fields, required.size());
    }
    return 0;
  }

  private static boolean readsAsRow(List<String> fields, int minFields) {
    return fields.stream().filter(field -> !field.isBlank()).count() >= minFields
        && fields.stream()
            .anyMatch(field -> Double.isFinite(decimal(field.strip().replace(',', '.'))));
  }

  private static double decimal(String text) {
    char[] plain = text.replace(MINUS_SIGN, "-").toCharArray();
    return CsvRowParser.parseDecimal(plain, 0, plain.length);
  }

  private static List<String> names(List<String> header, List<String> required) {
    List<String> names = header.stream().map(ColumnHeader::canonicalName).toList();
    for (String name : required) {
      if (!names.contains(name) || names.indexOf(name) != names.lastIndexOf(name)) {
        throw new IllegalArgumentException(
            "the header needs one column '%s', as in %s"
                .formatted(name, String.join(",", required)));
      }
    }
    return names;
  }

  private static byte[] peek(InputStream in) throws IOException {
    in.mark(PEEKED_BYTES);
    byte[] start = in.readNBytes(PEEKED_BYTES);
    in.reset();
    return start;
  }

  /// Remembers how a stream ends, for a reader that takes it in blocks.
  private static final class EndingInputStream extends FilterInputStream {
    private byte last = '\n';

    EndingInputStream(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = super.read(into, offset, length);
      last = count > 0 ? into[offset + count - 1] : last;
      return count;
    }

    boolean endsInValue() {
      return last != '\n' && last != '\r' && last != '"';
    }
  }

  private record Row(
      List<String> names, List<String> fields, char separator, long line, RoadTables tables) {
    Row {
      if (fields.size() != names.size()) {
        throw new IllegalArgumentException(
            "the row has %s fields, and the header %s".formatted(fields.size(), names.size()));
      }
    }

    /// Zeros take the place of rows that were never written. A stray quote, closed by another
    /// further down, makes one field of all the rows between.
    void requireNothingSwallowed(int minFields) {
      for (String field : fields) {
        if (field.indexOf(0) >= 0) {
          throw new IllegalArgumentException(
              "it has zero bytes where rows may have been lost; export it again");
        } else if ((field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)
            && field
                .lines()
                .anyMatch(line ->
                    readsAsRow(
                        List.of(line.split(Pattern.quote("" + separator), -1)), minFields))) {
          throw new IllegalArgumentException(
              "a quoted field runs on over other rows; remove the stray quote, or put the field on one line");
        }
      }
    }

    Optional<String> field(String name) {
      return names.contains(name) ? Optional.of(fields.get(names.indexOf(name))) : Optional.empty();
    }

    String text(String name) {
      String text = fields.get(names.indexOf(name)).strip();
      if (text.isEmpty()) {
        throw new IllegalArgumentException("the column '%s' is empty".formatted(name));
      }
      return text;
    }

    double number(String name) {
      double value = decimal(separator != ',' ? text(name).replace(',', '.') : text(name));
      if (!Double.isFinite(value)) {
        throw fault(name, "is not a number");
      }
      if (!tables.column(name).add(text(name), separator, line)) {
        throw fault(
            name,
            "has another decimal mark than an earlier row. Save numbers without thousands separators");
      }
      return value;
    }

    boolean isStop() {
      return switch (names.contains("stop") ? text("stop").toLowerCase(Locale.ROOT) : "1") {
        case "1", "1.0", "true", "yes" -> true;
        case "0", "0.0", "false", "no" -> false;
        default -> throw fault("stop", "is none of 1, 0, true, false, yes and no");
      };
    }

    int vertex(String name, Map<String, Integer> numbers) {
      Integer vertex = numbers.get(text(name));
      if (vertex == null) {
        throw fault(name, "is not the id of any vertex");
      }
      return vertex;
    }

    IllegalArgumentException fault(String name, String problem) {
      String text = new String(text(name).getBytes(ISO_8859_1), UTF_8);
      return new IllegalArgumentException("%s %s %s".formatted(name, quote(text), problem));
    }
  }
}
