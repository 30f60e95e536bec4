# A node was ready without a plan that it had just been sent

> KL11

Ids: KL11.

**How it showed.** A node lost a plan's body, or failed to store it, and stayed ready until its next round of repair. If it had never held a plan, it made no further round.

**Cause.** It knew only the plans of its last round.

**Fix.** It also counts each body that it has been sent since, stored or not, and each that it is asked to fetch as a listed holder. A round takes over from there. A body that is still being written is not counted,
so steady planning does not make it flap, and readiness still uses no network.

**Cost.** A node that cannot store bodies is unready after each attempt, until its next round, even if the plan was listed elsewhere.

**What remains.** A plan is listed once two nodes have it, and names a third to which it is on its way. Until that node hears from someone, nothing on it differs from before the plan. A holder tells it within one round, of 5 s, and the status counts the copy as missing.

| Option | Why not |
|---|---|
| Ask the catalog at each probe | A probe needs no token, and would cost a commit. Every node would be unready during an election there, and the third holder after every plan |
| Wait for the third copy | One paused node would delay every plan |
| List two holders, and add the third later | A second commit for each plan, and the same gap in the copies under another name |

**Tests.** `PlanRepairTest.aNodeThatLacksAPlanListedSinceItsLastRoundIsNotReady`, `PlanRepairTest.aNodeThatFailsToStoreItsFirstPlanIsNotReady`, `PlanRepairTest.nodesStayReadyWhilePlansArePublished`.
