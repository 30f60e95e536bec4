# `assign`, run file by file, overfilled depots in silence

> AN10

**Found by.** An independent tester of answers.

**How it showed.** Four commands on four files put 1,560 on a depot of 1,500.

**Cause.** Each filled the first site of a shared box first.

**Fix.** A box's sites are filled in proportion, so any part of the drops gives each its share to within a drop. Separate commands cannot do better without sharing state, so a command that saw only part of a shared box says so.

**Cost.** A search among a box's sites for each row.

**Tests.** `PlanRowsTest.filesThatAreAssignedOneByOneAddUpAndSayThatTheyMayNot`.
