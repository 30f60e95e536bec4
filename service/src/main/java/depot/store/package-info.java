/// One partition on disk; start at [PartitionStore]. It knows no network.
package depot.store;
