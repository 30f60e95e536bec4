package depot.cluster.backup;

import depot.formats.RoadMapListing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// Brings a road map back from either kind of backup. A name that the cluster has already keeps its
/// map, so the restored one may be left with only its hash.
public final class RoadMapRestore {
  public interface Adder {
    void addAs(String nameOrHash) throws IOException;
  }

  private RoadMapRestore() {}

  /// Returns a warning for each name that it did not get.
  ///
  /// @param held the cluster's maps
  public static List<String> restore(
      String hash, List<String> names, List<RoadMapListing> held, Adder map) throws IOException {
    var warnings = new ArrayList<String>();
    boolean isHeld = held.stream().anyMatch(it -> it.hash().equals(hash));
    for (String name : names) {
      Optional<RoadMapListing> named = held.stream().filter(it -> it.answersTo(name)).findAny();
      if (named.isEmpty()) {
        map.addAs(name);
        isHeld = true;
      } else if (!named.get().hash().equals(hash)) {
        warnings.add(
            "this cluster already has a road map named '%s', which keeps that name; the backup's is %s"
                .formatted(name, hash));
      }
    }
    if (!isHeld) {
      map.addAs(hash);
    }
    return warnings;
  }
}
