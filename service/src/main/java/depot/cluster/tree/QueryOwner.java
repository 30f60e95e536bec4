package depot.cluster.tree;

/// The plan on whose behalf queries run. Each node shares its cores fairly between owners.
///
/// @param id the same for all of one plan's bulk queries, and for all its others. Two plans with
///   one id would get one share
record QueryOwner(long id, AggregationTree.Priority priority) {}
