# One counter of site ids, and keyed names for series

> N6, TL2. Planners lease blocks of ids from the catalog; a restore skips ahead by the clock.

**The problem.** Release 0.1.0 numbered each series of plans by itself, and kept the next number only in plan bodies. Three trials on real processes gave ids to sites elsewhere.

- A plan was deleted while its holders were paused, so [its number was lost](../bugs/ids-of-a-withdrawn-plan.md).
- `only: [1, 2]` and `only: [0, 33]` had the same 32-bit subject. After the second question the first found no earlier plan: `maxMoved` got 422, and 7 or 8 of 20 ids moved.
- A restore began again at plan 1 and site 0.

The subject also came from `Record.hashCode`, so one more field of `Scope` would have orphaned every stored plan.

## Who numbers the sites

These were weighed on paper.

| Option | For | Against |
|---|---|---|
| Number from the counter last seen, and let the chain refuse a stale plan | No gaps, no more commits | Every pair of concurrent plans conflicts, and each retry saves another body |
| Store provisional ids, and let the chain give an offset when it lists the plan | No gaps, no more commits | Nodes serve a plan's JSON as stored. Every read would have to rewrite it |
| A block for each planner, used across plans | Few commits | A block may hold an id that a user has given since |
| **A block for each request** | Bodies are final, and nothing depends on what becomes of a plan | Gaps, and one more commit |

The block is asked for when the final cut begins, on another thread, so it commits while the cut is pinned and audited. It has k ids for each k, and one for each fixed depot. Only a question with a radius and over 5,000 sites waits for a second.
Giving the unused ids back was dropped: commands may apply twice, and a late copy would give back another's block.

## Users' ids

The counter moves past the ids in a question. Without a limit, one what-if with the id 999,999,999,999,999 would push every later id beyond a spreadsheet's 15 digits.
So it passes only those below the ceiling of the next section, and those that it is about to reach. Nothing can stop a user from giving an id that the cluster gave before.
The map did just that: it gave an added site the greatest id on show plus one. It now leaves the id to the cluster.

## After a restore

Release 0.4.0 [draws these at random](ids-after-a-restore.md) instead.

A backup cannot know what its cluster issued afterwards, those of 0.1.0 have no counters, and a fixed jump repeats ids when one backup is restored twice. So the ids skip to a ceiling that follows the clock:
1,000 plans and 100,000 sites for each second since 2026. That stays below 10^15 for 300 years. A first restore is safe with any clock, since the ceiling is never under one year's worth.
A later one needs a clock that is not behind the earlier restore's, and the cluster between them must have stayed under those rates on average.

Eleven digits would have kept spreadsheets from showing `3.2E+12`, but allow only 100 ids a second for 30 years. One plan for k = 2,000 takes 20 seconds' worth.

## After an upgrade

The old numbers are in bodies that may be unreadable, deleted or expired, so reading them all would prove nothing. A chain that has had a plan counts from 2^30.
The first draft of this missed that an old series also counted on from a user's id above that: the same file would have led to the same numbers. The counter therefore leaves 2^24 ids after such an id.
Once the counter has begun, the chain refuses a plan with an old subject, which a planner that has not heard of the new level would send.

## Series

The name is 128 bits of an HMAC of k, the rules, the siting, the fixed depots and the scope, under a random key in the catalog. The cluster's secret would be a key that is not on the disks, but it is optional and can be changed.
The name is kept only in listings, so it goes with the last plan, and from the log when a purge trims that.

Stored listings are not rewritten. A look-up gives both the name and the old subject, and the node checks the question of the plan that is found. If that is another series', it asks again without it.
A window of dates can stay out of the name, and so slide within a series.

## Codes

`id` stays a number, as programs expect. `01` used to become site 0, so a numeric join gave each depot its neighbour's parcels. Now it is site 1, and the text is in a column `code`.
That is stored with the plan, and not derived when it is written: `depot verify` compares `sites.csv` byte for byte, and would have rejected the directories of 0.1.0.
A depot with the same place and code as in the earlier plan keeps that plan's id, so the upgrade renumbers no nightly plan.

**Tests.** `SiteIdsTest`, `PlanSeriesTest`, `Level4SubjectTest` and `DepotCodesTest`.
