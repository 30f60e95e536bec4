package depot.plan;

/// A load that a partition has begun and not finished.
///
/// @param rows how many it has when it is complete
public record OpenLoad(int partition, String id, long rows, long savedRows) {}
