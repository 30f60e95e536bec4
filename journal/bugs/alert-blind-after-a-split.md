# After a split, no alert fired for shards without a leader

> RV2

**Found by** an independent reviewer, with a real Prometheus.

**How it showed.** Eight of 15 shards had no leader for two minutes. No critical alert fired, and the dashboard counted -6 such groups.

**Cause.** `depot_groups` counted partitions, and the leaders that are subtracted from it are shards'. `DepotDegraded` also passed over the worse state, `unavailable`.

**Fix.** The metric counts the open shards, and that alert takes both states. Shards that are being founded may have leaders before they count, so the difference can be too low for those seconds.

**Test.** `MonitoringIT.everyPanelHasDataAndThePlansFiguresAreTrue` now splits a partition, and compares the two figures.
