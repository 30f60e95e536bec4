package depot.cluster.roads;

import depot.cluster.rpc.JsonCodec;
import java.util.List;
import java.util.stream.Stream;

/// The blocks of one road map. It is stored as a block itself.
///
/// @param file those of the map's file, in order
/// @param pages its stops once more, for the data nodes
record MapManifest(List<String> file, int maxLegMetres, List<Page> pages) {
  /// See [depot.roads.StopPages.Page].
  record Page(String block, int[] box) {}

  List<String> blocks() {
    return Stream.concat(pages.stream().map(Page::block), file.stream()).toList();
  }

  static MapManifest decode(byte[] block) {
    return JsonCodec.decodeStored(block, MapManifest.class);
  }
}
