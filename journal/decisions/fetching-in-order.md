# A cold plan fetches in order, and in three zones

> Hulls, then the bitmap, then fine nets; and one helper in each zone fetches only what its own search needs

**Problem.** A planner with no summaries proved 1.5 or was refused, [on 30 machines](rehearsing-the-full-run.md), after a backfill and after a power cut. Its helpers declined. A window of dates was always that cold.

## What a cold plan has to read

One shard of the target's 56 billion `courier` drops, on one Xeon core with compiled code. Twelve runs are what a backfill leaves.

| Milliseconds | Coarse net | Hulls | Bitmap | Fine net | Counting audit | Search's audit |
|---|--:|--:|--:|--:|--:|--:|
| A region of median area, 50 million, in one run | 0 | 10 | 114 | 8 | 7 | 0 |
| ... in twelve | 4 | 114 | 115 | 77 | 26 | 1 |
| The largest area, 30 million, in one run | 1 | 51 | 216 | 39 | 13 | 0 |
| ... in twelve | 17 | 315 | 196 | 188 | 47 | 2 |

So a machine with five shards and half that speed needs about 2.0 s for the hulls, 1.7 for the bitmap and 1.5 for the net. That fits in ten seconds. We had expected the reading itself to be the obstacle.

## The model

Four cores cannot run such a fleet, so the planner's real code ran against a stand-in: the answers for 667 million `courier-dense` drops, each delayed by 0.12 s and by its share of those costs on one *slowest machine*, with a
counting audit at 0.4 s and a pin at 0.4 s. *Twice as slow* doubles the costs. The planner had eight threads on four cores, with its clock at half speed. Its code was compiled. These are single runs with k = 2,000, and none was verified.

It showed the fleet's failure at once. The hulls, the bitmap and two series of nets shared that one core, so all arrived after about 7 s. The search for sites had by then given up on the hulls, and ended near the greedy radius.

| Ten seconds, no summaries | Radius / bound, km | Twice as slow |
|---|---|---|
| One planner, before | 38.74 / 34.12 = 1.135 | 44.29 / 32.34 = 1.370 |
| ... in order, and taking hulls until 90% of its time, not 60% | 36.81 / 33.51 = 1.098 | 36.97 / 32.33 = 1.144 |
| A helper for the sites, before, had it not declined | | 43.71 |
| ... in order, with no trial of the final audit | | 37.13, an estimate that adds 1% |
| A helper for the bound, before, had it not declined | | 32.34 |
| ... with no search for sites, no trial audit, and the bitmap first | 34.23, 34.27 | 33.92 |
| ... and a middling net and [its rim](rim-drops.md) before the finest | 34.49 | 34.22 |
| **The best radius over the best bound, as three planners would give** | **1.067** | **1.080** |

## The changes

- **`FetchOrder`** is for one search, so no plan waits for another's fetch, and the last step waits for none. Where hulls are of no use, or the plan is short or warm, nothing waits.
- **The first helper in each other zone fetches** what its focus needs, from replicas that no other planner of that question reads. A question thus warms three planners, where it used to keep four cold.
- **Planners of different zones rehearse at once,** for the same reason. Five are ready in two turns, and not five. Not measured.
- **The last window's summaries are remembered,** by each planner that has fetched them. Areas are not: each what-if has another.
- **Remembered hulls serve until the drops have grown by a quarter,** and not by 1%, if newer ones are late. Not measured.
- **One small query shows that partitions are regional.** Sampling them had cost up to 20 queries for each fine net, 0.5 s in the model.

## Rounds count more than reading

[On 500 machines](last-step-at-scale.md) a round took 0.2 to 0.7 s, and not the model's 0.12. A cold helper for the sites needed six: two for its coarse net, an audit, a sample of the hulls, a trial of a few shards, and the rest.

- **A helper estimates the radius of its greedy sites,** which saves one.
- **A window takes the level of its first net from that of all the drops,** which saves another.
- **Hulls are taken however late they come.** With rounds of 0.5 s and 5.5 s in all they came just after the limit of 90%, and left 44.7 km. With rounds of 0.3 s that helper reached 36.76 km.
  It is still a cliff: annealing needs about half a second. With rounds of 0.5 s a helper for the bound reached 34.23 km.

## Not built

| Option | Why not |
|---|---|
| Priorities on the data nodes | Three nodes share a core, and each would go on to the bitmap while another still read hulls |
| Copying summaries between planners | The first planner must still fetch them all in one zone, which is the slower way |
| Making a data node's whole summary on first demand | A regional shard is touched by one or two slices anyway |
| Keeping the slices of an interrupted fetch of hulls | It matters only where they take over 8 s. Data nodes then make their own within a minute |
