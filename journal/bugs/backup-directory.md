# A backup's directory was unsynced and open to all

> ST16, SE13

ST16, SE13.

**How it showed.** `strace` showed no sync of the new directory's parent, so a power cut could take the whole backup after exit 0. Under umask 022, every user could read its drops.

**Cause.** `BackupCommand` made it with a plain `createDirectories`.

**Fix.** It is made with mode 700, and each new name is synced into its parent. A directory that exists keeps its mode.

**Cost.** Another user who copies backups needs a directory that was made for that beforehand.

**Test.** `BackupManifestTest.theNameOfANewBackupDirectoryIsSynced`, `BackupRestoreIT.aNewClusterGetsExactlyTheDropsOfTheOld`.
