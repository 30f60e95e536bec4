# When every partition spans the whole space

> Audits among neighbours, summaries from a sample of partitions, and a queue of their own for bulk queries

**Problem.** In one process the searches reached their targets on `courier-mixed` and the uniform workloads. On a slow cluster (8 cores for 4 nodes and the planner) a ten-second plan
proved 1.43 on `courier-mixed`, 1.97 on `uniform-2d` and 2.09 on `uniform-4d`, and came up to 24 s late. That was worse than before hulls and discs existed.

**Cause.** A partition of a million drops has 500 for each site, in four to eight runs. A leaf then spans a site's whole cell, so no query can skip any, and every summary has as many entries as
the run has drops. Each query costs a pass over all the drops, and a first plan made about ten passes at once. They queued behind each other, and the audits that the searches waited for queued last.

All figures are single runs on three cores of a busy machine, and vary by a fifth from run to run.

## What a pass costs

Six of 96 partitions on one thread, in runs as a backfill leaves them; 100 million drops on a surface and 10 million in a volume; k = 2,000. Nanoseconds for each drop, the best of six or more.

| | uniform-2d | courier-mixed | uniform-3d | uniform-4d | courier |
|---|---|---|---|---|---|
| Reading the leaves alone | 15 → 8 | 9 to 15 → 7 | 14 → 11 to 13 | 18 → 13 to 17 | |
| A counting audit | 57 → 41 | 54 → 35 to 41 | 383 → 96 | 774 → 139 to 154 | 3.4 → 3.6 to 4.2 |
| An audit beyond the radius | 40 → 25 | 37 → 19 | 201 → 61 | 371 → 84 | 1.2 → 1.2 to 1.4 |
| 128 pages of the bitmap, read and merged | 26 → 3.3 | | | | 10 → 9 |

## Changes

- **Audits search among neighbours** (`SiteNeighbours`, Orchard's algorithm). Where a subtree has under 16 drops for each candidate, filtering is dropped: a drop starts from the site of the drop before,
  and tries only the sites within twice its distance. A node's partitions share the lists. On the sphere a bound in latitude and longitude spares most drops their four sines.
- **A bitmap's page is a list** while it has few cells. Each partition used to fill 32 MB of nearly empty blocks, and each merge copied them.
- **Hulls come from a sample of the partitions** with 250 drops for each cell, if two slices show that it fills the cells as all do. The coarse net adds the places that it lacks.
  Nets may now be sampled from half of the drops, not a quarter, and a planner remembers that sampling works.
- **Bulk queries queue apart** on each node, so an audit waits for half of the cores and not for a whole summary. One audit had waited 3 s, where it takes 0.3.
- **No audit runs only to be timed** if the plan's first one took over 0.2 s.
- **A volume's outermost drops are remembered,** and its fine net is sized to the time. Finding them took about 7 processor seconds in every plan.
- **Absorbing late drops stops at the first audit that gains nothing.** With more new places than spare sites, three more counting audits ran, and each found the gap that the displaced site had left.
- **Few discs need a long search.** On `courier` 5% of the area holds discs. With three threads the raster proved 32.96 km against the sweep's 32.92 in 12 s, and 33.20 against 33.00 in 25 s.
  On slower cores the tie becomes a loss, so under 15% the raster now needs 6.5 times its least work, not 3.5.

## On a cluster

`lab/run reach --nodes 4 --partitions 48 --threads 4 20 20`, with traffic and new places. The nodes and the planner shared three cores, which for each site is about a third of the processor time
that the targets assume. **No target is met here,** and the full size has not been run.

| | Drops, k | The very first plan | The second | Target | |
|---|---|---|---|---|---|
| courier | 60 million, 1,200 | 1.114 | 1.122 | 1.09 | verified |
| courier-mixed | 60 million, 1,200 | 1.137 | 1.208 | 1.10 | verified |
| uniform-2d | 50 million, 1,000 | 1.054 | 1.050 | 1.045 | not verified; asked 25 s after the backfill |
| The same, before the last two passes were spared | | 1.422 | 1.044 | | not verified; 12 s after it |
| uniform-3d | 6 million, 1,200 | 1.331 | 1.228 | 1.19 | verified |
| uniform-4d | 6 million, 1,200 | 1.997 | 1.380 | 1.25 | verified |

The latest came after 20.7 s. We did not trace why the second plan of `courier-mixed` had a lower bound than the first.

With k = 300, 15 million drops (1.5 in the 4-cube), three nodes, two threads and ten seconds, there is one spare site for three new places. The repair at the end then decides the factor, for both commits:

| | `8e57a56`, not verified | Now, verified | Midway, with four spare sites, not verified |
|---|---|---|---|
| uniform-2d | 1.63, 1.38 | 1.57, 1.47, 1.08 | 1.060, 1.064 |
| courier-mixed | 1.43, 1.58 | 1.33, 1.41, 1.19 | 1.22, 1.09, 1.09; 1.10, 1.09 |
| uniform-4d | 1.62, 1.48 | 1.77, 1.52, 1.48 | 1.47, 1.25 |
| The longest wait, s | 12.3 | 12.2 | 10.7 |

## Options that we did not build

- *One merged index for each node.* With 16 nodes it would be only six times as dense, and costs a second copy of the drops.
- *A node answering for all its partitions at once.* It would save merges, but not the pass, and one partition could no longer be hedged alone.
- *A grid of candidate sites.* By our estimate, filling it costs a node as much as the pass that it shortens.

## Wrong guesses

- We expected an audit on a surface to fall to 12 ns for a drop. Reading takes 8, and in Z-order the site changes every few drops, at the cost of mispredicted branches.
- We took the outermost drops to matter only to a long search, and left them out of short ones. A gate then proved 97 sites where it requires over 112.
- `summarise` seemed no longer to be remembered. It is: a later plan's 0.05 to 0.13 s are two round trips on busy cores.

## What remains

- A first plan still makes about six passes, on code that is not yet compiled. Where the nodes and the planner share a few cores, it can end with no weighted certificate.
- With more new places than spare sites, a repair of half a second seldom closes the gap on slow cores, and makes the plan up to 2 s late.
- Merging nets compares coordinates, at 25 to 50 ns for a point on each level of the tree. Offset-value codes would save perhaps a third.
- Drops that are dealt at random but do not fill their cells, as in `courier-mixed`, cannot be sampled. Their bitmap is fetched before it shows that no disc fits.
