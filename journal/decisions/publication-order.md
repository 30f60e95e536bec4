# The order of publication

> One comparison in the catalog's log, and reservations for fairness

**Problem.** Along the ids no version may fall, a plan must be on two machines before anyone sees it, and no planner may starve.
Any node may pause for minutes at any point, and clocks may jump.

**Safety is one comparison, in the catalog's log.** The plan chain keeps each partition's greatest version in any plan, partial and
expired ones included, and refuses a plan that is below it anywhere. Comparing with the previous plan alone would not do: a partial
plan hides the partitions that it lacks. `latest` is a command in the same log, so no node can give a stale answer.

The chain also refuses a plan whose cut is over 5 s old: [five-seconds.md](five-seconds.md).

**Fairness is a separate mechanism.** With the comparison alone, a plan whose final audit is slow is overtaken for ever by quick ones. Safety does
not depend on fairness, so losing a place wrongly costs a retry at most.

| Option | |
|---|---|
| Planners take turns, and each pins, audits and publishes in its turn | Shipped first. Turns are serial: see the end |
| No queue, and a retry on conflict | A prototype's fifty planners were up to 10.6 s late |
| **Reserve a place with the cut, and order only the publication** | Chosen |

A planner reads the leader's clock, pins, and commits its cut as a *reservation*. The chain raises each partition to the greatest version that is reserved, and returns
that cut. Cuts so rise along the queue, and audits and the saving of bodies run side by side.

- **A plan waits only if it would spoil one ahead,** by a newer version or by being the sixteenth to pass it. While no drops arrive, nobody waits.
- **A waiting plan is kept in the chain,** which lists it during whichever command frees it. Otherwise each plan in the queue would add a round trip to all behind it.
  Its planner polls for the listing. If the plan is deleted or expires before the next poll, 30 ms later, the planner takes it for refused and makes another.
- **Eviction is by the leader's clock.** A finished plan waits 0.6 s, and the schedule's 0.1 s, whether those ahead are dead, frozen or slow. So there are no heartbeats.
  An evicted planner pins again, and its second audit reads only what is new ([five-seconds.md](five-seconds.md)).
- **Nobody starves.** After two lost places, or once its plan is over 2 s late, a planner renews its place, and keeps it while it lives, up to the five seconds of its cut. This is the one case in which a slow
  planner costs others over a second.
- **A ticket is the request, the planner and the leader's time.** A retry returns the same reservation, a new term voids it, and it ends with its five seconds.
- **At most 16 are admitted,** since a seventeenth would be refused for its lag (below). Reading the newest id again after the body is saved would avoid that, and could list a deleted body.
- **Lost batches.** A declared loss clears the queue. And a cut is raised only to reservations that were made after its pin began: an older one that is ahead of it
  can only hold lost batches.
- **A plan with no search reserves nothing** at first, so it costs one commit. If it would spoil a reservation it is refused, and pins again with one.

`ReservationsTest` runs planners that die and freeze, with late copies of commands, checkpoints and elections, and checks these rules after every command.

**The body comes first**, to two machines, then the header; a third copy follows at once, so that a partial plan can be published
and read with any two nodes down. A body is named by its checksums. The first holder that has it replaces lost, damaged and draining
copies, and a node cannot be removed while a plan needs it. [Counting real copies](counting-copies.md) has the present form of both.

**Deleting without a clock.** A body that is not listed may belong to a planner that has paused just before listing it, so no age
makes it safe to delete. The chain refuses a plan once 16 others have been published since before its body was saved. A body that stays unlisted
for more than 16 plans can therefore never be listed. The price is that the 16 most recently expired bodies stay on disk.

**One plan for a request.** A paused planner wakes and finishes the work that its successor has published. The chain answers the
second publication with the first, which also makes a retried command, and a client's retry, harmless.

**What failed.** The node that took a request first read the new plan back through the catalog. With the catalog's leader paused,
the planner and then that node each waited 2 s to find out, and a five-second plan took 9.4 s. The planner now hands over the listing:
7.5 s. (Single runs on 16 and on 6 nodes, on overloaded cores.)

**Why turns were given up.** They were serial, and each held a pin, a counting audit and a publication. On eight nodes sharing 16 cores that were
overloaded sixfold, that came to about three plans a second. Fifty one-second what-ifs over 15 s, beside a ten-second plan and 50
readers, took 7.0 s at the median and 9.3 s at worst; two were refused with 429, and the long plan waited 2.5 s for its turn.
Fifty at once got 25 plans and 25 refusals.
