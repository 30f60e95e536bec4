# A zone that was cut off was found silent one node at a time (KL17)

> KL17

**How it showed.** [A pin took 3.9 s](../decisions/quick-failover.md) while a zone was cut off. A final pin has two seconds, so such a plan starts over too.

**Cause.** All the tasks of another zone go to one head there, and only a node that is called is pinged. Once the head was suspected, after 0.4 s, the other nodes' tasks went to the next head in the same zone, and so on
for each of them. Ten nodes make four seconds. The run itself was not repeated, but the test shows the same.

**Fix.** Once a second head is silent, all the nodes below it are pinged together.

**Cost.** One ping for each of those nodes. A single silent node costs nothing more.

**Test.** `AggregationTreeTest.aZoneThatIsCutOffIsNotFoundSilentOneNodeAtATime` counts the heads that are tried.

## The other waits of a request

| Wait | Bound |
|---|---|
| Admission, placing, following, closing, and the note | All inside the node's own timer, in `PlanRequests.inTime` |
| Parsing; memory for the reply; reading the body | Counted towards the deadline, or given what is left of it |
| Saving a body; the commit; the earlier plan | May outlast the deadline on the planner, which delays no reply. The chain takes no plan after it |
| A paused planner, holder of a body, or member of the catalog | 0.4 to 2.3 s each, once: it is then suspected. Several faults in a row add up, as in [most late plans](late-plans.md) |
| A 429 in a flood | Held for up to 1.5 s more, outside the timer. A planner gives it at most 5 s after the question's seconds, so only a takeover in the last seconds could make it late |
| The access log | **None.** A line is written before the work and before the reply, so that nothing happens unrecorded. A log that blocks stops the answer: [a known issue](../../docs/known-issues.md) |

A client's own clock also counts the upload, which the deadline does not, and the timer leaves only 0.08 s for a starved machine to write the reply.
