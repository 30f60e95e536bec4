package depot.cluster.roads;

import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Timeouts;
import depot.formats.RoadMapListing;
import java.io.IOException;
import java.util.List;

/// Reads and changes the [RoadMapTable], and remembers the newest list that it has seen.
final class MapList {
  private final Topology topology;
  private final Catalog catalog;
  private RoadMapTable.State newest = RoadMapTable.State.FIRST;

  MapList(Topology topology, Catalog catalog) {
    this.topology = topology;
    this.catalog = catalog;
  }

  /// It may be out of date.
  synchronized List<RoadMapListing> known() {
    return newest.maps();
  }

  List<RoadMapListing> current() throws IOException {
    return topology.map().formatLevel() < FormatLevels.RELEASE_0_2
        ? List.of()
        : submit(RoadMapTable.Command.READ);
  }

  List<RoadMapListing> submit(RoadMapTable.Command command) throws IOException {
    byte[] reply =
        catalog
            .submit(RoadMapTable.NAME, JsonCodec.encode(command), Timeouts.SLOW_CALL)
            .orElseThrow(() ->
                new IOException(
                    "the catalog, which lists the road maps, does not answer. See 'depot status'"));
    RoadMapTable.State state = JsonCodec.decode(reply, RoadMapTable.State.class);
    synchronized (this) {
      newest = state.changes() > newest.changes() ? state : newest;
    }
    return state.maps();
  }
}
