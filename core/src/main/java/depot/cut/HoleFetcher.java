package depot.cut;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import depot.coreset.BitmapHoles;
import depot.coreset.OccupancyBitmap;
import depot.coreset.OccupancyBitmap.Page;
import depot.cut.OccupancyCache.KnownPage;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.query.OccupancyQuery;
import depot.search.HoleMap;
import depot.search.HoleSource;
import depot.spatial.NestedGrid;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;

/// Fetches the occupancy bitmap of a cut, a few pages to a query, and only what is not remembered.
/// Each answer is remembered as it arrives, so plans that are too short for all of it add up.
public final class HoleFetcher implements HoleSource {
  /// A query of regional data keeps only a few nodes busy.
  private static final int CONCURRENT_QUERIES = 8;

  /// A page is brought up to date once the drops have grown by this factor. Holes shrink by about
  /// half as much, and the bound gains a few hundredths of that.
  private static final double GROWTH_TO_UPDATE = 1.02;

  /// A bitmap may take one part in so many of a plan's memory, up to a limit.
  private static final long HEAP_PARTS = 8;

  private static final long MAX_BITMAP_BYTES = 256L << 20;

  private record MapOfBitmap(BitmapHoles holes) implements HoleMap {
    @Override
    public double bound(double[] centre, double radius) {
      return holes.bound(centre, radius);
    }

    @Override
    public double estimate(double[] centre, double radius) {
      return holes.estimate(centre, radius);
    }
  }

  private final Cut cut;
  private final OccupancyCache cache;
  private final long heapBytes;
  private final long maxPages;

  /// @param heapBytes about the most that the plan's searches should take
  public HoleFetcher(Cut cut, NetCache cache, long heapBytes) {
    this.cut = cut;
    this.cache = cache.occupancy();
    this.heapBytes = heapBytes;
    this.maxPages = Math.min(heapBytes / HEAP_PARTS, MAX_BITMAP_BYTES) / OccupancyBitmap.PAGE_BYTES;
  }

  @Override
  public long heapBytes() {
    return heapBytes;
  }

  @Override
  public long drops() {
    return cut.coverage().drops();
  }

  @Override
  public Optional<HoleMap> fetch(Points guide, double diagonal, BooleanSupplier abandoned) {
    Space space = guide.space();
    int level = cache.levelNear(NestedGrid.levelFor(space, diagonal));
    List<Long> keys = OccupancyBitmap.pagesOf(guide, level);
    while (keys.size() > maxPages && level > 0) {
      keys = OccupancyBitmap.pagesOf(guide, --level);
    }
    Map<Long, KnownPage> pages = cache.within(cut, level);
    for (Map<Long, KnownPage> answer : fetchMissing(level, keys, Map.copyOf(pages), abandoned)) {
      pages.putAll(answer);
    }
    if (abandoned.getAsBoolean()) {
      return Optional.empty();
    }
    var bits = new HashMap<Long, Page>();
    pages.forEach((key, known) -> bits.put(key, known.page()));
    return Optional.of(new MapOfBitmap(cache.holesOf(space, new OccupancyBitmap(level, bits))));
  }

  private List<Map<Long, KnownPage>> fetchMissing(
      int level, List<Long> keys, Map<Long, KnownPage> known, BooleanSupplier abandoned) {
    var nothing = new KnownPage(Page.EMPTY, Coverage.NONE);
    long drops = cut.coverage().drops();
    Map<Coverage, List<Long>> outdated =
        keys.stream()
            .filter(key ->
                GROWTH_TO_UPDATE * known.getOrDefault(key, nothing).coverage().drops() < drops)
            .collect(
                groupingBy(
                    key -> known.getOrDefault(key, nothing).coverage(),
                    LinkedHashMap::new,
                    toList()));
    return outdated.entrySet().stream()
        .flatMap(group ->
            group.getValue().stream()
                .gather(Gatherers.windowFixed(OccupancyQuery.MAX_PAGES))
                .map(
                    slice -> new OccupancyQuery(cut.drops().space(), level, slice, group.getKey())))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_QUERIES,
                query -> abandoned.getAsBoolean() ? Map.<Long, KnownPage>of() : ask(query, known)))
        .toList();
  }

  private Map<Long, KnownPage> ask(OccupancyQuery query, Map<Long, KnownPage> known) {
    Map<Long, Page> added = cut.ask(query).pages();
    var updated = new HashMap<Long, KnownPage>();
    for (Long key : query.pageKeys()) {
      Page page = added.getOrDefault(key, Page.EMPTY).expanded();
      KnownPage old = known.get(key);
      updated.put(key, new KnownPage(old == null ? page : old.page().union(page), cut.coverage()));
    }
    // The pages of a partial plan would displace better ones.
    if (cut.missing().isEmpty()) {
      cache.keep(query.level(), updated);
    }
    return updated;
  }
}
