package depot.search;

import depot.geometry.Points;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/// Maps of the holes between the drops of one cut. Unlike a net, a map is evidence: it rests on
/// drops of that cut alone.
public interface HoleSource {
  /// For a search whose certificates must have no discs.
  HoleSource NONE =
      new HoleSource() {
        @Override
        public long drops() {
          return 0;
        }

        @Override
        public long heapBytes() {
          return 0;
        }

        @Override
        public Optional<HoleMap> fetch(Points guide, double diagonal, BooleanSupplier abandoned) {
          return Optional.empty();
        }
      };

  /// How many drops a map could rest on, at most.
  long drops();

  /// About the most memory that a map and the search that uses it should take.
  long heapBytes();

  /// A map of the area that some drops occupy, or empty if it was abandoned. It may need queries of
  /// the whole cluster.
  ///
  /// @param guide a net of the drops
  /// @param diagonal that of the bitmap's cells, at most; a map is coarser if memory is short
  /// @param abandoned asked between queries
  Optional<HoleMap> fetch(Points guide, double diagonal, BooleanSupplier abandoned);

  /// A map that earlier plans have left, if it lacks few drops. It may be coarser or finer than
  /// what [#fetch] would give.
  default Optional<HoleMap> remembered(Points guide, double diagonal) {
    return Optional.empty();
  }

  /// As [#fetch], for a map that is too large to be remembered. It is also empty if it does not fit
  /// in memory, or if a partition does not answer.
  default Optional<HoleMap> fetchOnce(Points guide, double diagonal, BooleanSupplier abandoned) {
    return Optional.empty();
  }
}
