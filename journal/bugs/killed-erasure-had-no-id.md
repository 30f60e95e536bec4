# A killed `depot erase` could not be run again

> RM9

**Found by** an independent tester.

**How it showed.** Killed after 16 of 24 partitions, `depot erase --expect 36000` was refused when it ran again: it would take 12,000.

**Cause.** Only under the same id does a run count what the first has taken, and each run drew a new one.

**Fix.** With `--expect` and no `--id`, the id is a hash of the cluster, the polygons, that figure and a serial number. The command counts under the numbers 0, 1 and so on. It goes on with the first that has drops left and the right total, and passes over those that have taken drops and ended.
If the area still has drops afterwards, as where they arrived behind the first run, a second erasure under a random id takes them, under the guard for one with no count. So a later run is never taken for a mere repeat.

The first fix only printed the id early, which a script cannot use. A note on the client's disk would not follow a job to another machine. Accepting any total below `--expect` would let a mistyped polygon through.

**Cost.** One more count of all partitions for each earlier erasure of the same area and figure, and one for a wrong figure. Python's `erase` does the same, and always counts once more.

**Tests.** `GuardedRemovalsIT.theSameCommandFinishesAnInterruptedErasureAndLaterMakesANewOne`, `GuardedRemovalsIT.anInterruptedErasureGoesOnUnderItsIdAndItsTotal`, `test_removal_limits.py`.
