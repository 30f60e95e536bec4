# A death just after the first placement stopped its partitions

> KL24, in part

Ids: KL24, in part.

**How it showed.** A node died between the first placement and the founding of its partitions. They waited for it, and the cluster stayed `forming` until an operator declared it lost.

**Cause.** Two members that hold nothing cannot tell a new group from one that the silent member and one of them have used, before that one's disk was emptied.

**Fix.** The catalog tells them. It already recorded that a partition has had a leader, and the partition now takes no command until then. A replica that has waited for `--repair-after` asks the catalog's log.
If there is no such record, it has acknowledged no command, and goes on as if its silent peers had been declared lost: a majority must still agree to found the group. Ordinary repair follows.

Such a peer is not ignored afterwards, and may still count a forgotten vote. So the replica takes a million terms for each epoch of its `FenceRecord`, which every such start raises.

**Cost.** A new partition's first batch waits for one more commit of the catalog, which `depot up` and a `healthy` status already waited for. The rule applies from format level 4, since older leaders do not wait.

**Three gaps in the first version,** found by review:

- A leader of an earlier release may have taken batches and stopped before its report. After an upgrade, an emptied disk and an empty member would have founded that partition again. So the level does not rise to 4 while a partition lacks the record.
- A partition can be fenced and rebuilt before any leader has reported it. Two of its first members then founded a second group beside the rebuilt one. A record of a rebuild now makes them wait.
- A first leader commits empty entries before its report. If a disk is then emptied, a second founding has other entries at those places. By reading, a silent member of the first could then help to pin an empty version
  in place of the first batches. So two `LogReport`s must now end in the same term. That is one more optional field.

**What remains.** The catalog's own founding has no third party, so the two cases cannot be told apart there: `StalledGroupsTest.aMemberDiesBeforeTheCatalogIsFounded`. Nothing has been saved by then.
The model omits founding. The rule trusts the catalog, so it does not hold if that has lost the record, which takes the loss of a majority of its disks.

**Tests.** `FoundingTest`, `PartitionFencesTest`, `UpgradeWhileFormingTest`, `LogReportTest.aLogOfAnEarlierFoundingConfirmsNothing`. [Two bugs that this fix brought in](after-a-second-founding.md) are mended.

## A seed dies before the catalog's first election

**Found by.** A developer, who killed a seed at 18 moments of a founding. The other two never went on, even 3 s after all three had begun to host the catalog. Each time the cluster formed once that seed was back, on its own disk or an empty one.

**Cause.** The first map was submitted only in rounds in which every seed answered, though the group had a majority that could commit it.

**Fix.** A seed goes on submitting what all had agreed to. It costs nothing.

**What remains.** A seed that dies before it has told the others' replicas that it holds nothing is still awaited, as is one that never starts.
Two blank seeds that went on alone could be two emptied ones, or an emptied one and one that missed the founding: the model's `COMMANDS_PRECEDE_THE_FOUNDING` loses an entry that way.

**Tests.** `DeathWhileFoundingTest`.
