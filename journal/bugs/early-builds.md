# Directories of early development builds were opened, and then failed

> KL29

Ids: KL29.

**How it showed.** A node took a directory of 988b8e1, which is of format level 1, and wrote to it. Its map passed for damaged, and its replica of the catalog then stopped at the first entry.

**Cause.** Stored entries changed three times within that level: cf83c721, 46d83247 and 2eac3fec.

**Fix.** The last of those changed the map too. So a node whose map has a right checksum and cannot be read exits with code 2, before it changes anything, and says to back the cluster up with its own build. A damaged map is
still fetched again. Readers for those builds would have had to replay a queue of publications that no longer exists, for builds that were never released.

A directory that has lost its map is not recognised. Its catalog stops, keeps its files, and names the way forward, as before.

**Cost.** None.

**Tests.** `NodeDirectoryTest.aDiskOfAnEarlyBuildOfLevelOneIsRefusedUntouched`, `NodeDirectoryTest.noDamagedMapPassesForThatOfAnEarlyBuild`.
