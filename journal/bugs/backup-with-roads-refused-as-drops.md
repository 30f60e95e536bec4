# A backup with a road map was refused as a directory of drops

> WD10

**Found by.** An independent reader of the documents.

**How it showed.** `depot plan BACKUP_DIR` exited with 2, saying that a file in `roads/` may hold drops.

**Cause.** The list of a backup's own files lacked those of road maps.

**Fix.** `maps.json` and `HASH.roads` are passed over, in a directory `roads` beside a `backup.json`. Any other file there is judged as before.

**Cost.** None.

**Tests.** `QuestionInputsTest.theRoadMapsOfABackupAreNoDrops`.
