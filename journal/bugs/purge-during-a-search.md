# A purge got a curve refused, with healthy partitions as missing

> IC8

IC8.

**How it showed.** In `independent-check/run removals --seed 509`, two questions for eight values of k were refused with no fault, each during a purge. The refusals listed three healthy partitions as `missing`.

**Causes.** A purge deletes the versions of a running search, and replicas answer for those as they do after a passing failure.

- Each value of k asked the old cut which of its sites had stood on drops, and retried for 2 s. Together they outlasted the question.
- The search's own failed query counted against the partitions, for good. A later refusal named them, and after a second purge a partial plan would have left them out.

**Fix.** The old cut is retried for 50 ms, and every replica is asked at least once. The next attempt asks the partitions that failed whether they have had a removal since. If they answer that they have, their failure is forgotten.

**Cost.** One small query after a failure. If a removal comes during a search, and every replica of a partition turns that one query away, the search's sites are given up sooner than before.

**Test.** `PurgeDuringSearchTest`.

## A purge during a slow final audit

**How it showed.** In the repeated run, one curve was answered with half a second to spare. In a test, an audit of 3 s, 5 s of retries and a second audit passed the question's limit.

**Fix.** A replica that is past a version says so in its response, as it does for an export. It is not asked for that version again, and once all of a partition's replicas have said so, the root stops retrying.

**Cost.** An optional field, `gone`, in the tree's responses. If a replica is silent, or it or a node above it runs an earlier release, the retries last 5 s as before.

**Tests.** `PurgeDuringFinalAuditTest`, which now runs on the real tree; `AggregationTreeTest.aVersionThatNoReplicaHasAnyLongerIsNotAskedForAgain` and `oneThatAReplicaMayYetHaveIsAskedForUntilItDoes`.

**A bug of this fix.** A partition that is not placed yet has no replicas, so all of them had said so. Its pin then ended at once and was begun again, 28,000 times in half a second, which took a core from a cluster that was forming.
It is waited for again (`AggregationTreeTest.aPinWaitsForAPartitionThatIsNotPlacedYetAndDoesNotSpin`).
