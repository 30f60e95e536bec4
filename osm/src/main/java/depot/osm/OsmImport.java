package depot.osm;

import com.graphhopper.GraphHopper;
import com.graphhopper.reader.ReaderNode;
import com.graphhopper.reader.osm.OSMReader;
import com.graphhopper.util.PMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// GraphHopper's import, but a passage that is closed to vans is a barrier even without that tag.
final class OsmImport extends GraphHopper {
  /// Keys that say who may pass, or describe a place, and do not say what is there.
  private static final Pattern KEY_OF_NO_FEATURE =
      Pattern.compile(
          "(access|vehicle|motor_vehicle|motorcar|motorcycle|moped|mofa|goods|hgv|psv|bus|taxi|agricultural"
              + "|emergency|tourist_bus|coach|snowmobile|bicycle|foot|horse|wheelchair|locked|max[a-z]+"
              + "|name|ref|operator|level|layer|ele|width|height|opening_hours"
              + "|source|survey|note|comment|description|fixme|FIXME|check_date|created_by)(:.*)?");

  @Override
  protected void importOSM() {
    var access = new VanAccessParser(getEncodingManager(), new PMap());
    var reader =
        new OSMReader(getBaseGraph(), getOSMParsers(), getReaderConfig()) {
          @Override
          protected boolean isBarrierNode(ReaderNode node) {
            if (node.hasTag("barrier", "no")) {
              node.removeTag("barrier");
            }
            if (node.hasTags()
                && !node.hasTag("barrier")
                && isPassage(node)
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

  /// Access tags describe the feature that they are on. Those of a level crossing, a hydrant or a
  /// car park are its own. They are the road's only where it enters something, or nothing else is.
  private static boolean isPassage(ReaderNode node) {
    // The key `emergency` is both a class of vehicle and a feature, such as a hydrant.
    boolean isForEmergencies =
        node.hasTag("emergency")
            && !node.hasTag("emergency", "yes", "no", "designated", "permissive", "private");
    return Stream.of("entrance", "door", "bollard").anyMatch(node::hasTag)
        || node.hasTag("amenity", "parking_entrance")
        || node.hasTag("traffic_calming", "bus_trap")
        || node.hasTag("ford", "yes")
        || node.hasTag("mountain_pass", "yes")
        || (!isForEmergencies
            && node.getTags().keySet().stream().allMatch(KEY_OF_NO_FEATURE.asMatchPredicate()));
  }
}
