# A backup was dated by one node's clock

> TB1

**Found by** an independent tester of clocks.

**How it showed.** With the coordinator's clock ten minutes ahead, a restore said to send again only what came after a time that was too late. A complete plan then had 10 drops of 50.

**Cause.** The coordinator read its own time of day.

**Fix.** It reads the cluster's calendar, and takes no backup while that is unknown.

**Cost.** A backup may wait a second for other machines' clocks.

**Tests.** `BackupScheduleTest.noBackupIsDatedByOneMachinesClock` checks that backups have no other clock; `ClusterCalendarTest` tests that one.
