# Ending on time

> A search leaves 2.5% of its time for a repair, and is skipped if it could only be late

**Problem.** The main benchmark's ten-second plan came after 10.22 to 10.60 s at `35e012c`, and after 9.95 to 10.09 s at `8e57a56`. Among fifty planners, the nightly plan may be 0.3 s late, and a what-if 1 s.

**How we looked.** We timed every step and every improvement on four cores: at an eighth of the size in real time, and at full size with 80 s. The 32-core machine was not at hand, so the first cause below is inferred.

| Cause | Evidence |
|---|---|
| **The proof with discs runs into overtime** | At full size the bound now comes from the raster, whose last proof ended 0.3 s before the end of a span of 70 s. The sweep's ends 4 to 14% early. A proof may overrun by 6%, or 0.55 s, and collecting its 349,000 rows takes one thread however many there are |
| **Late drops need a repair** | It takes 5% of the time, or 1 s at most, and all of that came after the deadline. Two of four 25-second plans in a crowd were 0.9 and 1.1 s late |
| The query for late drops, and the reservation | 0.03 s each, and both are newer than `8e57a56` |

**Wrong guess.** We suspected the query for late drops of walking the old ones, and the rounds that absorb them. With no new places, the plans at an eighth of the size, which use the sweep, all came after 9.89 s.

| Option | |
|---|---|
| No overtime | A stage without its proof adds nothing: up to 3% of the bound for a proof that is 0.1 s late |
| **End the raster's last stage about one proof early** | Chosen, with [the quick stages](finding-discs.md) |
| Repair the sites on a newer cut while the bound still searches | It would cost nothing, but needs two cuts in one search. Not built |
| **On a cluster, end the search 2.5% early, and 1 s at most** | Chosen. From 10 to 60 s the factor falls by 0.016, so by that slope it costs about 0.0002. A repair also ends once it has won the radius back |

A plan that needs no repair now comes a little early.

**Short plans on a busy cluster.** A what-if whose first steps had used up its second still made a trial audit, and set up a search with no time: 0.55 s of its 2 s of lateness. Both are now skipped
when less is left than three pins take.

`lab/run crowd --drops 12500000 --nodes 4 --partitions 12 -k 250 --calm --seconds 25`, on four cores of a busy machine, with all fifty planners. One run each, and every plan verified.

| | Drops a second | What-ifs | Their lateness: p50, worst | The two long plans' |
|---|---|---|---|---|
| With reservations alone | 463 | 39 | 0.43, 2.02 s | 1.13, -0.22 s |
| With searches skipped | 58 | 47 | 0.25, 0.68 s | 0.87, -0.01 s |
