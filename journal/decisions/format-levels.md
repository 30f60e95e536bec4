# Upgrades that lose nothing

> Stop at an unknown entry, and raise one level in the catalog once every member supports it

**Problem.** A review followed the documented rolling upgrade between two of our own commits, and 1,000 acknowledged drops became 0, with
`healthy` at every step. A replica answered an entry that it could not parse with a refusal, and went on. That was deliberate, since
an entry that throws would stop every replica at every start; but it was the wrong place to prevent that. Entries also bore their Java class names, so a
renaming would have been such an upgrade.

**Choice: parse before appending, and stop after.** The leader runs the parser of `apply` on each command before it reaches the log, and the
fuzzers now check that whatever passes is answered. A committed entry or an intact file that cannot be parsed stops the replica until its process
restarts. It is not treated as damage, since a peer's copy is the same. The replica still tells starting peers what it holds. An unknown field
counts as unknown too: the JSON library ignores those by default, which would silently skip part of an entry.

**Options for changing formats, weighed on paper.**

| Option | Why not |
|---|---|
| Stop the whole cluster to upgrade | Ingestion stops, and one forgotten node still meets entries that it cannot read |
| Each leader negotiates with its followers | A replica that joins later reads the same log, and agreed to nothing |
| A version for each kind of entry and file | Combinations that nobody tests |
| One level, raised by the operator, as in Kafka | Allows a rollback for longer, but a forgotten step leaves features refused for good. Leaving one node on the old version does the same |

**Choice: one level in the catalog, raised once every member supports the next,** as etcd does. The check is made when the entry is applied, and so
is that of a joining node, so the two cannot race. Writers read the level from their cached map. That is safe because it never falls.

**A gap found while writing the schedules.** A node that was rolled back counted as ready before the catalog had recorded its lower range, so an
operator could upgrade the last other node and raise the level past it. It is now ready only once its record is right.

**Names.** Every stored type has an explicit name, and `formats.txt` has a literal sample of each entry and message, which must be read and written back unchanged.

**Evidence.** There is no second level yet, so the lab makes later versions by editing copies of three classes. Four trials on three to five nodes each had
a rolling upgrade under traffic, a node that was too old, and a storm on mixed versions, with no violation. With the level raised as soon as one node
supports it, the suite fails: old replicas stop at the first new entry and say so, and the checker finds stalls but no lost batch. The four tests of
unknown entries and files in `CatalogStateTest`, `PartitionHostTest` and `UnknownEntryTest` fail on 8e57a56.

**Not tested:** a later level of the catalog's entries or of files, on real processes; and an upgrade between two real releases, since there is none.

## What levels 2 to 6 added

| Level | Adds |
|---|---|
| 2 | [Removals](../../docs/guide/removals.md): the log entries `Retract`, `Erase` and `Purge`, the state `retracted` of a load, and format 4 of a partition's manifest, which is written only after a removal |
| 3 | Stricter entries. In the chain of plans, the entries `BeginLevel3`, `Aged` and `Withdraw`; after the first, its checkpoint has the time at which each named plan was listed and that at which each new plan's cut began, its notes on requests lose any drop that they name, a plan replaces its request's open note, and it never forgets how a scheduled request ended. For partitions: `FinishRestore`; and `Strict`, around the entries of loads, restores and removals, under which a restore that has ended takes nothing, a retraction of drops that are missing is refused, an unfinished retraction can be closed (a new state of a load), loads and erased polygons are limited, and a retraction reads the erased polygons of a restored backup |
| 4 | Fuller records. In the table of fences, the command `StartAs` and a field of `SetFence`, which record the [starts of processes](../bugs/two-processes-one-name.md). In the chain of plans, a declared loss marks the last listings, and the entry `BeforeLosses` finds them; `CloseAsNoted` closes a request only if its note is the one that was seen. A partition takes no command until the catalog has recorded its founding. Without TLS, nodes [prove that they know the secret](../bugs/secret-to-a-stranger.md), and no longer send it |
| 5 | Release 0.2.0. The catalog's table of road maps. In the chain of plans: `OnRecords`, and a field of `Publish`, which record each partition's version and digest and the partitions that a restore has yet to finish; `TakeSiteIds`, `SkipIds` and `EarlierInSeries`, for the counter of site ids and the keyed names of series; `WithBodies` and `ForgetQuestions`. For partitions: `Skip`; and `Recorded`, `SealPlaces` and `ForgetPlaces`, which keep removed places until a purge, in format 5 of the manifest. Weights, in format 2 of a batch and of a segment. Dates, in format 2 of a batch and 3 of a segment; `Expire`, a load's period and parts, and the queries and questions with a window. The `background` priority of a query, and the files in `summaries/`. The query for counted cells, and `shortenTrips` in a question. In the table of fences: `Vote`, `Mark`, `Seal`, `GiveUp` and a record's `witness`. Each group's switch to [three disks](../../design/recovery.md#three-disks): a marker file, and a field of appends and of a replica's state. The query for uncovered arrivals, the final audit's priorities, and the calls that save a plan's body in two parts. Added partitions: `PlanPartitions`, `OpenPartitions` and a field of the map. For backups by the cluster: `StageImage` and `InstallImage`, the `staged_` files of a checkpoint, `RestorePlan` and `RestoreLatest`, and the calls `backup.*`. Restores and purges need this level. For covers: the queries of boxes and bands, `cover` and `leaveOut` in questions, and certificates of boxes. For capacities: the queries of pivot cells and trips, `capacity` in questions, and priced boxes and an assignment in a plan's body |
| 6 | Release 0.3.0. For partitions: `AtRevision`, around a load's opening or closing, or on its way to the leader around an erasure; a load's count of reopenings, and its `fingerprints`; an `Erase` with its scope, which partition 0's receipt keeps, and `ReadErasureScope`; `Disown`; and `Recorded` around `Expire`. In the table of road maps, `seenChanges`. `RecordBackupStore`, and the map's `backupStore`. `RecordErasure`, and the growth's `erasures`. In the backup store's index, `defects`, `finishedJobs` and `restoredPlanId`; in a backup, `endedNights` and `emptyRemovals`. Road maps of version 2, which have shores, and their manifests' `shorePages`. The calls `purge.revision`, `backup.read-index` and `backup.has-parted`, an upload's `logIndex`, a job's `revision`, a start's `unsynced`, and a clock's `agreedMillis`. `Ordered` around a removal, and its second receipt; `Exempt`, which also notes what an abandoned restore lacks; `DiscardRestore`; and in an expiry's receipt, whether its places were recorded. `RefuseName` in the chain of plans. The calls `backup.uncompared`, `backup.retracted-loads`, `purge.unrecorded-expiry`, `plans.warn-of-heap` and `node.stored-loads`. At any level, and passed over by 0.2.0: the calls `node.call-back`, `node.called-back`, `tree.withdraw` and `Spans`; a query owner's `request`; the store's `index/*.copy`; a checkpoint's file `spans`; the records' `anyLoss`; and a refusal's `inDoubt` |

## What level 7 adds

- `WeightedQuery`, and a plan's `weighted`.
- `PackedQuery`, for the last queries of a plan under a capacity.
- `HelpCalls`, by which idle planners search for another's question. `BackgroundTurns`; below this level planners do their background work at once.
- `Outrank`, which begins a generation of the map's epochs. At any level, an offer of a map has its `digest`.
- `perCandidate`, in questions and plans under a capacity. Below this level, a planner of 0.3.0 may still open a candidate several times.
- In a load's manifest, `late`; in its opening, `onlyIfFirst`. Below this level no unnamed load is begun, and `--late` with `--period` is refused.
- `ResumeIds` in the chain of plans, and its flag in the checkpoint. A plan's `cluster`. A stored backup's `partitionCounts`, and the map's change `RestorePartitionCounts`. For partitions, `ClearRestore`.
- `Salted` gives a batch's or a removal's receipt a random number, which is its share of the digest. The hashes of small batches are stored under secrets in the partition's manifest (format 6). `EndPurge` replaces `ForgetPlaces`, and deletes such secrets and the polygons of erasures.
- Marks, cuts and queries name a shard by its code, which for shard 0 is the partition's number. In the chain of plans, `shardVersions`, `shardFloors` and `ForgetShards`; for partitions, `AdoptLineage`. A plan's `shards`.
- In the backup store, the index has `damagedFiles`, a partition `removalsDigest`, `lineage` and `split`, and a run `changes`. Below this level one node reads the files back. A restore has `CheckImage` and `EndRestore`, and a shard's manifest may have its `lastRemoval`.
- Splits: the map's `splits` and its change `SplitShards`; a shard's `Seal` and `Routed` entries, its state in replies and in its manifest (format 7), and lookups. A group's number is 100,000 times its shard's, plus its partition's.
- `ApplyToLoads` and `FinishWalks`; a load's stage and own share; shard 0's unfinished removals, and a removal's `takenEarly`, in the manifest. Below this level an expiry by hand is refused, and the clients refuse an erasure of over 1,000 drops of a partition.
- At any level, partition 0 notes that an abandoned restore's lost erasures have been noted in the others (`LostErasureIds`).

## What level 8 adds

- Receipts whose ids end in a stream's offsets (`OffsetSpan`). Entries, receipts and backups keep their layouts, and the route refuses offsets below this level. A conflict's `digest` gives the receipt in the way.
- For partitions, the entries `m`, an erasure or an expiry with a limit, and `q`, a retraction with its load's revision. A batch of no drops is a tombstone. Format 8 of the manifest, only while a sealed shard 0 has an unfinished removal with a limit. Below this level removals behave as in 0.4.0, and our clients ask for `--expect` for any total over 1,000.
- The step `ADOPT_HASHES` of the entry `l`, and erasures that take nothing below a lost seal.
- `formatLevel` in `backup.json`, and the note of its children in a middle shard's image from `depot restore`.
- Relay routes without gateways, and their limit on detours. `OutermostDropsQuery` for `geo`.
- At any level: the purge job's `acceptRisk`, the call `partition.erasure-state`, which a node of 0.4.0 does not answer, and `isFirstInZone` in a call for help. A stored run's `changes` is read, and no longer written.
