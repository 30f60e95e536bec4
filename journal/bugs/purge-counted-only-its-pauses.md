# A purge on starved cores waited too long

> IC16

**Found by.** The independent check of the promises.

**How it showed.** Under traffic, `purge --wait 40` did not end.

**Cause.** One cause was found by reading. A purge waits six seconds for requests that no planner has yet, but counted only its twelve pauses, and not the calls between them.

**Fix.** The calls count too. That only mitigates it.

**No fixed wait can be kept on starved cores.** A purge must wait for the questions that were open, and have every replica rewrite its runs, take a checkpoint and trim its log. All of that is work, whose time grows as the nodes' share of the cores falls.
Ending sooner would confirm a purge while a file still has the drops. So it exits with 1, says what is left, and the next one finishes.

**Cost.** None.

**Tests.** `PlanPurgeTest.slowCallsCountTowardsTheWaitForRequests`; `lab/tests/known_issues/run IC16` is expected to fail.
