# A second faulty disk that shows no damage (KL1)

> KL1

**Open: no fix exists with three replicas, of which two acknowledge.**

**How it shows.** C is down, and A and B acknowledge a batch. All stop. A's disk is emptied, and B's is put back from a copy that was made before the batch. The group
starts, is `healthy`, and lacks the batch.

**Why it cannot be mended.** Take a second run in which the batch is never sent, and only A's disk is emptied. That is within the fault model, so the group must resume with no operator.
The three disks are the same in both runs, byte for byte, and no process has survived. So no rule can wait in the first run and resume in the second. The same holds for two logs that
both lose their last second: that looks like a crash just before the write.

We looked for a way round each premise:

| Idea | Why it fails |
|---|---|
| A marker or a counter on the disks | It is put back with them |
| Wait for all three before acknowledging | Then one dead node stops every write, which the group must outlive |
| Wait for all three unless one is fenced | The fence says who holds the entries, and not how many. Both runs have the same fence |
| Tell the catalog the index before each acknowledgment | It would show the loss, and not undo it. Ingestion would stop with the catalog, and on three machines the catalog is on the same disks |
| Five replicas | That moves the limit to a third disk |

**What is noticed.** The partition is missing if a version that [the catalog has recorded](../decisions/partition-records.md) is gone or was used again, or if it is [short of the witness's mark](former-list-runs-again.md). And if a disk with the batch does return, it is
[set aside and named](differing-replicas.md), where it used to be overwritten.

**Test.** `TwoFaultyDisksTest`, which is expected to fail.
