# Catching up before voting

> Copy from a peer's files, with no leader

**Problem.** "A node that comes back with an old or empty disk catches up before it votes." In Raft only a leader sends entries to a
replica. After a power loss that leaves two of three behind, there is no leader until one of them votes.

| Option | |
|---|---|
| Let a replica that is behind vote for one that holds everything | Safe, and tested in an earlier trial, but it is not the rule |
| Let the holder send appends as if it led | It would have to claim a term that it never won |
| **Copy from the holder's files into the stopped replica's** | Chosen. The rule holds as written, with no exception |

**Why a copy without a leader is safe.** A log that is ahead in Raft's order holds every committed entry of one that is behind.
`CatchUp` checks each piece against its predecessor, as a follower does, and replaces a tail only while the source replica is still
ahead. So no step removes a committed entry, and a crash in the middle does no harm. In one test the holder can answer but not
call, so it never runs; the other two copy from it, and elect one of themselves.

**One recovery path for every kind of failure.** An emptied disk, a newcomer, a follower behind the trimmed log, a bad checksum and a failed
write all stop the replica, and go through the same recovery. Ratis's own snapshot transfer is unused: it sends every file
again. A checkpoint here is hard links and a manifest of SHA-256 digests. A file is hashed once, and fetched only by a
replica that has no file of that content. A start reads only the files of up to 4 MiB.

## What went wrong

- **Acknowledged batches were lost** (the fault suite, seed 1103). When a leader replaces a tail, Ratis truncates the file and
  renames it, and syncs neither. A power loss undid the truncation. Our reader trusted the file's content rather than the range in its name, so it kept the
  replaced entries, dropped the true ones as duplicates, and spliced the rest on. Raft compares only the last entry, so nothing
  noticed. Now the name bounds the entries, and a file whose term falls is dropped. This is the price of reading Ratis's files
  ourselves: we had read its write path, and missed what it does not sync.
- **Copying the log whenever the source replica had it** seemed the cheapest. On disks of 400 MB, a replica could not fit the log that it
  had missed, and its retries kept the sources from trimming it: it never came back. The log that was kept for lagging replicas had also
  filled the other two disks, where a replica that cannot start never trims. Now the smaller of log and checkpoint is copied,
  what is kept for others may take an eighth of the free space, and a full disk is trimmed before the start. A node that had
  missed five seconds of 1 MB entries ran again after 13.0 s before, and 3.7 to 4.2 s after (an empty state; at machine loads of
  120 and about 50, so the two are not strictly comparable).
- **A replica on a full disk answered its peers only between attempts**, so their restarts would have waited for it. It now
  waits between attempts after reading its disk, not before, and answers its peers meanwhile.

With real full file systems and four groups: the other two nodes went on, one of them restarted beside the full one in 2.8 s,
and the full one ran again 1.5 s after it had room. A node paused for over 70 s took part again at once.

**A limit.** Replicas compact on their own, so their segments may differ, and a follower behind the trimmed log may then fetch
most of the partition. Entries are kept for 10 s after a checkpoint, and longer for a follower that is slow but still answers.
