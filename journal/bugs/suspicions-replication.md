# Suspicions about replication

> no id

| Suspicion | Outcome |
|---|---|
| A crash while a replica is deleted, before its tombstone is written | Shown: acknowledged entries were lost. [Mended](former-member.md), with a worse case that needs no crash |
| Ratis frees the buffer of a log's writer that has stalled | True. [Mended](freed-log-buffer.md) |
| A directory that was set aside blocks a move back | Shown and [mended](move-back-to-a-differing-replica.md) |
| The check that a vote is stored can be got round | No. Whichever vote of a term is stored first stays, and each of the two is counted only if it is the stored one. `AppendEntriesHandlerTest.aVoteThatRacesWithAStalledElectionCountsForOneCandidate` races Ratis's own two steps |
| A replica that is outvoted after a trim still forgets it | Yes: if its node dies, and by reading in two more ways. [Mended](trimmed-differences.md) |
| A newcomer deletes its replica while an uncommitted list omits it, and a restarted leader then waits for it | By reading, [RA3's fix](unhosted-member.md) covers it: the node is asked, hosts the group, copies the log without running, and answers. It has no test of its own |
| A stalled election makes a later candidate lead without votes | Shown as RB2, and [mended](stalled-election.md) |
| A new leader counts its own copy behind a truncation | Shown as RB3, and [mended](slow-truncation.md) |
| A node that was declared lost returns with a checkpoint beyond the point where the logs parted, and waits | It is now [set aside](differing-replicas.md): `DifferingReplicaTest.aReplicaWhoseCheckpointHoldsAnEntryThatTheOthersHaveLostIsKept` |
| An election and a vote write `raft-meta` at once | [Mended](stalled-election.md) by `GuardedStorage` |
| A long truncating append blocks on a hung disk before its timeout starts | [Mended](long-append-to-a-hung-disk.md) |

## The reading behind this

We read Ratis's server, election, leader and log beside `depot.raft`, the catalog's fences and the pins with no leader, and assumed that any thread can stall and any message be late. It found
[one loss](former-member.md), so another reading is due. These held:

- **Fences.** A promise ends only with a later epoch, which also voids the fence that relied on it. A request that passed the check before the promise is older than the entry that both holders then commit.
  A late lift is always safe, and a late promise costs only time.
- **Changes of members.** A leader that stalls after it has lifted the fence gives no promise until its change ends, so no fence that it holds can be set meanwhile. A late step is refused unless the list is
  still the one that it read. A stale "done" deletes nothing, since a replica goes only when a leader's list omits it.
- **Rebuilds.** The survivor has stopped and read its log again before it asks, and its next start voids a request that is still on its way.

## The next reading

It took in Ratis's cache and writer of log files, its handover of leadership, and the founding of groups. It found two more losses, [after a fence](reply-after-a-fence.md) and
[before a founding](move-before-founding.md), an [acknowledgment of nothing](truncation-after-a-failed-write.md), and [two windows for old files](old-files-at-a-restart.md). So another reading is due. These held:

- **The cache.** Entries are looked up by term and index, so a stale file gives the right entry or an error. A file whose truncation is still queued can't be loaded under its new name, which restarts the replica and loses nothing.
  Trimming always leaves the checkpoint's own entry.
- **Handovers.** A late or repeated request starts an ordinary election at most.
- **A stale commit index.** Ratis reads a leader's term and then its commit index, so in a group of five a sender that stalls between the two could commit a replaced entry on a follower of the old term.
  We tried that. A leader that steps down interrupts its senders, and gRPC sends nothing on an interrupted thread. It [no longer rests on that](stale-commit-index.md).

## The reading after that

It added Ratis's reader of log files, its table of groups, and our table of starts. It found [a loss through a change of members that outlives its run](calls-that-outlive-their-run.md), which the reading before had taken for harmless,
a late acknowledgment, and [a log without its members](log-without-its-members.md). So another reading is due. These held, by reading only:

- **A fence that begins and ends within one call.** The request was complete before the promise, so the entry that both holders then commit comes after all of its entries.
- **A rebuild before the founding is recorded.** A start that skips its peers reads the record first. So it either learns the fence, which it keeps until it hears of the rebuild, or voids it.
- **A vote from a run that has failed or ended.** It counts only if it is stored, the storage closes before the run's last term is read, and a wrong list of members does not change which log wins.
- **A division that Ratis has not closed after a minute.** Its run acknowledges no command and no append. If it still leads and its log's writer has stalled too, it could commit an entry that its next run lacks.
  No client was told of that entry, and a follower that has applied it is [set aside](differing-replicas.md). That was later shown, and [mended](stale-commit-index.md).

## The reading of newcomers

It asked who can count on a replica that its start does not know of, and found [a loss through a vote for a newcomer](vote-for-a-newcomer.md). So another reading is due. These held, by reading only:

- **A request for a vote that outlives its run** is noted by the next run. That one has already spent the term, and can be elected only in a later one.
- **Members under a fence.** Ratis answers a change only once it is committed, has failed or has lost its leader. A leader gives no promise until then, and a fence without that leader ignores it.
- **A newcomer's forgotten acknowledgment.** Until the joint list is committed, every entry is also on a majority of the former members. After that, the newcomer's start sees the list.

It left open whether a newcomer that *leads* can count a forgotten acknowledgment. It could, and that is [mended](vote-for-a-newcomer.md#a-forgotten-acknowledgment).

## The latest reading

It began with what the others had left open, and showed all of it on real Ratis: that acknowledgment, [two commits by a former leader](stale-commit-index.md), and [a term that a full disk emptied](term-on-a-full-disk.md).
The first three could make replicas differ. **It found no loss of an acknowledged command.** These held, by reading only:

- **A leader's first entry drops the former list of a joint change,** committed or not. Lists differ by one member, and no leader begins a change before that entry is committed, so any two majorities still meet.
- **An election that reads its log beside an append.** It may offer too little, but cannot lead before the entries have joined its log. An append that shortens the log comes from a leader with every committed entry.
- **A copy from a former leader.** The replica runs in the highest term that it has heard of, so that leader counts no copy which a vote has ruled out.
- **A late request of a fenced member.** An append is of an older term than the holders' entry, and a request for a vote offers a shorter log.

`StalledStatusTest` now checks that a leader's status never names a later term than the one in which it led. It fails if the two reads are swapped.

One thing was seen, and neither tested nor changed. A comparison's verdict is not tied to its run. If its thread stalls until the replica has been set aside and copied again, the sound copy is set aside too, and kept.

Read: Ratis's leader, election, votes, follower, lists of members, applying thread and term file, the main paths of its server and log writer, and our wrapper, takeovers, fences, restart gate, catching up and table of starts.
Not read: TLS and the proofs of calls, the batching of heartbeats, Ratis's cache, reader and truncation of log files and its handover, the deletion of replicas, and the catalog's side of fences and declared losses.
