# Searches in a cold JVM

> A first search waited for the compiler; it now gives the compiler less to do, and starts it sooner. It proves 1.063 to 1.067, and misses 1.06

**Problem.** The first ten-second search of a planner on a quiet machine proved 1.068 to 1.077, and later ones 1.057. The target is 1.06 from the first, and never worse than 0.3.0's 1.065 to 1.068.

## Before and after

A 32-core machine that ran nothing else, 0d50eb8d and 09150e56 in turn, with new seeds. Every plan was verified. Radii and bounds are in km.

| `lab/run reach --traffic 463` | Before | After |
|---|---|---|
| `--workload courier-dense --drops 667000000 --threads 8 10` | 36.81 / 34.20 = 1.076 | 36.79 / 34.47 = **1.067** |
| | 36.71 / 34.18 = 1.074 | 36.77 / 34.54 = **1.065** |
| | 36.80 / 33.98 = 1.083 | 36.73 / 34.54 = **1.063** |
| ... the backfill, million a second | 9.6, 9.6, 9.6 | 9.6, 9.8, 10.3 |
| `--threads 16 0 10`, on 100 million `courier` drops, on which nothing was tuned | 1.098, 1.099, 1.117 | 1.094, 1.095, 1.095 |
| ... its radius | 36.16, 36.20, 36.15 | 36.21, 36.28, 36.25 |
| ... the wait for its plan with no search, s | 0.51, 0.90, 0.48 | 0.59, 0.61, 0.54 |

The sparse drops' radius is 0.2% longer in all three pairs, which we did not trace. 0.3.0 was not run again. Its figures are 1.065 to 1.068 on the dense drops, and [1.087 to 1.095](measuring-0-4.md) on the sparse ones.

## Where the time went

A build with more logging ran the dense case. The first column is one run on a contended host, which proved 1.134. The second is two runs, before the net was asked for sooner; they proved 1.069 and 1.067.

| Seconds from the question | Before | After |
|---|--:|--:|
| The searches begin | 0.7 | 0.6 to 0.7 |
| The hulls have come | 2.6 | 2.1 to 2.2 |
| The bitmap has | 3.2 | 2.8 to 2.9 |
| The raster begins | 4.6 | 2.8 to 3.2 |
| It is set up, which is mostly computing holes | 6.3 | 3.9 to 4.0 |
| Its vector loops take over | 7.7 | 3.4, in the one run that logged it |
| The proof | 8.6 | 8.1 |
| Rounds of generation, and of convergence | 2 and 1 | 5 or 6, and 4 or 5 |
| The compilers' time, s | **17.3** | 8.1 to 10.5 |
| The collector's pauses, s | 0.7 | 0.7 to 0.8 |

So both optimising compilers were busy from the first second to the last. No method took over a twentieth of their time. Many were compiled three to five times: for a running loop, as a whole, inside each caller, and again when the vector loops took over.
A cold round took 0.8 to 1.3 s, and a compiled one 0.4.

## Each change

A new JVM with a planner's options and AOT cache ran the warm-up on towns, and then one plan of 8.7 s, which is what a first plan of ten has. It had eight threads on ten cores, three such JVMs ran side by side, and none had summaries.
Another process answered for 250 million `courier-dense` drops, with delays that brought the hulls after 1.5 s and the bitmap after 2. Each variant ran twice, and every plan was verified.
**The limit for this work is a second plan in the same JVM, again with no summaries: 1.064 and 1.064.** Unchanged code varied so much that only differences of over 0.01 mean anything.

| By itself | Factors | The compilers' time, s | Kept |
|---|---|--:|---|
| Nothing, in two series | 1.091, 1.078; 1.106, 1.087 | 10.6 to 14.5 | |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 1.078, 1.085 | 8.7, 8.4 | Yes |
| The vector loops are compiled while summaries are fetched | 1.094, 1.069 | 13.8, 10.5 | Yes. The first set takes over after about 1 s, and not 3 to 4 |
| A stage resumes generation once rounds have become quick | 1.095, 1.073 | | Yes. It did so in the second run. Without it, stages had two rounds of generation and up to twelve of convergence, and ended up to 1.5 s early |
| The AOT training includes `SolidRehearsal` | 1.079, 1.071 | 13.2, 12.4 | Yes |
| The map is sampled only until it is known to hold discs | 1.100, 1.080 | | Yes. No gain shows here; on the cluster, 1.4 s before the raster became 0 to 0.3 |
| **Those five together** | **1.070, 1.065** | 7.5, 6.1 | |
| `SolidRehearsal` has run in this JVM | 1.066, 1.065 | 6.0, 5.7 | Yes |
| All six | 1.065, 1.063 | 3.2, 2.6 | |

The fine net is now also asked for when the bitmap comes, and not after the set-up. That was not timed by itself.

With the bitmap after 3.9 s, as on a fleet, the old code with its three rehearsals on solid drops proved 1.072 and 1.071. The new proved 1.070 and 1.068 with its rehearsal, and 1.067 and 1.070 with none; those runs also had the collector's options below.
With no warm-up on towns either, 1.079 and 1.087 became 1.066 twice. No fleet was run.

**The rehearsal** on solid drops was three searches of a second, on four threads. On cold code none finished a stage of the raster. It is now one plan on one thread, timed by counted work, which takes about 6 s. It runs at the same moments as before,
so not during a backfill, and stops for any question. None of the cluster's first plans above had it whole.

**Smaller units of compilation cost other searches nothing that we could see.** Four plans of the same counted work in one JVM, on a million drops with k = 200 and one thread, on busy cores. The plans were the same, and the last of each was verified.

| Processor seconds of the first, and of the fourth | Before | After |
|---|---|---|
| `uniform-4d` | 18.8, 4.1 | 12.6, 4.0 |
| `uniform-2d` | 20.2, 5.9 | 14.0, 5.8 |
| `courier` | 19.6, 4.6 | 14.8, 4.2 |
| ... with a capacity | 20.0, 6.4 | 14.7, 4.7 |
| ... with a cover | 11.3, 3.8 | 9.1, 3.7 |

Plans by road were not timed. **The cost** is in the training: one more plan, of about 6 s. On two busy cores that was lost in the noise: 117 s before and 100 after.

## What failed

| Option | Factors | Why not |
|---|---|---|
| Eight compiler threads | 1.095, 1.093 | Our first guess. They took 18 s in all, and the rounds were as slow |
| No speculation (`PerMethodTrapLimit=0`) | 1.097, 1.098 | We had counted hundreds of deoptimisations, and blamed them |
| Waiting idly for the bitmap, to spare the sweep's compilation | 1.094, 1.091 | No gain |
| Compiling trained methods at once (`SkipTier2IfPossible`), with no delay for the others | 1.092, 1.084 | Worse than the training alone |
| No profiles from the cache, in place of the longer training | 1.089, 1.071; with the rest, 1.067, 1.063 | About as good. But the profiles also serve a planner's other work, and we did not measure that |
| Huge pages; promotion after one collection | With the five: 1.070, 1.063; 1.071, 1.065 | No gain, and the pauses were as long |
| A margin of 0.4 s for a first plan, and not 1 s | On the cluster, 1.067 and 1.071, against 1.069 and 1.067 | It adds a round or two. And one last step in that series took 1.58 s, which only the whole margin absorbed |

## What stands in the way

The compiler is no longer the largest gap. A later plan's raster starts at once, with six threads and a net of 2.6 million drops: about 50 processor seconds. A first plan's has five threads from 4.0 s to 8.1, which is 20, and a net of 0.65 to 1.3 million.
By [the bound against time](finding-discs.md#the-bound-against-time), 1.06 needs about 35. Near the end, a round of 0.4 s gains 0.001.

| Seconds | What they go to | What it would take |
|--:|---|---|
| 1.5 | The hulls | Fewer rounds of queries, or summaries that the data nodes have made during the backfill |
| 0.7 | The bitmap, [which waits for the hulls](fetching-in-order.md) | Knowing that the data nodes have cores to spare |
| 1.0 | Computing holes | Computing each page's as it arrives |
| 1.3 | Unused after a usual last step | A shorter tail of that step |
| 0.7 | Pauses, within all the others | Not traced |

Those proofs also kept a weight of 2,010 or 2,011, where 2,001 would do, which is 0.003 of the factor. The loss that a coarse stage expects was fitted to two rounds of convergence, and these had four or five. We left it, since a light proof is worth nothing, and had no time to fit it on other workloads.
