# An emptied seed drew an identity that it could never found

> TC1

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** The nodes had one seed. After a power cut it booted first, on an empty disk, and no node served again: "it is unclear which disks are foreign".

**Cause.** The seed drew and synced a new identity before it saw that one seed cannot found a cluster of three copies. Every other node then found that its only seed denied its cluster.

**Fix.** No identity is drawn unless the seeds could found a cluster: they are enough, on separate machines, and have the same options.

**Cost.** None. A seed on which release 0.2.0 has already drawn one must be emptied again.

**Test.** `SeedsTest.oneThatCannotFoundAClusterWaitsForItsOwnHoweverLateThatStarts`.
