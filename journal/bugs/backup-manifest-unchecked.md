# One flipped bit in a backup's manifest lost drops

> ST1

ST1.

**How it showed.** With `"drops": 3010` turned to `2010`, or `"version": 1` to `0`, `depot restore` exited 0 with 2,010 of 8,010 drops.

**Cause.** `backup.json` had no checksum. The restore read as many rows as it said, and skipped a partition by its version alone.

**Fix.** The manifest has a SHA-256 of its fields. With or without it, each file's rows and header are compared with the manifest before anything is sent, and the files decide whether a partition has anything to restore.

**Cost.** One more field, which earlier versions ignore, and one more reading of each file. A manifest without the checksum can still lose its last partitions unnoticed, if they are cut out as valid JSON.

**Test.** `BackupManifestTest.noFlippedBitChangesWhatIsRestored` flips every bit, with and without the checksum.
