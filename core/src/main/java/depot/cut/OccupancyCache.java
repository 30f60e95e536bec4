package depot.cut;

import depot.coreset.BitmapHoles;
import depot.coreset.OccupancyBitmap;
import depot.coreset.OccupancyBitmap.Page;
import depot.geometry.Space;
import depot.plan.Coverage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The pages of occupancy bitmaps that a planner keeps from one plan to the next. Each is kept with
/// the cut that it was read from, and is given only to cuts that have all of that one's drops.
final class OccupancyCache {
  /// A bitmap suits only a range of radii. The one that was used longest ago is forgotten.
  private static final int MAX_LEVELS = 2;

  /// A page with the cells of exactly these versions.
  record KnownPage(Page page, Coverage coverage) {}

  private final SequencedMap<Integer, Map<Long, KnownPage>> pagesByLevel = new LinkedHashMap<>();
  private @Nullable OccupancyBitmap lastBitmap;
  private @Nullable BitmapHoles lastHoles;

  /// A remembered level that is next to the wanted one, or else the wanted one.
  synchronized int levelNear(int wanted) {
    return IntStream.of(wanted, wanted + 1, wanted - 1)
        .filter(pagesByLevel::containsKey)
        .findFirst()
        .orElse(wanted);
  }

  /// The remembered levels from which a search can start, the best first. A cell of the coarsest
  /// has four times the wanted diagonal, which loses about 1% of the bound.
  synchronized List<Integer> levelsUsableFor(int wanted) {
    return IntStream.of(0, 1, -1, 2, -2, 3, -3, -4)
        .mapToObj(offset -> wanted + offset)
        .filter(pagesByLevel::containsKey)
        .toList();
  }

  /// The cuts that the pages of the latest level were read from.
  synchronized List<Coverage> latestCoverages() {
    return pagesByLevel.isEmpty() ? List.of() : coveragesOf(pagesByLevel.lastEntry().getValue());
  }

  /// The pages whose drops are all in a cut.
  Map<Long, KnownPage> within(Cut cut, int level) {
    Map<Long, KnownPage> usable = copyOf(level);
    retain(usable, cut.ancestors(coveragesOf(usable))::contains);
    return usable;
  }

  /// Forgets the pages that a removal may have touched. The others then count as pages of the
  /// untouched partitions alone.
  void repairAfterRemovals(Cut cut, int level) {
    Map<Long, KnownPage> pages = copyOf(level);
    List<Coverage> outdated = new ArrayList<>(coveragesOf(pages).stream().distinct().toList());
    outdated.removeAll(cut.ancestors(outdated));
    outdated.removeIf(other -> !cut.missing().isEmpty() || !cut.coverage().isNotBehind(other));
    for (Coverage earlier : outdated) {
      var some = new HashMap<>(pages);
      some.values().removeIf(known -> !known.coverage().equals(earlier));
      Optional<CutChange> change = CutChange.between(earlier, cut);
      Set<Long> touched =
          change.flatMap(it -> it.touchedPages(level, some.keySet())).orElse(some.keySet());
      if (!cut.isCancelled()) {
        replace(level, some, touched, change.map(CutChange::untouched).orElse(Coverage.NONE));
      }
    }
  }

  /// Passes over the pages that another plan has replaced meanwhile.
  private synchronized void replace(
      int level, Map<Long, KnownPage> old, Set<Long> touched, Coverage untouched) {
    Map<Long, KnownPage> kept = pagesByLevel.getOrDefault(level, new HashMap<>());
    old.forEach((key, known) -> {
      if (kept.remove(key, known) && !touched.contains(key)) {
        kept.put(key, new KnownPage(known.page(), untouched));
      }
    });
  }

  /// The one that was used longest ago first.
  synchronized List<Integer> levels() {
    return List.copyOf(pagesByLevel.keySet());
  }

  List<Long> keysOf(int level) {
    return copyOf(level).keySet().stream().sorted().toList();
  }

  void copyTo(OccupancyCache other, Predicate<Coverage> wanted) {
    for (int level : levels()) {
      Map<Long, KnownPage> pages = copyOf(level);
      retain(pages, wanted);
      other.keep(level, pages);
      shareHolesIfOf(new OccupancyBitmap(level, bitsOf(pages)), other);
    }
  }

  /// @param other no other thread has it yet
  private synchronized void shareHolesIfOf(OccupancyBitmap bitmap, OccupancyCache other) {
    if (bitmap.equals(lastBitmap)) {
      other.lastBitmap = lastBitmap;
      other.lastHoles = lastHoles;
    }
  }

  static Map<Long, Page> bitsOf(Map<Long, KnownPage> pages) {
    var bits = new HashMap<Long, Page>();
    pages.forEach((key, known) -> bits.put(key, known.page()));
    return bits;
  }

  private static void retain(Map<Long, KnownPage> pages, Predicate<Coverage> wanted) {
    Set<Coverage> kept = Collections.newSetFromMap(new IdentityHashMap<>());
    coveragesOf(pages).stream().filter(wanted).forEach(kept::add);
    pages.values().removeIf(known -> !kept.contains(known.coverage()));
  }

  /// Many pages share one coverage, and comparing coverages takes a step for each partition.
  private static List<Coverage> coveragesOf(Map<Long, KnownPage> pages) {
    Set<Coverage> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
    pages.values().forEach(known -> distinct.add(known.coverage()));
    return List.copyOf(distinct);
  }

  private synchronized Map<Long, KnownPage> copyOf(int level) {
    return new HashMap<>(pagesByLevel.getOrDefault(level, Map.of()));
  }

  synchronized void keep(int level, Map<Long, KnownPage> pages) {
    Map<Long, KnownPage> kept = pagesByLevel.getOrDefault(level, new HashMap<>());
    kept.putAll(pages);
    pagesByLevel.putLast(level, kept);
    if (pagesByLevel.size() > MAX_LEVELS) {
      pagesByLevel.pollFirstEntry();
    }
  }

  /// A map of some pages. It starts with all that the last map has computed, if that has no others.
  synchronized BitmapHoles holesOf(Space space, OccupancyBitmap bitmap) {
    if (lastHoles == null || !bitmap.equals(lastBitmap)) {
      var holes = new BitmapHoles(space, bitmap);
      if (lastHoles != null) {
        holes.inherit(lastHoles);
      }
      lastBitmap = bitmap;
      lastHoles = holes;
    }
    return lastHoles;
  }
}
