# A request that is refused twice is forgotten (IC1)

> IC1

**How it showed.** In `independent-check/run hostile --seed 210`, an asynchronous request ended in a 422. Its key was sent again by a plain `POST`, which got a 422 too. `GET /v1/requests/ID` then answered 404. At 80a66a99 it answers 422.

**Cause.** It came with the fix of RQ13. Asking again reopens the request, whose old note then says nothing of it, and `PlanRequests.answer` notes a plain request's refusal only if a planner may still be at work.

**Fix.** The refusal is noted whenever the request had a note. That costs such a `POST` one more commit.

**Test.** `AsynchronousDeadlineTest.aRequestThatIsRefusedAgainCanStillBeFollowed`.
