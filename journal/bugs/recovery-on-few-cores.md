# Five or six nodes on four cores took over 60 s to recover

> KN1, KL25, IC2 to IC5

Ids: KN1, KL25, IC2 to IC5.

**How it showed.** Seeds 6100 and 9306 of the fault suite, `lab/run procedures` and the independent check's `crowded` missed the 60 s, by 0.4 to 31 s. Nothing hung: the cores were never idle.

**Cause.** After a restart each JVM sends the same Ratis, gRPC, Jetty and Jackson code through its second compiler, C2, and runs slow profiling code meanwhile. The traffic does not wait for that.
These are the recoveries of `lab/run faults --one --seed 6100 --rounds blackout,blackout,blackout`, six nodes on four cores with no AOT cache, in the order in which they ran:

| Compilers | Seconds |
|---|---|
| Both | 42.2, 41.6, 40.6 |
| C1 alone | 16.9, 23.2, 20.9 |
| Both | 42.4, 36.3, 48.6 |
| C1 alone | 16.5, 20.0, 27.7 |
| C2 only for core's arithmetic | 37.2, 42.6, 59.1 |

**Fix.** `depot up` starts nodes with `-XX:TieredStopAtLevel=1` if they outnumber the cores. It decides anew for each node that it starts. `depot node` cannot know of its neighbours, so
[The manual](../../docs/operate/install.md#on-one-machine) tells the operator. Seed 9306 had no C2, and [another cause](repair-of-returned-node.md).
Test: `LocalClusterCommandsTest.nodesSkipTheSecondCompilerOnlyIfTheyOutnumberTheCores`.

**Cost.** Such a cluster never gets C2's code. Single runs on two cores, with courier drops and k = 2,000:

| | Both | C1 alone |
|---|---|---|
| `depot plan`, 20 million drops: reading and indexing | 11 s | **19 s** |
| ... the factor after 10 s | 1.159 | 1.142 |
| Three new nodes: ingesting 5 million drops | 18 s | 16 s |
| ... the first plan, and the fourth | 5.0 and 1.0 s | 0.7 and 0.3 s |
| ... the factors of three five-second plans | 1.28, 1.24, 1.13 | 1.16, 1.13, 1.15 |

Warm nodes will be slower at heavy work, as the first row suggests. That was not measured, nor were the benchmarks with more nodes than cores run again.

## After both fixes

These ran on four cores of a machine with a load average of 60 to 370, with no AOT cache. The earlier figures are from other hours, and that machine's speed varies.

| | Worst recovery before | Now | |
|---|---|---|---|
| Seed 6100, its twelve original rounds | 65.6 s | 21.1 s | No violation |
| Seed 9306, its six rounds | 63.2 s | 11.9 s | No violation |
| `procedures --nodes 5` | 63.2 s | 16.2 s | No violation |
| `crowded` (IC2, IC3), twice | 91 s | 36 and 38 s | Its partial plan was published. The first run was blamed, as below; the second held |
| `seeds` (IC5) | 14 s | 4 s | Held. The slow read was not traced |
| `removals` (IC4) | | 3 s | Held, with no refusal. Its three nodes keep C2, so neither fix explains that |

The first run of `crowded` was blamed for a partial plan that nobody had allowed. The round had allowed it, but had not recorded its question for the judge. It now does.

## What was not changed

- **Restarted nodes "copy" their replicas** (IC3). They fetch only the entries that they missed, three replicas at a time, so a round trip of a second would give the three a second that were seen. Twelve at a time halved the copying, but hardly shortened the recovery (34 s).
- **A follower's replay of the catalog has no sync for each entry.** One applied 5,000 reads in about a second, with 0.6 s of processor, and its thread waited 65 times. The 35 a second that were seen once were not reproduced.
- **A small move** is a series of about eight commits, most of them in the catalog, so it is as slow as they are. Those that we read in the logs of seed 9306 now took 1 to 7 s.
- **The planners' queue** still serves the oldest first, and a late plan still renews its place every 150 ms. Both waste work in an overload, but no run needed them changed.

## What remains of KL25

With 25 nodes on four cores and no AOT cache, forming took 48 s in place of 102. The first plan took 8.5 s with C2 and 8.6 s without, and the next ones under 2 s. A flood at a planner was not tried.

A question whose work takes longer than its `seconds` plus 10 is refused, however slow the machine. [That deadline](../decisions/one-deadline.md) is a promise of the API, and a plan may not be weaker than 2+ε,
so no fix is possible: ask for more seconds. `KnownOverloadsTest.aStarvedClusterIssuesItsFirstPlan` shows it.
