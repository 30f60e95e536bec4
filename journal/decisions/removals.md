# Taking drops back

> Record a removal at once, rewrite before any read, and let one test of ancestry guard every cache

**Problem.** In a trial by a new user, one file with latitude and longitude swapped sent 128 depots to Antarctica for ever. Nothing could remove a drop, and much assumed that none ever went.
Removals are rare, so they may be slow; a wrong answer or a stalled log may not happen. The alternatives below were weighed on paper.

## The store

| Option | Why not, or why |
|---|---|
| Rewrite the runs while the entry is applied | All three replicas stall together, for as long as the partition is large, and once for each batch of a load |
| Subtract at every read, through a view like `SegmentClipper` | Every query would meet a second kind of segment. A scattered retraction touches most leaves, so the view would put most of each tree on the heap |
| **Record it at once, and rewrite before the first read** | Chosen. The entry costs what a batch does. Queries see only plain segments, so none of them changed. The price is that a plan waits for a merge |

A removal is a run of one version. A retraction's holds the drops to subtract, and an erasure's is empty, with its polygons in the manifest. `PartitionStore.read` refuses any version whose runs include one.
The merge that applies it begins at the oldest run that it takes from, so taking back last night's file leaves the old, large runs alone. A background thread starts it within a second, unthrottled, and a reader that cannot wait does it itself.

**Addresses repeat.** Load A has a drop at x, an erasure takes it, and load B brings another. Subtracting A's rows would now take B's drop. So every erasure that took anything keeps its polygons for ever, and a
retraction passes over the places that any erasure has covered since its batch was saved. That is exact, since an erasure takes every drop at a place.

**A load is retracted batch by batch,** since the receipts already hold each batch's hash, and one atomic step would need a hidden copy of the whole load. The first batch closes the load, so one that is found unsaved can never arrive.

**Backups** keep a removal's receipt like any other. They do not keep the order of batches and erasures, so the first erasure leaves a marker among the receipts, and batches restored beside that marker cannot be retracted.

## One rule for everything remembered

Nets, hulls, bitmaps, warm plans and a standby's draft were already used only if `Cut.descendsFrom` held, because batches can be lost beyond the fault model. It asks each changed partition whether the earlier
version is in its history. It now also asks whether a removal came since. That one line covers every cache, and the step from the early cut to the final one. Results cached on the data nodes are keyed by
the segment itself, and a rewritten run is a new one.

Listing the cells that a removal touched would let a planner keep the rest. It was rejected: each cache would need its own repair, and a mistake in any would be a false bound.

## The purge

**It checks, and does not assume.** Each node is asked again until it finds no pending run, no older checkpoint, no log file from before the purge and nothing set aside. The deleting is done by the usual merges, checkpoints
and trimming, so none of their safety rules is bypassed, and a restart in the middle loses only time.

Ratis trims its log by whole files, and has no call that closes one. Reaching into its locks was rejected, and so was an election in every partition. The purge appends padding until the file is full.

A plan is withdrawn if a drop that it shows is no longer one, by a lookup on a cut pinned after the plan was stored. That needs no polygons, covers retractions, and also finds bodies that were never published.
A node first waits for the plans that were pinned before the purge began. Deleting one waits until its cut is over five seconds old, when it can no longer be published.

The allowed area and the retention period are options of a node, like its tokens and its schedule. In the catalog they could not differ between nodes, but they would need a new format of the map.

## Checks

The fault suite's checker knows which batch each drop came from, which a partition does not. The planted bug `removal-keeps-old-rows` undoes the one line.
With it, 22 plans gave 16 violations, such as a row that is not a covered drop. Without it, a round of removals and a storm (21 faults, 44 plans, on two busy cores) gave none.

Level 2 was rolled forward from a real build of the commit before it, one node at a time under that traffic (`lab/upgrade-from`): 2,541 batches and 113 plans, with no violation.
The level rose after the third node, and an erasure and a verified plan followed.

Seed 5 (six nodes on four starved cores; removals, then faults during compaction and copying, a blackout and an empty disk) ran twice. Its 330 plans were right, but both runs missed the 60 s for recovery,
with the catalog's followers a few entries apart. Without removals the same seed missed it too, with a replica still copying. It has not run on a quiet machine.
With removals added to the simulation's traffic for one run, 600 faults and 533 plans broke no promise.

One run on three nodes that shared six busy cores, with 40 million courier drops in two partitions, k = 500 and a client saving small batches throughout:

| Step | Result |
|---|---|
| Retract a load of 2 million rows, some with their columns swapped | 5.1 s, the command's start included. The next plan had no site in Antarctica, where the one before had 25 |
| Erase 7.6 million drops | 2.1 s |
| The command for a five-second plan, straight after each | 9.5 and 9.4 s, against 9.2 s before any removal |
| 298 small batches meanwhile | Median 28 ms, worst 0.65 s |
| Purge | 15 s. It withdrew three of the four plans, and the disks fell from 1,598 to 541 MB |

Nothing was measured at billions of drops, where a node must rewrite many partitions before a plan can read them.

**A wrong guess.** A warm plan was to treat a removal like a lost partition, and repair the old certificate. That took up to two seconds of its search, and kept the sites in Antarctica, which no local move brings back.
It now starts like a plan with `--from`, from the sites that still serve a drop.
