# An erasure missed an added partition, or took its later drops

> VO2, VO4

**Found by.** An independent tester of the operator's tools.

**How it showed.** An erasure that every partition had refused later exited with 0, and left the drops of a partition that had been added in between. After a restore that lacked its receipt in partition 0, an erasure that was sent again took 30 later drops from an added partition.

**Cause.** The catalog recorded the scope before partition 0 had accepted anything. And only those two knew it.

**Fix.** The catalog hears after partition 0 has accepted. Before a partition opens, it gets a receipt for each erasure that the catalog knows, which its backups keep. `depot backup` copies partition 0 again if partitions were added meanwhile.
The catalog keeps 128 erasures. An older one, or one made just as the partition opens, is known only to partition 0, as before.

**Cost.** A log entry of format level 6. A partition that is added after an erasure begins at version 1.

**Tests.** `ResentChangesTest.anAddedPartitionsOwnBackupKnowsTheErasuresThatCameBeforeIt`; `lab/tests/known_issues/run VO2 VO4`.
