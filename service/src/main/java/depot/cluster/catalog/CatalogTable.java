package depot.cluster.catalog;

import depot.store.UnknownFormatException;
import java.util.Optional;

/// A named part of the catalog's replicated state, such as the chain of plans. Called from one
/// thread at a time. Deterministic: no clock but the entry's, no randomness, no I/O.
public interface CatalogTable {
  /// Parses a command without applying it. Unlike the other methods, it is called from any thread,
  /// and must not read the state.
  ///
  /// @return the [format level][FormatLevels] that introduced the command
  /// @throws UnknownFormatException if [#apply] could not parse it
  int validate(byte[] command);

  /// Applies a committed command and returns the reply.
  ///
  /// @throws UnknownFormatException if it cannot be parsed; that stops the replica
  /// @throws IllegalArgumentException if it is refused, before changing anything
  byte[] apply(byte[] command, LeaderTime time);

  /// Called when a command has declared a node lost, after which saved batches may be gone.
  default void nodeDeclaredLost() {}

  /// Gives the number of partitions, once some have been added. It is called again after each
  /// [#restore].
  default void partitionsAdded(int partitions) {}

  /// Gives the map as of this place in the log, after each change and each [#restore].
  default void mapChanged(ClusterMap map) {}

  /// The id of the newest plan. Only one table has any.
  default long newestPlanId() {
    return 0;
  }

  /// Those by which the catalog's replicas are compared. Only one table has any.
  default Optional<TableVersions> versions() {
    return Optional.empty();
  }

  /// The whole state, for a checkpoint. A table that an earlier release lacks gives no bytes until
  /// it is used, and then has no file.
  byte[] save();

  /// Replaces the whole state with one that was saved.
  ///
  /// @throws UnknownFormatException if it cannot be parsed
  void restore(byte[] saved);
}
