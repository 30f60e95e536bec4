# One planner's clock used up the next night (RQ7, RQ14)

> RQ7, RQ14

**How it showed.** A planner that was a day ahead for two seconds published tomorrow's plan, and tomorrow had none. And a time that daylight saving moves past midnight ran early.

**Cause.** The schedule trusted its own machine's clock. `NightlySchedule.lastDue` stepped back only one day.

**Fix.** The schedule reads `ClusterCalendar`, the median of up to five machines. `lastDue` loops. These uses of the time of day remain in the service:

| Use | A wrong clock costs |
|---|---|
| `issuedAt` and `publishedAt` | A wrong label. The 5 s rule is on the leader's monotonic clock |
| Which dates of the schedule can be cancelled ahead of their first attempt | A 404 from that node |
| The note of an earlier release, if no planner has its request | A refusal, or a late plan |
| When a store is idle, and when an unused pin ends | An early flush, or another pin |
| The time limit of a TLS handshake | A connection |
| Certificates | They expire by it |
| The founding time in a cluster's identity | See [the guarantees](../../docs/guarantees.md) on disks of another cluster |

**Cost.** A new call between nodes, four times in five seconds from each planner that has a schedule. If only two machines answer, the earlier clock counts.

**Tests.** `ClusterCalendarTest`, `NightlyAcrossMidnightTest`.
