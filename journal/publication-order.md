# The order of publication

**Problem.** Along the ids no version may fall, a plan must be on two machines before anyone sees it, and no planner may starve.
Any node may pause for minutes at any point, and clocks may jump.

**Safety is one comparison, in the catalog's log.** The plan chain keeps each partition's greatest version in any plan, partial and
expired ones included, and refuses a plan that is below it anywhere. Comparing with the previous plan alone would not do: a partial
plan hides the partitions that it lacks. `latest` is a command in the same log, so no node can give a stale answer.

The chain also refuses a plan whose cut is over 5 s old: [five-seconds.md](five-seconds.md).

**Fairness is a separate mechanism.** With the comparison alone, a plan whose final audit is slow is overtaken for ever by quick ones. So
planners queue for a turn, and pin their final cut in it. Safety does not depend on turns, so losing one wrongly costs a retry at most.

- A lease needs a clock in the replicated state, and each dead planner in the queue costs a whole lease.
- Instead each ticket in the queue counts its planner's heartbeats, and those behind evict it when the count has stood still for 1.2 s, or when its turn
  has lasted 6 s. All of a dead planner's tickets go at once. Waiters count only the time that they slept between answers, so
  an election in the catalog evicts nobody.

**The body comes first**, to two machines, then the header; a third copy follows at once, so that a partial plan can be published
and read with any two nodes down. A body is named by its checksums. The first holder that has it replaces lost, damaged and draining
copies, and a node cannot be removed while a plan needs it. [Counting real copies](counting-copies.md) has the present form of both.

**Deleting without a clock.** A body that is not listed may belong to a planner that has paused just before listing it, so no age
makes it safe to delete. The chain refuses a plan once 16 others have been published since its turn began. A body that stays unlisted
for more than 16 plans can therefore never be listed. The price is that the 16 most recently expired bodies stay on disk.

**One plan for a request.** A paused planner wakes and finishes the work that its successor has published. The chain answers the
second publication with the first, which also makes a retried command, and a client's retry, harmless.

**What failed.** The node that took a request first read the new plan back through the catalog. With the catalog's leader paused,
the planner and then that node each waited 2 s to find out, and a five-second plan took 9.4 s. The planner now hands over the listing:
7.5 s. (Single runs on 16 and on 6 nodes, on overloaded cores.)

A plan with no search pins and audits before its turn, and pins again in it only if the chain refuses ([first-plan.md](first-plan.md)).

**The limit.** Turns are serial, and each holds a pin, a counting audit and a publication. On eight nodes sharing 16 cores that were
overloaded sixfold, that came to about three plans a second. Fifty one-second what-ifs over 15 s, beside a ten-second plan and 50
readers, took 7.0 s at the median and 9.3 s at worst; two were refused with 429, and the long plan waited 2.5 s for its turn.
Fifty at once got 25 plans and 25 refusals. The fifty planners that we expect ask under one a second. If a final audit comes to
take a second, as it may on a thousand machines, only the pins and the commits should be serial, or the waiters should share a cut.
