package depot.cluster.backup;

import depot.formats.RoadMapListing;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/// A road map in the store.
record StoredRoadMap(String hash, List<String> names, StoredFile file) {
  /// Stores the cluster's maps, but for those among the earlier ones.
  static List<StoredRoadMap> storeAll(
      BackupSources cluster, Claim claim, List<StoredRoadMap> earlier) throws IOException {
    var maps = new ArrayList<StoredRoadMap>();
    for (RoadMapListing map : cluster.roads().list()) {
      StoredFile file =
          earlier.stream()
              .filter(it -> it.hash.equals(map.hash()))
              .map(StoredRoadMap::file)
              .findFirst()
              .orElse(null);
      if (file == null) {
        try (InputStream content = cluster.roads().open(map)) {
          file =
              StoredFile.write(
                  cluster.store(), claim, _ -> content.readNBytes(StoredFile.BLOCK_BYTES));
        }
      }
      maps.add(new StoredRoadMap(map.hash(), map.names(), file));
    }
    return maps;
  }

  /// See [RoadMapRestore#restore].
  List<String> restore(BackupSources cluster) throws IOException {
    return RoadMapRestore.restore(
        hash,
        names,
        cluster.roads().list(),
        name -> cluster.roads().add(name, file.open(cluster.store())));
  }
}
