package depot.server.api;

import depot.query.DensityQuery;
import depot.query.DropSource;
import depot.search.Deadline;
import depot.server.http.HttpReply;
import depot.server.http.Router;
import depot.web.MapPage;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The map page, and the density of drops that it draws.
public final class MapRoutes {
  private static final double TIMEOUT_SECONDS = 15;
  private static final double DENSITY_CACHE_SECONDS = 10;

  /// The page may run only its own scripts, and connect only to this node.
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'unsafe-inline' blob:; worker-src blob:; style-src 'unsafe-inline';"
          + " img-src data: blob:; connect-src 'self' blob:; frame-ancestors 'none'";

  private record CachedDensity(HttpReply reply, Deadline life) {}

  /// Built once, on first use, since this route needs no token.
  private static final class Page {
    static final byte[] PLAIN = MapPage.served();
  }

  private final Supplier<DropSource> drops;
  private final LongSupplier nanoClock;
  private final ReentrantLock queryLock = new ReentrantLock();
  private @Nullable CachedDensity picture;

  public MapRoutes(Supplier<DropSource> drops, LongSupplier nanoClock) {
    this.drops = drops;
    this.nanoClock = nanoClock;
  }

  /// Added separately, since it needs no cluster and no token: a node that is starting serves it
  /// too.
  public static void addPageTo(Router router) {
    router.get(
        "/",
        _ ->
            HttpReply.of(200, "text/html; charset=utf-8", Page.PLAIN)
                .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY));
  }

  public void addTo(Router router) {
    router.get("/v1/density", _ -> density());
  }

  /// The result is cached, so a node queries the cluster at a bounded rate however many readers
  /// there are.
  private HttpReply density() {
    queryLock.lock();
    try {
      if (picture == null || picture.life().passed()) {
        var density = DensityQuery.forMap(drops.get(), Deadline.after(TIMEOUT_SECONDS, nanoClock));
        double life = density.coverage().drops() == 0 ? 0 : DENSITY_CACHE_SECONDS;
        picture =
            new CachedDensity(
                HttpReply.json(200, MapPage.toJson(density)), Deadline.after(life, nanoClock));
      }
      return picture.reply();
    } finally {
      queryLock.unlock();
    }
  }
}
