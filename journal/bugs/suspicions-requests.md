# What was suspected of requests and the archive

> RQ15

| Suspicion | Finding |
|---|---|
| The limits of `NetCache` ignore the heap | [Mended](nets-beyond-a-slot.md) |
| The nightly request cannot be cancelled between two attempts | [Mended](nightly-request-ends.md), and it [can be followed](nightly-request-unknown.md) |
| `?dryrun=true` erases for real | [Mended](misspelt-dry-run.md) |
| `depot loads --close` on an unfinished retraction closes nothing | [Mended](half-retracted-load.md) |
| A planner that missed a cancellation works on, and is followed as `working` | [Mended](cancelled-request-runs-on.md): it asks the catalog itself. While it cannot reach the catalog, a node that follows it still says `working`, but the chain takes no plan |
| A question waits in vain while all the replicas of a partition move | No longer: [a pin asks anew](healthy-partitions-named-as-missing.md) whenever the map changes, and each query reads the map afresh. By reading; the test has partitions that are placed, not moved |
| A restarted member of the catalog lacks entries for 15 to 20 s | Not settled here. It belongs with the slow recoveries (KN1) |
| A reader's request id can stall purges | True, as can a name and a load's id. [Mended](purge-stalled-by-a-reader.md) |
| A replay's look-up can still lead to a second plan | True if it timed out. [Mended](one-plan-for-a-key.md) |
| Many open loads make every plan too large | True (RQ15). [They are now limited](too-many-begun-loads.md) |
