# After a power cut, live nodes were replaced while they started

> LM2 and N38, in part

**Found by** an independent tester of limits, and again on twelve one-core machines with three data nodes each, TLS and 463 drops a second arriving.

**How it showed.** On those machines no plan came for four minutes. The logs had 259 reports of silent nodes, 251 rejoins, 119 attempts to rebuild a partition from its "only" copy, and 67 moves. No node was dead.

**Causes.**

- A replica with no leader asked for a second opinion only for one repair delay, or three if it was starved. After that it reported its peers on its own word, and again after each rejoin, since their silence went on. `SafeMode` was on from the 95th second, but such a replica never asks it.
- The eight carriers of each node were always runnable, so the one thread of the replication port got a seventieth of the core. Calls to it missed deadlines of ten seconds, while the same node's `Join` was committed in three to five.
- `AdaptiveTimeout` learns only from answers that arrive. A node whose replicas all wait has no heartbeats, so if every probe takes over 3 s, it never learns. One replica waited four minutes for two live peers. This cause is from reading, and from a test; the logs do not show calls.
- A connection's limit ignores the first eight long stalls of a minute, as pauses of single peers. Stalls of several seconds are too few for that, so the connection was dropped after 3 s, and the next call made a handshake.
- Below 50 nodes, each late exchange of maps was followed by one with a stranger, so by a handshake, every second.
- With eight partitions or fewer in doubt, the planners' padded pins had no pause: 11,234 of them reached replicas.

**Fix.**

| Now | |
|---|---|
| A node that misses another for a fifth of the repair delay tells the catalog's leader. That alone asks the node, and waits a whole delay for the answer | `SlowStartInquiry` |
| A node that answers that it is starting and starved is not reported or rebuilt around for one repair delay. All three reporters go by that one table | `SlowStarts` |
| It says so until its stored partitions have been led for a repair delay, for ten delays at most, and never after a replica has failed | `OwnStart` |
| Until a restarted node has found its leaders, a peer that holds its port is not rebuilt around early | `SecondOpinion` |
| A question for a peer's state goes on when its caller gives up, and its answer is a sample. A starved node keeps its connections by all its stalls | `ReplicationClient` |
| From twelve nodes on, a starved node meets a stranger once in twenty rounds | `GossipPartners` |
| In a large cluster with slow nodes, probes pause for a quarter of the doubt's age, up to 6 s | `CutOffDetector` |
| For three minutes, the warm-up waits while a replica has no leader, and a starved node's scrubs while one has yet to run | `JitWarmUp`, `Scrubber` |

No rule of `RestartGate` or of the witness has changed.

**Options that were not taken.**

| Option | Why not |
|---|---|
| For some minutes after a start, whoever holds its port is alive | It needs no call, but a frozen node would wait as long to be replaced, and so would one behind a proxy |
| A starting node tells the catalog so, unasked | 3,000 nodes would make hundreds of calls a second, just when the catalog is busiest |
| Stretch every probe by `Starvation` | A restart beside a frozen peer would wait 24 s on any busy machine, though no answer had ever been late |
| Only the catalog's leader places a rebuild | It is the cleaner design, but changes who commits a rebuild's steps. Not tried |

**Measured** on one machine, one run each of 160 s: three seeds and twelve data nodes under TLS, with nine replicas each, and six of the data nodes on one core. Other work shared the cores, and more so in the second run.

| | Reports | Rebuilds begun | Moves | Padded pins | TCP connections | Partitions written to, of 12 | Processor seconds that the data nodes got |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 22 | 25 | 25 | 1,742 | 2,575 | 9 | 341 |
| After | 3 | 0 | 3 | 1,206 | 3,729 | 2 | 274 |

**Neither had a plan by then, so a faster recovery is not shown, and the second served fewer partitions.** A node with a tenth of a core is hardly of use, and the rebuilds had moved its partitions to faster ones.
[On the twelve machines](../decisions/cold-plans-on-a-fleet.md), in one run, no node was reported and a plan came at 145 s.
Two further changes (ee9c0045) were taken out again, since they were not measured, and the first could stretch the timeouts after any pause. `Starvation` took a process for idle if its lags were so long that ten seconds held fewer than five, which may explain the three reports.
The other paused between second opinions: each one tries the nodes' ports from every member of the catalog, which probably made the further connections.

**Still open.** A node that cannot answer one call in a repair delay is reported as before. Nothing here lowers the cost of cold code, or gives the replication port's thread more of the core.

**Cost.** A node that freezes or is cut off just after it has said that it starts slowly is rebuilt around up to one repair delay later. One that restarts on a starved machine with its replication port closed is replaced after ten delays, and not one.
A busy planner of a large cluster may notice 6 s later that it is cut off.

**Tests.** `SlowStartsTest`, `LateAnswersTest` and `MapCacheTest.aStarvedNodeAmongAFewDozenMeetsFewStrangersToo`. The pauses of probes, warm-up and scrubs, and the connection's limit, have none. The lab's `LM2` was not run again, and stays listed.
