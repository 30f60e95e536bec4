# `verify` passed an assignment whose boxes share drops

> AN5

**Found by.** An independent tester of answers.

**How it showed.** With one box widened by hand, it confirmed 3 km where the assignment allowed 1,701 km.

**Cause.** It counted a drop for the first box that held it.

**Fix.** It rejects an assignment if any drop is in two boxes.

**Cost.** A second search of the boxes for each place.

**Tests.** `CapacityTest.anAssignmentWhoseBoxesShareADropIsRejected`.
