# `depot expire` of 0.4.0 could not finish an expiry that had met its limit

> TF6

**Found by** an independent tester.

**How it showed.** An expiry stopped after 1,430 of 1,630 drops. With `--expect 1630` the old command got "would take 1,630 drops of partition 0, not 200".

**Cause.** It gives a dry run's `removed` as the count, as its manual says. The node wanted `removedBefore` added.

**Fix.** Without `atMost`, the dry run of such an expiry gives the whole in `removed`, as its real answer will. Either manual's rule then gives the right count.
Accepting a count of what is left was the other way. But a late copy of the first request could match that too, and take twice what its sender had counted.

**Tests.** `ConditionalRemovalsTest.aDryRunGivesTheCountThatEndsAStoppedExpiry`.
