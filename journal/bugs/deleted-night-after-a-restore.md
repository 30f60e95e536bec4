# After a restore, a date whose plan was deleted got another

> SU4

**Found by** an independent tester of the nightly plan.

**How it showed.** The night's plan was deleted, and a backup was taken. After its restore the same date was planned again.

**Cause.** A backup had the plans, but not the notes of the schedule's requests that had ended without one.

**Fix.** It has those of the four dates that can be the schedule's latest, and a restore closes them before any partition is back.

**Cost.** A field of a backup's contents, from format level 6, and four entries in the catalog's log for each backup.

**Tests.** `ClusterBackupsIT.aNightWhosePlanWasDeletedGetsNoOtherAfterARestore`.
