# After a power cut, retries and polls used up the cores that recovery needed

> SL4, K35, K49, IC10, IC13

**Found by.** An independent tester of busy machines.

**How it showed.** Sixteen nodes with TLS on four cores lost power while 32 writers and one planner's client waited. No partition had taken a write 60 s after the last node served.

**Cause.** Each waiting write, pin and probe polled at a fixed rate. A call that timed out lost its connection, and the next made another handshake. On cold code a call costs about 5 ms of processor time at its two ends,
so 1,000 calls a second took all that there was.

**Fix: retries.**

- `Backoff` is the pause between attempts over the API's port: a quarter of the outage's age, from 0.1 to 1.5 s. Under `Starvation` it doubles each time, up to 4 s.
- `LeaderSearches` has all the requests for one group share their rounds. All partitions share one while no leader answers, or a starved node misses several. Probes and background plans then pause too.
- `CallLimit` opens connections to a peer by slow start, and holds a method's calls while two are overdue. Late calls and Raft's connections are kept for longer where live peers have been slow.
- A starved replica that misses its leader polls less often.

**Measured,** one run each, with no AOT cache. Other tests shared the four cores, so the rows compare only roughly.

| With | Cores that the nodes got | Connections | Calls a second, at most | Partitions written to, 60 to 72 s after the last node served |
|---|---|---|---|---|
| Nothing | 3.1 | 9,601 | 1,050 | 0 of 32 |
| `CallLimit`, and a back-off for each request | 3.2 | 1,833 | 850 | 0 |
| Shared rounds | 3.0 | 2,115 | 630 | 11 |
| Pauses stretched from a lag of 5 ms | 3.2 | 2,058 | 660 | 2 |
| From 1 ms, and one search at a time | 2.4 | 2,116 | 280 | 0 |
| Fewer probes and polls | 2.7 | 1,544 | 360 | 18 |
| Slower polls for a takeover | 1.7 | 2,428 | | 0 |
| The same | 3.3 | 1,710 | | 27 |

**What failed.** A back-off for each request gains little, since requests are short and each begins afresh. Stretching the pauses by `AdaptiveTimeout` hardly lowered the rate.
We guessed that a starved thread wakes tens of milliseconds late, but the median was about 3 ms.

**Fix: the other calls.** With four whole cores those retries kept the 60 s, but only by 11 to 16 s. A profile showed no hot spot, so we logged every call. Raft's took 0.5 s at the median, since one thread carries them all, and fewer than one in ten was a vote.

| Calls in one recovery | Why | Now |
|---|---|---|
| 14,759 `plans.list-requests`, with eleven planners | While a planner made its first tiny plan, it polled every planner each 40 ms. The polls starved that plan, and so went on for 40 s | `QuestionWatch` pauses for twenty times a poll's duration, up to 1 s, for every three planners: 970 |
| 3,264 greetings | Each greeter called every seed, every second | A founding needs every seed, so a starved `SeedGreeter` calls those that know the cluster in turn, and all as soon as one fails: 829 |
| 2,265 for peers' states, and 1,403 polls | Each replica with no leader probed each peer twice a second | `SurvivorWatch` pauses where a peer may be silent for longer: 1,166 and 467 |
| 2,097 pings | A call that took 0.1 to 0.8 s caused one | That time also follows how slow live peers have been: 1,241 |
| 1,309 to compare logs | At each start, and every 10 s | An overloaded node compares at its start, and every 40 s |
| Up to 164 commands of the catalog that were given up | An attempt, and a witness's whole command, had 2 s | A starved leader that answers pings has up to 8 s. That replaces the extra attempts of a starting replica |

Raft's connections are also left 15 s for a handshake, where they were dropped after 3 s, and `VoteGate` no longer reads the log every 2 ms.

**Measured again,** on cores of their own, which were hyperthreads of a machine with a load average of 110 to 190. These are the seconds from when the last node served until every partition had written and, with sixteen nodes, a plan had come.
Most runs logged their calls or were profiled.

| With | Sixteen nodes of `depot up`, TLS, four cores | Eleven planners with both compilers, three cores |
|---|---|---|
| Only the retries | 49, 44, 47 | No write in 68 s |
| Fewer greetings, probes and pings; handshakes; `VoteGate` | 33 | 16 partitions of 32 in 69 s |
| Also `QuestionWatch` | | 66, 50; with the first compiler alone, 33 |
| Also the catalog's timeouts | 39 | 4 partitions in 65 s, and none in 70 s. The two ran side by side |
| Also fewer comparisons | 34 | 55 |

**Still open.** Nodes that are started by hand keep the second compiler, however crowded their machine, and the compilers then take a third of the cores. With four such nodes to a core, the 60 s have no slack.
Leaders are still handed to their preferred nodes while others recover. The 40 s after a zone's loss were not measured again.

**Cost.** A starved planner's rehearsal yields to another's question up to 1 s later, for every three planners. An overloaded node finds a differing replica within 40 s, and not 10.
From the retries, no change in a quick failover could be seen above the noise, which was large: the load average was 105 to 140. These are seconds from a fault of the leader to a write through a fourth node, in two alternate runs of each build.

| The leader is | Before: median, and range | After |
|---|---|---|
| Paused, 14 times | 1.38, 0.59 to 2.07 | 1.49, 0.48 to 2.31 |
| Killed, 10 times | 1.00, 0.64 to 3.41 | 0.73, 0.62 to 2.07 |

By design, the end of an outage is noticed up to a quarter of its length later, and at most 1.5 s. A starved node that misses several leaders can take 10 s to notice one of them, and is no witness for a cut-off planner meanwhile.
Two fault trials side by side on overloaded cores took 70, 53 and 28 s to recover before, and 71, 54 and 30 s after.

**Tests.** `CallLimitTest`, `LeaderSearchesTest`, `StarvationTest`, `HttpRpcTransportTest.callsThatKeepTimingOutDoNotEachOpenAConnection` and `PartitionHostTest.commandsThatWaitForALeaderShareTheirRoundsOfAttempts`.
For the other calls: `IdlePlannersTest.manySlowPlannersArePolledSeldom`, `SeedGreeterTest`, `SurvivorProbesTest`, `SlowHandshakeTest`, `PeersTest.whereLiveNodesAreSlowOneThatHasJustRepliedIsNotPinged`,
`CatalogClientTest.aStarvedLeaderThatAnswersPingsIsGivenTheTimeToCommit` and `DifferingReplicaTest.anOverloadedNodeComparesLessOftenAndStillFindsTheDifference`. `VoteGate`'s pauses have none. The lab has `SL4`, which is open, and `SL4b`.
