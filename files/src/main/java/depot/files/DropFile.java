package depot.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.OutputFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipException;

/// One file of drops, in any format.
///
/// @param path as the user gave it; `-` is the standard input
/// @param content where its bytes are: the same, unless it is a pipe that was copied
public record DropFile(Path path, Path content) {
  private static final Path STANDARD_INPUT = Path.of("-");
  private static final int START_BYTES = 16 << 10;
  private static final String EXTENSION =
      "\\.(?i:(?:[ct]sv|geojson[ls]?)(?:\\.gz)?|(?:geo)?parquet)";
  private static final Pattern SUPPORTED_NAME = Pattern.compile("(.*)" + EXTENSION);
  private static final Pattern NUMBERED_NAME = Pattern.compile("(\\d{1,9})" + EXTENSION);
  private static final Pattern PADDED_PART = Pattern.compile("0\\d{7}" + EXTENSION);

  /// As Redshift names them, and Athena with gzip.
  private static final Pattern TEXT_PART = Pattern.compile("[^.]*_part_\\d+|[^.]+\\.gz");

  private static final Pattern ESCAPE = Pattern.compile("(?:%\\p{XDigit}{2})++");

  public static DropFile of(Path path) {
    return new DropFile(path, path);
  }

  /// 17 for `17.csv`, `17.csv.gz` and `17.parquet`, and for the parts in a directory of such a
  /// name, which is how Spark and Dask write a table.
  public OptionalInt partitionInName() {
    OptionalInt own = numberIn(path);
    return own.isPresent() && !isNumberedPart() ? own : numberOfTable();
  }

  /// Polars numbers the parts in each directory `NAME=value` from `00000000`, or from `0.parquet`.
  /// Beside other numbers, as in `day=2026-03-04/17.parquet`, that one is a partition's.
  private boolean isNumberedPart() {
    String name = String.valueOf(path.getFileName());
    Path directory = path.toAbsolutePath().normalize().getParent();
    if (directory == null || !String.valueOf(directory.getFileName()).contains("=")) {
      return false;
    } else if (!name.equals("0.parquet")) {
      return PADDED_PART.matcher(name).matches();
    }
    return Stream.of(Objects.requireNonNullElse(directory.toFile().list(), new String[0]))
        .noneMatch(other -> !other.equals(name) && NUMBERED_NAME.matcher(other).matches());
  }

  /// Whether it is named for one partition, and is part of a table that is named for another.
  boolean isNamedForTwoPartitions() {
    OptionalInt table = numberOfTable();
    return table.isPresent() && !table.equals(partitionInName());
  }

  private OptionalInt numberOfTable() {
    Path table = path.equals(STANDARD_INPUT) ? null : path.toAbsolutePath().normalize().getParent();
    while (table != null && numberIn(table).isEmpty()) {
      table = table.getParent();
    }
    return table == null ? OptionalInt.empty() : numberIn(table);
  }

  private static OptionalInt numberIn(Path path) {
    Matcher name = NUMBERED_NAME.matcher(String.valueOf(path.getFileName()));
    return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
  }

  /// 17 for a file below `column=17/`, where Hive, Spark and DuckDB put the rows with that value.
  public Optional<Integer> partitionInPath(String column) {
    return valueInPath(column).filter(value -> value.matches("\\d{1,6}")).map(Integer::valueOf);
  }

  /// The same for any value. It is empty text where the rows have none.
  Optional<String> valueInPath(String column) {
    return Optional.ofNullable(valuesInPath().get(column));
  }

  /// All such columns. Of two directories for one column, the inner counts.
  public Map<String, String> valuesInPath() {
    var values = new LinkedHashMap<String, String>();
    for (Path directory : path.resolveSibling("")) {
      String[] parts = directory.toString().split("=", 2);
      if (parts.length == 2) {
        values.put(
            parts[0],
            ESCAPE
                .matcher(parts[1].replace("__HIVE_DEFAULT_PARTITION__", ""))
                .replaceAll(escapes -> Matcher.quoteReplacement(decoded(escapes.group()))));
      }
    }
    return values;
  }

  /// They stay as they are unless they are UTF-8.
  private static String decoded(String escapes) {
    String text = URLDecoder.decode(escapes, UTF_8);
    return text.indexOf('\uFFFD') < 0 ? text : escapes;
  }

  /// Whether its name is that of GeoJSON.
  boolean isGeoJson() {
    return path.toString().matches("(?is).*\\.geojson[ls]?(\\.gz)?");
  }

  /// Whether it can be read only once.
  public boolean isPipe() {
    return content.equals(STANDARD_INPUT)
        || (Files.exists(content) && !Files.isRegularFile(content));
  }

  /// The same file, with its bytes kept in a new one.
  public DropFile copiedTo(Path copy) throws IOException {
    try (InputStream in = open();
        var out = new OutputFile(copy)) {
      in.transferTo(out);
    }
    return new DropFile(path, copy);
  }

  /// The name without its extension, if it is of a format that we read. Warehouses write parts with
  /// no extension, or only `.gz`.
  Optional<String> stem() {
    String name = String.valueOf(path.getFileName());
    Matcher supported = SUPPORTED_NAME.matcher(name);
    if (supported.matches()) {
      return Optional.of(supported.group(1));
    }
    boolean isPart =
        Files.isRegularFile(content)
            && (TEXT_PART.matcher(name).matches() || (!name.contains(".") && beginsAsParquet()));
    return isPart ? Optional.of(name.replaceFirst("\\.gz$", "")) : Optional.empty();
  }

  private boolean beginsAsParquet() {
    try (InputStream in = open()) {
      return new String(in.readNBytes(4), ISO_8859_1).equals("PAR1");
    } catch (IOException _) {
      // Its directory is then refused for it.
      return false;
    }
  }

  /// The first line of its [#start].
  public String firstLine() throws IOException {
    return start().lines().findFirst().orElse("");
  }

  /// How it begins, unpacked if it is gzipped, as Latin-1. Empty if it cannot be read, or only
  /// once.
  public String start() throws IOException {
    if (!Files.isRegularFile(content) || !Files.isReadable(content)) {
      return "";
    }
    byte[] start;
    try (InputStream in = open()) {
      start = in.readNBytes(START_BYTES);
    }
    if (StrictGzipInputStream.isGzip(start)) {
      try (InputStream packed = open();
          InputStream in = StrictGzipInputStream.of(packed)) {
        start = in.readNBytes(START_BYTES);
      } catch (ZipException | EOFException _) {
        // Reading its rows will say what is wrong with it.
        return "";
      }
    }
    return new String(start, ISO_8859_1);
  }

  InputStream open() throws IOException {
    return content.equals(STANDARD_INPUT) ? System.in : Files.newInputStream(content);
  }

  /// 0 for a pipe.
  public long bytes() {
    return isPipe() ? 0 : content.toFile().length();
  }

  @Override
  public String toString() {
    return path.equals(STANDARD_INPUT) ? "stdin" : path.toString();
  }
}
