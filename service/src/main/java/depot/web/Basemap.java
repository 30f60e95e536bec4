package depot.web;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// An operator's street map, which the page draws under the plan.
///
/// @param location a tile URL with `{z}`, `{x}` and `{y}`, or the URL or path of a PMTiles archive
/// @param attribution plain text that credits the map's makers
public record Basemap(String location, String attribution) {
  /// The first group is the origin. It goes into a header, so its characters are few.
  private static final Pattern URL =
      Pattern.compile("(https?://(?:[A-Za-z0-9.-]+)(?::\\d+)?)/\\S+");

  private static final byte[] PMTILES_VERSION_3 = "PMTiles\3".getBytes(US_ASCII);

  /// @throws IllegalArgumentException if the location is none of the three kinds
  public static Basemap checked(String location, String attribution) throws IOException {
    var basemap = new Basemap(location, attribution);
    boolean usable =
        basemap.origin().isPresent()
            ? basemap.isTileUrl() || location.matches("[^?]*\\.pmtiles(\\?.*)?")
            : isArchive(Path.of(location));
    if (!usable) {
      throw new IllegalArgumentException(
          ("--basemap takes a URL such as https://tiles.example/{z}/{x}/{y}.png, a URL that ends in"
                  + " .pmtiles, or a PMTiles file of version 3; '%s' is none of those")
              .formatted(location));
    }
    return basemap;
  }

  /// The server from which browsers fetch it, unless it is a file.
  public Optional<String> origin() {
    Matcher url = URL.matcher(location);
    return url.matches() ? Optional.of(url.group(1)) : Optional.empty();
  }

  /// The archive that this node serves, unless it is a URL.
  public Optional<Path> file() {
    return origin().isPresent() ? Optional.empty() : Optional.of(Path.of(location));
  }

  boolean isTileUrl() {
    return location.contains("{z}") && location.contains("{x}") && location.contains("{y}");
  }

  private static boolean isArchive(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream bytes = Files.newInputStream(file)) {
      return Arrays.equals(bytes.readNBytes(PMTILES_VERSION_3.length), PMTILES_VERSION_3);
    }
  }
}
