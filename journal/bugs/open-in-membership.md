# What is still open in membership and repair

> KL1, KL7, KL11, KL20, KL21, KL24

Ids: KL1, KL7, KL11, KL20, KL21, KL24.

The README's known issues have what a user sees, and the tests.

| Id | Cause | A fix |
|---|---|---|
| KL1 | A process of an earlier release states no start, and a restored memory states the same one | [None exists](two-processes-one-name.md#what-remains) |
| KL7, KL24 | One later disk beside two true ones answers exactly as one true disk beside two old ones. So do two later disks beside a true one, and two true ones beside an old one. One old disk among emptied seeds answers as a last survivor | [None exists](foreign-disks-have-no-order.md): whichever is followed, the mirror case serves old drops or sets true ones aside. Nor for [a seed that dies as the catalog is founded](death-before-founding.md) |
| KL11 | A plan is listed while its third copy is on its way | [Readiness would have to ask the catalog each time](ready-without-a-plan.md) |
| KL20 | A start waits for every voter, and a list of four has no fence | To hear two of the other three [loses data](restart-among-four.md). If a second member is gone for good, no rule within Raft helps |
| KL21 | The dead node may be all that knows what the restarted disk has forgotten | [None that keeps a majority available](suspicions-stalls.md#a-restart-beside-a-dead-node-on-fewer-than-five-machines). `ReplicaRestartTest.aReplicaWaitsForTheOnlyOtherHolder` has the schedule that would lose a batch |
