# A tree against a flat merge

> A fan-in of 16, because of the size of the request going down

**Problem.** A plan sends dozens of queries to every partition. On one-core machines a link carries about 33 MB/s, and a flat
merge sends everything through the planner's one link, both ways.

**How it was measured.** `lab/run tree WORKLOAD` runs the real tree in one process, with a node for each of 600 partitions,
over modelled links of 33 MB/s and 0.5 ms. Leaves answer from a cache, so only carrying and merging are timed; merges share 16
cores of a busy machine, where real inner nodes would have one each. 30 million drops; a net of 74,000 cells, and a counting audit of
2,000 sites. Median of five, with the worst in brackets. Nets then took 16 bytes a cell; they have since been packed.

| Fan-in | courier: net | counting audit | courier-mixed: net | counting audit | Most bytes to one node, mixed net |
|---|---|---|---|---|---|
| 4 | 90 (99) ms | 44 (61) ms | 298 (308) ms | 59 (87) ms | 3.6 MB |
| 8 | 83 (90) | 34 (40) | 330 (357) | 64 (65) | 5.8 |
| **16** | 63 (69) | 39 (42) | 384 (407) | 83 (84) | 9.0 |
| 32 | 63 (68) | 59 (61) | 513 (557) | 119 (123) | 14.0 |
| 64 | 62 (64) | 76 (79) | 711 (720) | 179 (180) | 22.2 |
| flat | 57 (60) | 586 (586) | 2,932 (2,937) | 1,298 (1,300) | 96.1 |

**Choice: 16.** Eight is a little better on mixed data and a little worse on regional nets. Sixteen leaves a cluster of 16
nodes flat, and makes one of 1,000 three levels deep. A node's group is a hash of its name and the depth, so the same pairs talk
in every query, and a lost node moves only its own group.

**Wrong guess.** We expected the summaries going up to be what needs a tree. Regional nets hardly overlap, so the planner
receives the same 1.8 MB in any shape, and flat is fastest. What needs the tree is the request going *down*: 32 KB of sites
to each of 600 nodes is 19 MB through one link, for every audit.

**What failed.** The first version folded each response into one running sum. On regional nets that is quadratic, and the flat
merge took 737 ms, which looked like a win for the tree. Merging results of equal size, as a binary counter does, made it 57 ms.

**A net too large for a node.** A long search asks for up to 4 million cells: 128 MB in four dimensions, for each partition on a
leaf and each child of an inner node, and twice the largest message. Limiting how many run at once would not have helped, since one
is too many. `SlicedNetFetcher` fetches it in ranges of the Z-order, each of at most 262,144 cells, cut where a coarser net says that the
cells are; a range that overflows is cut again. A property test checks that the result equals that of one query.

**Left as it is.** Every node gets all the sites, though a regional partition needs few of them. Those are nearly all of an audit's
bytes: about 19 of 20 MB on 600 nodes, and 0.5 of 0.6 MB on 16. But the tree spreads them, so no link carries over half a megabyte and the counting audit
above takes 39 ms. Sending fewer would need each partition's extent in the cut, and a proof at each leaf that no site left out is nearer, to
save a few of those milliseconds on regional data and none on mixed. See [first-plan.md](first-plan.md) for where the time does go.
