# Partitions, shards and groups have different types

> Each place that assumed one shard called `ShardId.only` or `asPartition`, which listed the work of splitting. Both are now deleted

## The problem

One `int` was the partition that a client names, the unit that has a log and a version, and the number of a Raft group, with -1 for the catalog. [Splitting](splitting-partitions.md) parts all three.
A review counted 126 files that name a partition, and a search could not tell which meaning each had. No byte and no behaviour could change.

## The types

| Thing | Type | How to get one |
|---|---|---|
| A partition | `int` | From a client |
| A shard | `ShardId`, beside `Coverage` | `ClusterMap.shards` for all of a partition's; `ShardId.root` for what stays in shard 0; `PartitionLeaders.shardOfBatch`; `shard()` of an entry, mark, snapshot, command or request |
| A group | `GroupId`, which is its number in JSON | `ClusterMap.groupOf`, and back by `shardOf`. No other code knows that the numbers are equal, but for the texts listed below |

Placement, membership, fences and the search for leaders go by group. Commands, forwarding, hosted replicas, pins, purge steps, images, the tree's counting of answers and `Coverage`'s lookups go by shard.
`ShardId.only(partition)` and its inverse `asPartition()` mark an assumption. The latter throws for any shard but 0, so a child cannot be written into an old format as its root.

| Option | Why not |
|---|---|
| A type for partitions too | It would change the library, the client and every route. With the other two typed, a bare `int` is a partition |
| `ShardId` as a bare number in JSON | Shorter, but it hides which messages need a new field. Each such record has a `shard()` in its place |
| Loops over `shards(partition)` everywhere, now | They would look finished and never have run twice. Most need a rule, such as a walk or a sum, and not a loop |
| `shardFor(partition, id)` on the map | A batch's shard follows from seals, which the map does not know |

## What assumes one shard

There were about 100 calls in 48 files. All have been replaced, and the two methods are deleted.

| Work | Where |
|---|---|
| The tree of shards, and their groups | `ClusterMap.shards`, `groupOf`, `shardOf`; homes in `ReplicaCounts` |
| A batch's path | `PartitionLeaders.shardOfBatch`, `awaitLeader` |
| Walks | `PartitionLeaders.erase`, `expire`, `latestExpiry`, `abandonRestore`; `PartitionOpener`, `LostErasureIds`, `GuardedRemoval` |
| Stored formats | `PartitionCommand`'s header, the store (`PartitionStateMachine`), `Coverage.Entry`, `Marks`, `PackedCut`, `KeptSummaries` |
| Messages | `LeaderHints`, `QuorumPins`, `DropExporter`, `PurgePoint`, `PartitionRemovals`, `PartitionTransfers`, `TreeResponse.Replica`, `QueryFields`, `StoredLoadSurvey` |
| Tables of versions by partition | `PlanChain`, `PublicationQueue`, `ArchivePublisher`, `PartitionRecords`, `RecordCheck`, `Comparison`, `RecordAdministration`, `ClusterRemovals` |
| When a partition counts as pinned or stalled | `AggregationTree`, `ScatterGather`, `CutOffDetector`, `Coverage.raisedTo` |
| Backups and restores | `StoreUpdate`, `ClusterRestore`, `RestoreAbandonment`, `RestoreRoutes` |
| One version for a client | `ExportRoutes`, `PartitionRoutes`, `RemovalRoutes` (purges), `ClusterStatus` |
| Snapping | `NodeSnapper`, `StopDemandCache`, `SnappedDrops` |

## What is not typed

The compiler will not find these.

- `Coverage.Entry`, `Marks.Mark` and `PartitionSnapshot` still have an `int partition`. Their other readers take it for a label or a scope; check `SiteEvaluation`, `CountQuery`, `PartitionSampling`, `CoverageCheck` and whatever calls `Coverage.partitions`.
- `depot.store`, a backup's index (`StoredPartition`, `StoredBackups`, `RollbackCheck`), and the command line's backups in files.
- Counts: `CatalogMap.formed` and `ClusterStatus.state` take the number of groups for that of partitions.
- `FenceTable` keeps a group's number in a field called `partition`. A group's directory is `partition-N` by its number, and `ClusterStatus` and `PartitionFences` print that number as a partition.
- `BatchAdmission` and `BegunLoads` limit by partition. Opening and closing a load go to the root, and lack the fence's walk.

## How it was done

Scripts changed the declarations. A small program then read javac's errors, and wrapped each mismatched argument in a conversion; those in shipped code were then read, and changed to `root` or `shard()` where that was meant.

- `command.partition() != partition` became a comparison of references, and still compiled. It would have refused every command. Reading the diff found it; Error Prone guards against others.
- `Map.remove(0)` and `containsExactly(1)` compile with any key. Each was in one test, and the second failed with "[1] is not [1]", since both types print as the old number to keep messages unchanged.

No speed was measured, and the fault suite was not run for this change alone.
