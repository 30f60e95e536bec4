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

**A wrong guess.** That the join could split its tree along the shares' closed regions. Deferring a subtree to a later pass would forget them, so they are a tree of their own.
