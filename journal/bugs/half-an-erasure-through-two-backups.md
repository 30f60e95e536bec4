# Half an erasure passed from a stored backup into files, and its repeat left drops

> An independent tester's lead, shown on real stores

**How it showed.** A stored backup reads shard 0 first. An erasure that begins after that can be in a middle shard's image, and not in its children's. That backup was restored, copied by `depot backup` before the erasure was sent again, and restored from those files.
The erasure was then acknowledged, and 6 of its 20 drops stayed. Only `Depot-Remaining` would tell.

**Cause.** A receipt from files has no order against its shard's seal, so it passed no repeat on. That is right if the erasure had ended everywhere. [The check of a backup's cut](half-an-erasure-in-a-backup.md) sees only erasures that shard 0 has.

**Fix.** A walk reaches a restored receipt below shard 0 only if shard 0 took the erasure as new. It may then take every batch so far. So such a receipt passes it on, if the shard was restored with its children.
`ImageBuilder` notes that in one empty version before the seal, under a fixed id; no layout changes. Shard 0 has no such note, so an erasure that it has still goes nowhere.

| Rejected | Why |
|---|---|
| Every restored receipt below shard 0 passes on | A restored leaf splits later, and a repeat then takes its children's later drops |
| Tell the restore's seal by its version, just after the receipts | A leaf that splits before its first batch looks the same |
| Seal the image before its receipts go in | Other readers take the receipts from before the seal for all its batches |
| Store shard 0 again until no erasure has begun meanwhile | It has no bound, and each erasure waits for a backup |

**The half is not served as a whole.** Shard 0 has no receipt, so a dry run counts what is left and the erasure is new when it is sent again. Until then plans have exactly the versions that they name, as during any walk.
Once `depot erase` has exited with 0, the store has replaced that partition. A restore of the stored backup alone was always completed by the repeat.

**Tests.** `PartitionRestoresTest.halfAnErasureIsCompletedByItsRepeatAlsoAfterACopyToFiles`, and `aWholeErasureInFilesIsNotPassedToShardsThatOpenedAfterIt` for the other direction.
