/// The replicated map of nodes and replicas, the placement that changes it, and each node's copy.
package depot.cluster.catalog;
