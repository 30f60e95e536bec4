# `verify` rejected a restored plan from before an added partition

> VO10

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a restore, a true plan got "partition 2 is neither covered nor listed as missing". That partition was added later, and was empty.

**Cause.** A backup does not say when each partition was added.

**Fix.** A plan need not cover a partition that is still at version 0.

**Cost.** One request for each partition that a plan does not name.

**Tests.** `lab/tests/known_issues/run VO10`.
