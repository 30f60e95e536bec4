/// The rules by which a partition splits into shards, as a pure state machine: the caller owns
/// logs, messages and time. The lab's `depot.lab.splits` searches their schedules; see
/// `journal/decisions/splitting-partitions.md`.
///
/// Nodes call the rules for splits, batches, walks and cuts. Their receipts for erasures are on
/// disk, and not in [Erasures], so for those and for restores they have code of their own, which
/// the model does not check; `journal/decisions/shard-types.md` lists it.
package depot.shard;
