# The output of `assign` was read as more drops

> FI3

**Found by.** An independent tester of files.

**How it showed.** With codes or a capacity, the next plan of the directory had 800 drops of 400.

**Cause.** The pattern for its header lacked the later columns, and failed at a letter such as `Å`.

**Fix.** It allows those, and any separator.

**Cost.** None.

**Tests.** `QuestionInputsTest.anAssignmentWithCodesOrWeightsIsNotReadAsMoreDrops`.
