# A removal made a short plan two seconds late

> K48, in part

**Found by.** A reading of the documents.

**How it showed.** A removal during a search made the plan two seconds late, however short its question.

**Cause.** The new proof on the final cut had a fixed time.

**Fix.** It gets a fifth of the question's seconds, up to two. Questions of ten seconds or more are as before.

The first test of K48 asked for a plan by road in 10 µs. That plan must be late, since it cannot keep 2+ε yet; a new test shows that its search ends with the first proof.

**Cost.** A short plan across a removal has a weaker bound. The plan is still late by that fifth, and a search on a busy planner by its overtime. To take those out of the search would weaken every plan, and was not tried.

**An attempt to end the lateness.** A removal can be acknowledged just before the final cut, so its proof can only come after the search. We gave that proof less time, for 20 sites over 4,000 drops on the tests' clock of work:

| Time for the proof | A question of 0.2 s took | Its factor | One of 2 s took | Its factor |
|---|---|---|---|---|
| A fifth of the seconds, as now | 0.230 s | 1.113 | 2.25 s | 1.056 |
| A twenty-fifth | 0.198 s | 1.245 | 1.98 s | 1.066 |
| None | 0.190 s | 1.268 | 1.90 s | 1.248 |

It is on time only with a gap between radius and bound that can be twice as wide, and the published plan keeps that for good. So the time stays, and `KnownWeakPlansTest.aRemovalDuringTheSearchLeavesThePlanOnTime` is expected to fail.

**Tests.** `ShortPlansTest.aRemovalDelaysAShortPlanInProportion`, `RoadStrategyTest.aLateSearchEndsWithTheFirstProofOfItsGuarantee`.
