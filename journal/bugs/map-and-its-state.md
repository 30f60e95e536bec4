# The map miscounted shards, and hid parts of its form

> MW1 to MW11

**Found by** an independent tester, in Chromium.

| Id | How it showed | Cause, and fix |
|---|---|---|
| MW1, MW2 | A node in 21 groups was said to be in 5. A degraded partition listed three healthy replicas | The page read a partition's own `replicas`, which are shard 0's. It reads every shard, and names those in trouble |
| MW3 | With every partition unavailable, "the others" held 278,040 drops | The status's sum has their reachable shards. The page adds up the available partitions |
| MW4 | A file of candidates silently won over "at drops" | The form asks for two things, and is refused |
| MW5 | Going back twice could show the plan in between | A late reply was shown. One for an address that has been left is dropped |
| MW6, MW11 | "There is no plan yet" beside a cover; the last 30 days were refused after the last 90 | The page points to the archive. A new length replaces the plan's dates |
| MW7, MW8 | A closed section hid its rules; half a date in it stopped the form without a word | Such a section is marked "in use", and opens on a bad field |
| MW9 | Edits during a what-if were thrown away | Fields that changed since the question was sent stay |
| MW10 | Other clients' plans needed a reload | The page looks for a newer plan whenever it renews the status |

The panel also says how many problems it leaves out.

**Left:** a town's search in a capacity plan says "0 of 0 sites"; a link to a missing plan leaves the old plan beside a reset form; some refusals use the API's names; and pins or an area that are set during a what-if are lost.

**Tests.** `MapStateIT`; `MapWhatIfIT.aPageWithNoLatestPlanPointsToTheArchive`; `MapRulesIT.aNewLengthOfTimeReplacesThePlansDates`.
