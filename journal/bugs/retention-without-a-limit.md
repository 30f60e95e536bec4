# An automatic expiry took whatever had arrived since it was judged

> RM1

**Found by** reading the code.

**How it showed.** In a test, old drops arrive after the cut on which the planner found that 1% would stay. They all expired.

**Cause.** `DropRetention` checked its 99% on a cut, and then sent entries with no limit.

**Fix.** It counts each partition with a dry run, and judges the sum again. Each entry may take that count, and an equal share of what the total may still grow by.

**Cost.** A dry run for each partition, and in a split one a commit for each shard in turn. It happens about once a month.

**Tests.** `RetentionOnAPartTest.theLogsTogetherTakeNoMoreThan99Percent`.
