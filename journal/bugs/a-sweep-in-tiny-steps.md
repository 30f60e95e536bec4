# A least mean on a few dozen places took up to a minute

> Found by random questions, and by an independent tester

**How it showed.** With a site for nearly every place, mostly under a cover, `--seconds 0` took 13 to 59 s. The plan was right. A cluster refused it after 10 s, and the search ran on.

**Cause.** `CentreSweep` goes depth first, meets a peak of earnings at its foot, and lowers the prices there by about its tolerance. The tolerance follows the plan's total, which was next to nothing, down to a millionth of a site's price. So a peak took up to a million steps.

**Fix.** Where the tolerance is under 1/1,600 of that price, coarser sweeps go first, each 40 times finer than the last. Each lowers only what is over the limit by more than its own tolerance, so it costs the bound nothing that the last sweep would not. The least tolerance follows the dearest cell too, since a site's price can be 0. On the plane a tolerance of 0 had never ended. A sweep of few cells can now be cancelled too.

| Single runs on a shared core | Before | After |
|---|--:|--:|
| The test's 28 places, in counted seconds of work | 0.43 to 0.57 | 0.007 |
| 33 pairs of places, 10⁻⁷ apart, in a cold JVM | 59 s | 4.2 s |
| 400 such cases | Six of the first eight over 0.5 s | Eight of all, and none but that one over 1.2 s |

**Wrong guess.** We first capped each price at what one site may earn from that cell. The cap never bound: the peaks were of two cells. Skipping the proof when the total is 0 would have missed the places that are merely close together.

**Left.** In those cases with a total above 0, the bound after no seconds is often 0.
