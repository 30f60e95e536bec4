# The promises and tests that release 0.2.0 weakened

> Each is restored, listed as an open bug, or kept because users gain by it

**Problem.** An independent reader compared the documents and tests of 0.2.0 with those of 0.1.0. In 31 places a promise said less, often after a failing run, and eleven tests were looser or doubtful. A weaker promise is no fix.

## Promises

The ids are those of [the known issues](../../docs/known-issues.md) and of this journal's bugs.

| | What was weakened | Outcome |
|---|---|---|
| 1, 2 | Two replicas write, pin and export without the catalog | Open: K46. [Either that or a restart must wait](two-machines-alone.md) |
| 3 | A write waits for the farther zone | Kept. Three disks let a node restart beside a dead one, and one survivor serve plans |
| 4, 5 | Recovery in 60 s; no refusals after a zone's loss | The promises stand. What misses them is open, as SL4 and K65. K36 is mended |
| 6 | Reads in 2 s; several values of k | Open: IC5, IC15 and IC4 |
| 7 | Plans on time; a takeover keeps its bound | Lateness is open: K48. MJ3 is mended. A bound that is only not raised further is true, and is among the limits |
| 8, 9 | A search may overrun | Open: K48. Gaps left open give a true, weaker plan |
| 10 | Capacities: late, weak, or refused | Lateness is open: K48. K47, K59, AN7 and AN8 are mended |
| 11 | A purge's time | See IC16. SR4 is mended |
| 12 | A purge may withdraw a plan too many | Kept. A plan can be made again, and an erased address must not stay |
| 13 | A full stop from levels 1 to 3 | Kept. No release wrote those levels, and their data opens whole. Since 0.3.0 level 4 needs one too, or 0.2.0 first |
| 14 | A lost zone is rebuilt after 600 s | Kept. A zone usually returns with its disks, and copying a third of all replicas slows plans. The option restores 30 s |
| 15 | Commands exit with 1 while the catalog is silent | Kept. They cannot know of added partitions, so 0 could be false |
| 16 | Removals and the store | Restored: K13, K14, SU2, BA2, BA3, K3 and K4. Erasures must still be sent again in their order, since an erasure takes what is there |
| 17 | New ways to lose a batch | Restored within the fault model: K1, K2 and K12. The rest is open, as KL1 and its kin |
| 18 | What only lost nodes held is lost | Kept. It was always so, and the partition is now `missing` until that is accepted |
| 19 | A shrinking catalog waits | Restored: K37 |
| 20 | An old disk beside a dead node waits | Kept. Where the third replica is behind, to go on would lose acknowledged batches |
| 21 | Added partitions open together; a batch counts once in each partition | Kept. They must all know the expired months before any takes a drop. Ids were always a partition's own |
| 22 | The final cut begins as the search ends | Kept. It is still after the question, and at most 5 s old |
| 23 | A batch may count twice after `abandon-restore` | Restored but for a race, which is open: K17 |
| 24 | Clocks | Restored: the fault model names them. The time for writes to resume was a measurement |
| 25 | The read token reads fewer plans | Kept. A what-if can be chosen to show any drop. The metrics no longer show its figures |
| 26 | A stale URL; a cut-off planner | Open: K5 and K21 |
| 27 | Doubtful input is refused | Kept. Those files were misread, and each refusal names the way out |
| 28 | The map's density and pairs | Kept. Ids of different series paired the wrong sites, and the density is that of the drops under the plan |
| 29 | Covers; `--shorten-trips`; ties | K58 and the ties of K23 are mended. Trips that are not shortened are true, and among the limits |
| 30 | Roads, loads and months | See K19 and K43. K18, K20 and K42 are mended. The rest is slow, but true |
| 31 | Caveats out of sight | Restored: the README lists every open bug. Its table names its drops, and links to every run |

## Tests

| | What was lost | Outcome |
|---|---|---|
| L1 | Two replicas write without the catalog | Expected to fail: `KnownStallsTest.twoReplicasOfThreeWriteWithoutTheCatalog`, and the lab's `K46` |
| L2 | The same series after deaths | Expected to fail, as K38: `PlanJobRunnerTest.aSeriesGoesOnThoughItsLastPlanIsOnlyOnADeadNode` |
| L3 | A switched catalog that shrinks | `ConfigurationChangeTest` also runs it switched |
| L4 | Plans during a rebuild | Back, as the lab's `plans-during-a-rebuild`, which is run by hand and not in CI |
| L6 | KL5 and KL6 | Expected failures again, in `KnownIssuesIT` and `KnownMisreadsTest` |
| L7 | A purge withdraws no other plan | Kept, with promise 12 above |
| L8 | A late closing was excused | The check's closings name a revision, and the excuse is gone |
| L9 | Exit 1 and 503 are excused while the catalog is silent | Kept, with promises 15 and 25 above. A forgery shows that the excuse needs that silence |
| L11 | Every token tries `/v1/plans` and `/v1/plans/latest` | Back |
| L13 | Restarts beside an omitted replica | The lab's `restarts-beside-an-omitted-replica`, which is run by hand and not in CI. The fault suite repairs before it omits, so its other three schedules have no such variant |
| L14 | A plan may leave out an empty partition that is being added | Kept. The request gets 202, so a client cannot know when it opens, and no drop can be left out |
