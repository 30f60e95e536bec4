/// The names that keep three things apart. A *partition* is what clients name, and is an `int`. A
/// *shard* ([ShardId]) holds some of one partition's batches. A Raft *group* ([GroupId]) replicates
/// a shard or the catalog. Only the cluster map turns a shard into a group, or back. See
/// journal/decisions/shard-types.md.
package depot.cluster.shard;
