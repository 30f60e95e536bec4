# A nightly plan that runs once

> Every planner asks, under one id

**Problem.** The schedule must outlive any node and publish one plan a day. Nothing here was measured; the choice is about failures.

**An elected scheduler** (the catalog's leader asks, and records the date) needs a new record in the catalog, and still has a gap
between recording and planning in which a crash either skips that night's plan or makes it twice.

**Every planner asks** (chosen). The plan chain already takes one plan for a request's id, and planners already join a request that
they know. So each planner asks under the id `nightly-DATE`, and no record of dates is needed. The question is not part of the
id, as it is for a client's `Idempotency-Key`, or changing it during a rolling restart would plan the night twice. It must have a
name, since the chain forgets a request when its plan expires.

**The catch:** a planner remembers its refusal of a request, so one missing partition at 02:00 would have refused that id all night.
Fresh ids for retries would have lost the guarantee. At first, attempts had a suffix that only the planners saw. Now a planner treats being
asked to place a refused request as a new try, as it does for a client's key, so a night has one id and can be cancelled by it.
