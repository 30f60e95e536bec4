package depot.roadsearch;

import depot.geometry.RoadGraph;

/// Some sites with their exact radius, and a proof of how good they are.
///
/// @param sites the vertices of the new sites
/// @param radius [depot.geometry.RoadGraph#UNREACHABLE] if they do not reach every client
public record RoadSolution(int[] sites, int radius, Packing packing) {
  public static final RoadSolution NONE =
      new RoadSolution(new int[0], RoadGraph.UNREACHABLE, Packing.NONE);

  /// Weighted clients, which prove that fewer than `sites` new sites leave some client at `bound`
  /// or more: no fixed depot reaches one of them sooner, and those that any one allowed site does
  /// weigh less than the total over `sites - 1`.
  public record Packing(int[] clients, long[] weights, int bound, int sites) {
    public static final Packing NONE = new Packing(new int[0], new long[0], 0, 0);
  }
}
