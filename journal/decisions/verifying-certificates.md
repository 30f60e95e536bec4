# How the verifier checks a certificate

> Branch and bound over regions of centres

**Problem.** A certificate says that every open ball of radius L, centred *anywhere*, holds less than W/k. The planner checks that before
it publishes. The verifier must check it again by other means, on the sphere and in two to four dimensions, and be simple enough to trust.

## The method

Witnesses, of which no ball may hold two, need only each row's nearest neighbour, from a vantage-point tree. That is exact
at any margin.

Everything else is one branch and bound over regions of centres (`AllCentresBallCheck`). A row is in all of a region's balls, in none,
or in doubt. The region is cleared if the rows that are in all balls or in doubt are light enough together, and is otherwise halved. Sums are
of integers, and L is widened by the rounding error, so error can only reject. A space supplies just its regions:

- **Sphere:** rectangles of latitude and longitude, tested by the triangle inequality on chords. Poles, the antimeridian and
  balls past a hemisphere need no case of their own. We passed over cube faces, whose simple bound on a cell's size is looser,
  and boxes in three dimensions, which cover the surface more than once; neither was built.
- **Euclidean:** boxes. Near 1e15, doubles are an eighth apart, too coarse for centres when L is 1. So every gap of over 3L
  along an axis is first narrowed to 3L. The same sets of rows share a ball, but all now lie near the origin.

## Measured

On 16 threads of a 32-core machine with a load average of 80 to 145; the processor seconds are the figure to trust.
`lab/run certificate-check DIR` repeats the first two rows for any plan. The lattices have equal weights and a little jitter.

| Certificate, k = 2,000 | Rows | Verdict | Seconds | Processor seconds |
|---|---|---|---|---|
| courier, 100 million drops, L = 33.023 km; three runs | 223,364 | accepted | 2.9, 3.4, 1.2 | 4.2, 3.8, 3.2 |
| The same, L raised by 1e-5 to 1e-2 | | rejected | 0.3 at most | 0.8 at most |
| 3-D lattice, L = 0.046 | 456,533 | accepted | 14 | 23 |
| The same, L = 0.0475 | | stopped | over 20 | |
| 4-D lattice, L = 0.093 | 456,976 | accepted | 17 | 115 |
| The same, L = 0.1 | | rejected | 20 | 39 |

The goal for courier was 30 s. In three and four dimensions the time goes on rows in doubt, tested one at a time, and it
rises steeply as the slack shrinks: expect minutes for a tight certificate of half a million rows in 4-D.

## What went wrong

The test against brute force, with at most nine rows, ran for over three minutes. Two rows that miss sharing a ball by a gap
g leave a sheet of centres in doubt, √g wide and only cleared by boxes of size g. In 4-D that is g^-1.5 boxes.

- Discounting the lighter of two rows that are a diameter apart was the first remedy. It does nothing for three rows that
  only just miss.
- Shipped: once at most eight rows are in doubt, `SubsetEnumeration` tries their subsets, with each triangle's smallest enclosing circle.
  True certificates of that test then all passed in under 0.1 s.
- We had assumed that acceptance was the slow side. It was *rejection*, which has the same sheet to cross before it finds the
  one ball that is too heavy, and neither remedy helps there. In 4-D a bound that is false by 1e-4 took 0.9 to 2.6 s with at most
  eight rows, in the cases that we waited for, and a smaller excess is worse. A review kept one of two rows busy for over 120 s.
  Now the search also weighs, now and then, the ball at the circle's centre that `SubsetEnumeration` found. That can only reject. The test's 160 certificates in
  3-D and 4-D, false by a part in a million, had not finished after 15 s in either space; its whole class now takes 2.5 s.
- The sphere's vectors are good to some nanometres, so true certificates with bounds below a millimetre were rejected. A rejected bound below a metre is now
  checked again in the tangent plane of each row. That projection lengthens no distance, so a false certificate still fails.
  The review's generator then had none of 350 false certificates pass, and no hang. It still had 4 of 350 true ones rejected, all with coordinates near 1e-100, where its
  own 130 digits do not suffice: with 500 digits, none of 158 such was.

## Limits

A true weighted certificate passes if it has a part in a billion to spare, plus 1e-7 m on the sphere if its bound is a metre or more. The planner leaves a
part in a million or more.

## Ties

On a lattice many drops are equally near two sites, and the planner may count them for either. Bounding each site's count
from above and below would let a forger move drops between distant sites. So the verifier groups drops by their set of
nearest sites, and finds a flow from the groups to the stated counts (`TieAssignment`).
