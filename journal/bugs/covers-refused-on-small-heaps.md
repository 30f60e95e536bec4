# Covers were refused on small heaps

> UH3

**Found by.** An independent tester of the fixes.

**How it showed.** Of five covers for 900 or 2,000 sites, over a million drops and on 256 MiB, two that 0.2.0 answered got 422. A third ended the planner in both releases.

**Cause.** A search of `BallSweep` kept its stacks of rows after it had forked, at every level down to the last. The heap's reserve then took the room that was left.

**Fix.** A search gives up its stacks when it forks. With that and [the watchdog's fix](planners-out-of-heap.md), all five were answered, in one run.

**Cost.** None. Two of the five searches still ended a few seconds early.

**Tests.** `lab/tests/known_issues/run UH3`.
