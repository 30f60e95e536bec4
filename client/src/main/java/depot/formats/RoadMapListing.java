package depot.formats;

import java.util.List;

/// A road map that a cluster holds.
///
/// @param names those that stand for it now, in order. It may have none left
/// @param bytes of its file
/// @param manifest the id of the [block][RoadMapBlocks] that lists all its others
public record RoadMapListing(
    String hash, List<String> names, int vertices, long bytes, String credit, String manifest) {
  public RoadMapListing {
    names = names.stream().distinct().sorted().toList();
  }

  /// Whether this is its hash, or one of its names.
  public boolean answersTo(String reference) {
    return hash.equals(reference) || names.contains(reference);
  }

  public RoadMapListing withNames(List<String> others) {
    return new RoadMapListing(hash, others, vertices, bytes, credit, manifest);
  }
}
