# Thirty machines, on the code that is released

> The first plans after a backfill, before and after their mend, and the questions that no fleet had been asked

## The questions

[The full run](the-full-run.md) was made before look-ups, costs, mixed rules and what-ifs were merged, and its first plans were weak.

1. Does the merged code still give its factor across zones, and what do a cover, a capacity and a what-if give there?
2. What do the first plans after a backfill prove, before and after their mend? That depends on a slow core which has 57 million drops to summarise while it takes a backfill, and a 32-core machine cannot hold thirty of those beside three planners.

The smallest fleet that the target for twenty plans allows is thirty data machines of one core, with three seeds of eight cores and a sender of four.

Both runs had the same machines, in three zones 40 to 60 ms apart, with TLS. They held 1.71 billion dated, weighted `courier-dense` drops from one seed, in 36 regions and 108 shards. 463 drops a second arrived beside the plans, some in new places.
Each was made once. *Before* is eb314677. *After* adds [the forecast of summaries](summaries-during-a-backfill.md) and a first form of [the status's mend](../bugs/busy-is-not-unavailable.md). One machine was saturated all through both.

## The plain plan

Fresh, with k = 2,000. Waits are in seconds.

| | Before | After |
|---|---|---|
| The backfill | 13.7 min | 12.8 min |
| Statuses during it that said `unavailable` | 29 of 39 | 16 of 35 |
| Ten seconds, straight after it: the first | 1.50 (12.0) | **1.53 (16.4)** |
| The second | Refused (19.8) | **1.61 (13.0)** |
| The third to the fifth | 1.52 (17.3), 1.146 (16.4), 1.147 (13.6) | 1.066 (9.8), 1.062 (**18.7**), 1.064 (10.1) |
| Two seconds, then | 2.00 (9.9) | 1.25 (5.3) |
| Ten seconds, after 75 to 120 s with no question | 1.054 (9.8), 1.058 (9.4), 1.062 (10.3) | Twelve: 1.052 to 1.059, with a median of 1.055; 9.0 to 10.0, and one of 10.9 |
| Two seconds, then | | 1.20 (5.3), 1.19 (4.3) |
| A data machine killed; the planner killed | | 1.056 (10.2); 1.054 (**15.2**) |
| Small batches beside the first plans: median, p99 | 163 ms, 1.2 s | 157 ms, **8.0 s** |
| Beside the later ones | 131 ms, 0.9 s | 131 ms, 1.0 s |

Over all nineteen plans of ten seconds after the mend, the median is 1.055, the worst 1.61, and 13 came within 10.2 s. The aim was 1.055, 1.065 and all. No planner had half its processor taken, and no what-if was timed.

## The other questions

Only before the mend, which does not touch them. No planner had yet fetched counted cells.

| Question | Result | Where the time went |
|---|---|---|
| A cover of 99%, at 10, 20 and 10 s | Refused three times | The final audit, for over 12 s. Each of its rounds takes a shard about 0.1 s |
| A capacity of `2x`, at 10 and 20 s | Refused twice | The search ran 2 s late; then a final audit of 9 s, where a cut may be 4.5 s old |
| The least mean, at 10, 30 and 10 s | Refused; a plan after 37 s; refused | 13 s for the summary each time, and 17 s to sum the distances |
| The last twelve months, twice | 1.54 (11.7), 1.53 (18.3) | The window's summaries, and final audits of 3.6 to 4.8 s |

## What stands in the way

- **A planner reads only its own zone,** so ten cores audit all the drops: 171 million each. A warm final audit needs 43 ms for each shard, which is 0.47 s on each core, and took 1.1 to 1.4 s. Dealing heavy audits to all three zones should cut that to a third, for one more round trip. It is not built.
- **After a backfill a query gets about a tenth of its core.** Three JVMs compile, merge and make summaries beside it. One cold audit of 0.12 s took 1.8 s once it had begun. So the draft's audit takes 4 to 5 s, and leaves the first search under two. The forecast cannot help that.
- **A follower that is far behind in applying can be elected.** One partition then had no working leader for over a minute. That is the known issue AP1.

**Wrong guesses.** That the saturated machine made the audits slow: all the slow ones were in the planner's zone, and it was in another. And that the status was simply wrong to say `unavailable`: after its mend, the cases that we looked at were true.

## Verifying, and the cost

All 11 and all 22 plans were verified from the seed. The first run's slowest share took 236 s. In the second, 17 plans had solid discs, and three machines had not finished after 18 minutes; one that we looked at had its heap at its limit.
Those three shares then took 4 to 6 minutes on a seed. Verify fewer such plans at once on 4 GiB.

The machines were held for 78 minutes, which is 76 core-hours. A third of that was the second run's verifying.
