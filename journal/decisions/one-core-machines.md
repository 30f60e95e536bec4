# Where a plan's time goes on one-core machines

> The last step waited for other nodes' full collections, and not for its round trips

**The question.** [On 99 machines](three-zones-run.md) the last step took 0.5 to 2.1 s, where its trips and its compiled work add up to 0.3 s. One plan kept about the greedy radius, and the backfill took 175 s.
The logs of that run time no query. The rig on 32 cores cannot say why: its JVMs share their cores with the planners and the relays, and have no network to feed.
So: on a machine with one core and three data nodes, what uses that core? Eight such machines to a zone give a tree with an inner level, if its fan-in is 6.

| Run | Machines, and million drops | Its question |
|---|---|---|
| 1 | 24; 162 | The one above, with each query and collection logged |
| 2 | The same | What is left without the collections? Where does the time go after a kill? |
| 3 | 12; 672 | How long does one core take to fill a partition of 56 million? Why do pins stall after a kill? |
| 4 | 24; 162 | Does keeping connections end those stalls? Do the large run's faults pass? |
| 5 | 99; 667 | Do the gains hold with four times as many machines to wait for? Do the scripts for a thousand work? |

Each ran once, on machines whose speeds differ by up to three times, so no two versions were timed alternately. Only run 5 was verified. Runs 2 to 4 [had no AOT cache](aot-cache.md), which we did not know.

## The trace

- **A counting audit took a partition 29 ms of processor, and 143 ms of time.** Three share a core.
- **The audits of 0.5 to 0.7 s that we traced each waited for one node's full collection,** of 0.3 to 0.5 s. `HeapTrimmer` took a node for idle below a fifth of a core, as every data node is during a plan. The planner's zone had 36 in 150 s.
- **A planner surveyed every leader every 1.5 s during a question,** since its background work was due and had to yield.
- **Any query takes 50 to 130 ms,** however little it reads, and a pin 150 to 200.
- **In a backfill of 6.7 million drops a machine, the compilers take 40% of the nodes' processor time,** and the warm-up 1 to 2%.

## The changes

Each gain is read from the step that the change touches.

| Change | Gain by itself |
|---|---|
| No idle collection within a minute of a pin or query, and two after work in place of five | With the next, `issue` on settled 24 machines went from 0.4 to 3.0 s to 0.38 to 0.69. We did not measure the two apart |
| A survey every 15 s during a question | See above. Each was a call to every leader, in every zone |
| Twice the garbage is allowed during plans | Not measured. Run 2 still had one such collection for each busy node every two or three minutes |
| A plan with no search brings its net up to date | One audit in place of three. Its 1.6 to 2.6 s became 0.85 to 1.2, with the first two changes. The update costs 0.1 s where no place is new |
| [Short calls and pins keep their connections](../bugs/handshakes-after-a-failure.md) | With the planner's machine killed, 13.8 s became 10.8. The takeover also lost an audit meanwhile |
| The margin goes by the median of five plans, and not the second slowest | After two slow plans, three had ended at 8.9 to 9.2 s. In run 5 none ended before 9.68 |
| Background queries are not hedged; each zone's first planner rehearses at once; a first rehearsal has no brief plan | Not measured apart. All three planners were ready for run 5's takeovers |
| [A repair of gaps gets the time of its queries](../bugs/gaps-left-open.md) | On counted work only |
| The status goes down a tree of 16 | 300 nodes answered in 1.3 s, of which the tree is a part. Not run at 3,000, where a node had 54 handshakes to make in 2 s |
| `depot plan` builds no other command's options | 1.5 to 1.6 s of processor became 0.7 to 1.0, with no AOT cache, on a busy machine. It came after run 5 |

**Not built:** a pin in one trip, an unconfirmed first cut, and incremental audits. The first two would give a search 0.2 s more, which is worth under 0.001 at ten seconds.

## Run 5

Seed 90305. [Another entry](measurements.md#the-manuals-figures-before-release-030) has the table. This run also had the [short searches](short-searches.md), to which the two-second plans owe most of their gain.

| | Measured | The limit | Between them |
|---|---|---|---|
| The step `issue`, of 13 undisturbed plans | 0.35 to 1.20 s; median 0.56 | 0.15 s: two queries, and three audits of 15 ms on a core | The slowest of 33 machines; the ancestry and the late drops are asked in turn |
| A plan with no search | 0.89 to 1.13 s | 0.5 s: six trips between zones, one query and the solver | The look-up, clock, pin, ancestry and net are asked in turn |
| The factor at ten seconds | 1.057 to 1.064 | About 1.047 | Only 8.0 to 8.7 s are search |
| The same after a takeover | 1.093 and 1.109 | As above | The resumed search does not raise the bound: 34.2 to 34.5 km, against 35.4 |

**The backfill** took 198 s, but 72 s on the median machine and at most 117 on 96 of 99. The last three were also among the slowest to start. In run 4 such a machine lost a quarter of its time to its host, and was never idle.
We had blamed the rehearsals, but that machine was no slower once they began. They do use such a tail: in run 5 they ended before the backfill did. Run 2 had none, and its first plan proved 1.093, against 1.068 for the next.
In run 3, partitions of 38 to 86 million drops took 143 to 419 s, and at most 1.5 GB of a machine's disk.

## What failed

- **A machine was destroyed, and a zone cut off ten seconds later.** Two plans were refused, writes waited up to 38 s, and the next plan proved 1.58. Two seeds had been down for under a minute earlier, and data nodes had kept their seats in the catalog.
  One of those led after the cut, when every partition needed the catalog. In run 4 the same faults refused no plan, though a write waited 14 s. The catalog now returns to its seeds, which no such run has tried.
- **After a power cut with five machines away, no plan came in 170 s,** when we stopped. Nor did one in run 4, in 210 s. Every replica waits for the catalog, which needs four of its five members to start.
  A member on one core had accepted 31,000 connections, and other machines 2,000 to 4,400: every node calls and pings it, times out, and connects again at once. New connections to a silent peer need a back-off.
- **`--capacity 2x` was refused after 70 s,** on a planner that had just restarted. It had fetched boxes for 35 s.
- **A restarted planner takes questions at once,** though a standby is warm. In run 4 that gave 1.146.
- **A dump of a node's threads crashed its JVM** (`jcmd Thread.dump_to_file`, Temurin 25.0.3).

## The roofline with helping planners

[Several planners](several-planners.md) has the runs behind these limits.

| A fresh plan of ten seconds, k = 2,000 | The limit | What sets it |
|---|---|---|
| The radius | 36.70 km | 36.645 on eight threads, and four spare sites. Twice the time gains 0.03 |
| The bound | 34.76 km | About 8 s on eight threads, with [the rim](rim-drops.md): ten, less the first pin, two queries, delivery and publication. Three times the work gains 0.05 |
| The factor | 1.056 | Those two. Each second of pins and queries before the search costs 0.0007 |
| The wait | 10 s | Only publication, about three trips between zones, follows the last search |
