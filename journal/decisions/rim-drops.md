# What more planners can buy

> Three times the work raises the bound by 0.05 km; 39,000 drops from the rim, and a whole machine, raise it by 0.06

**Problem.** Five planners proved hardly more than one. Should each raise the bound in its own part of the map?

All runs have 667 million `courier-dense` drops, k = 2,000 and summaries at hand, in one process. Eight threads shared four Xeon cores, with the clock at half speed. No certificate of these runs was verified.

| A helper's bound, km | 4 s | 8 s | 22 s |
|---|--:|--:|--:|
| Seven threads, beside one for sites | 34.49 | 34.67, 34.70, 34.70, 34.71 | |
| All eight, and so with none of the drops that audits find | 34.58 | 34.73, 34.73, 34.74 | |
| **... with the outermost drop of each border cell of a net of 650,000** | | **34.76, 34.76** | 34.81 |
| ... of the net of 2.6 million: 84,000 drops | | 34.77 | |
| ... in each of eight directions: 194,000, found by a scan | 34.63 | 34.78, 34.78, 34.78 | |

**Dividing the map would gain at most 0.0014,** which is the last column, before its seams, its exchanges and its slowest planner. It was not built.
Two designs were worked out on paper. Shares of each ball's capacity need no exchange, but lose about a tile's width along each seam, 1% of the weight. Overlapping parts need a further solve and proof of bands some 300 km wide.

**The summaries were worth more than the cores.** A net takes the least drop of each cell, and so erodes the rim, where the weights lie. The query that restores the faces of a volume serves a map as it is.

| The net's cells | Alone | With its own rim | With the scan's |
|---|--:|--:|--:|
| 88,000 | 34.08 | 34.33 | 34.59 |
| 650,000 | 34.62 | 34.71 | 34.76 |
| 2.6 million | 34.73 | 34.77 | 34.78 |

**Choice:** the rim of the middling net, which gains 0.0008, and a helper with no search for sites, which gains 0.0011. The query names each border cell to every node: 0.7 MB, against 1.5 MB for 0.0003 more.
Eight directions would gain 0.0006 more, with a new query. On 10 million `courier` drops, too sparse for discs, such a helper proved 30.80 and 30.81 km in 6 s, against 30.63 and 30.77.

**What is left.** A radius of 36.645 km, and 0.05 for four spare sites, over 34.76 is 1.056. Twelve times the work gives 36.60 and 34.94, so no use of more cores reaches 1.05.
[At the target's density](the-full-run.md) both lengths are greater. Before these changes the best of any plan there were 37.06 and 35.01 km, which make 1.059.
We did not try crossing two planners' sites: it is worth less than twice the time, and that gains 0.03 km.
