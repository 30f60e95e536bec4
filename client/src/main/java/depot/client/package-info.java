/// The Java client: a [Connection], and over it [PartitionClient], [LoadClient], [Backfill] and
/// [Plans].
package depot.client;
