# Repair without loss

> Keep the log under a new checkpoint, verify before certifying, and wait when a majority is damaged

**Problem.** Two reviews of commit 8e57a56 found that our recovery code, and not Ratis, could lose acknowledged batches with one faulty disk.
In the worst schedule, one flipped bit was copied to all three replicas as they restarted in turn.

| Found | Cause | Now |
|---|---|---|
| One flipped bit destroyed three copies | A checkpoint hashed a segment as the disk returned it, so the digest certified the damage | The file's own checksum is verified after it is hashed |
| A failed sync was forgotten | The restart synced the same file again, which succeeds and writes nothing | The open log file is written anew at each start. A download gets one sync |
| Catching up overwrote committed entries | The source of the copy served entries that its slow disk had not yet truncated | It serves only what its log in memory holds |
| Repairing a checkpoint deleted an intact log | A peer's older checkpoint did not join this log, which was dropped | The entries between the two are copied first |
| A single copy lost half its log in silence | A short closed file was mistaken for a torn write | A file shorter than its name says is corrupt |
| A bad sector stalled a replica for good | A read error aborted recovery | It is damage like any other |
| Two leaders in one term | A start trusted a list of members that only one log held | It waits for everyone listed at the last command, or later |
| A move stalled when one node died | Only the leaving member held its removal | A replica with no leader for 10 s copies a more advanced log |
| A deposed leader waited 10 s, not 2 | A misspelt key, which Ratis ignores | Typed setters |

Reading the code again afterwards found four more. Each has a test that failed before its fix.

- Ratis went on acknowledging entries into an open file that had been deleted. The check before each sync now fails.
- Nothing read a running replica's log, term or manifest. Damage there counted as a good copy until the next start.
- Entries had no checksum on the network. A follower stored a flipped bit under a good checksum of its own, and diverged.
- Two corrupt logs were both cut at the damage, and the group went on without what only they had held.

## Decisions

The options that we did not choose were weighed on paper, and have no numbers.

**Replacing a damaged checkpoint.**

| Option | |
|---|---|
| Copy only from a peer whose log is not behind (the review's patch) | Waits whenever the damaged replica is ahead, and still drops the log before the copy has arrived |
| Ask the peer for a new checkpoint | Needs a leader, and the damaged replica may be the missing vote |
| Build a whole replica beside the old one, and swap | Copies the log twice, and needs a swap of two directories that survives a crash |
| **Take any peer's checkpoint, and copy the entries from there to our own** | Chosen. The log only grows. Two damaged checkpoints are repaired from a third replica that lags |

**Which digests to trust.** The review proposed to remember the digests that had been reported as damaged. We made it impossible for a digest to name
damaged bytes instead. Then a file that matches is good on any disk, a report of damage only means "check everything", and a replica
whose checkpoint passes needs no peer. The price is one more read of each new file.

**When to wait.** A replica that has lost entries tells its peers an upper bound on how far its log went: exact if the process saw it stop, and otherwise from the names and
terms of its files. If some log reaches that bound, nothing is missing. If not, and such replicas are a majority, they wait for an operator. One
alone goes on, since every committed entry is then on another disk. Nothing is set aside before that decision, so a read error that passes costs nothing.

**A torn write or a lost tail?** The open log file cannot tell. A marker's name now follows the committed index, by one unsynced rename each half second. An
older marker is still true, so it needs no sync. Writing the last *synced* index instead would have stalled intact groups, since that entry may be replaced.

**Without a checkpoint, the log is not used.** Its first entry's predecessor is unknown, so it cannot be joined safely to a peer's checkpoint. It is set aside, and
counts only towards the bound.

**A leaderless replica polls its peers before it restarts.** The review's rule restarted it every 10 s. A restart returns the state to the checkpoint until there is a
leader, so a lone survivor would have stopped serving its pinned versions.

**The pause monitor** is still stopped by reflection. The corrected key is also its threshold, so it would now depose every leader after a stall of 2 s, and no
setting turns it off.

## Why the fault suite missed these

It had no failed reads or syncs, and no damaged messages. Its flipped bits did not meet the narrow windows above: before a segment's first checkpoint and followed by
two restarts under traffic, or a damaged replica ahead of its only source replica. And it judged what clients saw, so a group that ran on two good copies looked the same as one on three.

## Evidence

The tests named in [the guarantees](../../design/recovery.md#five-rules-for-recovery) were run on the code before these changes. All failed, but for the one that shows that a
finished removal ends the wait, which guards the new rule. On real processes, the review's schedule for the flipped bit ended with three identical, good segments and one repair. With a bad sector in the log or in a
segment, the cluster was healthy again, and stayed available through a peer's restart.

The cost, from one run each of `lab/run replication` on four cores of a busy machine, so small differences mean nothing:

| Three groups | Before | After |
|---|---|---|
| Idle | 122 MiB, 2.3% of a core | 124 MiB, 3.7% |
| 8 KiB entries, 64 in flight | 4,194 /s | 3,818 /s |
| 1 MB entries, 6 in flight | 110 MiB/s | 110 MiB/s |
