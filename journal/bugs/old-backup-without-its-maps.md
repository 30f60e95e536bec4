# A backup of 0.2.0 that lost its road maps restores without them

> OR2

**Found by.** An independent tester of the operator's tools.

**How it showed.** The restore exited with 0, and the map answered 404.

**Cause.** Release 0.2.0 names its maps only inside `roads/`, and writes no such folder for a cluster without maps.

**Fix.** There is none: without that folder, the backup has the same bytes as a sound one of a cluster without maps. To refuse it would refuse all those. No answer is wrong, since a question for the map is refused. Later backups [name their maps in the manifest](road-maps-in-restores.md).

**Cost.** None.

**Tests.** `lab/tests/known_issues/run OR2`.

**Closed** by an upgrade step of 0.4.0: take a new backup.
