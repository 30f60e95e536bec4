/// Sends pins and queries to the partitions and merges their results; start at [AggregationTree].
package depot.cluster.tree;
