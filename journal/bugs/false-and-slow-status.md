# The status reported faults that were none, and took nine seconds

> ZR5, RW7

**How it showed.** On 99 machines with no fault, three readings of six said `unavailable` or `degraded`. With a zone away one took 7 to 9 s. `ProceduresIT` failed twice under load, on a follower of the catalog that was over 2 s behind in applying.

| Cause | Now |
|---|---|
| One call of 2 s decided that a node was unreachable, and so that its groups had no leader | The first wait is 1 s. A silent node is asked again for 3 s, unless its leaders miss it too, it is away, or its whole zone is silent |
| The reports are of different moments, so a handover showed no leader | A group with a running majority is asked again |
| A copy had to have *applied* every entry | It also counts if the leader of the latest term knows that it has synced all that is committed |
| Under traffic the slower follower seldom has the *newest* committed entry, and its leader was asked only once. `ProceduresIT` failed a third time, on a follower that was two entries behind | It is enough to have synced what was applied when the survey began, and the leader is asked again too |
| Under traffic most followers lag, so most nodes were asked up to five times more | In a crowd, only those for which no leader vouches |
| Each subtree's first node collected from the others, so a silent zone cost a timeout for each level | The inner nodes are all from the asker's zone, and a silent zone has only leaves |

We also weighed asking a subtree's children as soon as its head is slow. On a cluster that is merely busy, the root would then shake hands with everybody.

| Nodes | At rest, s | A zone away, s |
|---|---|---|
| 26 real ones with TLS, on one crowded machine | 1.07, then 0.19 | 1.47, then 1.09 |
| 150, simulated with the cost of handshakes | 0.85 | 1.8 |
| 1,000, likewise | 1.0 | **2.5** |

The simulation charges nothing for parsing reports. A silent node that holds no replica, in a zone that answers, now costs 4 s and not 2.

**Metrics.** The catalog's leader exports the last status, and a scrape has one that is 30 s old renewed. So a cluster that nobody scrapes stays quiet, and no scrape waits. A backup's age is not exported; `depot_backups_failing` covers the schedule.

**Tests.** `CopySurveyTest`, whose four tests of false faults failed without the fixes; `StatusCollectorTest`; `MonitoringIT`.

After the last of those changes `ProceduresIT` passed once, at a load average of about 100. The failed run had also had a plan refused on its cold cluster, before any fault. That, and the follower's lag in applying, are not mended.
