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
- A first price of 0.2k over the stake gave a factor of 16 for a cover of 5%, since the price must exceed k over the weight to cover, and climbs slowly. With that start, and
  cells split by weight, it is 1.25.
- For a radius, runs with a fixed count, each correcting the last, spent the time on getting from 3,630 greedy sites to 1,424. Steering the count within one run gives 1,390 to 1,450 there,
  and 191 to 196 for 219 on 100,000 drops. Steering it while freezing left the radius 4% too long.

## Measurements

`courier-junk`, k = 2,000, `--cover 99.9%`, in one process on three busy cores; single runs. Tuning used seed 1.

| Drops | Seed | Seconds | Radius, km | Bound, km | Factor | Rows |
|---|--:|--:|--:|--:|--:|--:|
| 100 million | 2 | 45 | 31.59 | 28.92 | 1.093 | 577,000 |
| 500 million | 3 | 45 | 31.96 | 28.19 | 1.134 | 668,000 |

| One change, at 100 million | Result, km |
|---|---|
| Rows: 318,000 or 583,000 | Bound 28.25 or 28.73 |
| 16 small steps for each sweep, and finer first sweeps | Bound 28.70 for 28.73 |
| No headroom in a row's demand | Bound 28.18 for 28.21 |
| Cells for each site: 35, 60 or 100 | Radius 32.22, 31.85 or 31.63 |
| Sites jump to holes worth a quarter of their own, not a half | Radius 32.04 for 32.27 |
| Temperatures, first costs, their growth, or the length of steps, by factors of two to three | Radius within 0.3% |

Rows limit the bound, and the largest message limits the rows: 800,000 take 38 MB.
With little to leave out the ordinary searches are better: on 100,000 clean drops, k = 50 and 3 s, they give 276.8 km and a factor of 1.047, and `--leave-out 5` the same radius and 1.086.

## The independent check

`independent-check/cover.py` and `depot verify` both accepted 636 plans over files of 16 degenerate shapes. Of 869 altered plans both rejected 647 and accepted 220, which still
held by the manual's rules; `depot verify` alone rejected two whose boxes passed 1e18.

- With `--seconds 0`, four of those plans had a factor of 16. The bound of last resort tried a half of the radius, and then a sixteenth. It now bisects between the two.
- Poor sites in tiny cases come mostly from the test's 0.02 s. Of about 560 cases, 24 were over 4% above the optimum. With 0.2 s four of those were, and with 2 s three, the worst by 12%.
  Starting each run at a random smaller radius gained nothing: 25 for 24.
- The test of forgeries passed with four of eight unsound changes to the verifier, such as a box without its reach, or D without its last part. Hand-made certificates now stop those.
