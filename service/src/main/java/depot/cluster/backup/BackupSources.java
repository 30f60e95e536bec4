package depot.cluster.backup;

import depot.cluster.archive.ArchiveBackup;
import depot.cluster.archive.RecordCheck;
import depot.cluster.catalog.Topology;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.partition.PartitionHost;
import depot.cluster.roads.ClusterRoads;
import java.io.IOException;

/// What a job reads, and what a restore fills.
record BackupSources(
    String identity,
    Topology topology,
    ObjectStore store,
    PartitionHost partitions,
    PartitionTransfers transfers,
    ArchiveBackup archive,
    RecordCheck records,
    ClusterRoads roads) {

  boolean hasPartition(int partition) throws IOException {
    return partition >= 0
        && (partition < topology.map().partitions() || partition < partitionCount());
  }

  /// How many partitions there are, by the catalog.
  int partitionCount() throws IOException {
    if (!topology.confirmPartitions()) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
    return topology.map().partitions();
  }
}
