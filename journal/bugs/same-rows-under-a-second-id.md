# The same rows counted twice under a second id

> LD9

**Found by** an independent tester.

**How it showed.** A file of 5,000 rows was retried as `run-0215` after `run-0200`. The command exited with 0, and a plan had 10,000 drops.

**Cause.** `depot ingest` found the equal hash, and only warned. The partition did not look.

**Fix.** [Shard 0 refuses the opening](../decisions/refusing-repeats.md), unless its sender says that the rows repeat.

**Cost.** A new entry of format level 8. A program that sends equal loads on purpose must now say so.

**Test.** `RepeatGuardTest.theSameRowsNeedTheirSendersWordUnderASecondId`, and the lab's `LD9`.
