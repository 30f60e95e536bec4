package depot.osm;

import com.graphhopper.GraphHopper;
import com.graphhopper.reader.ReaderNode;
import com.graphhopper.reader.osm.OSMReader;
import com.graphhopper.util.PMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.Stream;

/// GraphHopper's import, but a node that is closed to vans is a barrier even without that tag.
final class OsmImport extends GraphHopper {
  @Override
  protected void importOSM() {
    var access = new VanAccessParser(getEncodingManager(), new PMap());
    var reader =
        new OSMReader(getBaseGraph(), getOSMParsers(), getReaderConfig()) {
          @Override
          protected boolean isBarrierNode(ReaderNode node) {
            if (node.hasTags()
                && !node.hasTag("barrier")
                && !isAnotherFeature(node)
                && access.isBarrier(node)) {
              node.setTag("barrier", "yes");
            }
            return super.isBarrierNode(node);
          }
        };
    createBaseGraphAndProperties();
    try {
      reader.setFile(_getOSMFile()).readGraph();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// The access of a crossing, a bus stop or a car park is its own, and not that of the road.
  private static boolean isAnotherFeature(ReaderNode node) {
    return node.hasTag("highway", "crossing", "bus_stop", "elevator", "emergency_bay")
        || (!node.hasTag("amenity", "parking_entrance")
            && Stream.of("amenity", "leisure", "shop", "tourism", "public_transport")
                .anyMatch(node::hasTag));
  }
}
