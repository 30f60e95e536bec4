package depot.store;

import static java.util.stream.Collectors.toSet;

import depot.audit.DropLookup;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.DatedSegments;
import depot.index.Segment;
import depot.spatial.Area;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Every [Removal] of one partition, for ever. A retraction must pass over the drops that any
/// erasure has taken since their batch was saved, so the polygons stay until a purge. Not
/// thread-safe; [PartitionStore] guards it.
final class RemovalTable {
  /// In all the distinct polygons of a partition's erasures. Each takes 16 bytes of the heap and of
  /// every checkpoint, and about 130 while its erasure is merged.
  static final int MAX_VERTICES = 1_000_000;

  /// A retraction indexes about this many vertices at a time.
  private static final int VERTICES_AT_ONCE = 50_000;

  private final NavigableMap<Long, Removal> byVersion = new TreeMap<>();

  /// The version of the latest erasure of each polygon.
  private final Map<Polygon, Long> lastErased = new LinkedHashMap<>();

  /// The version of the erasure before that, or 0 for none. A checkpoint does not keep it, so it is
  /// known only for the polygons that have been erased since this table was loaded.
  private final Map<Polygon, Long> erasedBefore = new HashMap<>();

  private long forgottenErasure;
  private long firstReadableVersion;

  RemovalTable(List<Removal> removals) {
    removals.forEach(this::add);
    erasedBefore.clear();
  }

  /// Replaces any of the same version.
  void add(Removal removal) {
    put(removal);
    for (Polygon polygon : removal.erased()) {
      long last = lastErased.getOrDefault(polygon, 0L);
      if (last < removal.version()) {
        erasedBefore.put(polygon, last);
        lastErased.put(polygon, removal.version());
      }
    }
  }

  private void put(Removal removal) {
    byVersion.put(removal.version(), removal);
    if (removal.takenEarly() > 0) {
      firstReadableVersion = Math.max(firstReadableVersion, removal.version());
    }
  }

  /// A [RunRewrite] has applied a pending removal to the versions up to `since`.
  void noteTaken(long version, long since, long drops) {
    Removal was = at(version).orElseThrow();
    put(new Removal(version, since, was.drops(), was.erased(), was.takenEarly() + drops));
  }

  /// The runs lack drops of every earlier version.
  long firstReadableVersion() {
    return firstReadableVersion;
  }

  /// Forgets the polygons of the erasures up to a version. A pending one keeps its own until it is
  /// applied.
  void forgetErasuresUpTo(long version) {
    forgottenErasure =
        lastErased.values().stream()
            .filter(it -> it <= version)
            .reduce(forgottenErasure, Math::max);
    lastErased.values().removeIf(it -> it <= version);
    erasedBefore.keySet().retainAll(lastErased.keySet());
  }

  /// The version of the latest erasure whose polygons are forgotten, or 0. Nothing says which drops
  /// of an earlier batch are left.
  long forgottenErasure() {
    return forgottenErasure;
  }

  /// Takes over a [#forgottenErasure] that was stored.
  void noteForgottenErasure(long version) {
    forgetErasuresUpTo(version);
    forgottenErasure = Math.max(forgottenErasure, version);
  }

  void forgetRetraction(long version) {
    byVersion.remove(version);
  }

  /// Every removal, less the polygons that are no longer needed: those that a later erasure has
  /// repeated, unless they are pending in one of these runs.
  List<Removal> pruned(List<SortedRun> runs) {
    Set<Long> pending = pendingAmong(runs).stream().map(Removal::version).collect(toSet());
    byVersion.replaceAll((version, removal) ->
        pending.contains(version)
            ? removal
            : new Removal(
                version,
                removal.since(),
                removal.drops(),
                removal.erased().stream()
                    .filter(polygon -> version.equals(lastErased.get(polygon)))
                    .toList(),
                removal.takenEarly()));
    return List.copyOf(byVersion.values());
  }

  /// @throws RefusedException if these polygons would take the table past [#MAX_VERTICES]
  void requireRoomFor(List<Polygon> polygons) {
    long more = verticesOf(polygons.stream().distinct().filter(it -> !lastErased.containsKey(it)));
    long kept = verticesOf(lastErased.keySet().stream());
    if (more > 0 && kept + more > MAX_VERTICES) {
      throw new RefusedException(
          "a partition keeps the polygons of its erasures, up to %s vertices, and has %s; nothing was erased. Use simpler polygons or earlier ones, or run 'depot purge', which forgets them"
              .formatted(MAX_VERTICES, kept));
    }
  }

  private static long verticesOf(Stream<Polygon> polygons) {
    return polygons.mapToLong(Polygon::vertices).sum();
  }

  Map<Polygon, Long> lastErased() {
    return Collections.unmodifiableMap(lastErased);
  }

  /// What [#lastErased] was at a version. Empty if that is no longer known, as after two later
  /// erasures of one polygon.
  Optional<Map<Polygon, Long>> lastErasedAt(long version) {
    var then = new HashMap<Polygon, Long>();
    for (Map.Entry<Polygon, Long> erased : lastErased.entrySet()) {
      long last =
          erased.getValue() <= version
              ? erased.getValue()
              : erasedBefore.getOrDefault(erased.getKey(), Long.MAX_VALUE);
      if (last > version) {
        return Optional.empty();
      } else if (last > 0) {
        then.put(erased.getKey(), last);
      }
    }
    return Optional.of(then);
  }

  /// A checkpoint drops the polygons that were erased again, so their earlier erasures count too.
  boolean mayHaveRetraction() {
    return !Set.copyOf(lastErased.values()).containsAll(byVersion.keySet());
  }

  Optional<Removal> at(long version) {
    return Optional.ofNullable(byVersion.get(version));
  }

  /// The version of the latest removal up to this version; 0 if there is none.
  long latestUpTo(long version) {
    return Objects.requireNonNullElse(byVersion.floorKey(version), 0L);
  }

  /// The drops that no erasure since a version has covered, on the heap.
  Segment notErasedAfter(long version, Segment drops) {
    Segment left = drops;
    var group = new ArrayList<Polygon>();
    int vertices = 0;
    for (Map.Entry<Polygon, Long> erased : lastErased.entrySet()) {
      if (erased.getValue() > version) {
        group.add(erased.getKey());
        vertices += erased.getKey().vertices();
      }
      if (vertices >= VERTICES_AT_ONCE) {
        left = outside(group, left);
        group.clear();
        vertices = 0;
      }
    }
    return group.isEmpty() ? left : outside(group, left);
  }

  private static Segment outside(List<Polygon> polygons, Segment drops) {
    return Segment.of(
        drops.space(), List.of(drops.clippedTo(new Area(drops.space(), List.of(), polygons))));
  }

  /// For each of some consecutive runs, its drops in an area, less those that a pending erasure or
  /// expiry in a later one takes. Each distinct polygon is indexed once.
  List<List<Segment>> clipped(List<SortedRun> runs, Area area) {
    return clipped(runs, SortedRun::segmentForLookups, area, () -> {});
  }

  List<List<Segment>> clipped(
      List<SortedRun> runs,
      Function<SortedRun, Segment> segmentOf,
      Area area,
      Runnable yieldPoint) {
    var clipped = new ArrayList<List<Segment>>();
    int expiredBefore = pendingExpiry(runs);
    var excluded = new HashSet<Polygon>();
    Area left = area;
    for (SortedRun run : runs.reversed()) {
      clipped.add(
          DatedSegments.withoutMonthsBefore(
              segmentOf.apply(run).withYieldPoint(yieldPoint).clippedTo(left), expiredBefore));
      left = left.without(erasedBy(run).stream().filter(excluded::add).toList());
    }
    return clipped.reversed();
  }

  /// The latest month that a pending expiry among some runs names, or [Days#NONE]. No run after it
  /// has a drop before that month.
  int pendingExpiry(List<SortedRun> runs) {
    return runs.stream()
        .filter(run -> pendingIn(run).isPresent())
        .mapToInt(Expiry::latestIn)
        .max()
        .orElse(Days.NONE);
  }

  boolean isExpiry(SortedRun run) {
    return pendingExpiry(List.of(run)) != Days.NONE;
  }

  boolean isRetraction(SortedRun run) {
    return pendingIn(run).filter(removal -> removal.erased().isEmpty()).isPresent()
        && !isExpiry(run);
  }

  /// Whether some runs must be merged before they are read, since no [RemovalView] is made of them.
  boolean blocksReading(List<SortedRun> runs) {
    return retractedIn(runs) > RemovalView.MAX_RETRACTED_DROPS;
  }

  /// The drops of the pending retractions among some runs.
  long retractedIn(List<SortedRun> runs) {
    return runs.stream().filter(this::isRetraction).mapToLong(run -> run.segment().drops()).sum();
  }

  private List<Polygon> erasedBy(SortedRun run) {
    return pendingIn(run).map(Removal::erased).orElse(List.of());
  }

  /// As many of some drops as runs that lie end to end from version 0 have, on the heap. A place is
  /// left out if what would remain there is no possible weight.
  ///
  /// @param newer the drops that came after the runs
  Segment presentIn(Segment drops, List<SortedRun> runs, Segment newer) {
    Space space = drops.space();
    Drops wanted = drops.toDrops();
    Points places = wanted.places();
    DropLookup.Found present = DropLookup.onTheirDays(wanted, newer);
    var erased = new BitSet();
    for (SortedRun run : runs.reversed()) {
      int sign = signOf(run);
      DropLookup.Found inRun = DropLookup.onTheirDays(wanted, run.segment());
      var notErased = new Area(space, List.of(), erasedBy(run));
      for (int place = 0; place < places.size(); place++) {
        if (!erased.get(place)) {
          present.counts()[place] += sign * inRun.counts()[place];
          present.weights()[place] += sign * inRun.weights()[place];
          erased.set(place, !notErased.contains(places.coordinates(), places.offset(place)));
        }
      }
    }
    var found = new Drops.Builder(space, places.size());
    for (int place = 0; place < places.size(); place++) {
      long count = Math.min(wanted.count(place), present.counts()[place]);
      long weight = count < wanted.count(place) ? present.weights()[place] : wanted.weight(place);
      if (count > 0
          && Segment.canWeigh(present.counts()[place] - count, present.weights()[place] - weight)) {
        found.add(places.coordinates(), places.offset(place), count, weight, wanted.day(place));
      }
    }
    Drops all = found.build();
    return all.count() == drops.drops() ? drops : Segment.of(all);
  }

  private int signOf(SortedRun run) {
    return pendingIn(run).isPresent() ? -1 : 1;
  }

  /// The thousandths that runs from version 0 on add, less those that they remove.
  long netWeight(List<SortedRun> runs, Space space) {
    List<List<Segment>> left = clipped(runs, new Area(space, List.of(), List.of()));
    return IntStream.range(0, runs.size())
        .mapToLong(
            run -> signOf(runs.get(run)) * left.get(run).stream().mapToLong(Segment::weight).sum())
        .sum();
  }

  List<Removal> pendingAmong(List<SortedRun> runs) {
    return runs.stream().flatMap(run -> pendingIn(run).stream()).toList();
  }

  /// The removal whose own run this is. A merged run has at least two versions.
  Optional<Removal> pendingIn(SortedRun run) {
    return run.range().batches() == 1 ? at(run.range().to()) : Optional.empty();
  }

  boolean anyPendingIn(List<SortedRun> runs) {
    return runs.stream().anyMatch(run -> pendingIn(run).isPresent());
  }

  /// The drops that some consecutive runs add, less those that they remove.
  long netDrops(List<SortedRun> runs) {
    return runs.stream()
        .mapToLong(run -> pendingIn(run).map(it -> -it.dropsLeft()).orElse(run.segment().drops()))
        .sum();
  }

  /// The index after the newest of some runs that is a pending removal; 0 if none is.
  int endOfPendingIn(List<SortedRun> runs) {
    int end = runs.size();
    while (end > 0 && pendingIn(runs.get(end - 1)).isEmpty()) {
      end--;
    }
    return end;
  }

  /// The same as [#mergeToApply], among the pending removals that no drop has come between.
  Optional<RunMerge> mergeToApplyOldest(List<SortedRun> runs) {
    int end = 0;
    while (end < runs.size() && pendingIn(runs.get(end)).isEmpty()) {
      end++;
    }
    while (end < runs.size()
        && (pendingIn(runs.get(end)).isPresent() || runs.get(end).segment().drops() == 0)) {
      end++;
    }
    return mergeToApply(runs.subList(0, end));
  }

  /// The merge that applies the newest pending removal among runs that lie end to end from version
  /// 0. It reaches back until it holds all that any of its removals takes from. So every run that
  /// covers that removal covers this merge too, and ranges stay nested.
  Optional<RunMerge> mergeToApply(List<SortedRun> runs) {
    int end = endOfPendingIn(runs);
    if (end == 0) {
      return Optional.empty();
    }
    int first = end;
    long since = Long.MAX_VALUE;
    do {
      since = Math.min(since, pendingIn(runs.get(--first)).map(Removal::since).orElse(since));
    } while (runs.get(first).range().from() > since);
    List<SortedRun> inputs = List.copyOf(runs.subList(first, end));
    return Optional.of(new RunMerge(inputs, pendingAmong(inputs)));
  }

  /// What an erasure would take from the live runs, if anything. It reads only the leaves that an
  /// edge of a polygon passes through.
  Optional<Removal> erasureOf(Area area, List<SortedRun> live) {
    return removalOf(area, Segment::drops, live);
  }

  /// The same for the expiry of the months before one.
  Optional<Removal> expiryOf(Space space, int before, List<SortedRun> live) {
    return removalOf(
        new Area(space, List.of(), List.of()),
        part ->
            part.drops()
                - DatedSegments.withoutMonthsBefore(part, before).stream()
                    .mapToLong(Segment::drops)
                    .sum(),
        live);
  }

  /// The places of the drops that [#expiryOf] takes, whichever removals are still pending.
  Points placesBefore(Space space, int before, List<SortedRun> live) {
    List<List<Segment>> left = clipped(live, new Area(space, List.of(), List.of()));
    var added = new ArrayList<Segment>();
    var retracted = new ArrayList<Segment>();
    for (int run = 0; run < live.size(); run++) {
      (signOf(live.get(run)) > 0 ? added : retracted)
          .addAll(DatedSegments.monthsBefore(left.get(run), before));
    }
    return Segment.difference(space, added, retracted).toDrops().places();
  }

  /// @param taken how many it takes of some drops in the area
  private Optional<Removal> removalOf(
      Area area, ToLongFunction<Segment> taken, List<SortedRun> live) {
    List<List<Segment>> inArea = clipped(live, area);
    long drops = 0;
    long since = 0;
    for (int run = live.size() - 1; run >= 0; run--) {
      long count = inArea.get(run).stream().mapToLong(taken).sum();
      drops += pendingIn(live.get(run)).isPresent() ? -count : count;
      since = count > 0 ? live.get(run).range().from() : since;
    }
    return drops == 0
        ? Optional.empty()
        : Optional.of(new Removal(live.getLast().range().to() + 1, since, drops, area.within()));
  }
}
