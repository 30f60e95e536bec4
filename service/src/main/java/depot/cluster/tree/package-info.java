/// Carries pins and surveys to the partitions and merges their answers; start at [AggregationTree].
package depot.cluster.tree;
