# Verifying in shares

> Each share passes on the regions that it fills, and the drops along their border

**Problem.** One client read every drop: 3 core-hours at 12 billion, longer than a plan's versions are kept. The lab could split the counts, but not covers, roads or
solid discs, for which its last step made all the drops again.

## Discs

| Option | |
|---|---|
| The join reads all the drops again | What the lab did. It takes as long as one verifier |
| A bitmap from each share | Not built. It rejects valid certificates unless it has the planner's grid |
| Shares by area, each reading its area from all partitions | Not built. Files cannot be read by area |
| **Filled regions and border drops** | Built. All shares halve the same regions, so their trees unite. For the rest, a share keeps drops until each point has one within its hole, or has its nearest. The verdict is that of one verifier |

On 54.5 million drops of courier-dense in eight partitions, with 1,959 discs, on a busy machine, once each:

| Shares | Processor seconds | Border drops | The join, before the certificate's weights |
|---|---|---|---|
| One verifier | 27 | | |
| Eight, by partition | 37 | 85,345 | 0.2 s |
| 64, each a random eighth of a partition | 146 | 4,972,958 | 2.1 s |

The last row is why a cluster's large partition is cut by rank in Z-order (`skip`), which gives each share an area. The counts in a segment's tree find that rank without reading the drops.
A node may skip fewer than it is asked to, and says how many; the client discards the rest. So a cluster at an earlier format level needs no other path.

## One verifier's speed

The profile had the arc tangent at 21%, the vantage-point tree at 17% and the set of claimed drops at 9%. Now:

- A grid remembers the few sites that can be nearest in each cell. Ties go to the tree.
- A distance comes from the chord, unless it could be a site's least or greatest, or is near the radius.
- A Bloom filter stands before the claimed drops.
- The discs' tree tests a group's bounding ball before its drops. One stream in its descent took 18% of what was then left.

These were not timed one by one.

## At full size

A ten-second plan on 667 million drops of courier-dense, with 16,034 discs. `depot verify --url` named one node, and shared 32 cores with 16 nodes that had just restarted.

| | Seconds | The client's processor seconds |
|---|---|---|
| Before, once | 144 | 1,379 |
| After | 132, 131, 113, 119 | 964 to 1,038 |
| Each of four shares, in turn; 2.9 MB together | 26 to 30 | 241 to 323 |
| Their join | 6.5 | 48 |

**That misses the target of 15 s by far.** The nodes took about twice the client's processor time. Not yet tried: asking each page of a node that holds it, since one node passes on
only 16 at a time; not decoding a page there to find its last place; and sending leaves without packing them anew.
From the seed, on three cores, a drop takes 0.5 µs. That path was not timed at full size.

**A wrong guess.** That the join could split its tree along the shares' closed regions. Deferring a subtree to a later pass would forget them, so they are a tree of their own.
