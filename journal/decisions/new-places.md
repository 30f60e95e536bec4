# Drops in new places

> A search leaves a few sites spare, and the coarse levels of a cached net follow every cut

**Problem.** Two reviews found that a few drops where none had fallen before took a ten-second plan from a factor of about 1.07 to between 1.1 and 2.0.
Our benchmarks saw nothing, since their new drops fell where the old ones lay. There were three causes.

| Cause | Change |
|---|---|
| A cached net was used as it was until the drops had grown by 0.1% | Levels of up to 131,072 cells follow every cut, and finer ones take in the coarse cells that they lack. A partition with few new cells sends them without walking its old drops |
| A far drop that an audit found joined the nearest bucket of the search's index, and the largest bucket widens every look-up | It gets a bucket of its own |
| A drop that arrived during the search broke the guaranteed factor, and the repair began again from farthest-first | On a cluster, the search does without a few *spare* sites. One query then fetches a net of the late drops, and the spares move to them. If they are too few, `SiteExchange` frees other sites, and a short search follows |

There are 4 spares from k = 1,200 to 4,999, one in 300 below that, and one in 1,000 above. None is taken if it would leave a drop 1.5 radii from the rest, as where each site
has a cluster to itself. Spares that no drop needs stand at badly served drops, so the plan still has k sites. The certificate is kept throughout.

## On counted work

A million courier drops, k = 1,200, six seconds of work on one thread, 20 ms a query, one run each. An *event* is one to five drops together, and an *area* a few scattered ones.

| Factor | Before | After |
|---|---|---|
| No new places | 1.074 | 1.075 |
| One event, since the nets were cached | 1.079 | 1.072 |
| Five areas, since the nets were cached | 2.020 | 1.073 |
| 400 drops on another continent, since the nets were cached | 1.750 | 1.077 |
| Three events during the search | 1.093 (1.470 with four seconds) | 1.075 |
| Eight events during the search | 1.482 | 1.136; 1.116 by the last rule below |
| 400 drops on another continent during the search | 1.758 | 1.367; 1.343 |
| A two-second warm plan after five areas | 1.115 | 1.149; 1.115 |
| Later ones, with three events during each | 1.836, 1.834 | 1.119, 1.117 |

## Rivals

**Spares, or freeing sites at the end.** With three events and no spare (k = 200), freeing sites and searching for 0.15 s gave 1.176 against a calm 1.066; a whole second gave 1.075 to 1.084.
Spares cost 0.001 to 0.004 of the factor when nothing arrives, need no search at the end, and work with any method for sites.

**The search after freeing sites,** for one second, where the calm factor is 1.096. A fresh plan takes the descent; a warm one keeps its limit on moves.

| | Eight events | Five areas | Another continent |
|---|---|---|---|
| The warm start's local phase | 1.119 | 1.129 | 1.302 |
| A descent in which every site may move | 1.105 | 1.108 | 1.114 |

**Which site to free.** Three two-second warm plans, each after five areas:

| First goes the site with | Factors |
|---|---|
| The smallest gap | 1.197, 1.136, 1.133 |
| The fewest drops left beyond the radius | 1.115, 1.126, 1.118 |
| The least sum of lengths beyond 0.8 radii | 1.120, 1.148, 1.129 |
| **The least sum of squared lengths beyond the radius** | 1.115, 1.117, 1.115 |

**Wrong guesses.** We first gave a brief warm plan only the spares that cost nothing. It then had none, and three events cost it 0.07 to 0.09; with spares it loses about 0.01 once.
Closing gaps by descending from the gap's radius, in place of rising from the old one, gained nothing (1.089 against 1.083).

## On a cluster

`lab/run reach --drops 5000000 --nodes 3 --partitions 12 --threads 4 --traffic 100 10 10 10`, with and without `--calm`. All of it shared four cores of a busy machine. Every plan was verified.

| Three fresh ten-second plans | Calm | Three events in each |
|---|---|---|
| Seed 77 | 1.081, 1.068, 1.069 | 1.076, 1.066, 1.075 |
| Seed 78 | 1.071, 1.069, 1.068 | 1.075, 1.067, 1.068 |

## What remains

- **Warm plans after new areas.** Five areas take some twenty sites. A ten-second plan then reached 1.070 against a calm 1.066, but moved 1,644 sites against 96. A one-second plan got 1.23 and 1.41, against 1.07. Where drops fill an area, a warm plan now [moves about 5%](warm-plans.md#annealing-with-a-price-on-moves); on sparse drops this remains.
- **More new places during one search than there are spares** get only the final repair. Watching for them during the search would leave more time; we did not build it.
- **Below k = 300** there are no spares. With k = 10, three late events gave 1.31, measured before the bound was made to start again in such a repair.
- We have not measured new places at full density.
