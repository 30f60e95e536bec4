package depot.cluster.tree;

/// The plan on whose behalf surveys run. Each node shares its cores fairly between owners.
///
/// @param id the same for all of one plan's surveys. Two plans with one id would share one share
record QueryOwner(long id, AggregationTree.Priority priority) {}
