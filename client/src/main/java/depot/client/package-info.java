/// The Java client: a [Connection], and over it [PartitionClient], [Backfill] and [Plans].
package depot.client;
