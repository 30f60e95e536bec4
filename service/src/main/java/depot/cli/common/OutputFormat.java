package depot.cli.common;

import depot.formats.BadInputException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/// The format of a file that a command writes, which its extension states.
@SuppressWarnings("ImmutableEnumChecker") // The lists are immutable.
public enum OutputFormat {
  CSV(".csv", ".txt"),
  GZIPPED_CSV(".csv.gz"),
  ROAD_MAP(".roads", ".bin");

  /// The name of the standard output.
  public static final Path STANDARD_OUTPUT = Path.of("-");

  private static final int GZIP_BUFFER_BYTES = 1 << 16;

  private final List<String> extensions;

  OutputFormat(String... extensions) {
    this.extensions = List.of(extensions);
  }

  /// Of a file of rows.
  public static OutputFormat ofTable(String option, Path file) {
    return of(option, file, CSV, GZIPPED_CSV);
  }

  /// @param formats those that the command writes. A name with no extension gets the first
  /// @throws BadInputException if the name states another, or is that of the standard output
  public static OutputFormat of(String option, Path file, OutputFormat... formats) {
    String name = String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
    if (name.lastIndexOf('.') <= 0 && !file.equals(STANDARD_OUTPUT)) {
      return formats[0];
    }
    List<String> extensions =
        Stream.of(formats).map(format -> format.extensions.getFirst()).toList();
    return Stream.of(formats)
        .filter(format -> format.extensions.stream().anyMatch(name::endsWith))
        .findFirst()
        .orElseThrow(() ->
            new BadInputException(
                file.toString(),
                "%s is not written in that format; give it a name that ends in %s"
                    .formatted(option, String.join(" or ", extensions))));
  }

  /// Compresses what is written, if this format does.
  public OutputStream encoding(OutputStream file) throws IOException {
    return this == GZIPPED_CSV ? new GZIPOutputStream(file, GZIP_BUFFER_BYTES) : file;
  }
}
