# `verify` rejected a restored plan from before an added partition

> VO10, WO7, WO7b, WO7c, WD12

**Found by.** Two independent testers of the operator's tools, and a reader of the documents.

**How it showed.** After a restore, a true plan got "partition 2 is neither covered nor listed as missing". That partition was added later, and was empty.

**Cause.** A backup does not say when each partition was added. Our first fix excused a partition at version 0, but one that is added after an erasure or an expiry opens at a later version (WO7).

**Fix.** A plan need not cover a partition that holds no drop. That lets no forgery pass: a plan in the archive must equal it, and one that has left it passes only at the current versions, for which an empty partition changes nothing.
We first also required the partition to have no receipts. Removals have them too, and an erasure's cannot be told from a batch's.

**Mended later (WO7c).** Once the added partition has drops, the restored plan is rejected. Nothing that a backup holds tells it from a plan whose planner overlooked that partition: batches have no times, and to take the archive's word would end that check.
The mend is to keep the earlier numbers of partitions in a backup, which [format level 7 does](../decisions/ids-after-a-restore.md).

**Cost.** Two requests for each partition that a plan does not name.

**Tests.** `lab/tests/known_issues/run VO10 WO7 WO7b WO7c`.
