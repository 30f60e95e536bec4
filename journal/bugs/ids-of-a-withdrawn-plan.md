# The ids of a withdrawn plan's sites were used again (TL2)

> TL2, in part

Suspected by a tester of the core, and then shown on three processes.

**How it showed.** Plan 1 had the sites 0 and 1, and plan 2 the sites 2 and 3. A purge withdrew plan 2, whose site 3 stood on an erased address in Montana. Plan 3 gave the id 3 to a site in Alaska.

**Cause.** Only a plan's body had its [`nextSiteId`](id-of-a-closed-site.md). Once the plan was deleted, the next started from the one before, or from none.

**Fix.** The node that deletes a complete plan first reads that number. It stores it in the catalog with the plan's id, as a final note under a name that stands for the question (`DeletedSiteIds`).
A plan that starts from an older one, or from none, numbers its new sites from there. `--fresh` and `--from` are as before. Notes are entries that every release applies alike, so there is no new format level.

To skip a range of ids after any gap in the plans' ids was weighed on paper. It would skip whenever an unnamed plan expires, and ids from a user's file leave the range without a bound.

**Cost.** A deletion reads the plan's front, for at most 1.85 s, and takes up to three more commits. A warm start takes one more, unless it is from the newest plan of all.
When every plan for a question is gone, all sites of the next get new ids, even fixed depots whose file gives none. The note outlasts a purge. It has two numbers, k, the kind of siting, and a 32-bit hash of the question's candidates, fixed depots and scope.

**Tests.** `PlanJobRunnerTest.theSitesOfADeletedPlanLendTheirIdsToNone` and `PlanArchiveTest.theIdsOfADeletedPlansSitesAreNotGivenToOthers`.
On three processes, a purge withdrew a plan with site 2 in Montana, and the next gave the id 3 to its site in Alaska.

## What remains

Format level 5 replaced all this with [one counter in the catalog](../decisions/site-ids.md). Until then the ids could still be used again in these cases.

- No holder serves the plan when it is deleted. The deletion goes ahead, since hiding a plan matters more. `PlanArchiveTest.norAreThoseOfOneThatCouldNotBeReadWhenItWasDeleted` is expected to fail.
- A node of an earlier release deletes the plan, or makes the next.
- The catalog forgets the note before the next plan for the question. It keeps 16 million characters of final notes, enough for tens of thousands of refused or cancelled requests.
- Two nodes delete plans for one question at once, and the one with the greater number dies between its two commits. The lesser number may then replace one that was stored before.
- The last plan expires because it has no name, or is lost for good. Nobody deletes it then.
