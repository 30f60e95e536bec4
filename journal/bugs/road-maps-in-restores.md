# A restore left out road maps, or moved their names, and said nothing

> BA4, RO7, RO7b, K26

**Found by** independent testers of backups and of roads, and a reading of the code.

**How it showed.** A backup that was copied without its folder `roads/` restored with exit code 0 and no map. If the new cluster had a newer map under the usual name, one kind of restore dropped the old map, and the other moved the name back to it. A backup that was taken without the catalog restored as a sound one.

**Cause.** `backup.json` said nothing of the maps, or of what the backup had failed to get. Each kind of restore had a rule of its own for names.

**Fix.** `backup.json` has the hash of the list of maps, and a restore refuses a backup that lacks that list. It also has the backup's warnings, which a restore repeats before it exits with 1. `RoadMapRestore` serves both kinds: a map gets its hash and its free names, and the command names the others.
The warnings of `depot backups` were never printed, since they came after its last line. They now are.

**Cost.** Two fields of `backup.json`, which 0.2.0 ignores. A backup of 0.2.0 that has lost its whole folder of maps still looks like one without maps.

**Tests.** `ClusterBackupsIT.aRestoreFitsAClusterThatHasAnotherPartitionAndAnotherMap` and `RestoreCommandTest.aBackupThatMayLackSomethingIsRestoredButIsNoSuccess`.
