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
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/// Reads a user's own roads from two CSV files: `id,lat,lon[,stop]` and `from,to,seconds`.
///
/// The text is kept as bytes, one to a character, so that ids differ in any encoding if their bytes
/// do.
public final class RoadTables {
  private static final int PEEKED_BYTES = 4 << 10;
  private static final int ROWS_PER_REPORT = 1 << 16;

  private RoadTables() {}

  /// @param progress gets numbers of rows as they are read
  /// @throws BadInputException naming the file and the line
  public static void read(Path vertices, Path arcs, RoadMaps.Builder map, LongConsumer progress) {
    var numbers = new HashMap<String, Integer>();
    readRows(
        vertices,
        List.of("id", "lat", "lon"),
        progress,
        row -> {
          int vertex = map.addVertex(row.number("lat"), row.number("lon"), row.isStop());
          if (numbers.put(row.text("id"), vertex) != null) {
            throw row.fault("id", "is that of an earlier vertex");
          }
        });
    readRows(
        arcs,
        List.of("from", "to", "seconds"),
        progress,
        row -> {
          double seconds = row.number("seconds");
          if (seconds < 0) {
            throw row.fault("seconds", "is negative");
          }
          map.addArc(
              row.vertex("from", numbers), row.vertex("to", numbers), Math.round(1000 * seconds));
        });
  }

  private static void readRows(
      Path path, List<String> required, LongConsumer progress, Consumer<Row> sink) {
    String source = path.toString();
    try (var file = new BufferedInputStream(DropFile.of(path).open())) {
      byte[] start = peek(file);
      ForeignFormat.refusal(source, start)
          .ifPresent(refusal -> {
            throw refusal;
          });
      var text = new TextInput(file, StrictGzipInputStream.isGzip(start));
      if (parse(source, new BufferedInputStream(text.utf8()), required, progress, sink) == 0) {
        throw new BadInputException(
            source, "it needs the header %s, and some rows".formatted(String.join(",", required)));
      }
    } catch (IOException e) {
      throw BadInputException.unreadable(source, e);
    } catch (UncheckedIOException e) {
      throw BadInputException.unreadable(source, Objects.requireNonNull(e.getCause()));
    } catch (CsvParseException e) {
      throw new BadInputException(source, "it is not CSV: " + e.getMessage());
    }
  }

  /// Returns the number of rows.
  private static long parse(
      String source,
      InputStream text,
      List<String> required,
      LongConsumer progress,
      Consumer<Row> sink)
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
    var decimalMarks = new HashMap<String, Character>();
    long rows = 0;
    for (CsvRecord record :
        CsvReader.builder()
            .fieldSeparator(separator)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(text, ISO_8859_1)) {
      List<String> fields = record.getFields();
      try {
        if (record.getStartingLineNumber() <= titleLines
            || fields.stream().allMatch(String::isBlank)) {
          continue;
        } else if (names.isEmpty()) {
          names = names(fields, required);
          continue;
        }
        sink.accept(new Row(names, fields, separator != ',', decimalMarks));
      } catch (IllegalArgumentException e) {
        throw new BadInputException(
            source,
            record.getStartingLineNumber(),
            String.valueOf(e.getMessage()),
            BadInputException.Fault.OTHER);
      }
      if (++rows % ROWS_PER_REPORT == 0) {
        progress.accept(ROWS_PER_REPORT);
      }
    }
    return rows;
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
      hasRowAbove |=
          fields.stream().filter(field -> !field.isBlank()).count() >= required.size()
              && fields.stream().anyMatch(field -> Double.isFinite(decimal(field.strip())));
    }
    return 0;
  }

  private static double decimal(String text) {
    return CsvRowParser.parseDecimal(text.toCharArray(), 0, text.length());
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

  /// @param decimalMarks by column, that of the rows so far
  private record Row(
      List<String> names,
      List<String> fields,
      boolean allowsDecimalComma,
      Map<String, Character> decimalMarks) {
    Row {
      if (fields.size() != names.size()) {
        throw new IllegalArgumentException(
            "the row has %s fields, and the header %s".formatted(fields.size(), names.size()));
      }
    }

    String text(String name) {
      String text = fields.get(names.indexOf(name)).strip();
      if (text.isEmpty()) {
        throw new IllegalArgumentException("the column '%s' is empty".formatted(name));
      }
      return text;
    }

    double number(String name) {
      double value = decimal(allowsDecimalComma ? text(name).replace(',', '.') : text(name));
      if (!Double.isFinite(value)) {
        throw fault(name, "is not a number");
      }
      char mark = text(name).contains(",") ? ',' : '.';
      if (text(name).indexOf(mark) >= 0 && decimalMarks.computeIfAbsent(name, _ -> mark) != mark) {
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
