package depot.plan;

/// A load (one file's rows) that a partition of a cluster has begun and not finished.
///
/// @param partition the partition's number
/// @param id the load's id
/// @param rows how many it has when it is complete
/// @param savedRows how many are saved so far
public record OpenLoad(int partition, String id, long rows, long savedRows) {}
