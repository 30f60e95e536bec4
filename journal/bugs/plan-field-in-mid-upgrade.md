# In mid-upgrade one plan stopped the catalog, or none could be published

> TO3, TO4

**Found by** an independent tester, before the change was released.

**How it showed.** One planner of three nodes was upgraded, came to lead the catalog, and published a plan. Both old members stopped with "Unrecognized property family", and a rollback did not help. While an old node led the catalog, every plan of a new planner got 503 after 10 s.

**Cause.** Unreleased work took format level 7 for unreleased too, and added a field to the plan's entry at that level. Entries are read strictly.

**Fix.** The field went [with its feature](../decisions/withdrawn-features.md). Every later format is level 8.

**Tests.** No test is for this field alone. `FrozenSamplesTest` keeps the released entries as they are, and `lab/upgrade-from` asks for plans during a rolling upgrade from a real build.
