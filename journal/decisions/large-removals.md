# A large erasure or expiry needs its count, and an expiry spares the backups

> RW3

**The problem.** An independent reviewer gave `depot expire --before` this year in place of an earlier one. It asked nothing, exited with 0, and left a cluster of 0 drops and three backups that had held 1,000, 2,000 and 3,000, now of 0 each. `depot erase` had no guard either.

## The guard

| Option | |
|---|---|
| A prompt, or `--yes` | A script has `--yes` on every run, typo or not. A count says what the caller believes, and a typo changes it |
| Only the commands check | curl and the libraries stay unguarded |
| The leader checks, where it already counts an erasure before logging it | One count fewer, but a new command, which a leader of 0.3.0 cannot read. Erasures would stop during an upgrade |
| **The node that takes the request makes a dry run first** | Chosen. No new entry, and retention and restores, which do not pass the route, need no exception. A partition's size is read only above 1,000 drops |

The server's guard is not enough by itself: a mistyped expiry would take up to 1,000 drops from each small partition, and close its months for good, before a large one refused. So the clients count all partitions first.
They pass a count only to partitions that ask for one, since 1% of a small count is 0, and one arriving drop would fail the command. A count that is given is always checked, large or not.

**Cost.** A command counts each partition up to four times before it erases, against once before: its own dry run, the route's for each of the two requests that a revision takes, and the leader's. A count reads only the leaves that an edge crosses.
A command no longer erases the available partitions while another is down. Drops that arrive between the route's count and the log entry are taken uncounted.

## Backups

An expiry is no request to be forgotten, so the backups' own retention can take its drops. Leaving out the command's backup job was not enough: the schedule, and every new backup, also carry removals into the older ones. So `lastRemoval` no longer counts expiries.

That made a new state: a backup holds drops that the cluster lacks. An erasure of such a drop takes nothing from the cluster, and an erasure that takes nothing used to leave an older backup's drops alone. It would have exited with 0 and left the address in every backup.

| Option | |
|---|---|
| Refuse, as for a backup with lost batches | With a retention period, every erasure would fail for as long as any backup predates the month's expiry |
| Apply the polygons to the stored runs | Keeps the expired drops through an erasure. It needs the stored runs read and counted, which no job does today. Not built |
| **The next erasure or retraction replaces the partition** | Chosen. A mistake that has passed the guard can be undone until then |

The first draft trusted `lastRemoval` to show such a removal. A checkpoint forgets a retraction that took nothing, which was harmless while "nothing" held for the backups too. So a backup stays only if its drops, plus the later batches, less the expiries, are exactly the partition's: any other receipt breaks that sum.

**Tests.** `GuardedRemovalsIT`, `ExpiredDropsInBackupsTest`, `BackupModelTest`.
