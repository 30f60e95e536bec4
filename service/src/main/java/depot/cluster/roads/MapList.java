package depot.cluster.roads;

import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Timeouts;
import depot.formats.RoadMapListing;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/// Reads and changes the [RoadMapTable], and remembers the newest list that it has seen.
final class MapList {

  private final Catalog catalog;
  private RoadMapTable.State newest = RoadMapTable.State.FIRST;

  MapList(Catalog catalog) {

    this.catalog = catalog;
  }

  /// It may be out of date.
  synchronized List<RoadMapListing> known() {
    return newest.maps();
  }

  List<RoadMapListing> current() throws IOException {
    return submit(RoadMapTable.Command.READ).maps();
  }

  /// The list's revision is one more than the number of its changes.
  void require(ExpectedRevision expected, Predicate<List<RoadMapListing>> isMade)
      throws IOException {
    RoadMapTable.State now = submit(RoadMapTable.Command.READ);
    expected.require(now.changes() + 1, isMade.test(now.maps()));
  }

  /// @param isMade whether a list has the change
  List<RoadMapListing> change(
      RoadMapTable.Command command,
      ExpectedRevision expected,
      Predicate<List<RoadMapListing>> isMade)
      throws IOException {
    RoadMapTable.State after =
        submit(new RoadMapTable.Command(command.add(), command.remove(), expected.revision() - 1));
    if (!isMade.test(after.maps())) {
      expected.require(after.changes() + 1, false);
    }
    return after.maps();
  }

  private RoadMapTable.State submit(RoadMapTable.Command command) throws IOException {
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
    return state;
  }
}
