# A purge left an expired drop's place in a plan

> RV2

**Found by** an independent reviewer.

**How it showed.** A plan that was started `--from` another kept the exact place of an expired drop, after a purge that exited with 0.

**Cause.** An expiry recorded no removed places.

**Fix.** It records them as a retraction does, in an entry of level 6. Counting every place as removed would be simpler, but would withdraw each plan with a fixed depot after each expiry; only an expiry of over a million drops in a partition does that.
A given place also counts if it is a removed site of another plan. That is all that can be known of an expiry by 0.2.0.

**Cost.** An expiry reads up to a million drops inside the log. After a larger one, the next purge withdraws every plan that was given a place with no drop on it.

**Test.** `RemovedPlacesTest.anExpiryRecordsItsOwnPlacesUntilTheirPurge`; `AnyPartitionLogTest`.
