# Refusals named healthy partitions as missing

> PC5, KN5

PC5, KN5.

**Seen.** A question that began before the partitions were placed waited out its time on a healthy cluster. And a question that ran out of time named the partitions that were still at work, and advised starting nodes.

**Causes.** A pin read the cluster map once. `PlanExecution` put every partition that a query or a pin lacked into `missing`, whatever had ended it.

**Fix.** A pin asks anew for what it lacks whenever the map changes. A partition is now named only if it missed pins for about two seconds, or if a query gave it up while there was still time, since no replica was at work on it.
Otherwise `missing` is empty, and the reason says what was too slow. A partial plan no longer leaves out a partition for being slow.

**Cost.** A partition that fails in a question's last two seconds may be named only in `detail`. One whose replicas are so starved that they miss pins for that long still counts as unavailable.

**Tests.** `PinsBehindUnavailablePartitionsTest.aPinThatBeganBeforeThePartitionsWerePlacedFindsThem`, `FailingDropsTest.aPartitionThatIsOnlySlowIsNeitherNamedNorLeftOut`, `FailingDropsTest.aPinThatIsCancelledSaysNothingOfASlowPartition`, `FailingDropsTest.aPinWithNoTimeLeftNamesOnlyPartitionsThatAreKnownToBeAway`.

**Left out too early.** A partial plan whose question had under five seconds left went without a partition after whatever wait remained, though the promise is five seconds.
It now leaves out only partitions that it, or other plans on its planner, have waited for in full, and is otherwise refused with that reason. `FailingDropsTest.aPartialPlanIsRefusedRatherThanLeaveAPartitionOutEarly`.
