# `--command` cut off a writer in the background

> LD2

**Found by.** An independent tester.

**How it showed.** `head -n 100 f; (sleep 1; tail -n +101 f) &` saved 99 of 200,000 rows with exit 0, in 7 of 8 tries.

**Cause.** When a process ends, the JDK keeps what is in its pipe and closes that.

**Fix.** Bash writes into `cat`, which ends only after the last writer. Bash also waits for its jobs, for their statuses.

**Cost.** One more copy through a pipe. A job that never ends now holds the command up, as it would a pipe.

**Test.** `ProgramOutputTest.allThatASoundCommandPrintsIsKept`.
