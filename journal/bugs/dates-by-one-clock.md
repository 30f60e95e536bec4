# One wrong clock decided dates

> TB2, TB2b, TB5, TB6, TB7, TG7

**Found** by an independent tester of the operator's tools, each time with one wrong clock.

| Id | What happened | Cause |
|---|---|---|
| TB2, TB2b | After a short outage, tomorrow's plan was made today, and the retention expired 90 drops of 101 | With no peer to ask, `ClusterCalendar` asked the catalog's leader, which was the node itself. Before its first reading it gave the node's own time |
| TB5 | `expire` took a month that had not begun | It read the clock of the node that was asked |
| TB6 | `--last 90d` covered 50 days | The same. So did the refusal of dates over a year ahead |
| TB7 | With a node dead, the night was skipped, and a date of last year was planned | Of two clocks the earlier counted, however far apart they were |

**Fix.** All of these read `ClusterCalendar`, which counts each machine once. Of two clocks it takes the one nearer its last time, which every node now renews each minute and carries on by its monotonic clock. With only its own clock it goes on from that time.
With no last time it takes a peer's. Failing that it needs two clocks within an hour of each other, or three, unless the cluster has one machine. Until then it decides only what comes out the same by both clocks.

**What failed** (TG7, found by an independent tester of the fix). At first two clocks that disagreed at a restart decided nothing, even if both were past the night's time or the peer knew better, and `depot_nightly_overdue_seconds` stayed 0. It now grows while the date is not known, and the status gives the two clocks.

**Cost.** Up to four calls a minute from each node, whose reply has one more field. Two machines that start over an hour apart, with no third, may refuse `expire` and `--last` with 503, and make no nightly plan; the earlier clock used to count, right or wrong.

**Test.** `ClusterCalendarTest`. It expected the earlier of two such clocks, and now expects no date.
