# `--command` saved the output of a list in which an export failed

> CN4

**Found by.** An independent tester.

**How it showed.** In `(echo lat,lon; export 0; export 1; export 2) | gzip` the second export died. 2,400 of 3,000 rows were saved as a complete load.

**Cause.** `pipefail` covers only a pipeline. Bash reports the last status of a list, and none of `<( )` or of a job.

**Fix.** `run-command.bash` notes every failure that the command does not test itself. See [the decision](../decisions/failures-inside-a-command.md).

**Cost.** A command that relied on an ignored failure needs `|| true`.

**Test.** `ProgramOutputTest.aFailureAnywhereIsRefused`, `soIsAJobThatWasKilledLongBeforeTheEnd`.
