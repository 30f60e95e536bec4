# Why plans are late under faults (KL17)

A plan may come 3.5 s after its `seconds` if its planner is lost. In [one run](fault-suite.md), 42 of 847 came later, and nobody had traced them.

We replayed seeds of [the simulation](simulation.md) with a log line for each step of a plain request, and set each late plan beside the faults that were under way while it was open, or up to 2 s before.
Its Raft is a stand-in, so real elections add to these times.

| Faults | Seeds | Plans | Over 3.5 s late |
|---|---|---|---|
| Overlapping, as usual | 5200001 to 5200008, on 32bc6016 | 554 | 71, of which 51 met two faults or more |
| One at a time, for 8 s each, with the fix below | 5300001 to 5300005, with a changed schedule | 1,311 | 20 |

No plan was late for a single node that was killed, switched off, frozen or had a slow disk. Of the twenty:

- Seventeen were asked at the very node that was cut off, alone or with its zone. Our clients ask a second node after half a second.
- One queued at a planner whose zone was cut off.
- Two had a planner whose link to the catalog's leader was cut.

Under overlapping faults we read some fifty, and those with one fault or none most closely. Most waited for a catalog or a partition that their planner could not reach, or for a slot that such a plan held.
One waited for nothing: [a lost ping](lost-ping.md), which is mended.

## Still open: a planner that cannot reach the catalog's leader

It answers the node that was asked, so no other planner takes over, and the catalog keeps its leader. The plan waits for the link, and is refused at `seconds` plus 10. Nothing wrong is published.

The planner cannot tell this from an election, after which it should go on. A fix would have the catalog's other members relay its calls. That changes how every command finds a new leader, and a relay to a paused one would slow each failover, so it was not built.

**Test.** `PlanJobRunnerTest.aPlannerThatIsCutOffFromTheCatalogsLeaderAloneLeavesTheRequestToAnother` is expected to fail.
