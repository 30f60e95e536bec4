# `--radius` took up to 44% too many sites on a grid

> FL5

**Found by.** An independent tester, with census cells as both drops and candidates. The optimum is then the grid's domination number.

**Cause.** The [search over k](../decisions/fewest-sites.md) estimates the next k from the radius that the last one reached. On a grid that radius is a staircase: after a success k hardly fell, and after a miss it doubled.

**Fix.** If sites are candidates or drops, and the greedy cover's radii take only a few values, `SiteCountSearch` bisects. A round ends as soon as it meets the radius. Other data is searched as before.

Cells of 1,000 m, ten seconds on four busy cores, one run each:

| Grid | Radius | Optimum | Before | After |
|---|--:|--:|--:|--:|
| 10 × 10 | 1,000 | 24 | 31 | 24 |
| 14 × 14 | 1,000 | 47 | 62 | 47 |
| 20 × 20 | 1,200 | 92 | 110 | 92 |
| The same in degrees | 1,200 | 92 | 101 | 92 |
| 29 × 29 | 1,010 | 188 | 217 | 188 |
| 50 × 50 | 1,000 | 536 | 742 | 537 |
| 100 × 100 | 1,200 | 2,076 | 2,812 | 2,163 |
| 100 × 100 | 2,500 | | 536 | 543 |
| 100 × 100 | 4,200 | | 213 | 210 |
| 200 × 200 | 1,200 | 8,156 | 12,361 | 9,485 |

**Wrong guesses.** The first test for a staircase wanted positive radii. At a radius of exactly one side the greedy cover opens every cell, so there were none. It also wanted the steps 2% apart, and so missed the grid in degrees, whose two sides differ by 1.6%.
To wait until two rounds have reached the same radius, as the tester proposed, was not built: with 200 sites or more that takes nearly half of the time.

**Cost.** No further query. One grid got 1% more sites. With sites anywhere, and under a cover or a capacity, nothing has changed.

**Test.** `FewestSitesOnAGridTest`.
