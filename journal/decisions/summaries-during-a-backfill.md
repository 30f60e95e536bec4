# Summaries during a backfill

> The data nodes lacked only the scales; a planner now forecasts them from the shards that have stopped growing

**Problem.** The first three plans after the backfill of [the full run](the-full-run.md) proved 1.116 to 1.137, against 1.052 later.

## The cause, from that run's logs

A data node already makes the summaries of every calm replica unasked, but only of kinds that it has been asked for. Only a search asks for hulls or a bitmap, some six rounds into a rehearsal, and each round needs all 1,514 shards.

- No rehearsal began until about 810 s of the 883, since no survey was complete.
- Four of the first five then failed in their opening plan of no seconds. Its first net took 5 to 8 s on the machines that were still loading.
- In one zone a rehearsal did get to ask for the bitmap, and failed. That was enough. The two other zones were first asked by the first real plan.

| Processor time for one zone's bitmap, on about 164 machines | Total, s | Slowest query, s |
|---|---|---|
| The cold zones, over the three plans | 140 and 164 | 8.1 and 6.6, the second cut short |
| The zone that had been asked 34 s before | 20 | 6.6 |
| A zone in which it was kept, minutes later | 12 | 2.9 |

Cold hulls took 19 to 21 s in a zone, and kept ones 3 to 4. So both together are under 0.2% of a zone's work in that backfill, and there was no reason to wait.

## Options

| Option | Verdict |
|---|---|
| Rehearse with the shards that answered the survey | Each round loses other shards, so the plan would have to pretend throughout. It costs eight threads. And it pins growing shards: see below |
| A sealed shard makes the kinds that were last asked for | It does already. In a first backfill none has been |
| A data node keeps the finest bitmap that fits, and coarsens it | It needs no k. But a bitmap is evidence for a certificate, and that would be new code on its path |
| Pin, and forecast from all shards | **A pin keeps its version's files for 15 minutes.** On a growing shard that can be a second copy of it, and the fullest disk had 5.8 of 8 GiB in use |
| **Forecast from the shards that have stopped growing** | Built. Their versions need no other files than the live ones |

## The design

`BackfillProgress` compares surveys 30 s apart, however many partitions were silent. `SummaryForecast` takes a coarse net from the finished shards, of which a tenth may stay silent, and runs farthest-first on it.
The searches' own constants turn its bound into a level and an exponent. It then asks for no page of that bitmap and no slice of those hulls, which makes each node keep both. There is no new call or format.

- Partitions with no finished shard may or may not add area, so it announces the scale for each case if they differ.
- The planner remembers nothing of it. We thought of making later searches prefer the announced level, but a guess from partial drops could then have stayed for good.
- It runs only where nothing ran before: when a survey is incomplete or shows a backfill, with five million finished drops, and never in the first 30 s.

## On thirty machines

The same one-core machines, with 57 million drops each, filled once without the change and once with it. The second build also had [the status's change](../bugs/busy-is-not-unavailable.md).

| | Without | With |
|---|---|---|
| The backfill, minutes | 13.7 | 12.8 |
| The first five plans of ten seconds | 1.50, refused, 1.52, 1.146, 1.147 | 1.53 in 16 s, 1.61 in 13 s, 1.066, 1.062 in 18.7 s, 1.064 |
| Then one of two seconds | 2.0 | 1.25 |

The forecast came at 75% of the drops, 2.4 minutes before the end. **The first two plans are no better,** but from the third they are near the warm figure. The first one's audits took 4.0 and 6.6 s, and no kept summary helps those.
It is one run of each, and we keep the change on its strength.

## On four cores

Three nodes and the sender on four cores, of a machine with a load of 100 to 180. `courier-dense` in eight partitions, k = 2,000, and a fresh plan of 30 s straight after the last batch. These are single runs, and no plan was verified.

| | Without | With |
|---|---|---|
| **160 million, `--split-at 16MB`:** the backfill, s | 140.5 | 142.4 |
| Processor time of the nodes' summary threads, s, of about 570 | 8 | 31 |
| Replicas with kept hulls at the end, of 342 | 0 | 71 |
| The plan's hulls: processor time, s; queries that ended | 19.9; 2 of 7 | 15.3; 7 of 7 |
| The factor | 1.644 | 1.644 |
| **80 million, `--split-at 32MB`,** then one partition alone for 90 s: the first part, s | 77.5 | 77.0, 73.2 |
| The factor | 1.096 | **1.168, 1.169** |

**So four cores show no better plan, and the second case a worse one.** In the first, most drops were still in growing shards or had been sealed within the last minute, and neither plan got as far as the bitmap.
In the second, pauses of the sender let rehearsals begin in both versions, which proved 1.5 to 1.9. The plans with a forecast then spent 2.5 and 3.7 s of processor time on updating a rehearsal's hulls, against 0.7. We found no way in which the forecast causes that, and did not rule one out.
What the runs do show: it announced the same scales from 22 million drops as from 86 million, and the plans and rehearsals asked for no others. `SummaryForecastTest` holds the forecast against a real plan's queries.

## Wrong guesses

- That the silent leaders were the whole cause. With complete surveys, rehearsals failed for another 80 s.
- Our first run asked for 500 sites, while the forecast was for 2,000. It gained nothing, as it will for any question far from the scheduled or the last one.

## What is left

- A planner is cold too. On the fleet, one whose zone had kept summaries proved about 1.2 in its first whole rehearsal, and 1.08 in the next. This change will not by itself bring a first plan to 1.065.
- A shard needs 15 to 30 s of calm, and the first forecast comes 30 to 60 s after shards have finished. A backfill of two minutes gains little.
- Regions that are loaded one after another change the scale as they come, and their summaries are made again.
- Data nodes keep nothing for a window of dates.
