# A road map was acknowledged while all its copies were in one zone

> VC2

**Found by.** An independent tester of the core.

**How it showed.** With the disks of two zones of three under their reserve, `depot roads add` exited with 0. The third zone was then lost, and plans by road got 503: no node had the map.

**Cause.** `BlockExchange.copyToKeepers` counted only machines. A plan must also be in two zones.

**Fix.** Where the planners and the catalog's members span three zones or more, a map is listed only once it is in two. The refusal names the zone that has it.

**Cost.** No map can be added while two zones of three are full or silent.

**Tests.** `FullKeepersTest.twoMachinesInOneZoneAreTooFew`.
