# Look-ups that are quick and never stale

**The problem.** Any node is to say which site serves an address, 5,000 times a second with a p99 of 5 ms. It must never answer by a plan that was replaced or purged. The search takes under a microsecond; the cost is in knowing that the plan is still the latest, which is a commit in the catalog's log.

## Two questions, kept apart

*Which plan?* is the chain's. *What does that plan say?* is cached by the digest of its body, which only a listing gives. So the cache needs no news of purges, restores or tokens: a plan that is not listed for the caller cannot be named.

## Which plan

| | |
|---|---|
| Remember the listing for a moment | Stale: one node routes by plan 17 after another has shown 18. Not built |
| Every reply that shows a new plan waits out that moment | Delays every named plan, whether or not anyone looks it up. Not built |
| **Share reads** (`SharedReads`): those who come during a commit share the next | Built first, and kept for look-ups by id, for all other reads of the chain, and below format level 7 |
| **A lease in the chain** (`NameLeases`) | Chosen for `latest` |

Under a lease the chain holds back a new latest plan of that name, or its deletion, and renews no lease until the change is made. A plan that waits in the queue may be listed by any command, so its name gets no lease either.
The holder counts from before it asked, less a tenth. The chain's clock stands still between leaders, which only lengthens the wait. Neither uses the time of day.

**What it costs.** While a name is being looked up, its next plan is published up to half a second later, out of the 5 s that its cut may age. If that makes the cut too old, the next attempt does not wait. Other plans never wait. A node that is asked commits eight times a second for each name, where shared reads ran back to back.
A machine whose monotonic clock stops, as in a suspension, may answer by the older plan for the rest of its half second.

## Measured

`lab/run lookups`: single rows at 5,000 a second over 64 connections to one of three nodes, each timed from when it was due; 2,000 sites. The nodes shared 24 cores of a quiet machine, and the client had 8. Three runs of each, in turn, with no AOT cache. Times are milliseconds.

| | Shared reads: median | p99 | Lease: median | p99 |
|---|--:|--:|--:|--:|
| The first 12 s | 3,966; 1,484; 3,151 | 4,603; 1,743; 3,472 | 0.34; 0.34; 0.35 | 13; 29; 27 |
| Then | 16; 6.4; 12 | 156; 29; 60 | 0.32; 0.32; 0.33 | **3.6; 3.7; 3.7** |
| While those nodes make a plan | 2,353; 17; 1,532 | 3,575; 162; 2,432 | 0.36; 0.36; 0.39 | **5.5; 5.6; 6.3** |

In bulk, the Java client got 2.1 to 2.9 million rows a second during the plan. With one request in flight it had got 1.0, on three cores.

The p99 during a plan just misses its target. The node that answers is then searching on the same cores; a node without the planner's role was not measured.

**Wrong guess.** We expected shared reads to cost one or two commits of a millisecond each. Their median was 6 ms at best, and 64 connections that each wait 13 ms cannot carry 5,000 a second, so a queue built up.
