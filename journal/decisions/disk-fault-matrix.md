# The matrix of disk faults, and power loss at every point

> Why random faults missed the loss of data; every fault on every file, and power loss at every point

**Problem.** Thousands of random faults, flipped bits among them, and fourteen runs of the [independent check](independent-check.md) found no way to lose
data on 8e57a56. A review that read the code then found several, three of them with one faulty disk. [lab/fault-suite.md](../../lab/fault-suite.md) says what the
two new tests do. This is why the old ones missed the defects, and what the new ones showed.

## Why the earlier tests missed them

1. **They asked the system whether it had recovered.** Both waited for `healthy`, and checked what clients saw. Two good copies give the same
   answers as three, so a replica with a damaged log passed. Nothing read the disks.
2. **Their own traffic repaired the damage.** The random suite's nodes take a checkpoint every 32 KiB, and the traffic never stops, so a damaged log or
   manifest was soon replaced. The independent check restarted the node five to seven seconds after each flip, on purpose, "so that the damage does
   not outlive this fault". Damage that lasts is what the defects needed.
3. **Some faults were not in the model.** No read failed and no sync failed. The fault injector was built from the same fault model as the code, so it had the same gaps.
4. **Random faults almost never produce three rare events in the right order.** To lose all three copies, a bit had to flip in one new run before its first checkpoint, and then both peers had to copy that
   checkpoint in turn. A storm flips one to four bits in files drawn from the whole disk, once.
5. **They did not test the limits of the fault model.** The suite damages one machine until it is repaired, so the documents' claim that a group with two damaged disks waits was never
   tried. The independent check was written from the documents, and could not know which moments matter in the code.

The count of faults measured how often the same few paths were taken again. So the matrix lists its cells, reads the disks, and sends almost no traffic once the fault is in.

## Design

| Question | Chosen | Not chosen |
|---|---|---|
| Where the nodes run | Real processes, seen only through HTTP and their directories. The same test then ran on the old code | Nodes in one JVM would start faster, but cannot be killed. Not built |
| Cells in a round | One in each group, with seven partitions | With 31 partitions, eight clusters on five cores finished no round in 110 s (a power-loss run shared the cores). The catalog is one group, so its 602 cells set the number of rounds anyway |
| A bad sector under a mapping | Map a page beyond the end of an empty file over it, which raises a real SIGBUS | Failing only `read` would spare every run, since runs are mapped |
| A failed sync | The pages stay readable and are lost at the next power loss, as on ext4 | Dropping them at once would let a restart see the loss, which hides the defect |
| Which unsynced changes survive | Any subset: only POSIX's promises | The random suite keeps changes of names in order, as ext4 does |

## Results

**On 8e57a56** an early form of the test walked 302 cells, in shuffled order, and was then stopped. Of the 175 partition cells whose fault was injected, **52 failed**: 45 under a running node,
where nothing looked at logs and checkpoints, and 7 on a stopped one (six bad sectors and a failed sync). Of the 120 such cells of the catalog, the archive and the node, 41 failed, but
that overstates: one fault failed all three cells of its round. Every failure was a missing copy, a stall or a node that would not start. None was a wrong answer, because with one
faulty disk the test stops at the missing copy, a step before the loss.

**On the repaired code all 1,526 cells have passed.** The 1,308 with one faulty disk recovered. Of the 218 with two, 125 recovered and 93 waited. This was not one run on one commit: the
walk was resumed as the test and the code changed, and a cell that had passed was not run again. Most of the cells with two disks were judged by the looser rule for waiting, described below. The last
stretch took 975 s for 658 cells on five cores, with eight clusters. It has not been timed on more cores.

It found two defects. A node ended if the sync of its identity file failed at a start, though its map and replicas bear the identity too. And with two damaged checkpoints the
status alternated for ever between "waiting" and "copying from" a peer that could not help. Both are fixed.

**The digests of entries and the peers' starts** added 208 cells, which were walked once on 32bc6016. 202 recovered. Three rounds, of two cells each, missed the 60 s: on three clusters in the same minute, with over 200
runnable threads on the machine. In one of them a node with no fault took over a minute to start. No other cause was found in their logs. Those six cells were then run three times on one cluster, and recovered each time.

In one of those rounds the catalog's status was `healthy`, while reads through the victim failed. The disks show why. The catalog had one leader from 7 s after the fault ended, and committed the victim's reads throughout. But
the victim stood still for about 10 s at a time: it wrote the new terms of two partitions, and closed a log file, 7 to 10 s after its peers, and five of its reads then arrived within 1.5 s. The check needs eight answers in a row, each within 4 s.
All seven partitions held elections in that minute, with no fault in any. So the process was short of CPU, as were those of the other two clusters; the rig's nodes share one scheduling group, so the kernel gave all nine the share of one busy program.
That last step is inferred, since nothing recorded their CPU time. When we held each node to 0.02 cores after that fault, reads failed in the same way, and the cells recovered within 10 s of the release. At 0.003 cores for the whole minute, they missed the limit.

**Power loss.** On the repaired code a trace of 8,845 operations gave 2,843 crash points and 132,520 distinct states, and none failed. At 651 of the points every subset was tried. At the
others more than eight changes were pending. To see that the test can fail, we removed one of the 47 syncs of a log's directory from a short trace: 76 of 8,208 states then lacked an
acknowledged entry or failed otherwise. On 8e57a56 the run was stopped after some minutes with no failure, so this test has not found a defect yet.

## Mistakes in the test

- *Too weak:* any reason in the status counted as waiting, so a slow start passed, and so did a damaged cached map whose round had a waiting catalog. Now only lost data may wait, and
  the status must say "waiting for" at every poll. That is how the status that alternated was found.
- *Too weak:* once the status began to commit a read to the catalog, polling it would have brought on checkpoints that replace the catalog's damaged files. The test now watches the disks first.
- *Wrong:* it knew a plan's body by the plan's name, and so demanded three copies of a body left by a failed attempt to publish.
- *Wrong guess:* that Ratis syncs `raft-meta.conf`. Those cells reported that the sync never came, and were removed.
