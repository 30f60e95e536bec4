# One wrong clock deleted named plans (RQ1)

> RQ1

**How it showed.** With `--plan-retention-days`, a plan was deleted seconds after its publication if the catalog's leader was behind then, or if it was also the first planner and
jumped ahead.

**Cause.** The age came from `publishedAt`, which is one machine's time of day, and the two clocks that had to agree could be the same one.

**Fix.** The chain records when it lists each named plan, on its own clock: the sum of what each leader's monotonic clock measured between commands. Only that clock decides.

**Cost.** Format level 3. Below it nothing expires, and older plans count their period from the upgrade, so they may stay twice as long. Time for which the catalog is down does not
count, nor up to five seconds before each change of leader.

**Tests.** `RetentionClockTest`.
