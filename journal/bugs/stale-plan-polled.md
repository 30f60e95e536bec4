# Our own clients were still handed a stale plan (RQ12)

> RQ12

**How it showed.** A node [refuses a plain `POST`](one-plan-for-a-key.md) whose plan went stale while the catalog was stuck. But `depot plan --url` and the Java and Python clients ask asynchronously and poll,
and were led to that plan.

**Cause.** A node cannot tell a client that has polled all along from one that comes back the next day, and polls go to any node.

**Fix.** The reply that leads to the plan has the header `Depot-Cut-Age`, on monotonic clocks. (A field in the body failed the simulation, which holds that this body never changes.) The client knows how long it has waited, and applies the node's rule: if the cut has grown over 10 s old during the wait,
it fails with a 503 that names the plan. If the node cannot tell the age, it counts as the whole wait. No second plan is made. The time to download a plan is not counted, or a slow link would refuse every large one.

A browser follows a redirect and hides its headers, so the map asks with `?redirect=false`, which gives a 200 in place of the 303, and applies the same rule.

**Cost.** A client that is itself suspended or cut off for 10 s as its plan appears gets that error too; it can read the plan by its id. Clients and nodes of earlier releases, and clusters below format level 3, behave as before.

**Tests.** `PlanClientTest.aPlanWhoseCutWentStaleDuringTheWaitIsNotFetched`, `PlanJobRunnerTest.aClientThatPollsIsToldTheAgeOfAPlanWhoseEntryCommittedLate`, `MapIT.aPlanWhoseCutWentStaleDuringTheWaitIsNotShown`, and `test_a_plan_whose_cut_went_stale_during_the_wait_is_not_returned` in Python.
