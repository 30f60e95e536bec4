# Unavailable partitions kept healthy ones from being pinned

> TR1

TR1.

**Seen.** With 200 partitions on five nodes, two of them dead, every partial plan was refused, with healthy partitions in `missing`.

**Causes.** A node ran only 16 pins at once, and those of unavailable partitions held every place until the timeout. A reply that overlapped another call's was dropped whole, which only a query needs.
And every pin of a partial plan asked for the missing partitions again, so the healthy ones' answers waited with them until the last moment.

**Fix.** `ScatterGather` starts all pins at once, and takes the new ones from any reply. `CutPinner` keeps what its short pin got, and asks for the rest without the partitions that it knows to be missing.
With 600 partitions on five nodes and four cores, 180 of them unavailable, four partial plans out of four then had all the other 420.

**Tests.** `PinsBehindUnavailablePartitionsTest.everyAvailablePartitionIsPinnedWhileTheOthersWait`, `FailingDropsTest.aPartitionThatIsLongGoneIsNotPinnedAgainWithOneThatIsSlow`.
