package depot.cut;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import depot.coreset.BitmapHoles;
import depot.coreset.OccupancyBitmap;
import depot.coreset.OccupancyBitmap.Page;
import depot.cut.OccupancyCache.KnownPage;
import depot.geometry.Points;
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
import java.util.stream.Stream;

/// Fetches the occupancy bitmap of a cut, a few pages to a query, and only what is not remembered.
/// Each answer is remembered as it arrives, so plans that are too short for all of it add up.
public final class HoleFetcher implements HoleSource {
  /// A query of regional data keeps only a few nodes busy.
  private static final int CONCURRENT_QUERIES = 8;

  /// A page is brought up to date once the drops have grown by this factor. Holes shrink by about
  /// half as much, and the bound gains a few hundredths of that.
  private static final double GROWTH_TO_UPDATE = 1.02;

  /// A search may start on remembered pages that were read from this share of the drops, if they
  /// are this share of all pages.
  private static final double MIN_REMEMBERED_SHARE = 0.8;

  /// A bitmap may take one part in so many of a plan's memory, up to a limit.
  private static final long HEAP_PARTS = 8;

  private static final long MAX_BITMAP_BYTES = 256L << 20;

  private record Extent(int level, List<Long> pageKeys) {}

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
  private final boolean hurried;

  /// @param heapBytes about the most that the plan's searches should take
  public HoleFetcher(Cut cut, NetCache cache, long heapBytes) {
    this(cut, cache.occupancy(), heapBytes, false);
  }

  private HoleFetcher(Cut cut, OccupancyCache cache, long heapBytes, boolean hurried) {
    this.hurried = hurried;
    this.cut = cut;
    this.cache = cache;
    this.heapBytes = heapBytes;
    this.maxPages = Math.min(heapBytes / HEAP_PARTS, MAX_BITMAP_BYTES) / OccupancyBitmap.PAGE_BYTES;
  }

  /// For a short search: it begins no bitmap of a new level while a remembered one would do.
  public HoleFetcher hurried() {
    return new HoleFetcher(cut, cache, heapBytes, true);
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
    Extent extent = extentFor(guide, diagonal);
    int level = extent.level();
    List<Long> keys = extent.pageKeys();
    cache.repairAfterRemovals(cut, level);
    Map<Long, KnownPage> pages = cache.within(cut, level);
    for (Map<Long, KnownPage> answer : fetchMissing(level, keys, Map.copyOf(pages), abandoned)) {
      pages.putAll(answer);
    }
    return abandoned.getAsBoolean() ? Optional.empty() : Optional.of(mapOf(level, pages));
  }

  @Override
  public Optional<HoleMap> remembered(Points guide, double diagonal) {
    return Stream.concat(
            cache.levelsUsableFor(NestedGrid.levelFor(guide.space(), diagonal)).stream(),
            Stream.generate(() -> extentFor(guide, diagonal).level()).limit(1))
        .flatMap(level -> rememberedAt(level, guide).stream())
        .findFirst();
  }

  private Optional<HoleMap> rememberedAt(int level, Points guide) {
    List<Long> keys = OccupancyBitmap.pagesOf(guide, level);
    Map<Long, KnownPage> pages = cache.within(cut, level);
    long recent =
        keys.stream()
            .flatMap(key -> Stream.ofNullable(pages.get(key)))
            .filter(page -> page.coverage().drops() >= MIN_REMEMBERED_SHARE * drops())
            .count();
    return recent > MIN_REMEMBERED_SHARE * keys.size()
        ? Optional.of(mapOf(level, pages))
        : Optional.empty();
  }

  @Override
  public Optional<HoleMap> fetchOnce(Points guide, double diagonal, BooleanSupplier abandoned) {
    int level = NestedGrid.levelFor(guide.space(), diagonal);
    if (OccupancyBitmap.pagesOf(guide, level).size() > maxPages) {
      return Optional.empty();
    }
    return cut.tryFetch(
            abandoned,
            from ->
                new HoleFetcher(from, new OccupancyCache(), heapBytes, false)
                    .fetch(guide, diagonal, abandoned))
        .flatMap(map -> map);
  }

  /// The level at which [#fetch] would ask.
  public int levelFor(Points guide, double diagonal) {
    return extentFor(guide, diagonal).level();
  }

  /// Brings the remembered pages up to the cut, unless none of a level is left.
  void updateAll() {
    for (int level : cache.levels()) {
      List<Long> keys = cache.keysOf(level);
      cache.repairAfterRemovals(cut, level);
      Map<Long, KnownPage> known = cache.within(cut, level);
      if (!known.isEmpty()) {
        var _ = fetchMissing(level, keys, known, cut::isCancelled);
      }
    }
  }

  private Extent extentFor(Points guide, double diagonal) {
    int wanted = NestedGrid.levelFor(guide.space(), diagonal);
    List<Integer> usable = hurried ? cache.levelsUsableFor(wanted) : List.of();
    int level = usable.isEmpty() ? cache.levelNear(wanted) : usable.getFirst();
    List<Long> keys = OccupancyBitmap.pagesOf(guide, level);
    while (usable.isEmpty() && keys.size() > maxPages && level > 0) {
      keys = OccupancyBitmap.pagesOf(guide, --level);
    }
    return new Extent(level, keys);
  }

  private HoleMap mapOf(int level, Map<Long, KnownPage> pages) {
    Map<Long, Page> bits = OccupancyCache.bitsOf(pages);
    return new MapOfBitmap(cache.holesOf(cut.drops().space(), new OccupancyBitmap(level, bits)));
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
