/// Lends the threads of data nodes to the search of a planner in their zone.
package depot.cluster.workers;
