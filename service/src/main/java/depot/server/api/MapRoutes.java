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
  private static final double DENSITY_LIFE_SECONDS = 10;

  /// The page runs its own scripts, and talks to this node alone.
  private static final String POLICY =
      "default-src 'none'; script-src 'unsafe-inline' blob:; worker-src blob:; style-src 'unsafe-inline';"
          + " img-src data: blob:; connect-src 'self' blob:; frame-ancestors 'none'";

  private record Picture(HttpReply reply, Deadline life) {}

  /// Made once, when first asked for, since anyone may ask.
  private static final class Page {
    static final byte[] PLAIN = MapPage.served();
  }

  private final Supplier<DropSource> drops;
  private final LongSupplier nanoClock;
  private final ReentrantLock surveying = new ReentrantLock();
  private @Nullable Picture picture;

  public MapRoutes(Supplier<DropSource> drops, LongSupplier nanoClock) {
    this.drops = drops;
    this.nanoClock = nanoClock;
  }

  /// Apart, since it needs no cluster and no token: a node that is starting serves it too.
  public static void addPageTo(Router router) {
    router.get(
        "/",
        _ ->
            HttpReply.of(200, "text/html; charset=utf-8", Page.PLAIN)
                .withHeader("Content-Security-Policy", POLICY));
  }

  public void addTo(Router router) {
    router.get("/v1/density", _ -> density());
  }

  /// However many readers there are, a node surveys the cluster once in a while.
  private HttpReply density() {
    surveying.lock();
    try {
      if (picture == null || picture.life().passed()) {
        var density = DensityQuery.picture(drops.get(), Deadline.after(TIMEOUT_SECONDS, nanoClock));
        double life = density.coverage().drops() == 0 ? 0 : DENSITY_LIFE_SECONDS;
        picture =
            new Picture(
                HttpReply.json(200, MapPage.toJson(density)), Deadline.after(life, nanoClock));
      }
      return picture.reply();
    } finally {
      surveying.unlock();
    }
  }
}
