/// The rules by which a partition splits into shards, as a pure state machine: the caller owns
/// logs, messages and time. Nodes call them, and the lab's `depot.lab.splits` searches their
/// schedules; see `journal/decisions/splitting-partitions.md`.
package depot.shard;
