package depot.cluster.catalog;

/// A named part of the catalog's replicated state, such as the chain of plans. Called from one
/// thread at a time. Deterministic: no clock, no randomness, no I/O.
public interface Ledger {
  /// Applies a committed command and returns the reply.
  ///
  /// @throws IllegalArgumentException for a malformed command, before changing anything
  byte[] apply(byte[] command);

  /// The whole state, for a checkpoint.
  byte[] save();

  /// Replaces the whole state with one that was saved.
  void restore(byte[] saved);
}
