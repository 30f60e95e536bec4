package depot.store;

/// The rows of a load in one shard, at some version.
///
/// @param rows those of its manifest
/// @param wholeAt the same, unless this is shard 0 and it was closed with fewer
public record LoadCount(int partition, String id, long rows, long savedRows, long wholeAt) {}
