package depot.server.api;

import depot.coreset.DensityGrid;
import depot.geometry.Space;
import depot.query.CoveredResult;
import depot.query.DensityQuery;
import depot.query.DensityWindow;
import depot.query.DropSource;
import depot.search.Deadline;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.web.MapPage;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The density of drops that the map draws. A node runs one such query at a time, however many
/// readers there are.
public final class DensityRoutes {
  private static final double TIMEOUT_SECONDS = 15;
  private static final double CACHE_SECONDS = 10;
  private static final int WINDOW_QUEUE_SECONDS = 2;
  private static final double MAX_COORDINATE = 1e100;

  /// About 100 m. A reader of the map may not export the drops, so a window must not locate one.
  private static final double FINEST_DEGREES = 0x1p-10;

  /// The same limit where lengths have no unit: so many times finer than the whole density.
  private static final int MAX_EUCLIDEAN_ZOOM = 64;

  private record CachedDensity(HttpReply reply, double side, Deadline life) {}

  private final Supplier<DropSource> drops;
  private final LongSupplier nanoClock;
  private final ReentrantLock queryLock = new ReentrantLock(true);
  private @Nullable CachedDensity whole;

  public DensityRoutes(Supplier<DropSource> drops, LongSupplier nanoClock) {
    this.drops = drops;
    this.nanoClock = nanoClock;
  }

  public void addTo(Router router) {
    router.get("/v1/density", this::density);
  }

  private HttpReply density(HttpCall call) throws InterruptedException {
    double[] box = call.query("box").map(DensityRoutes::box).orElse(null);
    if (box == null) {
      queryLock.lock();
    } else if (!queryLock.tryLock(WINDOW_QUEUE_SECONDS, TimeUnit.SECONDS)) {
      throw new ProblemException(429, "this node is drawing other readers' maps; ask again");
    }
    try {
      return box == null ? whole().reply() : window(box);
    } finally {
      queryLock.unlock();
    }
  }

  private CachedDensity whole() {
    if (whole == null || whole.life().passed()) {
      var density = DensityQuery.forMap(drops.get(), Deadline.after(TIMEOUT_SECONDS, nanoClock));
      double life = density.coverage().drops() == 0 ? 0 : CACHE_SECONDS;
      whole =
          new CachedDensity(
              reply(density), density.result().side(), Deadline.after(life, nanoClock));
    }
    return whole;
  }

  private HttpReply window(double[] box) {
    DropSource source = drops.get();
    double finestSide =
        source.space() == Space.GEO
            ? FINEST_DEGREES
            : Math.max(DensityGrid.FINEST_SIDE, whole().side() / MAX_EUCLIDEAN_ZOOM);
    try {
      return reply(
          DensityWindow.around(box, finestSide)
              .ask(source, Deadline.after(TIMEOUT_SECONDS, nanoClock)));
    } catch (IllegalArgumentException e) {
      throw new ProblemException(400, "that box cannot be drawn: " + e.getMessage());
    }
  }

  private static HttpReply reply(CoveredResult<DensityGrid> density) {
    return HttpReply.json(200, MapPage.toJson(density));
  }

  private static double[] box(String text) {
    double[] box =
        Arrays.stream(text.split(",", -1))
            .mapToDouble(it ->
                it.matches("-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?")
                    ? Double.parseDouble(it)
                    : Double.NaN)
            .toArray();
    if (box.length != 4
        || !Arrays.stream(box).allMatch(value -> Math.abs(value) <= MAX_COORDINATE)
        || box[0] >= box[2]
        || box[1] >= box[3]) {
      throw new ProblemException(
          400, "box is the least corner and then the greatest, such as 40.5,-74.3,40.9,-73.7");
    }
    return box;
  }
}
