# A blocked stderr stopped a node's answers (KL17)

> KL17

**How it showed.** With stderr on a pipe that nobody read, a node answered no question, whatever the deadline.

**Cause.** Each thread wrote its own lines of the log, and the access log's line comes before the reply.

**Fix.** One thread writes a node's stderr (`BackgroundOutput`). Whoever logs waits up to 20 ms for that, and not at all while earlier lines are waiting. So a log that keeps up is as complete as before, even after a kill.
Beyond 8 MiB of waiting lines, the rest are dropped, and a line says how much.

**Cost.** A switch of threads for each line. Lines are lost, those of the access log too, where the node used to stop; and a kill loses those that are waiting. The JVM's own warnings do not pass through this.

**Tests.** `BlockedLogTest.aQuestionIsAnsweredThoughTheLogIsBlocked`, which now blocks stderr itself where it blocked an appender of its own, and `BackgroundOutputTest`.
