# A restore draws its ids at random, and records that it did

> K25, VF2, WO7c. Site ids begin at a random point, plan ids follow the clock in microseconds, and a plan names its cluster.

**The problem.** Three faults had one cause: what a restore had done was inferred, and not recorded.

- [K25](../bugs/ids-after-a-second-restore.md). Ids skipped to a ceiling that followed the clock. Two restores under clocks that were never set went on from the very same ids.
- [VF2](../bugs/plan-takes-a-restored-id.md). A planner guessed from the newest listing whether the ids had been skipped, and guessed wrong once that plan was deleted.
- [WO7c](../bugs/restored-plan-and-added-partition.md). A restored cluster did not know how many partitions its old plans had had.

We had written that K25 has no fix, since no rule puts the second restore's ids *above* the first's. That is true, but users need them to be *different*.

## Site ids

The chances are computed, for two clusters that each number 10^7 sites, which is a nightly plan for k = 2,000 for 13 years.

| Option | They share an id | Against |
|---|---|---|
| The clock, at 100,000 ids a second | If the clocks read within 100 s, or were both never set | That is K25 |
| A note in the backup's folder | Whenever the backup was copied, or is read-only | |
| A random start of 11 digits | 2 in 10^4 | Too often. Its merit is that no spreadsheet shows it with an exponent |
| **A random start from 10^14 to 9·10^14** | 2.5 in 10^8 | 15 digits, the most that a spreadsheet keeps. No order among restores |
| Ids as text, with the cluster's identity | Never | Every reader of `id` breaks |

The counter is *set* to that start, even if the backup's was higher. To take the greater of the two would have sent half of all second restores on from the backup's own counter, each to the same ids.
Sites that a plan inherits keep their ids, which may now be above the counter. The counter treats those as it does a user's huge id, and passes one only when it is about to reach it.

## Plan ids

Clients send `?atLeast=`, so order across a restore is worth keeping. The start is the clock in microseconds since 2026, plus up to a second at random; two clusters of 1,000 plans each then meet only if those starts fall within 1 ms.
A clock before 2027 or after 2275 is taken for wrong, and the start is drawn from 1.6·10^13 values below every right clock's. A start that is not above the ids that the backup or its store knows goes one to two days' worth beyond them.
All stay below 2^53. The plan's new field `cluster` makes its name unique for certain.

## The record

`ResumeIds` moves both counters and sets a flag in one entry, and only the first has any effect, so a resumed restore draws nothing new. While the catalog lists an unfinished restore and the flag is not set, no plan is published.
A restore that 0.3.0 left unfinished has no flag, so partial plans wait until it is resumed or abandoned. No restore runs below format level 7.

## Earlier numbers of partitions

A backup keeps its map's list of them, ending with its own number, and a restore puts that before the new cluster's. That also mends a case that nobody had reported (WO7d): a restore into a cluster with *more* partitions, one of which then gets drops.
We could have read the numbers off the backup's plans, which would serve older backups too. But a plan that had overlooked a partition would then vouch for itself. So a backup of 0.3.0 gives only its own number, and a new one should be taken after the upgrade.

**Tests.** `SiteIdsTest.restoresUnderClocksThatAreBehindRepeatNoId`, `aRepeatedRestoreMovesNoIdAlsoAfterACheckpoint` and `aPlanNamesItsClusterFromLevel7`; `PlanJobRunnerTest.norOnceAllThatItHasBroughtBackAreDeleted`; `PartitionGrowthTest`; `lab/tests/known_issues/run WO7c WO7d`.
