# An empty key replayed an old plan

> Empty key

**Found by.** A reading of the code.

**How it showed.** A question was sent twice with an empty `Idempotency-Key`, as by a script whose variable is not set. The second got the first one's plan, without the batch that was saved in between.

**Cause.** Any header of that name counted as a key.

**Fix.** An empty one, quoted or not, counts as none. A 400 would have stopped such scripts, though they want just what a request without a key gets.

**Cost.** None.

**Tests.** `PlanJobRunnerTest.anEmptyKeyReplaysNoPlan`.
