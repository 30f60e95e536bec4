# The nightly request was unknown between two attempts (PC2)

> PC2

**How it showed.** `GET /v1/requests/nightly-DATE` answered 404 after a refused attempt, though the schedule would ask again.

**Cause.** Only a planner that is working on it knew of it. The schedule leaves no note in the catalog.

**Fix.** A node that finds no planner with it asks the planners' schedules whether they will go on asking. A note would not do: nobody could remove it if the schedule died or was turned off.

The same code had two more faults, for any request without a note. One that got its plan between the look-up in the catalog and that on the planners was unknown; the catalog is now asked again before a 404.
And its replies were not held for a quarter of a second, so a client that followed the API's advice asked without a pause.

**Cost.** One more call between nodes, which an earlier release does not answer, and a second commit for each 404.

**Tests.** `AsynchronousDeadlineTest.theSchedulesRequestCanBeFollowedBetweenTwoAttempts`, `AsynchronousDeadlineTest.aRequestWithoutANoteIsNotUnknownAsItGetsItsPlan`. The holding has none, since only a time shows it.
