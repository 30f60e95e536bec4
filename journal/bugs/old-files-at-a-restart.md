# Old files that were believed during a restart (no id)

> no id

Both need a file to go back to an older copy within one step of a replica's restart. Each test shows the wrong step; the loss that could follow is by reading.

**A list of members.** Ratis takes its first list from `raft-meta.conf`, which a start writes afresh. If an older one took its place before Ratis read it, and the log had been trimmed of every list, the replica ran with
its former members, and could have formed a majority with one of them. The applying thread of the run before can write that file too, if it has stalled for over a minute.
A replica now starts again if Ratis's list is older than its checkpoint's. Test: `OldFilesAtRestartTest.aReplicaDoesNotRunWithAnOlderListOfMembersThanItsCheckpoints`.

**Entries for a peer.** A peer that catches up gives up its own entries only for those of a more advanced log. The source read where its log ended, and then looked up the log again to serve entries. If it restarted on an old disk in between,
it served that disk's entries under the former end. Both now come from one run, or one reading of the disk. Test: `OldFilesAtRestartTest.entriesOfAnOldLogAreNotServedAsThoseOfTheLogBefore`.

**Cost.** None.
