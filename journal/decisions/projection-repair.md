# Closing the gaps between three balls

> Many sites move a little, to close the gaps between balls

**Problem.** The search was tuned on 100 million drops. On 1.2 billion, on 100 machines, ten seconds ended at 37.3 to 37.6 km and a
factor of 1.122 to 1.136, although audits were quick. And wherever audits were slow, as in courier-mixed, [constraint generation](constraint-generation.md) ran out of rounds.

Trials used *dense*: courier with 300 million scattered drops, as 6 billion have, and a hundredth of the towns' drops, which fill their cells anyway.
They ran in one process, with a delay added to audits, on cores of a machine whose load average was 60 to 290. They are single runs unless they say otherwise,
and differences under 0.1 km are noise.

## How we knew

We sorted what an audit found beyond the net's radius by how many sites were about equally near:

| | Net's radius, km | True | One site | Two | Three |
|---|---|---|---|---|---|
| courier, 100 million | 36.07 | 36.66 | 11 | 54 | 321 |
| dense | 36.49 | 37.77 | 141 | 861 | 5,347 |

Nearly all of the error is in the small triangles between three balls, which the search had placed between the points of the net. An audit
brings a triangle's deepest drop. The cover search covers just that one, and leaves the rest of the triangle for the next audit. Even at an easy
39.3 km, dense had not converged after 23 rounds.

## Options

| On dense, ten seconds, four threads for sites, 200 ms an audit | km |
|---|---|
| The cover search alone (37.77 with no delay) | 37.78 |
| A projection after each audit, until one is clean | 37.48, 37.49, 37.61 |
| ... and each round tries to win back 30% of what was conceded (shipped) | 37.16 |

**Choice.** Where a known drop lies near the circumcentre of three sites, that Voronoi vertex, or *gap*, stands for all the drops there, and follows the sites as they
move (`ActiveConstraints`). `SuccessiveProjection` covers gaps and drops by moving all sites a little, so the change spreads to where there is slack. One audit and one projection of 50 ms take most sets of sites to a true radius. A few sites cannot be repaired by short moves, such as one that spans two towns exactly; they are left to the cover
search, and the gaps that its moves open are closed by projection again without an audit. Gaps are guesses, and only audits report a radius.

On courier with the same delay, 36.45 and 36.49 km became 36.02 to 36.35.

## What follows from it

- **Coarser nets suffice.** Courier ended at 36.7 km from 330,000 cells in three audits; the prototypes had needed five for 37.2. On dense, 650,000 cells
  did as well as 2.5 million (means of three: 37.19 against 37.25), since the search runs faster. So a net with few empty cells among its occupied ones (a *solid* net) is not refined much further.
- **Nets come in steps**, each at most eight times the last, and the next is fetched only if the last was quick (`NetRefiner`). In courier-mixed the search used to wait
  for two fine nets in a row, of which it used the second. On 12 cores the factor went from 1.204 to 1.111.
- **The bound takes a fine net only if it has already been fetched.** A pool of 60 cells for each row proved no more than one of 16 (33.11 and 33.12 km), and one of 5 proved 33.02.
- **A sample of the partitions stands for all** only if their net is solid and fills the coarse one (`PartitionSampling`), as with uniform drops. We did not try that on courier, where the
  drops that decide the radius are the rare ones that a sample lacks.

## What failed

- *Margins.* If cells in densely filled regions must be covered with room to spare, the net's radius should be too low by the same amount everywhere. Means of three on dense: 37.39 and 37.52 km for two sizes
  of margin, against 37.42 with none.
- *Audits in the background during the descent*, once a second: 37.36 against 37.25. What they find is stale by the next step, and slows every move.
- *Counting on only 70% of a gap's allowance*, the distance by which its farthest drop falls short of the vertex. Means of six against 95%: 36.07 and 36.00 km on courier,
  37.36 and 37.28 on dense. All of it is counted on now.
- *More sweeps for each projection, longer moves, more or fewer rounds at the end, a faster decay of weights:* nothing that we could tell from noise. Longer rounds are a risk, since
  tightened sites have no good true radius until the last rounds; two such runs of three ended 0.4 and 0.6 km high. So the last constraint generation reserves a spare round.

**Wrong guesses.** We blamed the towns' edges, which a net erodes, and designed three kinds of summary for them before we counted. And we took courier-mixed for a
problem of merging nets alone; its audits are also ten times slower, since every run of every partition borders on every site.

**On real machines** (8 planner threads, ten seconds): the first version left about 8 billion drops at 37.46 to 37.57 km, and a later one left 3 billion of courier-mixed at 37.18 km, a factor of 1.122.

**Not done.** Projection repair works only on a surface and for sites anywhere. Sites at drops are still repaired by the cover search.
