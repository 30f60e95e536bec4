# An independent tester aimed at mixed rules, what-ifs and costs

> No lost drop and no false figure; two kinds of plan that depot could not read back, and a search that did not end

An independent tester worked for an hour on eb3146771, from the manual, with unchanged nodes on five cores of a crowded machine. The last two random runs were on d0be7ea02. It retested no mend. [The first two finds](../bugs/plans-that-could-not-be-read.md) and [the third](../bugs/a-sweep-in-tiny-steps.md) have since been mended.

| Find | Trigger | Cause | Control |
|---|---|---|---|
| A plan's `sites.csv`, `sites.geojson`, `curve.csv`, territories and look-ups answered 500. So did an export of a split partition at its version | `--depot-cost column` on a cluster, unless every candidate opens | Read without its rows, a plan's sites stand in for its candidates, and are fewer than their costs | One cost for all; the candidates' own capacities |
| `depot verify` rejected a true plan. A cluster published it, and then its look-ups, its series and default what-ifs got 500, and a purge failed | Roads, a cover, weights, and a drop that no road joins to a site | The reader compared the plan's weight with its sites' before it had read the cover | A road to the island; no weights |
| Four drops took 14 s of processor on the sphere, and did not end in a minute on the plane. A planner then gave later questions 429, with no request listed | `--minimise mean`, a cover, weights, more sites than places, and `--seconds 0` | The sweep of centres cannot be stopped among few cells. Its tolerance is probably 0 when the total is | No cover |

All three came from random questions on small inputs, and none from a fault. Reading the code of what-ifs, carried certificates, purges and the verifier found nothing.

## Random questions on three nodes

One or two clients mix every option, while another saves, erases, retracts and expires. Shards split at 64 kB, or 512 kB with 210,000 drops.
The tester's own checker exports each plan's versions, and compares them with what was acknowledged. It measures the radius, the objective, moves, closed places and capacities, with its own Dijkstra and maximum flow, and checks 300 look-ups and their territories.
On the smallest inputs it tries every choice of sites against the bound. `depot verify` saw three in ten of those plans, and all of the others and of seed 1.

| Seed | First drops | With | Plans | Result |
|---|--:|---|--:|---|
| 1 | 36 | | 65 | The first find |
| 2 | 7,500 | Six purges | 51 | The same. No plan that stayed showed a removed place. Purges took eight plans or their versions before `depot verify` had read them |
| 3 | 36 | The whole globe | 228 | The first find |
| 4 | 36 | A pole | 98 | The same |
| 5 | 7,500 | 3 kills and 11 pauses, aimed at planners | 43 | The same |
| 7 | 36 | A backup, the loss of every disk, a restore, and more what-ifs | 97 | The same. All 682 replies about 62 plans were equal afterwards |
| 8 | 210,000 | Mostly what-ifs | 31 | Held. Two capacities got 503 |
| 10 | 7,500 | No changes; `assign`, `compare`, `score` and shares | 31 | Held |
| 11 | 36 | A grid, full of ties | 117 | Held |
| 13 | 36 | One-way roads, an island, drops off the map | 126 | The second find |
| 14 | 210,000 | Helping planners, allowed on one host by the tests' property; 10 kills, 9 pauses, 4 takeovers | 23 | Held |
| 16 | 7,500 | Single copies, 22 pauses, partial plans allowed | 42 | Held; six were partial, and five questions got 503 |
| 17 | 36 | A purge, and a search of 288 files for 64 removed places, as doubles, integers and text | 255 | None was found. Packed forms would have escaped it |
| 19 | 36 | The 180th meridian | 121 | Held |
| 20 | 36 | All within a metre | 153 | Held |

From seed 8 on, the checker passed over the first find. Its other alarms were the tester's own: two places midway between stops, and one border missed by 0.2 m at 2,200 km from its sites, which was not pursued.
Three plans were given for a `--max-moved` of k or more with no plan to start from, where the manual says 422. Such a limit forbids nothing.

## Other runs

| Run | Result |
|---|---|
| One node with 5.4 million drops, a schedule, kept cells and the first rungs of its ladder; changes before and during questions | 27 plans verified, and 22 radii agreed with the tester's. A cover and a cost got 503 at three seconds, on crowded cores |
| The read and ingest tokens, on every file of seven kinds of plan, under a readable name and another | As documented |
| Odd questions over files, with windows, columns, scores and several values of k (seeds 1 and 2), and at extreme scales (4 and 5). The commands shared one process | 899 plans verified in three runs. Seed 5 stopped at the third find. In seed 4 a mean under `--radius` on the globe took 32 s at `--seconds 0` |
| The same on one node (seed 3), and then a backup and a purge | 214 verified; the third find |
| 1,773 forgeries of twelve kinds | All rejected, but three kinds only for their stated factor |
| 597 of those three, with a factor that fits | Four passed, each with its bound raised to the plan's own figure. Two of those plans are plainly optimal; the other two look so, and were not proved |

## Leads

- Accepting a loss reads plans without their rows too, so the first find should stop it. That was not run.
- A planner can publish a plan that it cannot read back, and one such plan stops a purge. Nothing reads a plan before it is published.
- The 32 s above: 25 and 27 sites, weights, and a longest trip of 3,000 km. It was seen once.
- `depot verify` cannot be told a mean's k or longest trip, so it takes those from the plan.
- `--base-plan` with the directory of a curve's smaller plan compares it with the greatest, by the code, and so refuses it on a cluster.
- Not tried: a full ladder, cells that are fetched unasked from 100 million drops, look-ups by name under pauses, three and four dimensions, and restores from files.
