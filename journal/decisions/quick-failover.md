# A dead or frozen node costs under a second

> Takeover by agreement, pins with no leader, and calls that end when there is a successor

A killed or frozen node stalled writes for 2.4 to 5 s, and plans came up to 5 s late. The time went to timeouts that added up: Ratis's election after 0.8 to 1.2 s,
often a split vote, the client's 2.5 s, 2 s for a call to the catalog, and half a second at each node that met the silent one.

Every figure here is from six nodes on four cores of a machine with a load average of 60 to 120, unless it says otherwise.

## What we chose

| Wait | Now |
|---|---|
| The election | A follower whose leader's heartbeat is 0.3 s overdue polls the others. If a majority agrees, the most advanced stands at once (`Takeover`) |
| Heartbeats | Every 0.1 s, but only for 24 s after an entry. An idle group keeps 0.4 s, so its takeover is up to 0.3 s later |
| A slow disk | A leader whose followers have synced an entry 0.3 s before it hands over every group that its node leads. A slow follower is not offered the leadership back |
| The client | Sends a batch to a second node once the first has answered nothing for 0.3 s, within a `HedgeBudget` |
| A call to a leader | Is given up when another node says that it leads, and not after a time (`Peers.callUnless`) |
| A pin | Also asks the replicas if the leader may be gone. [The rule](../../design/recovery.md#takeovers-and-pins-with-no-leader) |
| The tree | Nodes report failed peers upwards, and a pin carries the root's suspects down |
| Saving a plan | All three copies start together |

Weighed and not built:

- **Shorter election timeouts.** Fixed short timeouts [collapsed on a starved machine](idle-and-starved.md), and two followers that time out together split the vote.
- **Fast heartbeats at all times.** A prototype with them used 6.4% of a core when idle, in place of 3.5%.
- **Hedging catalog calls after a fixed time.** A slow leader would then get every command twice, from every node.

## Results

`lab/run failover --nodes 6 --partitions 12 --drops 1000000 -k 200 --seconds 3 --traffic 1000 --ramp 20 --baselines 3 --down 2 --trials 5`. The fault comes 1 or 0.3 s before the plan's end.
Lateness includes fetching the certificate; **with no fault it was 0.48 s**. No write failed, and every plan was verified.

| Median / worst of five, in s | Longest write (goal: 1) | Plan late (goal: 1; planner: 1.5) |
|---|---|---|
| Data node killed | 0.46 / 0.63 | 0.62 / 0.81 |
| Data node frozen | 0.67 / 0.78 | 0.66 / **1.07** |
| Catalog's leader killed | 0.32 / 0.43 | 0.61 / 0.92 |
| Catalog's leader frozen | 0.56 / 0.76 | 0.39 / **1.24** |
| Planner killed | 0.46 / 0.60 | 0.69 / 1.11 |
| Planner frozen | 0.04 / 0.68 | 0.36 / 1.41 |
| A data node's syncs take 2 s | 0.60 / **1.09** | **1.07 / 1.21** |
| Those of the catalog's leader | 0.59 / **1.61** | 0.87 / **1.06** |

With `--zones 3 --round-trip 40`, on a slightly earlier commit, the relays gave 40 to 80 ms. With no fault, plans were 0.86 s late. Three trials each:

| Worst, in s | Longest write (goal: 1.5) | Plan late (goal: 1.5) |
|---|---|---|
| Data node killed; frozen | 1.15; 0.95 | 1.06; **1.62** |
| Catalog's leader frozen | 0.83 | **1.59** |
| Slow disk of a data node; of the catalog's leader | 1.13; 1.08 | **1.68; 2.12** |

These runs cannot show a cost of 0.01 to the factor: with no fault, their three-second plans ranged from 1.10 to 1.51. The medians under faults were 1.10 to 1.21.

An idle node with three replicas used 4.3% and 4.8% of a core in two runs, and 4.7% before this work, beside the first. So the goal of 3% is **missed** on that machine, but not because of these heartbeats.

## The late answers, traced

We logged every slow call and each step of the plan. The first runs had writes of up to 1.8 s, and plans up to 3.2 s late with a live planner.

| Cause | Cost | Remedy |
|---|---|---|
| The client polled the frozen node for its plan | 3 s | Polls are hedged too |
| Three stalls of 0.4 s, while JVMs warmed up, stretched the takeover's wait to twice that | 0.5 s | A failover waits 1.25 times the stall |
| Each group found the slow disk for itself: first the partitions at the pin, then the catalog at the reservation | 0.35 to 1.2 s | One group's finding moves them all |
| A node that woke from a freeze took its expired call for the planner's silence, and had the question planned again | Processor time | A call that outlasts its timeout casts no suspicion |

What remains, for a fault just before the end: 0.4 s to suspect the node, or 0.45 s to elect; one more round of the pin; and, if the catalog's leader changed after the cut began, a second pin.
Across zones each of these crosses two or three times. After a burst of stalls, as when nodes have just started, the waits stay longer for a minute. That probably explains the two long writes on slow disks,
which came within a minute after the nodes were restarted; those two were not traced.

## On thirty machines

[Three real zones](measurements.md#thirty-machines-in-three-zones) met the goals for writes and lateness under single faults, and showed something that one machine had hidden in its noise.
Four of 96 three-second plans had a factor near 1.47: a good bound, and the greedy sites. Their searches had moved 0.3 MB, exactly the one audit that times the others, and their slowest nodes were quick.

We guessed at a race among the nets, and took stack dumps of 45 plans with no fault; none went wrong. The schedule of faults then showed that a node of the planner's zone had failed during each of the four.
A short search audits its sites only near its end. The failed node held that audit up past the deadline, so it reported nothing, and the whole search was thrown away.

A search that has ended now waits up to a second for an audit that would cut the radius by a tenth (`Incumbent.awaitAuditOfLargeGain`). Passing unaudited sites to the final audit would cost no time, but
would need a second audit whenever they turned out worse. The three-second runs were not repeated. Four ten-second plans with such faults then gave 1.059 to 1.066, beside 1.059 to 1.063 with none.

Still open: a planner that takes over has no summaries of its own, and fetched 69 MB, which cost 0.025. And when a whole zone was cut off, one pin took 3.9 s; [that was traced later](../bugs/zone-found-silent-slowly.md).

## On starved cores

We guessed that needless elections would be the danger. They were not: seven takeovers in four minutes of faults, on a third of a core for each node. The harm was in the *calls*.
When every pin and write is slow, each asked all the replicas ten times a second, asked who leads twenty times a second, and pinged. Now a call does that only while its node is suspected
or the group has no leader, and a node that has just answered is not pinged.

| Seconds to recover, six nodes on two cores, seed 1799091079 | Start | `replaced-node-returns` | `torn-log-tail` | `storm` |
|---|---|---|---|---|
| Before this work | 30 | 13 | 42 | 45 |
| With the extra calls | 47 | 38 | **61** | **over 60** |
| Without them | 28 | 33 | 25 | **over 60** |

Each row is one run, and the last two also have fencing and the standby planner. No promise but the 60 s was broken. **The last storm still misses it.** Its restarted JVMs took 27 and 57 s to join,
were replaced meanwhile, and their replicas were still moving back; it had five takeovers in all. Four nodes on four cores recovered within 9.4 s from each of six rounds.

Twenty-five nodes and 75 partitions on four cores, the ratio of 200 nodes on 32, formed in 77 s, ingested and planned, with one takeover in all. The 200 were not run again.
**Their first plans are slower than before:** 21 and 16 s in two runs, against 7 s in one run before this work. Both times a live, cold planner was taken for silent and the question moved.
In the run that we read, both attempts were then stopped at the deadline, and the client asked again. The likely remedy is a longer `Timeouts.SILENT_PLANNER` for a question with no time to search.
The second plans took 7.3 and 9.0 s, against 1.6, mostly in the final audit; we have not found which change caused that. See [what followed](aot-cache.md#the-first-plans-on-starved-cores-are-still-slow).

The schedule `pin-without-leader` finds the planted bug `pin-ignores-unapplied-entries`. The bugs planted against the first three guards are still found, although elections now come sooner.
