# Verifying solid discs

> A Taylor bound on the discs' weight, and a tree of regions for their holes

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

## An independent reading

A second developer compared the lemma's prover with the reference program, formula by formula, and found no difference. `RandomDiscsTest` compares both
checks with a direct evaluation of the claims: at the poles, on the date line, with bounds from 10⁻⁹⁰ to 10¹³ and weights up to 2⁵⁸. They agreed on 84 random cases.

**Two false certificates passed**, both only through the library, since the readers of files refuse them. A disc with a centre of NaN added to W, but weighed
on no centre and claimed no area. And rows of another space than the plan's were measured in that space. Both are now rejected.

**A dense cluster was kept 28 times over.** Every leaf at one hole's radius from it is partly empty, so each kept all of it: 2,805,908 copies of 100,000 drops.
Such a leaf now removes a drop if another is at least as near to all its points, which leaves 17,468.

Limits that remain:

- Drops in random order are kept until their area is full. With δ = L/50, the peak was 14,000 drops of 32 bytes for each L² of the discs' area. It grows as (L/δ)², [up to a limit](../bugs/discs-in-several-passes.md).
- A disc whose whole rim is within the required margin of failing took 2.7 s on its own.
- Partial verifications carried nothing about holes, until [shares](verifying-in-shares.md) passed on their border drops.
