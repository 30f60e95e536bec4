# A planner that cannot reach the data blamed the partitions

> N5

**Problem.** The first planner could be called, but its calls to the data nodes were dropped. It stayed the first choice, and refused each question after `seconds` plus 10 with all six partitions as `missing`.
All six took batches, two planners were sound, and the status was `healthy`. A planner had no way to tell "nobody can pin this" from "I cannot".

**Options.**

| Option | Verdict |
|---|---|
| Try the standby before naming any partition | Not built. A partition must be silent until `seconds` plus 10 before it is named, so no time is left then. Moving earlier would move every question during every real outage, and each planner would repeat a partial plan's wait of 5 s |
| The planner pretends not to know the request, as one that shuts down does | Not built. Askers of 0.1.0 would move too, but they count such a planner as lost, and two planners that each lack another partition would both stand aside |
| Relay pins and queries through a node that reaches the data | Not built. The bodies of plans need the same path, and the fault would stay hidden |
| Ask other nodes to pin what stalls, as SWIM's indirect ping does | **Chosen** |

**The fix.** `CutOffDetector` runs on each planner, and calls nobody until a partition is in doubt. The planner is cut off if a witness pins the partition before and after a failed pin of its own.
That interrupts the attempt, as pre-emption does (see [one loop](../decisions/one-loop-of-attempts.md)), marks the planner's replies as `impaired`, and makes the node unready.
The asker then offers the question to the sound planners, and the standby goes on from the draft. If none takes it, it waits, and its refusal names the planner and only the partitions that nobody can pin.
A planner that hears no other planner has no witness. It is marked too, but works on, since it may be the last one alive.

**Measured** on processes that share four cores, with packets dropped by nftables. One run each.

| Case | Before | After |
|---|---|---|
| Four questions of 1 s, on four nodes | Four 503s that name all six partitions | Four complete plans |
| Cut 3 s into a search of 6 s | | Complete after 7.3 s, with `take over` |
| A partial plan of 0 s | | Complete after 2.5 s |
| An asynchronous question of 1 s | | Complete after 3.4 s |
| The planner can call nobody, 1 s | | Complete after 1.6 s |
| Three partitions down, 1 s, with or without the cut | | A 503 that names those three, after 10.7 s |
| The same with the cut, partial | | A plan without those three, after 10.1 s |
| Ready again after the cut ends | | Within 1 s; 4 s while other partitions are down |

**What failed.**

- At first a partition was doubted only once each of its replicas had been found silent in turn. The partial plan then took 3.6 s, too near the 5 s after which it omits partitions. Now a pin is doubted after 0.5 s.
- The mark of an isolated planner lasted one round. Polls missed it for 51 and 81 s in a test with a slow clock. It now lasts 10 s.
- A planner that could not fetch the earlier plan waited for it without pinning, so nothing stalled. That wait now puts every partition in doubt.

**A planner that can call nobody, and is asked itself.** The independent check (`guards` 4803) dropped all of one planner's API calls, and asked that node. It had no witness and could not pass the question on, so its 503 named four healthy partitions.
To name none whenever all peers are silent would be wrong for two dead nodes of three. Incoming calls are no evidence either, since an idle cluster makes none. Its replicas are: one that has a leader in a group of several proves that peers are up.
Such a planner now counts as cut off from all that it cannot pin.

**A path that loses only full packets** let the pins through, so the planner blamed the partitions for its lost queries. Its own probes and the witnesses' now carry 10 kB each way.
To repeat the stalled query at a witness would find more, but costs as much as the query, when the cluster may be stalling from load.

**Left.** An asker of 0.1.0 does not move a question that has begun: it gets the refusal that names the planner, and its next question goes elsewhere. Nodes of 0.1.0 are no witnesses.
A cut in the last 2 s before the refusal is not judged in time.

Tests: `CutOffPlannerTest`.
