# Several appends in flight

> On a link of 40 ms, up to six evenly spaced appends take a busy partition's write from 76 ms to 46

**Problem.** `LogSender` sent one append and waited for its reply. Under traffic a new entry so waited for up to two round trips, which [an experiment](three-disks.md) across zones showed.

**Options.** To send every entry at once would cost the follower a sync for each, since it takes appends one at a time. So `AppendWindow` allows one append for each 5 ms of the shortest round trip seen, six at most, and spaces them evenly.
Within a zone that is still one. Other numbers were not tried.

One group in one process, over relays that delay each direction by 20 ms, on a quiet machine of 32 cores. Each figure is the median of three alternating runs, with their range.

| | Before | After |
|---|---|---|
| 40 ms, 32 writers of 1 kB: median ms for a write | 76 (75 to 77) | 46 (45 to 47) |
| 40 ms, 8 writers of 500 kB: writes a second | 41 (37 to 43) | 94 (93 to 97) |
| 40 ms, one writer: ms | 44 (43 to 44) | 43 (43 to 44) |
| No delay, 32 writers: writes a second | 7,870 (4,565 to 8,049) | 8,149 (6,024 to 8,171) |
| No delay, one writer: ms | 1.7 (1.5 to 2.8) | 2.0 (1.9 to 3.3) |

The last row was worse in each pair of runs. The same change puts the members' starts in every reply, as JSON; we did not separate the two.
