# The wait for the first plan

> One pin, a remembered scale, and code that is compiled beforehand on real drops

**Problem.** The first complete plan should take at most 0.5 s on a billion drops. On 100 million, with 16 nodes and 96 partitions on a
quiet 32-core machine, it took 1.86 to 2.03 s in three runs. The same fixed costs left a one-second plan about 0.4 s in which to search.

**Wrong guess: that the drops cost the time.** Once compiled, a partition's queries are cheap. Milliseconds of one thread for six partitions of
courier, in runs as a backfill leaves them; the best of twelve:

| Drops in all | Runs in a partition | A counting audit of 2,000 sites | An audit beyond 0.8 radius | The net of 128,000 cells |
|---|---|---|---|---|
| 100 million | 4 to 8 | 1.9 to 4.6 | 0.2 to 1.7 | 1.1 to 5.6 |
| 1 billion | 8 to 15 | 7.9 to 15.9 | 0.3 to 5.5 | 3.7 to 26.4 |

The partition of 48 million drops took 15.9 ms, hardly more than one of 8 million, since a city has few borders between sites. So we did not
split a partition's audit among threads, as we had meant to.

**What does cost it** is code that has not been compiled, in sixteen JVMs at once. By the threads' own clocks, over ten plans on 30 million drops, a plan
spent 0.2 s in queries, about 2.5 s in the threads that carry its 192 pins, and 1.3 s in the compilers. Those two are upper bounds, as they include
heartbeats and the backfill's aftermath; sixty plans later they were about 1.3 and 0.6 s. A pin is one entry in a log, but a node that has only taken
a backfill has run that path a few hundred times.

**What we changed.**
- *One pin.* With no search, the first cut is the final one. It is audited before the plan's turn, and there is a second only if it has become too old or
  the plan chain refuses it.
- *No rendering.* The node that took the question parsed the stored plan and wrote it again. It now puts the id into the stored bytes.
- *A warm-up on synthetic drops* (`JitWarmUp`). A node plans for made-up drops and takes the result through every format. A data node waits until it holds 500,000 drops, so an
  empty one stays small. It costs a JVM about 2 s of processor, which slows a short backfill.
- *A dry run.* The first planner then makes a first plan for the real drops, and publishes nothing. With a search as well, it was still at work 4 s after a
  backfill of 11 s had ended, and slowed the plans that it was to speed up.
- *Merges are throttled during reads* ([ingestion-cost.md](ingestion-cost.md)).

The results are in [performance.md](../../docs/performance.md). The changes were not timed one by one on a quiet machine.

**On a billion drops** nothing broke, and the wait was still that of fixed costs. We traced each trip of a cluster's very first plan, on 100 million drops and the quiet machine.
Its counting audit took 170 to 320 ms, its second 70 to 170, and its third 50 to 70, while every node's optimising compiler worked throughout.

- *A warm-up of queries.* The synthetic warm-up had run that very code, so we had thought it compiled. But its drops were made up and on the heap, and the code was evidently being compiled again for real ones.
  Each node now runs the queries for nets, counts and audits on its own replicas, in five rounds a second apart, without pinning anything (`QueryWarmUp`). First counting audits then took 48 to 90 ms in six runs.
  Forbidding the compiler's speculation altogether (`PerMethodTrapLimit=0`) gained nothing beyond that, and cost it a quarter more time.
- *The scale is remembered.* Finding the net's level took a probe, and then overshot: 1.3 MB in two trips, 112 to 144 ms. A net that the drops have outgrown, or the dry run's, now gives the level: 0.7 MB in one trip, 57 to 72 ms.
  The dry run's net itself is not kept: using it would still take a trip, to check its ancestry.
- *Each branch of the tree is sent only its own partitions' versions.* The versions of an earlier cut went whole to every node, which grows with the square of the cluster, and was most of the 48 KB of summaries that a plan moved after one more day. That is now 10 KB.
- *Merges pause* nine tenths of the time, not four fifths. That was not timed by itself.

In half of the first traced runs the dry run had left no trace, and we did not find out why; it now logs its outcome. Later a change elsewhere broke the synthetic warm-up on every node, and only a line in a log said so. Its test now uses the real number of sites.

**The first plan's radius** is that of its worst site. Farthest-first with recentring usually gave 47 to 49 km, but once, on 40 million drops, 52.8, which is worse than DuckDB and also fails 2.1, so that the plan pays for a repair.
Factors on 30 million courier drops, four seeds:

| Cells | Recentred | A tenth of the sites held back | Centred on the cells' middles | Both |
|---|---|---|---|---|
| 40,000 | 2.12 to 2.21 | 2.03 to 2.11 | 2.09 to 2.17 | 1.98 to 2.04 |
| 74,000 | 1.98 to 2.06 | 1.95 to 2.01 | 2.00 to 2.04 | **1.93 to 2.01** |

Holding back a fifth or more was worse than a tenth. We shipped both with the smaller net (`62eb841`), for its speed, but on 100 million drops it gave 2.01 to 2.09, too near the limit. With the larger one the cost is about 40 ms,
so only a plan with no search pays it. In three and four dimensions neither keeps 2.1, and a repair follows.

**Tried, and dropped.**
- *Drafting during the pin* (`aa4a088`, `43adca1`). One replica of each partition says its version without the log; the net, the first sites and their counting audit are made
  on that while the real pin runs. With 6 nodes and 24 partitions on 8 quiet cores, alternately, pin and solve took 127, 124, 91 and 98 ms with it, and 123, 99, 109 and 99 ms without.
  Both steps want the processor, so on one machine they only get in each other's way. It may pay on separate machines.
- *Compiling sooner on data nodes* (C1 at 100 calls rather than 2,000). On overloaded cores a pin fell from 135-215 ms to 81-128 ms, for 28 MiB more a node. On the quiet machine
  one-second plans showed no clear gain, so only planners lost the high threshold. In two later runs it took 10 to 20 ms off a pin.
- *A larger heap for planners.* It halved the number of pauses, but the collector's time only fell from 0.96 s to 0.57-0.68 s, in runs that took 28 to 31 s of processor.
- *Pins without the log* were not tried: Ratis would let a deposed leader answer them. Asking a majority of each group for its term would be sound, but the entry is also what
  keeps a version readable on every replica, and after a restart.

**The time reserved after the search.** A search stops before the deadline by the duration of its first pin, up to 0.1 s, its first counting audit, and the time to publish the certificate. Reserving a
second pin's time for publishing made ten-second plans 0.2 to 0.4 s early, and took a fifth of a one-second plan's search. Without it a one-second plan
took 1.05 to 1.11 s in eight runs on 8 quiet cores. The first timed plan of a cluster is later, and can miss the promised 0.2 s.

**A counting audit that takes longer than its cut is valid.** A plan must be published within 5 s of its cut. Where a counting audit takes longer, as it will on billions of drops in four
dimensions, each new cut would need a new counting audit, and while drops arrive the plan would never be published. Counting just the difference of two cuts needs runs that end
at the first, which merges do not respect. So a node remembers a slow counting audit's result for its large runs, and reads only the others when it meets the same sites again (`QueryResultCache`). A test
checks that it equals a plain counting audit; no plan of that size has been run.

## A regression, from the work on safety

On the quiet machine, alternately, the very first plan on 100 million drops took 0.466, 0.527 and 0.492 s at `8e57a56`, and 0.641, 0.617 and 0.625 s at `dee3afd`.
We traced it on 6 nodes, 36 partitions and 15 million drops, on 7 cores of a busy machine, with `-Xlog:class+load` as a clock: the moment at which a class is first loaded shows how far the request has come.

| A plan with no search, with an `Idempotency-Key` | `8e57a56` | `bc3cf9b` | `6aa6ac8` |
|---|---|---|---|
| Commits in the catalog before the answer | 2 | 4 | 3 |
| Classes loaded during the very first, on all nodes | 58 to 68 | 131, 141 | 60, 61 |

- *Two more commits,* of about 26 and 21 ms on cold code: the lookup of the key, and the reading of the leader's clock before the pin ([five-seconds.md](five-seconds.md)).
  The clock is now read by a call that commits nothing. That is sound, because the reading is only ever compared with the stamps of later entries: a deposed leader's is refused at publication, and the plan pins again.
  The reservation of a schedule's name still commits its reading, which orders its commands.
- *Code that the warm-up did not reach,* mostly on the node that takes the question: the lookup, the typed calls to the planner and for the body, and the check of polygons.
  The warm-up now makes those calls for real, with arguments that change nothing.

**Wrong guesses.** The binding of `plan.json` was warm already. Scrubbing took 60 ms of the 2.6 s of processor that the nodes used during one first plan.

**What is left.** Alternately, on those 7 busy cores, the very first plan took 0.469, 0.473 and 0.409 s at `8e57a56`, and 0.557, 0.465 and 0.519 s with the fix. The next three plans took 0.27 to 0.35 s
and 0.35 to 0.49 s. About 30 ms of the difference is outside the plan's steps, where the lookup of the key is, and about 20 ms is in the pin. The lookup stays ahead of the plan, since a replay must not wait for a planner or take its time.

**The dry run can come too late.** A planner with fewer than 8 cores starts its warm-up only when drops arrive, and runs its three searches first. After one backfill of 19 s the first plan came before the dry run,
and took 1.8 s. The order has not been changed.

## A second regression, from the warm-up

With solid discs the very first plan took 0.68 to 0.73 s. We compared with `8e57a56` on 4 nodes, 24 partitions and three busy cores, alternately.

| The very first plan, s | `8e57a56` | With the solid warm-up first | With it put off |
|---|---|---|---|
| 10 million drops, 25 s after the backfill | 0.67, 0.49 | 0.59, 0.49 | |
| 10 million, straight after it | 1.17, 1.09 | 4.10, 2.20 | |
| 20 million, straight after it | 0.69, 0.81, 0.70 | 1.21 | 0.89, 1.01 |

So the plan itself had hardly changed. The three searches on solid drops delayed the dry run until after a short backfill, and ran beside the first plan.
They now wait until drops have stopped arriving in bulk for 30 s, unless they can run before any arrive. A rehearsal also gives way to a real question on its node.
Moving *all* the searches behind the dry run did not help (1.25 s on 20 million): the second planner's then met the first plan.

The rest of the difference is not removed. About 0.1 s of it lies outside the plan's steps, in taking the question and publishing, and about as much in the first counting audit.
The machine with 32 cores, where the warm-up starts earlier, has not been measured again.
