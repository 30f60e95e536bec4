/// Carries pins and surveys to the partitions and merges their answers; start at [Tree].
package depot.cluster.tree;
