# A lost ping made a healthy partition missing (KL17)

> KL17

**How it showed.** We [traced late plans](late-plans.md) in the simulation. In seed 5200007, two seconds after the last fault, one planner waited 5 s for a partition, and published a partial plan without it.
Two other planners made complete plans meanwhile.

**Cause.** A node is suspected for as long as a ping to it is overdue, no second ping is sent meanwhile, and the tree calls no suspected node. After some stalls a ping is given up to 24 s.
The planner had lost one to each of the partition's replicas. TCP can do the same, since it doubles its pauses during a cut.

**Fix.** A ping that has been given more than the usual 3 s is repeated every 3 s, and any answer ends the suspicion. So a node that is back is called within the 5 s for which a partial plan waits.

**Cost.** One more ping every 3 s to a silent node, and only while timeouts are lengthened.

**Test.** `PeersTest.aLostPingDoesNotKeepANodeSuspectedUntilItTimesOut`.
