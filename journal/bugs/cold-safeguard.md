# A cold planner's safeguard

> A new cluster's first plan proved less than it had in release 0.1.0

`lab/run reach --workload courier-dense --drops 667000000 --threads 24 --traffic 463 10` asks straight after the backfill, before any rehearsal.
We ran it alternately with release 0.1.0 on 32 cores, and verified every plan. A star marks a busy host.

| Seeds | Release 0.1.0 | Beside it |
|---|---|---|
| 80411 to 80413 | 1.1032\*, 1.0617, 1.0577 | Before: 1.1616\*, 1.0607, 1.0860 |
| 80416 to 80418 | 1.0782\*, 1.1039, 1.0769 | After: 1.0603, 1.0600, 1.0551 |

The release varies so much that the first row alone shows no regression. But traces of three more runs showed two causes.

- **The safeguard.** The bound's first stage is planned for 0.6 s, so that a plan has some certificate early. The map of holes arrived after 3 s, and two rounds on it, in cold code, took 1.6 to 1.9 s.
  Their proof failed each time, and a second gave 33.2 km, where 34.7 is usual. The last stage then had under 3 s in two runs, on a raster chosen for compiled code, and got 6 and 10 rounds. It can also prove nothing.
- **The margin.** A first plan leaves the time of two commits, by the median of the last nine. During a backfill those take up to 1.3 s. It now goes by the fastest.

Each choice had four plans after a restart without summaries, on one cluster, in turn. They were not verified.

| A safeguard that is far behind | Factors |
|---|---|
| Is proved, as before | 1.115, 1.067, 1.069, 1.067 |
| Gets up to four rounds, and is proved | 1.069, 1.071, 1.083, 1.068 |
| Goes straight on into the next stage | 1.114, 1.082, 1.079, 1.063 |
| **... which is planned as if it were 2.5 times as slow** | 1.066, 1.067, 1.067, 1.064 |

That stage inherits the first proof's overtime, so a cold plan may be late by a fifth of its search rather than lose its bound. If its planner dies, the standby finds no certificate with discs.

Still open: the plan of 1.0603 took 13.7 s, of which its first pin took 3.5 s. Leaders handed over for slow disks in that run, and we did not trace it.
