# Verifying solid discs

**Problem.** A certificate with solid discs makes two claims that the verifier could not check: a smooth weight at every centre, and that
every point of each disc has a drop within its hole. The interface obliges a verifier to accept any certificate with a margin of a millionth,
whoever made it. The verifier sees each drop once, and shares no geometry with the planner.

## The weights

| Option | |
|---|---|
| Interpolate the discs' weight between nodes of a latitude-longitude grid | Not built. Its margin needs a term for the bending of the grid's lines, which grows without limit at the poles, and the nodes must be refined before a rejection |
| **Taylor's theorem at the middle of each region, in the space around the sphere** | Built. A kernel is a radial function of the chord, so one bound on its curvature holds everywhere, and no coordinates are involved. It fits the existing branch and bound: the discs only lower what the drops in a region may weigh |

The cost is one evaluation of each nearby disc in each region. The test for pairs of witnesses is skipped when there are discs, and gaps on the plane
are closed only beyond the discs' reach.

## The holes

| Option | |
|---|---|
| One drop for each cell of a grid | Not built. It loses up to a cell's diagonal, so it rejects valid certificates unless it knows the planner's grid. The example certificate has 0.7 m to spare |
| A coarse pass, then a second pass for what is undecided | Not built. Reading is most of the verifier's time |
| **A tree of regions whose leaves keep drops only until they are proved full** | Built. It is exact in one pass. Its memory follows the area that is still empty |

The options that were not built were weighed on paper only.

## Measured

On a busy machine, one run each. The example certificate (692 discs, 292,681 drops, across the date line) is accepted by `depot verify` in 4.4 s,
from the launcher to the exit. All five of its kinds of forgery are rejected. The lemma's proof for the six kernels takes 990 processor seconds.
