package depot.cluster.purge;

import depot.cut.BoxFetcher;
import depot.cut.Cut;
import depot.cut.VacatedSites;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Assignment;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RowBoxes;
import depot.plan.Siting;
import depot.query.AreaFilter;
import depot.query.CountQuery;
import depot.query.DropLookupQuery;
import depot.query.FilteredQuery;
import depot.spatial.Area;
import depot.spatial.CellBoxes;
import depot.store.PlaceFilter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Decides whether a plan shows a removed place. Every coordinate of a plan is of one of three
/// kinds, and none counts while the cluster has a drop on it. Safe for threads.
///
/// - A *drop*: a row of the certificate, the farthest drop, or the drop under a site. It counts if
///   it is gone, whatever took it. The sides of a box of the certificate or the assignment show the
///   drops that touched them, so a box counts once a side touches none.
/// - A *given* place: a fixed depot, a candidate, a site to start from, or a vertex of the
///   question's area. It counts in an erased polygon, and on a retracted or expired row. So does
///   every site of a plan that started from one which is gone, since that may have been given the
///   site. After an expiry that recorded no places, every given place counts: in all plans for the
///   first purge, and afterwards in those from before it.
/// - Any other: a new site, or a disc's centre. The same, but not in a polygon that has drops
///   again, if the plan came after its erasure.
final class PlanInspector {
  private static final int PLACES_PER_QUERY = 10_000;
  private static final int VERTICES_PER_QUERY = 50_000;

  private final ClusterRemovals removals;
  private final Supplier<Cut> cuts;
  private final Space space;
  private final List<PlaceFilter> preciseFilters;
  private final Optional<Area> erased;
  private @Nullable Set<Polygon> refilled;

  /// The last result of [#erasedFor], and the polygons that it left out.
  private Optional<Area> lastArea;

  private Set<Polygon> lastExempt = Set.of();

  /// @param cuts each has the same versions, which were pinned after the plans were published, and
  ///   a deadline of its own
  PlanInspector(ClusterRemovals removals, Supplier<Cut> cuts) {
    this.removals = removals;
    this.cuts = cuts;
    this.space = cuts.get().drops().space();
    this.preciseFilters = removals.retracted().stream().filter(PlaceFilter::isPrecise).toList();
    this.erased = areaOf(List.copyOf(removals.polygons()));
    this.lastArea = erased;
  }

  /// Empty if the plan may stay. Otherwise those of its sites that are removed places, which the
  /// plans that start from it may keep.
  ///
  /// @param known such sites of other plans
  /// @param examined holds for the ids of the plans whose removed sites are all among those
  Optional<Points> inspect(Plan plan, PlaceFilter known, LongPredicate examined) {
    boolean originUnknown =
        plan.forEachK().stream()
            .flatMap(one -> Stream.ofNullable(one.movement()))
            .anyMatch(moved -> moved.fromPlan() != 0 && !examined.test(moved.fromPlan()));
    Points sites = Points.of(space);
    boolean anyMayHaveExpired = removals.precedesUnrecordedExpiry(plan.coverage());
    boolean shows =
        given(plan.question())
            .anyMatch(it ->
                anyVacant(
                    it, i -> anyMayHaveExpired || isRemoved(it, i) || known.mayContain(it, i)));
    boolean mayLackDrops = !cuts.get().descendsFrom(plan.coverage());
    for (Plan one : plan.forEachK()) {
      sites = sites.concat(removedSites(one, known, originUnknown));
      if (mayLackDrops) {
        sites =
            sites.concat(one.sites().select(VacatedSites.of(one, cuts.get()).stream().toArray()));
        shows = shows || lacksADrop(one);
      }
      shows = shows || showsOther(plan, one.certificate().discs().centres());
    }
    return shows || !sites.isEmpty() ? Optional.of(sites) : Optional.empty();
  }

  private Stream<Points> given(Question question) {
    Points candidates = question.siting() instanceof Siting.Among among ? among.candidates() : null;
    return Stream.of(question.fixed(), question.from(), candidates, vertices(question))
        .flatMap(Stream::ofNullable);
  }

  private Points vertices(Question question) {
    var vertices = new Points.Builder(space);
    var place = new double[space.axes()];
    int xAxis = space == Space.GEO ? 1 : 0;
    Stream.concat(question.scope().within().stream(), question.scope().exclude().stream())
        .flatMap(polygon -> polygon.rings().stream())
        .forEach(ring -> {
          for (int vertex = 0; vertex < ring.size(); vertex++) {
            place[xAxis] = ring.coordinate(vertex, 0);
            place[1 - xAxis] = ring.coordinate(vertex, 1);
            vertices.add(place, 0);
          }
        });
    return vertices.build();
  }

  private Points removedSites(Plan plan, PlaceFilter known, boolean originUnknown) {
    Points sites = plan.newSites();
    Points from = plan.question().from();
    PlaceFilter given = from == null ? PlaceFilter.EMPTY : PlaceFilter.EMPTY.with(from);
    return vacant(
        select(
            sites,
            site ->
                known.mayContain(sites, site)
                    || isRemovedFor(plan, sites, site)
                    || ((originUnknown || given.mayContain(sites, site))
                        && isRemoved(sites, site))));
  }

  private boolean lacksADrop(Plan plan) {
    Plan.SiteStatistics statistics = plan.statistics();
    Points drops = plan.certificate().rows();
    RowBoxes boxes = plan.certificate().boxes();
    if (boxes != null) {
      if (lacksASide(drops, boxes.highs())
          || lacksASide(boxes.priced().lows(), boxes.priced().highs())) {
        return true;
      }
      drops = Points.of(space);
    }
    Assignment assignment = plan.details(Assignment.class).orElse(null);
    if (assignment != null && lacksASide(assignment.boxLows(), assignment.boxHighs())) {
      return true;
    }
    if (statistics != null) {
      drops = drops.concat(Points.of(space, statistics.farthestDrop()));
    }
    return cuts.get().ask(new DropLookupQuery(drops)).cardinality() < drops.size();
  }

  private boolean lacksASide(Points lows, Points highs) {
    CellBoxes shown = CellBoxes.between(lows, highs);
    return !Arrays.equals(shown.corners(), new BoxFetcher(cuts.get()).recount(shown).corners());
  }

  private boolean showsOther(Plan plan, Points places) {
    return anyVacant(places, place -> isRemovedFor(plan, places, place));
  }

  private boolean isRemoved(Points places, int place) {
    return contains(erased, places, place)
        || ClusterRemovals.anyMayContain(removals.retracted(), places, place);
  }

  /// Every plan has such places, so a filter that often errs would withdraw them all.
  private boolean isRemovedFor(Plan plan, Points places, int place) {
    return (contains(erased, places, place) && contains(erasedFor(plan), places, place))
        || ClusterRemovals.anyMayContain(preciseFilters, places, place);
  }

  /// The erased polygons, less those that have drops again and were erased before a plan.
  private synchronized Optional<Area> erasedFor(Plan plan) {
    if (refilled == null) {
      refilled = new HashSet<>(withDrops(List.copyOf(removals.polygons())));
    }
    Set<Polygon> exempt =
        refilled.stream()
            .filter(polygon -> removals.isErasedIn(plan.coverage(), polygon))
            .collect(Collectors.toSet());
    if (!exempt.equals(lastExempt)) {
      lastExempt = exempt;
      lastArea = areaOf(removals.polygons().stream().filter(it -> !exempt.contains(it)).toList());
    }
    return lastArea;
  }

  /// By bisection, since most have none.
  private List<Polygon> withDrops(List<Polygon> polygons) {
    if (polygons.size() == 1
        || polygons.stream().mapToLong(Polygon::vertices).sum() <= VERTICES_PER_QUERY) {
      var count =
          new FilteredQuery<>(
              new AreaFilter(new Area(space, polygons, List.of())), new CountQuery(space));
      if (cuts.get().ask(count).drops() == 0) {
        return List.of();
      } else if (polygons.size() == 1) {
        return polygons;
      }
    }
    int half = polygons.size() / 2;
    return Stream.of(polygons.subList(0, half), polygons.subList(half, polygons.size()))
        .flatMap(part -> withDrops(part).stream())
        .toList();
  }

  private boolean anyVacant(Points places, IntPredicate suspect) {
    int[] suspects = IntStream.range(0, places.size()).filter(suspect).toArray();
    for (int first = 0; first < suspects.length; first += PLACES_PER_QUERY) {
      int[] some = IntStream.of(suspects).skip(first).limit(PLACES_PER_QUERY).toArray();
      if (!vacant(places.select(some)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private Points vacant(Points places) {
    return places.select(VacatedSites.withoutDrop(places, cuts.get()).stream().toArray());
  }

  private static Points select(Points places, IntPredicate wanted) {
    return places.select(IntStream.range(0, places.size()).filter(wanted).toArray());
  }

  /// An [Area] with no polygon would have no limit.
  private Optional<Area> areaOf(List<Polygon> polygons) {
    return polygons.isEmpty()
        ? Optional.empty()
        : Optional.of(new Area(space, polygons, List.of()));
  }

  private static boolean contains(Optional<Area> area, Points places, int place) {
    return area.isPresent() && area.get().contains(places.coordinates(), places.offset(place));
  }
}
