# A node was ready without a plan that it had just been sent

> KL11, mended

Ids: KL11.

**How it showed.** A node lost a plan's body, or failed to store it, and stayed ready until its next round of repair. If it had never held a plan, it made no further round.

**Cause.** It knew only the plans of its last round.

**Fix.** It also counts each body that it has been sent since, stored or not, and each that it is asked to fetch as a listed holder. A round takes over from there. A body that is still being written is not counted,
so steady planning does not make it flap, and readiness still uses no network.

**Cost.** A node that cannot store bodies is unready after each attempt, until its next round, even if the plan was listed elsewhere.

**The third copy.** A plan was listed once two nodes had it, and named a third to which it was on its way. Until that node heard of it, it was ready without a plan that was listed on it.
Now only nodes that have confirmed their copies are listed. The planner waits up to 50 ms for the third, and otherwise adds it by a second commit when it confirms. If the planner dies first, the next round of repair does.
That costs a plan up to 50 ms beside a slow or paused node. It does not make the third copy come sooner: the status counts it as missing meanwhile, as before.

| Option | Why not |
|---|---|
| Ask the catalog at each probe | A probe needs no token, and would cost a commit. Every node would be unready during an election there, and the third holder after every plan |
| Wait for the third copy without a limit | One paused node would delay every plan |
| Tell the third node before its body comes | It would be unready during every plan |

**Tests.** `PlanRepairTest.aNodeThatLacksAPlanListedSinceItsLastRoundIsNotReady`, `PlanRepairTest.aNodeThatFailsToStoreItsFirstPlanIsNotReady`, `PlanRepairTest.nodesStayReadyWhilePlansArePublished`, `PlanRepairTest.aPlanIsNotListedOnAReadyNodeThatHasNotHeardOfIt`.
