# Over HTTP, an erasure took its small parts before another partition refused it

> LD8b

**Found by** an independent tester.

**How it showed.** A script sent one erasure to two partitions, with no count. The first lost its 5 drops, and the second then refused its 5,000.

**Cause.** A node judged the total only if its own part was not negligible, to spare it [counting every partition](../decisions/conditions-in-the-entry.md#the-total). It also let a negligible expiry pass while a partition was silent.

**Fix.** The exception is deleted. A request with neither `expect` nor `atMost` that would take any drop counts every partition, and gets 503 if one does not answer.
Remembering a verdict for a few seconds was weighed, and dropped: a dry run would then vouch for a later request.

**Cost.** Such a pass over P partitions that all have drops there makes P² counts, and needs all to be available. That also holds for the commands of 0.4.0. Our own send `atMost`, and are unchanged.

**Tests.** `GuardedRemovalsIT.theTotalOfAllPartitionsIsJudgedToo`; `lab/tests/known_issues/run LD8b`.
