# Covering a share: boxes as rows, and a soft rim

0.1% of bad geocodes double the courier's radius. None of the existing machinery survives leaving drops out: farthest-first picks the junk, a net of one level
overflows with it, and solid discs get holes.

## The choices

- **Counted cells of mixed sizes.** The planner sends boxes and gets back their parts, each with a weight and a tight box. It splits in proportion to reach times
  capped weight, and never splits a cell lighter than 4z over the budget, so strays take a bounded share.
- **The radius** comes from band audits, which gallop from a guess by the bits of the distance, and then narrow to one of 4,096 bins at a time.
- **Sites** are annealed at a steered radius. A cell on a rim counts in proportion, and its cost starts capped and grows while it is uncovered.
- **Rows are boxes with a demand,** not grid cells with one cap. The verifier gives each drop to one box, so it needs neither the planner's grid nor a test of disjointness.
  A box is lost only if all of it is left out, so one heavier than z cannot be lost, and z rounds down to a multiple of the demands' divisor.
- **One sweep is both proof and separation.** Branch and bound over centres scales down the rows of any ball that is too heavy. Weights only fall, so the
  result is feasible after one pass, on any number of threads, and every round of the programme yields a certificate.
- **No factor is guaranteed beforehand.** Charikar's greedy would give 3+ε only with cells fine enough for ε, which strays can deny.

## What failed

- Splitting the rows with the greatest weight × reach spent the budget on junk, whose balls are not tight. Multiplying by the share of the row that the dual covers,
  together with 1.4 times the rows at each refinement, raised the bound from 25.5 to 28.2 km (100 million drops, k = 2,000, 99.9%).
- Brute force found two faults of the new checks, both of which rejected true plans: the tolerance of the percentiles was a share of the radius, which may now be 0;
  and the search among candidates weighed the middle of a region, which is no candidate.
