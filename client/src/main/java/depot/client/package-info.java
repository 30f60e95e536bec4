/// The Java client: a [ClusterConnection], and over it [PartitionClient], [LoadClient],
/// [BatchUploader] and [PlanClient].
package depot.client;
