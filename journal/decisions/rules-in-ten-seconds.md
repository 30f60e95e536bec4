# Covers and capacities in ten seconds

> ZR3. Fewer and cheaper rounds on the final cut, no queries during a search, and work that is sized to the time

**Problem.** On [thirty one-core machines](thirty-machines-on-the-final-code.md), a cover of 99% and a capacity of `2x` were refused every time.

**The model.** One process on four cores held 570 million weighted `courier-dense` drops, in 36 shards of 16 million and 12 runs each: four runs of 16%, four of 7% and four of 2%. So a core had nine shards, where a machine had eleven.
Queries and results went through their codecs, each round cost 0.25 s more, and drops arrived between pins. The planner had the same four cores, where the fleet's had eight. The machine was crowded, so the clock left out the time that others took from those cores.
It has no catalog and no cache of results. The old code was refused there, or very late, as on the fleet. No change was timed on real machines.

## The queries

Processor milliseconds for one shard, on one thread with a data node's options. Old and new ran side by side, on 12 shards. All results were the same, bit for bit; for trips, once merged.

| Query, k = 2,000 | Nodes read | Before | After | By what | After, in one run |
|---|--:|--:|--:|---|--:|
| Counting audit | 83,000 | 125 to 135 | 75 to 90 | Each leaf is measured in columns in its tangent plane, and counted by runs. These times are without the check of its order, which is back: a forged segment must still be refused | 25 |
| Band of ±1% | 46,000 | 185 to 200 | 52 to 57 | The same loop and the same filter, in place of a k-d tree for each node and most places | 19 |
| Narrow band | 44,000 | 125 | 39 | The same | |
| Recount by pivots | 35,000 | 44 | 34 | A cell's end is found by galloping, and the order is checked on shifted bits | 3 |
| Trips | 58,000, now 47,000 | 69 | 39 | A site's extremes carry over from run to run, and cheap bounds come before a sine | 10 |
| 113,000 counted cells | 63,000 | 54 | 36 | As for pivots | |
| A net; hulls | 113,000; 162,000 | 70; 250 | 58; 200 | The check of the order alone | |

**The least.** A counting audit opens 17,000 leaves with 1.45 million places, a tenth of the shard. Reading and checking a node took 0.24 µs, even from the cache, and unpacking a place 9 ns. That makes 33 ms, so the audit is at 2.3 times what the reader allows.
A box in place of a ball would spare 17% of the leaves; it was not built. **Twelve runs cost three times what one does,** and ten times for pivots, since every run has its own leaves along each border. Merging gains more than any loop can.

**Cold code.** In a new JVM, twelve counting audits took 2.0 to 2.3 s with the compiler, for 2.4 to 2.9 before. After those, bands cost 0.3 s more than warm ones, pivots 0.5 s and trips 0.6 s. A machine has three such JVMs.

## The rounds and the schedule

| Change | Gain by itself |
|---|---|
| The first band goes beside the counting audit | One round trip |
| From format level 8, `BandDropsQuery` lists the drops of the one bin that holds the radius, with their sites | One query for the radius and the drops beyond, where there were two, or three if a bin of the second band had two distances. With the row above, 2 rounds for 4 or 5, and 170 ms a shard for 570 |
| Bands, lists and pivots may be kept by `QueryResultCache`, and a further try sends the same ones | That try reads only the small and the new runs, except for a capacity's trips. Shown by a test of the bytes; not timed |
| A capacity skips the [plain searches](plain-searches-under-a-rule.md) if a tenth of the weight lies where one site reaches three capacities. Here 42% did | Their nets and hulls took all of the search, and left a radius of 150 km for 44. The bound of last resort fetched nets for 3 to 8 s more |
| Annealing audits the corners of the fine cells, and not the drops | Three to six rounds of about 0.8 s. The radius stayed at 43.5 to 44.5 km |
| The flow skips cells that cannot be split, and begins one reach above the annealer's radius | 13 of one flow's 21 passes had split next to nothing. Neither was timed apart from the next row |
| A search takes a quarter to all of its usual cells, by its thread seconds for each site | The table below |
| A warm flow begins at 96% of the earlier radius, and not at 0 | 8.4 s became about 0.7, and a plan of 13.9 s one of 7.8 to 9.7 |
| The drops under the sites are sought beside the recount | One round trip |
| A planner's first capacity sends its last queries once during the search | About 1.1 s of compiling for each JVM leaves the final cut. The model cannot time that, since its nodes share the planner's cores |
| The time that a search leaves includes its overrun and the final pin, and may be half of the seconds | In a test with pins of 0.8 s, plans are on time |
| A cold planner stops fetching cells once the next query would pass 40% of the seconds, and then accepts cells of up to 0.6 radii | A cover: 2.01 became 1.47. A capacity: 5.0 after 23 s became 1.99 after 11 |

Factors of the third plan of a process, on four threads:

| Cells for each site | 100 | 40 | 25 | 15 |
|---|--:|--:|--:|--:|
| A cover | 1.307 | 1.285 | 1.272 | 1.332 |

| Cells for the sites, rows and prices | 30, 50, 20 | 15, 25, 10 | 10, 15, 7 | 7, 10, 4 |
|---|--:|--:|--:|--:|
| A capacity, and its seconds | 1.515 (11.5), the second plan | 1.448 (9.4) | 1.406 (9.3) | 1.390 (9.3) |

A cover's radius stayed at 31.4 to 31.6 km down to 25 cells, and so that was chosen. On the data below it was then 2% longer than with 100, so a cover takes the square root of the share: 50 cells on four threads.

## Whole plans

Ten seconds, with prepared cells. Seconds, and in brackets the factor.

| | Before | After |
|---|---|---|
| The model above: a cover | Refused, twice of twice | 8.3 to 10.7 (1.27 to 1.41), while it was tuned |
| A capacity | 24.6 (5.2), once | The first of a process 10.7 to 11.3 (1.46 to 1.64); later ones 8.5 to 9.2 (1.41 to 1.44) |
| 120 million `courier` drops of another seed, in 24 shards of 4 runs: a cover | 11.7, 9.4, 11.4, 9.7 (1.25, 1.32, 1.31, 1.24) | 9.1, 9.1 (1.26, 1.21); with 25 cells 9.1, 8.9 (1.29, 1.24) |
| A capacity | 15.4, 14.4, 15.8, 14.3 (1.54, 1.45, 1.55, 1.42) | 9.5, 9.5, 9.9, 9.6 (1.33, 1.32, 1.33, 1.31) |

The last two rows ran in turn, old and new. The old runs of the first two had a plain clock, and so lost more to the crowd. Four plans for the second data were verified from all their drops, two of them on cells that the question had fetched. Those for the first were not.

**Wrong guesses.** That annealing itself was a capacity's cost: its audits, and the plain searches before it, were more. That reading a node waits for memory: it takes as long from the cache.
And that the next fetch of cells takes three times the last: it took five, and left a cover no time to search.

## What stands in the way

- **A cold planner's first capacity is 1 to 3 s late on four threads.** Annealing is worthless below 200 rounds, which take 7 s before their code is compiled, and then comes a flow of over a second on one thread.
- **The bounds get few rounds.** A capacity proves 1.4 where 40 s proved 1.2, and 1.9 to 2.0 on the cells that a cold planner has time for.
- **A starved planner is still refused.** With its cores shared among several times as many other threads, and a clock that did not allow for that, two capacities of three were.
- **A capacity's trips cannot be kept from try to try,** since late drops change the boxes. A machine that needs over about 3 s for them alone gets no plan.
- **A capacity that binds only mildly** still tries the plain searches, whose nets a cold planner must fetch.
