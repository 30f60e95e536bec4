/// Deleting removed drops from every disk; start at [NodePurge].
package depot.cluster.purge;
