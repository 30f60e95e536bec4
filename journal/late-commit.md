# Open: a plan whose entry commits late (KL15, KL19)

**How it shows.** The catalog loses its majority just after its leader has stamped and appended a plan. The entry commits when the majority returns, half a minute later. A client that
still waits [gets a fresh plan](stale-plan-handed-over.md). One whose time has run out has had its 503, and the plan appears all the same (KL15).

**Why no further entry helps.** Some entry is the one that makes the plan visible. It can be checked only against a time that was stamped before it committed, and the majority can go away
between the two. A confirming entry only moves the problem to that entry. Nor can the request be closed before the refusal: that takes a commit too, and the refusal has a deadline.

**Also open.** A plan that is deleted before its planner hears that it was listed is made again, because a request is forgotten with its plan (KL15); [the schedule's are not](nightly-request-ends.md).
A question of over 8 KiB is not in the catalog, so it is lost with its node and its planner (KL19). Neither fix has been tried.

**Tests,** all expected to fail: see [the known issues](../README.md#known-issues).
