package depot.server.api;

import depot.coreset.DensityGrid;
import depot.coreset.DensityGrid.Square;
import depot.geometry.Space;
import depot.query.CoveredResult;
import depot.query.DensityQuery;
import depot.query.DensityWindow;
import depot.query.DropSource;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.web.MapPage;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// The density of drops that the map draws. A node runs one such query at a time, however many
/// readers there are.
public final class DensityRoutes {
  private static final double TIMEOUT_SECONDS = 15;
  private static final double CACHE_SECONDS = 10;
  private static final double MAX_COORDINATE = 1e100;

  /// About 100 m. A reader of the map may not export the drops, so no picture may locate one.
  private static final double FINEST_DEGREES = 0x1p-10;

  /// The same limit where lengths have no unit: at most twice this many squares across the drops.
  private static final int EUCLIDEAN_STEPS = 1 << 14;

  /// There a window is also at most so many times finer than the whole density.
  private static final int MAX_EUCLIDEAN_ZOOM = 64;

  /// @param finestSide of a window, in a Euclidean space
  private record CachedDensity(HttpReply reply, double finestSide, Deadline life) {}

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
    long askedNanos = nanoClock.getAsLong();
    if (!queryLock.tryLock(Timing.CLIENT_READ.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new ProblemException(429, "this node is drawing other readers' maps; ask again");
    }
    try {
      return box == null ? whole(askedNanos).reply() : window(box, askedNanos);
    } finally {
      queryLock.unlock();
    }
  }

  /// Those who waited for a query share its result, even if that is not worth keeping.
  private CachedDensity whole(long askedNanos) {
    if (whole == null || (whole.life().passed() && whole.life().startNanos() - askedNanos <= 0)) {
      DropSource source = drops.get();
      var exact = DensityQuery.forMap(source, Deadline.after(TIMEOUT_SECONDS, nanoClock));
      double finest = source.space() == Space.GEO ? FINEST_DEGREES : finestSide(exact.result());
      DensityGrid shown =
          exact.result().merge(new DensityGrid(finest, Map.of()), Integer.MAX_VALUE);
      boolean lasting = exact.coverage().drops() > 0 && missing(source, exact).isEmpty();
      whole =
          new CachedDensity(
              reply(source, new CoveredResult<>(exact.coverage(), shown)),
              Math.max(finest, shown.side() / MAX_EUCLIDEAN_ZOOM),
              Deadline.after(lasting ? CACHE_SECONDS : 0, nanoClock));
    }
    return whole;
  }

  /// Where lengths have no unit, the limit follows the drops' extent. That of a single place is
  /// taken to be its distance from the origin.
  private static double finestSide(DensityGrid density) {
    DoubleSummaryStatistics first =
        density.drops().keySet().stream().mapToDouble(Square::first).summaryStatistics();
    DoubleSummaryStatistics second =
        density.drops().keySet().stream().mapToDouble(Square::second).summaryStatistics();
    double extent =
        density.drops().size() > 1
            ? Math.max(first.getMax() - first.getMin(), second.getMax() - second.getMin())
            : Math.max(Math.abs(first.getSum()), Math.abs(second.getSum()));
    return Math.max(
        DensityGrid.FINEST_SIDE, Math.scalb(1.0, Math.getExponent(extent)) / EUCLIDEAN_STEPS);
  }

  private HttpReply window(double[] box, long askedNanos) {
    DropSource source = drops.get();
    double finestSide = FINEST_DEGREES;
    if (source.space() != Space.GEO) {
      CachedDensity all = whole(askedNanos);
      if (all.reply().status() != 200) {
        return all.reply();
      }
      finestSide = all.finestSide();
    }
    try {
      return reply(
          source,
          DensityWindow.around(box, finestSide)
              .ask(source, Deadline.after(TIMEOUT_SECONDS, nanoClock)));
    } catch (IllegalArgumentException e) {
      throw new ProblemException(400, "that box cannot be drawn: " + e.getMessage());
    }
  }

  private static HttpReply reply(DropSource source, CoveredResult<DensityGrid> density) {
    List<Integer> missing = missing(source, density);
    if (!missing.isEmpty() && density.coverage().drops() == 0) {
      return new ProblemException(503, "partitions %s did not answer in time".formatted(missing))
          .with("missing", missing)
          .reply();
    }
    ObjectNode json = MapPage.toJson(density);
    missing.forEach(json.putArray("missing")::add);
    return HttpReply.json(200, json);
  }

  private static List<Integer> missing(DropSource source, CoveredResult<DensityGrid> density) {
    Set<Integer> covered = density.coverage().partitions();
    return source.partitions().stream().filter(partition -> !covered.contains(partition)).toList();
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
