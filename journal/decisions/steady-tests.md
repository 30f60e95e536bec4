# Tests that do not fail by chance

> Each test gets the cores that it assumes, waits for lasting states, and asks again only on a machine that is short of cores

## The problem

CI refused two submissions in a row, for three tests of about 5,200: [`StoredSamplesIT`](../bugs/starved-commands.md), [`WalksIT`](../bugs/walks-raced-the-seal.md), and [one in the job `LongLinkTest`](../bugs/queued-call-never-sent.md).
An independent tester then read the tests, and ranked nine kinds that can fail on a sound product. Nearly all need a node to go without a core for seconds, and the check ran at a load of 60 to 160.

## The cores

**A heavy class ran up to twice the clusters that we counted.** JUnit's pool adds a thread whenever one waits for a future, as every HTTP request does. In a probe, a limit of three ran six cases at once. The pool now has a hard limit.

| Option | Simulated, 32 cores | Why, or why not |
|---|--:|---|
| As it was: 3 cores for a cluster, 8 for a heavy class, `FaultsIT` alone | 1,896 s; a real run took 1,925 | It starved nodes. `FaultsIT` had 32 cores for a third of the time, with traffic that stops growing at eight |
| Halve the slots | About 3,200 s, by arithmetic | Too long |
| Pin every job to cores of its own | | No job could starve another. But each JVM would size itself to 2 to 4 cores, nodes would warm up differently, and a race like the one above may need more. There was no time for a whole run of it. Not built |
| **4 cores for a cluster, 12 for a heavy class, 3 for a Raft group in a JVM of its own. At the end `FaultsIT` has 16 cores of its own, and the other trials and three classes that only compute share out the rest** | 2,064 s | Chosen |

The simulation runs the real scheduler on the recorded times, which come from a more crowded run, and from heavy classes with no hard limit.
In the first real run, with other work on the machine at a load of 110 to 350, the first 111 jobs took 1.24 times as long as simulated.

## The tests

| Kind | Now |
|---|---|
| One try at a plan of 0 to 2 s; one raw request | `CommandRun.ask` and `TestCluster.ask` repeat a refusal that says to ask again, up to four times, and print it. They do so only if threads waited for a core in a tenth of the last ten seconds (`Starvation`) |
| Awaitility's default of 10 s, in about 120 waits | 50 s, set once in `Waits`. That is under the minute that tests give a call, so no deadline ends a wait. Ten waits assert their 10 s, and keep it |
| A state that passes | `RoadsIT` plans until it has seen a request, and `RemovalsIT` takes a plan that is about to expire from the reply itself |
| One status | `TestCluster.leader` waits out an election, and `ReplicaCopiesIT` waits for its three figures |
| A leader that must stay | `ReplicationTest` holds it while it submits. `LogReportTest` and `LongLinkTest` look past a replica that is starting again |
| Exact lists of lines | Those tests wait for a slow write, and do not repeat it |

**Asking again is a choice of each test,** and not the default. A plan beside a killed node must come at the first try, so `ZoneLossIT`, `ShardedPlansIT`, `RoadsIT` and the plans of `PlansIT` ask once, and rely on their cores.
The pressure is that of the whole machine, and is above the limit for much of a whole check. So a fault that refused only first tries would show there in the tests that ask once, and in the others when they run alone.
Reading the nodes' own waits for a core would be narrower, but misses a refusal that comes at once, after an election that starvation caused earlier.

**Awaitility still fails a wait if any thread throws.** That is how [a bug](../bugs/query-without-a-thread.md) can show.

**Left to the cores:** `HelpingPlannersIT`'s two results within a search, the choice of a planner in `PlansIT`, the placement of a leaf in `SplitsIT`, `FaultsIT`'s three splits,
and the leaders of `SharedMachineTest`, `FailedHandoverTest`, `FourMembersTest` and `WitnessTest`. None has been seen to fail.
