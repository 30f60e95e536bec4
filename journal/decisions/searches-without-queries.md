# Searches without queries

> A short search starts from remembered summaries, and leaves its only audit to the final cut

**Problem.** On 99 machines a two-second plan proved 1.49 to 1.63, and kept its greedy sites. Any query takes 50 to 300 ms there. The search waited for the newest net, an audit of the greedy sites, the newest hulls and an audit of its result.
If the last came late, all its work was lost. A what-if with another k also fetched hulls and a bitmap of its own.

**Choice.** A fresh search of under three seconds on a surface:

1. Takes the cached nets as they are, and any remembered hulls and bitmap within about three times of its scale. One query still checks that their drops are all in its cut.
2. Fetches the coarse net's new cells beside the annealing, which takes them in between two rounds.
3. Audits neither its start nor its result. The final audit gives the radius, as it always did, and a repair follows if that is 1.3% above the estimate. A longer search hands its last sites over too if their audit is late.
4. Has at least six rounds of cooling, one of pricing, and a fifth of its seconds up to 0.2 s.

## Whole plans

One process on a quiet 32-core AMD EPYC, 667 million `courier-dense` drops of a new seed, k = 2,000, eight threads. Each series had one JVM, and the versions did not alternate within it. These plans were not verified.

| Median factor of each series | d7005324 | After | Goal |
|---|---|---|---|
| 0.5 s, of which the search has 0.2 | 1.523, 1.502 | 1.191, 1.194 | |
| 1 s | 1.131, 1.118 | 1.106, 1.102 | 1.10 |
| 2 s | 1.084, 1.079 | 1.081, 1.076 | 1.075 |
| 10 s, three plans | 1.0580 | 1.0578 | 1.056 |
| k = 20,000 in 10 s, with only the summaries of k = 2,000; single plans | 1.498 | 1.119, 1.119 | 1.15 |

So nothing was gained at ten seconds, and the gain at two is within the noise. On 99 machines, with other changes too, two seconds proved 1.097 to 1.108 and one second 1.216.

## Each change by itself

On counted work and one thread, as means of 6 or 12 seeds. Steps 1 to 3 were not measured apart.

| Change | Work, s | Before, km | After, km |
|---|--:|--:|--:|
| Six rounds of cooling, with a trial for every tenth site | 0.3 | 40.4 | 39.1 |
| Polishing on until within 2% of the target, in place of 4% | 0.3 | 39.1 | 38.9 |
| A start with more sites | 0.6 | 38.27 | 38.11 |
| The finer of two remembered grids, by the radius over its hulls | 0.6 | 39.5 | 38.3 |
| **100 million `courier` drops, which fill few cells** | | | |
| Hulls in place of the cover search, single runs | 1.5; 4 | 38.6; 37.0 | 37.3; 36.8 |
| A first target 9% longer. It also halves the least work, from 0.67 s | 0.3 | 39.8 | 39.5 |
| The bound on a raster in place of the sweep, single runs. Its counted second takes 1.7 real ones | 1; 2; 5 | 28.5; 30.5; 31.7 | 31.5; 32.3; 32.8 |
| Expecting the first pricing to add 6% of the weight. 12% was a little better, and it is now 8% | 0.3; 1 | 28.99; 31.30 | 29.27; 31.35 |

So brief searches use hulls from 3% of full cells on, and the raster with or without discs.

## The crowd is not mended

`lab/run crowd` has those sparser drops. Its goal is 1.15 on average, and 1.3 at worst. These are single runs of 8 to 25 what-ifs, and only the first was verified.

| One-second what-ifs | Mean; worst factor | Median; worst lateness, s |
|---|---|---|
| Before the changes for sparse drops | 1.85; 2.02 | 0.10; 0.53 |
| With them, and a second of overtime for both searches | 1.71; 2.05 | **0.77; 2.5** |
| ... and `--rest 100`, so that planners can rehearse | 1.54; 2.00 | 0.47; 1.3 |
| **Overtime only for a proof with discs, and half a second for sites** | 1.80; 2.08 | 0.23; 2.3 |
| ... and `--rest 100` | 1.64; 2.04 | 0.16; 0.59 |

The nightly plan and several what-ifs each take up to 32 threads of the same 32 cores, on planners that may never have searched. We think that a what-if gets about one processor second, of cold code.
In one process, three such seconds prove 1.30 to 1.40, and fourteen prove 1.16. Some what-ifs with k near 2,600 did not even get a packing. We have not found why; a short slot's heap may be too small for the raster.

## Two unsteady tests

- **The first proof on a slow machine** passed with as little as 1.112, against 1.10. A first stage now has at least 0.07 s, and 600 runs on the same square gave 1.293 or more.
- **A warm plan on a square** freed two sites with few moves for 6 seeds of 24, and now does for 21. It had laid a new lattice whenever a quick one was any better, without counting the penalty for moves.
  An early stage that had moved three times the budget could also beat the last. Of the other three seeds, one moves 18 sites, and two end 4.3% and 5.5% above the earlier radius.
  Letting the target fall again once the sites were freed moved up to 51. Drawing held sites in as the target falls changed nothing.

## Volumes

Nothing was changed. On 24 threads and new drops, a JVM's second plan proved 1.185 in three dimensions and 1.221 in four, and its first 1.200 and 1.240; one run each.
`depot verify` confirmed three certificates for 10 million drops and k = 2,000, whose proof was in floats: two in three dimensions, and one of 347,377 rows in four.
