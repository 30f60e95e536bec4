package depot.roads;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import java.util.List;
import java.util.stream.IntStream;

/// Snaps places to stops, by the rule of [RoadGraph], with all of a map's [StopPages] at hand. The
/// vertices are in Hilbert order already, so building it sorts nothing. It needs no arcs.
public final class StopIndex {
  public static final int OFF_MAP = -1;

  private final int[] stops;
  private final List<StopPages.Page> pages;
  private final StopPages paged;

  public StopIndex(RoadGraph graph) {
    this(graph, StopPages.STOPS_PER_PAGE);
  }

  StopIndex(RoadGraph graph, int stopsPerPage) {
    stops = graph.stops().stream().toArray();
    int indexed = stops.length + graph.cutOffStops().length / 2;
    pages =
        IntStream.range(0, Math.ceilDiv(indexed, stopsPerPage))
            .parallel()
            .map(page -> page * stopsPerPage)
            .mapToObj(first -> page(graph, first, Math.min(stopsPerPage, indexed - first)))
            .toList();
    paged =
        new StopPages(
            pages.stream().map(StopPages.Page::box).toList(), graph.maxLegMetres(), pages::get);
  }

  /// The stops that are cut off come after all the others.
  private StopPages.Page page(RoadGraph graph, int first, int size) {
    var vertices = new int[size];
    var positions = new int[3 * size];
    for (int i = 0; i < size; i++) {
      int cutOff = 2 * (first + i - stops.length);
      vertices[i] = cutOff < 0 ? stops[first + i] : StopPages.CUT_OFF;
      int north = cutOff < 0 ? graph.latitudes()[vertices[i]] : graph.cutOffStops()[cutOff];
      int east = cutOff < 0 ? graph.longitudes()[vertices[i]] : graph.cutOffStops()[cutOff + 1];
      StopPages.locate(
          north / RoadGraph.UNITS_PER_DEGREE, east / RoadGraph.UNITS_PER_DEGREE, positions, 3 * i);
    }
    return new StopPages.Page(vertices, positions);
  }

  /// All the stops, ascending. The array is shared.
  public int[] stops() {
    return stops;
  }

  public List<StopPages.Page> pages() {
    return pages;
  }

  public StopPages paged() {
    return paged;
  }

  /// The stop of each place, or [#OFF_MAP].
  public int[] snap(Points places) {
    return snapWithLegs(places).stops();
  }

  public SnappedPlaces snapWithLegs(Points places) {
    StopPages.Snapper snapper = paged.new Snapper();
    var snapped = new SnappedPlaces(new int[places.size()], new int[places.size()]);
    for (int place = 0; place < places.size(); place++) {
      snapped.stops()[place] = snapper.snap(places.coordinates(), places.offset(place));
      snapped.legMillis()[place] = snapper.legMillis();
    }
    return snapped;
  }
}
