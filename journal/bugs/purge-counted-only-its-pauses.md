# A purge on starved cores waited too long

> IC16

**Found by.** The independent check of the promises.

**How it showed.** Under traffic, `purge --wait 40` did not end.

**Cause.** One cause was found by reading. A purge waits six seconds for requests that no planner has yet, but counted only its twelve pauses, and not the calls between them.

**Fix.** The calls count too. The trial that showed it was not run again, so it is only mitigated: a purge's other work also grows on starved cores.

**Cost.** None.

**Tests.** `PlanPurgeTest.slowCallsCountTowardsTheWaitForRequests`.
