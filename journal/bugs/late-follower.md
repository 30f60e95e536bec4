# A late follower closed a request that was asked again (IC6)

> IC6

**How it showed.** With no fault, the independent check followed a request on three nodes, got a 422, and at once asked again under its key. It got a 503, and then the old 422 again.

**Cause.** Every node that follows a request closes it when it learns of a refusal. A node that was a little late closed the *second* attempt with the first one's reason.

**Fix.** A follower names the note that it read, and the catalog closes nothing if the request has another by then (`CloseAsNoted`). A hedged submission writes a note too, so each note names its attempt,
after the refusal that it follows, and the follower tries again if the attempt is still its own.

The same mistake was in two more places. A follower whose reply from the catalog was slow showed the old refusal after the request had been asked again; now every refusal that is shown is read from the catalog.
And an asynchronous request whose first look-up timed out was given the old refusal, where it should have been tried afresh.

**Cost.** Format level 4, and one more commit for each refusal that is shown. Below that level the follower looks the note up and then closes, so the fault remains if a whole refusal and a new submission fit
between those two commits. A follower of an earlier release closes as before.

**Tests.** In `AsynchronousDeadlineTest`: `aLateFollowerDoesNotCloseARequestThatWasAskedAgain`, `norDoesItShowTheEarlierRefusal`, `aRefusedRequestIsTriedAfreshThoughItsLookUpTimesOut` and `aRefusalClosesARequestThatAHedgeHasNotedAgain`.

## Below format level 4

The window is real: `AsynchronousDeadlineTest.norDoesOneThatLookedItUpJustInTime` forces it, and is expected to fail. The second attempt is refused with the first one's reason, and gets no plan.

No fix is possible there. `Close` is the only entry of level 3 that keeps a plan out and can be reopened. It has no condition, may commit at any time, and erases the note that it ends, so nobody can tell afterwards which attempt it closed.
And the level stays below 4 only while a member runs an earlier release, which sends it without looking at all. The window ends with the upgrade.
