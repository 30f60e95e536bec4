# The catalog knew too little of the schedule's requests (PC2, KN9, SE11)

> PC2, KN9, SE11

**How it showed.** The nightly request could not be cancelled between two attempts. A date whose plan was deleted got another after a restart. A flood of cancelled what-ifs kept
the nightly plan out.

**Cause.** The schedule leaves no note, a request was forgotten with its plan, and any forgotten note counted against every running request.

**Fix.** An administrator may cancel any date that has begun, known or not. A scheduled plan's request is withdrawn before the plan is deleted. From format level 3 the final notes
of the schedule are never forgotten, so no other note counts against it.

**Cost.** About 150 bytes in the catalog for each date that was cancelled or deleted, for good. Deleting a plan takes one or two more commits. `GET` [was mended later](nightly-request-unknown.md).

**A bug of this fix.** Any date of the past could be cancelled, and its note was kept for ever, so an administrator could fill the catalog. Dates before 2020 are now unknown.

**Tests.** `AsynchronousDeadlineTest.theSchedulesRequestCanBeCancelledBetweenTwoAttempts`, `AsynchronousDeadlineTest.aDateWhosePlanWasDeletedGetsNoOther`, `CancellationFloodTest`.
