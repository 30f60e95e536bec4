# On a tight disk, a removal left only backups that could not be restored

> OT1, LD1

**Found by** an independent tester.

**How it showed.** A sealed shard's disk had room for its largest file, but not for all. After a purge, or a retraction of 65,000 drops, every backup was listed as sound, and each restore failed: "holds 5600001 drops, but should hold 5600000". The store still had the erased drop.

**Cause.** A sender took a stored run for its own if both ended at the same version with the same receipts. `RunRewrite` takes drops out of a run, and keeps both. The reverse failed too: a stored run that was rewritten, beside the manifest of a replica that had not.

**Fix.** A run is [shared only if its bytes are equal](../decisions/sharing-by-bytes.md), and a sender checks that its image adds up. `ImageAudit` adds up the images that release 0.4.0 sent. One that fails is listed as damaged, is not restored, replaces no other, and gives way to the next image of its partition.

**Cost.** A merged run is sent again, and a sender hashes the files that it shares. A store that is spoilt heals only while its cluster lives.

**Tests.** `RewrittenRunsTest`.
