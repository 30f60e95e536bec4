# Quick requests pushed out the note of one that was still running (KL19)

> KL19

**How it showed.** By reading. After 1,000 further asynchronous requests, a long one no longer outlived both its node and its planner, and its key counted as new.

**Cause.** The catalog keeps 1,000 open notes, and a request's note stayed open after its plan was listed.

**Fix.** Listing a plan removes that note, since the listing says what became of the request. A planner takes 32 requests of each priority, so the open notes no longer fill up with traffic alone.

**Cost.** Format level 3.

**Test.** `AsynchronousDeadlineTest.aRequestThatHasItsPlanTakesNoRoomAmongTheNotesOfThoseThatRun`.

Two other parts of KL19 need no change. A call from a node of an earlier release is trusted at once, since that node never sends the second one; this ends with the upgrade. And with no nightly plan, the map
opens on the latest one, which may be a what-if that leaves no drop out: that is what `latest` means.
