# The cost of idle nodes, and timeouts on overloaded ones

> One heartbeat for each peer, and timeouts that stretch where live peers are late

Unless a figure says otherwise, it is one run on part of a 32-core virtual machine that other work kept at a load average of 50 to 350.
Processor times are fairly steady under such a load average; waits are not.

## Where an idle node's time went

A node with one or two replicas used 5.1% of a core, and one with 18 used 10%. We guessed that this was Raft's work. It was waking
threads: 240 wakes a second, at about 0.2 ms each with cold caches. A fifth was the compilers, still optimising code that ran a few times a second.

| Source | Before | Now |
|---|---|---|
| A heartbeat | About a dozen wakes, for each group and follower | `HeartbeatBatcher`: one message for each peer, sent, answered and read on the network's thread |
| Ratis's applying thread | Ten polls a second for each group, to make up for a signal that it can miss | A signal that is kept |
| Our timers | Each at its own moment | On multiples of their period, so they wake together |
| The heap's watcher | Ten polls a second | After each collection |
| C2 | After 5,000 calls | After 40,000, until [the AOT cache](aot-cache.md) |

Batching alone would have done little: with 200 nodes, no two groups share a pair. The gain is in the threads that are not woken.
A heartbeat carries a term and a commit index, and can only put off an election. If it is refused, late or lost, an ordinary append follows, so [the safety checks](restart-gate.md)
see the same messages as before. A leader stuck on its own disk sends none.

We did not build groups that sleep altogether. They would save most of what is left, but a death would then be found by the next request, which would pay for it.

## Fixed timeouts collapse

With 200 nodes on 32 cores, groups elected leaders and lost them again (381 of 600, then 250), and the cluster had not formed after three minutes. With cheap
heartbeats it took 195 and 224 s on a quiet machine, all of it with every core busy. Smaller thread pools did not help that, though without them a plan ran out of Linux's 32,768 thread ids.

Cold, starved nodes answered in over a second. Every poll of peers and every vote was given up before its answer came, and asked again: all the work was
wasted, and the retries sustained the overload. A group's first election was the worst, with 0.15 to 0.6 s for a round.

| 45 nodes and 135 partitions on 5 shared cores | |
|---|---|
| Fixed timeouts | 7 partitions had a leader after 124 s; 2 after 94 s in a second run |
| Stretched by the median round trip | Formed in 80 s |

The median was replaced before it was committed. A node that only follows makes no calls and so has no median, and it is the longest delays, not the typical ones, that start elections.
`AdaptiveTimeout` counts waits of over 0.3 s **that ended in an answer**, overlapping ones once, and from the third in a minute stretches timeouts to match, by eight at most.
We considered backing off after elections instead. That cannot tell a slow leader from three deaths in a minute, and would slow the third failover.

A slow follower also no longer makes a leader step down after 1.2 s, nor does a stall of its own: only `RatisWatchdog` decides that. With all of this, 45 nodes and
45 partitions on those 5 cores formed in 53 s, and no term changed during a backfill of 55 million drops. The 200 nodes formed in 59 s, though the map was also
being saved less often by then. The tree's pings have an `AdaptiveTimeout` of their own.

**The price:** where live peers do stall, a real death is noticed up to 2.8 s later, and a split vote lasts up to eight times as long. At first a follower both waited longer for its leader and had its timeout
stretched. On busy cores, three of eight frozen nodes then stalled writes for 5.7 to 7.8 s. With only the first, the worst of eight was 4.08 s, and the 45 nodes formed in 65 s.

**Not shown: that the fault suite passes with all this.** With batched heartbeats alone, two trials passed (163 faults). A third, seed 1799088539, twice took over 60 s to recover, at a load average of 100.
With `AdaptiveTimeout`, every trial ran on saturated cores, about a third of one for each node, and none got through without missing that bound: seeds 1799091079 to 1799091082, and replays of
1799088539, 1799091079 and 1799091080. The last recovered within 5 s from each of five rounds while the cores were free. Those that ran to their end broke no other promise.
When starved, plans queue for turns until all are refused, and the queue clears only slowly.

Sixteen of the 200 nodes also reported their own disks as failing, after one copy from a slow peer had timed out. A replica must now fail over a whole repair delay.

## Memory after work

A node collected garbage once when it became idle, but its logs are trimmed, and their cache released, up to half a minute later. So it kept a heap of 87 MiB for about 20 that
were live. It now collects in each of five idle periods, and keeps less spare heap.
