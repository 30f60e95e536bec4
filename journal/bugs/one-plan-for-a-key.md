# A key had two plans after a late commit (RQ12)

> RQ12

**How it showed.** [A stale plan was replaced](stale-plan-handed-over.md) by that of a follow-up request, against the promise of one plan for a key. Clients under one key could get different plans, and a cancellation missed the second.
A key that was sent again got a second plan too if its look-up in the catalog timed out as the plan turned 10 s old.

**Cause.** Two promises were read as three: one plan for a key, no stale plan for a waiting client, and a plan for that client all the same. The brief allows a refusal.

**Fix.** The follow-up request is gone. The client gets a 503 that names the plan, and says to ask with a new key.

We did not withdraw the stale plan: only the waiting node knows that it is stale *for its client*, and another client under the key may have had it in time, as may a reader of `latest`.
Nor can a plan stay invisible until it is confirmed, since [the confirmation can commit late too](late-commit.md).

An asynchronous key whose look-up had timed out was also planned again, in vain, and its reply was not marked as a replay. It now takes the plan that the catalog names when the note is stored.

**Cost.** That client must ask again. Few got a second plan before: a question that searches for all its seconds has reached its deadline by the time its cut is 10 s old. A key that got a second plan from fe77defe now replays its first.

**Tests.** In `PlanJobRunnerTest`: `aKeyWhoseEntryCommittedLateHasOnePlan`, `aWaitingClientIsNotHandedAPlanWhoseEntryCommittedLate`, `aKeyThatIsSentAgainWhileTheCatalogIsSlowGetsNoSecondPlan` and `norIsAnAsynchronousOnePlannedAgainOrTakenForNew`.
