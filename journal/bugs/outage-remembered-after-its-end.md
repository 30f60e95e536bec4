# An outage was remembered after its end

> PC6

PC6.

**Seen.** Within 30 s of an outage, a partial plan left a partition out after 0.3 s of a new one.

**Cause.** Only a plan's pin could end an outage in `PartitionOutages`, so two outages with no plan between them counted as one.

**Fix.** While it remembers an outage, a node looks every 250 ms whether a majority of the partition's replicas answer pings, and then pins it. A pin that succeeds ends the outage.

**Cost.** Those pings and pins, for at most 30 s after a plan's last pin. A return that is over before the next probe goes unseen.

**Test.** `PinsBehindUnavailablePartitionsTest.anOutageEndsWhenItsPartitionIsBackThoughNoPlanAsks`.
