package depot.server.api;

import depot.formats.RequestIntegrity;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.web.Basemap;
import depot.web.MapPage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The map page and its basemap. They need no cluster, so a node that is starting serves them too.
public final class MapRoutes {
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})");
  private static final int MAX_RANGE_BYTES = 4 << 20;

  private final Optional<Basemap> basemap;
  private @Nullable HttpReply page;

  public MapRoutes(Optional<Basemap> basemap) {
    this.basemap = basemap;
  }

  public void addTo(Router router) {
    router.get("/", _ -> page()).get("/v1/basemap.pmtiles", this::archiveRange);
  }

  /// Built and hashed once, on first use, since this route needs no token.
  private synchronized HttpReply page() {
    if (page == null) {
      byte[] html = MapPage.served(basemap);
      page =
          HttpReply.of(200, "text/html; charset=utf-8", html)
              .withHeader(RequestIntegrity.DIGEST_HEADER, RequestIntegrity.digest(html))
              .withHeader("Content-Security-Policy", securityPolicy());
    }
    return page;
  }

  /// The page may run only its own scripts, and connect only to this node and the basemap's server.
  private String securityPolicy() {
    return ("default-src 'none'; script-src 'unsafe-inline' blob:; worker-src blob:;"
            + " style-src 'unsafe-inline'; img-src data: blob:%1$s; connect-src 'self' blob:%1$s;"
            + " frame-ancestors 'none'")
        .formatted(basemap.flatMap(Basemap::origin).map(it -> " " + it).orElse(""));
  }

  /// An archive may be far larger than the heap, and its readers only ever ask for ranges.
  private HttpReply archiveRange(HttpCall call) throws IOException {
    Path file =
        basemap
            .flatMap(Basemap::file)
            .orElseThrow(() -> new ProblemException(404, "this node was given no --basemap file"));
    Matcher range = RANGE.matcher(call.header("Range").orElse(""));
    long size = Files.size(file);
    long first = range.matches() ? Long.parseLong(range.group(1)) : size;
    long last = range.matches() ? Math.min(size - 1, Long.parseLong(range.group(2))) : 0;
    if (first > last || last - first >= MAX_RANGE_BYTES) {
      throw new ProblemException(
          416,
          "ask for at most %s of the file's %s bytes, with 'Range: bytes=FIRST-LAST'"
              .formatted(MAX_RANGE_BYTES, size));
    }
    try (InputStream bytes = Files.newInputStream(file)) {
      bytes.skipNBytes(first);
      return HttpReply.of(
              206, "application/vnd.pmtiles", bytes.readNBytes((int) (last - first + 1)))
          .withHeader("Content-Range", "bytes %s-%s/%s".formatted(first, last, size));
    }
  }
}
