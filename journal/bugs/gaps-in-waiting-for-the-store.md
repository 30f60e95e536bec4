# Plans waited for a store that no node had, and twice did not wait for one that was away

> VB1d, VB1e, VB1f

**Found by** an independent tester, who tried [the fix of VB1](plans-without-the-store.md).

## A store that no node has (VB1f, mended)

**How it showed.** Five machines had once had a store, and ran with none. After a power cut that one did not survive, plans got 503 until it returned or was replaced.

**Cause.** A silent member may be the only one with the store, and nothing recorded that all had said that they had none.

**Fix.** The first node that hears so from every member sets the catalog's mark aside. A node with a store brings it back in its next round. The mark keeps the store's place and claim, and is an ordinary one of another place to every release, so no format changes. Taking a majority's word would have been simpler, but lets a loss through where only the silent members have the store.

**Cost.** One commit. A node without a store does not ask for one that is given again until that next round, as with a cluster's first store. Nodes that first drop their store while a member is silent still wait for that member.

**Test.** `StoreEvidenceTest`.

## A paused member vouches (VB1d, open)

**How it showed.** One of three nodes was paused. The others saved batches and backed them up, their disks were put back, and the store was unmounted. The third woke, and a complete plan had 20 of 30 drops.

**Cause.** A member that has been cleared vouches for as long as it runs, also for a history that it never received.

**No fix was tried.** A member could vouch only while a majority have kept their processes, or have each restarted beside such a majority. That needs a record of the members' processes.

**Test.** `VersionsAtStartTest.aMemberThatWasPausedDoesNotVouchForWhatItMissed` is expected to fail. It has no pause of its own: it shows that a member vouches under a new leader with no evidence of what it missed.

## An empty mount point passes for the store (VB1e, open)

**How it showed.** All disks were put back to before the first backup, and the store was an empty mount point. A complete plan had 10 of 20 drops, also just after the store was mounted.

**Cause.** A store gets no file before its first backup, so the empty folder is just what those disks expect. It is then not read again under that leader, until the schedule's next round.

**No fix was tried.** The first start could write an empty index, and record that in the mark. That changes when a cluster comes to own a store, which restores depend on.

**Test.** `VersionsAtStartTest.aStoreThatIsMountedOverAnEmptyFolderIsRead` is expected to fail. It shows the second half, that the store is not read again.
