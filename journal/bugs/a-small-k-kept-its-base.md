# A what-if for a few more sites could be twice as long as a fresh plan

> A second reader measured a known weakness, and found it wider

**How it showed.** Up to three added sites counted as a local change, whatever k. We knew that with no seconds such a plan could keep the base's radius. With seconds it was as bad: the warm search stayed in the base's local optimum for 0.1, 1 and 4 s alike.
The plan and its factor were true. But a cluster takes a default base, so a user who asked for 5 sites and then for 8 got a worse plan than from 0.3.0.

**Fix.** If over a tenth of k is to be added, and moves are not limited, the search starts from nothing. With seconds, the base's sites still compete at its end. This changes nothing from k = 30 on.

The radius over that of a fresh plan, on 300 drops that are even or in towns; mean and worst of eight seeds, on counted time:

| The base's k, and the question's | Before, no seconds | Before, 0.1 s | After, both | Sites moved in 0.1 s, before; after |
|---|---|---|---|---|
| 3, 5 | 1.28; 1.52 | 1.22; 1.63 | 1.00 | 3.3; 4.8 |
| 5, 6 | 1.00; 1.26 | 1.06; 1.26 | 1.00 | 3.3; 4.4 |
| 5, 8 | 1.22; 1.93 | 1.39; 2.02 | 1.00 | 3.8; 7.3 |
| 10, 13 | 1.11; 1.65 | 1.14; 1.51 | 1.00 | 5.3; 10.0 |
| 20, 21 | 0.92; 1.00 | 1.01; 1.03 | Unchanged | 5.0 |
| 30, 33 | 0.95; 1.20 | 1.02; 1.06 | Unchanged | 17.6 |

Fewer sites, and a pinned depot, lost at most 1%, and stay warm. Leaving an area out of six sites fell from 1.94 to 1.00 at worst with no seconds.

**Left.** With no seconds, a tenth more sites or fewer may go unused, and the plan then has the base's radius. A depot that is no longer fixed still gave 1.79 in one seed with no seconds, and 1.08 with some. An area left out of 20 sites gave 1.18.
