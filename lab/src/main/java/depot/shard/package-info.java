/// The protocol by which a partition splits into shards, as a pure state machine: the caller owns
/// logs, messages and time. Nodes do not run it yet. `depot.lab.splits` checks it; see
/// `journal/decisions/splitting-partitions.md`.
package depot.shard;
