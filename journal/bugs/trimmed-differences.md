# Differences that were trimmed, and verdicts that were lost (no id)

> no id

**How it showed.** A replica that [differed in a committed entry](differing-replicas.md) ran on unnoticed in two cases. Either it or its peers had trimmed that entry and restarted. Or it had been
outvoted, and its node died before the files were set aside.

**Cause.** The digests of trimmed entries were only in memory, and so was the verdict. Even a living process dropped the verdict if the run ended in an exception, or if the entry was still in the log and
the peers were silent at the restart.

**Fix.** Each checkpoint has a file `digests`, with those of the last 32,768 entries up to it. It has its own checksum, which covers the group and the position, and is ignored if that fails. It is no
part of the manifest, so peers do not copy it and earlier versions do not see it. A verdict is final, and is synced as the marker `outvoted` before the replica stops. A node that dies before that finds
the difference again, from its digests.

**Cost.** Up to 256 KiB and one sync for each checkpoint. The checksum of a removed batch's entry stays on the disk for a while, as its hash does for good.

**Tests.** `DifferingReplicaTest.aDifferenceThatEveryMemberHasTrimmedIsFoundAfterARestart`, `DifferingReplicaTest.aVerdictOutlivesItsProcess` and
`EntryDigestsTest.storedDigestsCountOnlyIfIntactAndInTheirPlace`.

## A difference from long ago

**How it showed.** It was a known issue. A node that was declared lost returned with the only copy of an entry, after its peers had gone on for over 32,768 entries or had both copied a checkpoint. It took theirs, and the entry was gone.

**Fix.** A group that gives up entries goes on in a later term, and terms are few. So each replica also keeps a `TermHistory`: its earliest committed entry in each of its last 1,024 terms. If the digests do not overlap, a replica asks its peers for theirs.
An entry of a later term, at or before its own last committed one, proves a difference. It is outvoted if a majority names the same term. The history is the file `terms` of each checkpoint, checked like `digests`, and a replica that copies a checkpoint asks for it too.

Every item of a history is a committed entry, so a gap hides a difference and never makes one. An earlier version does not know the call, and so has no say. A checkpoint without its manifest is not believed.

**Cost.** Up to 16 KiB and one more sync for each checkpoint, and one more call for each copy of one. A replica that differs, and that only one peer can contradict, waits for an operator where it used to copy.

**Tests.** `DifferingReplicaTest.aDifferenceFromLongAgoIsFound`, `DifferingReplicaTest.aDifferenceIsFoundAfterBothPeersHaveCopiedALaterCheckpoint`,
`DifferingReplicaTest.aSoundReplicaThatCannotBeComparedByDigestsGoesOn` and `TermHistoryTest`.

## What remains

Partitions are now [compared by their versions](../decisions/comparing-versions.md), however long ago they parted. The rest holds for the catalog.
Once the digests are gone, a difference in content alone is not found. Nor is one that lies over 1,024 terms back, or before checkpoints that an earlier version took.
A sum over the whole history would not do for a replica that returns after long: the peers would need that sum at *its* last entry, and so at every entry, for ever. A sum for each whole term would miss its last term, and every
term that a replica has in part from a copy. We did not take that cost.
