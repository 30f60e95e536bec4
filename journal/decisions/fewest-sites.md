# The fewest sites for a radius

> A search over k, in rounds that grow longer

**Problem.** `--radius 35km` turns the problem round: the radius is given and k is sought, with a proof of how small it could be. Both
searches that we have take a k. Rather than write two more, we search over k with them.

All figures: 5 million `courier` drops from files, 10 s on 8 threads, on 16 cores under a load average of 55 to 70 from other work.
One run each, except where three are shown.

| For 35 km | Sites | Proved | |
|---|--:|--:|---|
| Greedy alone (`--seconds 0`, 0.5 s) | 3,151 | 991 | A farthest-first cover, and a packing at twice the radius |
| Six rounds, each a *warm* start from the last | 2,386 | 1,563 | |
| Three rounds, each from scratch | 2,840 | 1,490 | Round one overshot, and the last missed by 5% |
| Five rounds, each from the last one's sites, with *no limit on moves* | 1,824 | 1,456 | |
| **Four such rounds, from 10% too few** | **1,797, 1,842, 1,851** | **1,567, 1,504, 1,450** | Kept; three runs |

For scale, `-k 2000` reached 32.46 km and proved 30.46 km there, which by the square law is about 1,720 and 1,510 for 35 km.

Each round estimates the next k as k·(reached/wanted)^d. The first estimate is the geometric mean of the two greedy numbers.

**Wrong guesses.**

- *That a layout which just misses could be patched.* A searched layout is tight in every cell, so when it missed by 1% a greedy
  patch took 1,758 sites to 2,892. It is cheap only under 0.1% (1,796 to 1,798). We still patch every round, as that makes any
  round an answer.
- *That a warm start suits a changed k.* It is built to move few sites, which is the opposite of what is needed.
- *That sites can be taken away as easily as added.* Removing 14% more than doubled the radius (0.93 to 2.22 of the goal), while
  adding some keeps all the work. So the estimates start low and rise slowly.
- *That the law always holds.* On `planted-2d`, whose 2,000 clumps each need one site, the radius hardly depends on k, and we ended
  near 4,000 sites. A first plan with as many sites as the lower bound shows this at once, and now caps the first estimate: 2,000
  and 2,000 at 2% over the optimal radius, and 2,120 at 0.01% over.

## Rounds that grow longer

That schedule was poor on other data than courier's. We ask for the radius that `-k 2000` has just reached (`lab/run shapes --fewest`): 2 million
drops, 10 s, six threads of a busy machine, single runs. Each cell has the sites found, and the number proved to be needed.

| | Square | Cube | 4-cube | courier | Sheet in 4-D |
|---|---|---|---|---|---|
| Four rounds, the last the shortest | 2,659; 1,450 | 3,642; 979 | 3,892; 445 | | |
| Three, each longer than the last | 2,130; 1,469 | 2,965; 1,001 | 4,033; 367 | 2,017; 1,835 | |
| ... from a guess by farthest-first, and only one round if audits are slow | | 3,648; 916 | 3,946; 317 | | 2,143; 1,059 |
| **... but at least two** | | **2,639; 962** | **4,015; 498** | | |

A round that misses by 1% is worth nothing, and a short round reaches less than a long one. So the short rounds at the end all
missed, and the answer was a patched layout. Now each round is estimated from a shorter one, which errs on the safe side. The exponent is the drops' own
dimension, read off the greedy cover and packing (1.57 on courier, 1.98 on the sheet). Under 200 sites there are six rounds: roads and clumps in 3 s
gave 11, 101, 10 and 105 sites for the radii of 10 and 100.

**That was still poor in volumes when time is short.** On six cores the initial greedy step takes 2 s of the ten in the cube and over 4 s in the 4-cube, and what is left is
too little for two searches. A search that keeps its radius and changes its k would avoid the rounds.

## Two equal rounds in a volume

In the 4-cube the first guess was 37% too high, because the rule for it grew with the dimension without limit. The short first round then ended 5% above the radius of a long one,
and the estimate raises that error to the power 3.65. So where the drops' dimension is 2.3 or more, the guess is capped, there are two equal rounds, and the second keeps the drops that the first one's audits found.

Ten million drops, four threads, single runs on a busy machine. Each radius is the one that `-k 2000` reached in 40 s.

| Sites; proved to be needed | 4-cube, 0.124, 30 s | Cube, 0.0585, 20 s |
|---|---|---|
| Greedy alone | 3,964; 316 | |
| Rounds that grow longer | 2,520; 862 and 2,398; 912 | |
| A capped guess, rounds of 55% and 45%, no margin after a success | 2,202; 675 (both second rounds missed by 0.9%) | |
| **Equal rounds, and a margin of 0.6% after a success** | **2,117; 825** and **2,380; 825** | **2,334; 1,152** and **2,416; 1,172** |

All rows have the [bound by soft balls](solid-volumes.md). In the cube the first round missed: the second then aims 1.5% lower, and also does better than the first.
We kept that margin, because two misses leave only the greedy cover. Each round has half the time of a plan with `-k`, which alone costs about 5% in sites.

## A third round, for when the second misses

Shorter searches showed a worse fault than a few per cent: the second round often missed by about 1%, and the answer was the greedy cover. So the search for sites now gives
40% and 41% of its time to two rounds, and keeps the rest for a third that adds sites to the second's layout. Half a million drops, one thread, 8 s, at the radius that `-k 400` reached in 8 s:

| Sites, in three runs | Cube | 4-cube |
|---|---|---|
| Two equal rounds | 732, 417, 420 | 752, 879, 889 |
| A first round of 20%, and a third that removes sites after a success | 519, 428, 432 | 531, 552, 543 |
| **Rounds of 40%, 41% and 19%** | **432, 414, 424** | **822, 441, 421** |

The run with 822 missed three times. After a success the third round starts again with fewer sites, and never won; removing sites from the layout did no better.

The gate for this case then missed three times too, the last by 0.3%, and fell back to 757 sites. So the second round has half of the time again, and in a volume the last round is patched if it misses by up to 1%.
Patching alone gave 423, and the longer round met the radius with 315. That is one seed; the table above was not measured again.
We did not repeat the runs on ten million drops.

## The third round is gone: a better first guess instead

A trace of every round showed that the third could not do its job. After we forced the second to miss by 1 to 2%, the third missed too in all six runs on the cube and the 4-cube, and in four of six with 20% more sites.
It is too short to anneal, and a tight layout misses everywhere at once. Starting it warm mended one run of six. After a success it never won.

The misses began earlier. The first guess assumed that a search gains 30% on a first plan, as on a map; in a volume it gains about 15%. So the first round was 10 to 25% off in radius,
and the estimate carried that over with a dimension of about 3 where 3.5 was true. Now the first round lands within 3% on even volumes, and usually succeeds, which leaves a good answer whatever the second does.
After a miss the estimate uses a dimension 0.4 higher. The two rounds are equal again.

200,000 drops, on counted work and one thread, at the radius that `-k` reached in the same time. The last six rows had other drops and seeds than the choice of the constants.

| Sites, fewest to most in three or four runs | Three rounds | **Two, and the better guess** |
|---|---|---|
| 4-cube, k = 300, 4 s (the gate; 16 runs now) | 312 to 315 | 309 to 318 |
| 4-cube, 300, 2 s | 339 to 443 | 339 to 358 |
| 4-cube, 1,000, 4 s | 1,519 to 1,633 | 1,103 to 1,214 |
| Cube, 400, 4 s | 438 to 458 | 420 to 422 |
| Cube, 400, 2 s | 525 to 619 | 437 to 512 |
| Cube, 1,500, 6 s | 1,887 to 1,913 | 1,587 to 1,605 |
| 4-cube, 250, 3 s | 271 to 274 | 275 to 279 |
| gaussian-4d, 300, 3 s | 352 to 361 | 339 to 348 |
| lattice-4d, 400, 3 s | 441 to 456 | 422 to 451 |
| duplicates-3d, 300, 3 s | 315 to 318 | 308 to 310 |
| strays-3d, 250, 3 s | 261 to 270 | 261 to 263 |

Two misses, the last by over 1%, would still leave only the greedy cover. No run had that. With about 100 sites the rounds are many and short, and still end 15 to 45% above k.
