# An independent check

**Problem.** Those who wrote the code also wrote its tests, and would read a promise the same wrong way in both. So
`independent-check/` was written from the documents and a running cluster, without reading the code or its tests.
[PROMISES.md](../independent-check/PROMISES.md) lists what it checks, and what it does not.

## The runs

Five or six nodes and eight partitions, with `--cuts`, on 16 cores of a busy 32-core machine whose load average was 30 to 105.

| Seed | Commit | Space | Faults | Batches | Drops | Plans (partial) | Certificates proved, unproved | Slowest recovery | Breaches |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 5716080 | `geo` | 18 | 3,594 | 3.2M | 236 (0) | 229, 3 | 9.8 s | Finding 1 |
| 2 | cc9bf9c | 3-D | 17 | 3,195 | 4.0M | 255 (7) | 251, 0 | 21.4 s | Finding 1 |
| 3 | 8699cc3 | `geo`, `--awkward` | 7 | 1,983 | 1.9M | 162 (6) | 129, 29 | 22.2 s | Finding 1 |
| 4 | 49e259f | 2-D, `--awkward` | 7 | 1,971 | 2.0M | 162 (4) | 129, 29 | 21.4 s | The check's own, below |
| 5 | 3fb6035 | 4-D | 3 | 554 | 0.6M | 57 (21) | 52, 1 | 18.4 s | None |
| 6 | 3fb6035 | `geo` | 6 | 1,343 | 0.9M | 111 (0) | 102, 5 | 8.4 s | Finding 4 |

**In 58 faults and 983 recomputed plans there was no wrong figure, no lost or doubled batch and no read that went back.**
Four plans of each run have a bound of 0, and need no certificate. For the 67 unproved, the search for a heavy ball ran out of
work and had found none. Seeds 3, 5 and 6 chose among some faults only; every kind ran at least once. Seeds 1 and 4 tried the
commands, and 3 to 6 destroyed a partition. All 32 forgeries were caught on the records of seeds 1, 3, 4 and 5.

`shapes` ran 299 cases over files, the last 150 with fixed depots and candidates among them, and found nothing.

## Findings

1. **A plan's 503 could lack `missing`**, from a node that was starting or could not reach the catalog: 85 times in seeds 1 to 3,
   and never since.
2. **The documents disagreed on a 429.** OpenAPI said that the batch might be saved, and `api.md` that it was not. Corrected.
3. **While a partition was down, every partial plan took 7 s**, whatever its `seconds`, and others got a 429 from planners full of
   waiting requests. `api.md` now states a wait of 5 s for each planner's first; in seed 5 the later ones took at most about 3 s.
4. **A planner that is stopped politely fails its requests.** After a SIGTERM, as in an upgrade, they end in a 500 with
   `"state": "refused"` and a `RejectedExecutionException`, where a killed planner's are taken over. One request that was
   reported as refused had its plan published all the same. At 3fb6035, `run --seed 6 --seconds 45 --faults stop_planner` showed it.
   Fixed in 17a318d; see the repeat below.

## Time limits

These say little at such a load. Recovery never came near 60 s. After a planner's pause, plans were 3.7, 4.6 and 7.6 s late, where
3.5 s is promised. Five refusals came 13.8 to 17.2 s after their `seconds`, where 10 s is. Two plans arrived 5.7 and 8.6 s after their
cut; a client cannot see when they were ready to publish.

## Repeated after the last fixes

The check was unchanged, and each seed was run once, on 16 cores of the same machine. The two commits have the same code.

| Seed | Commit | Space | Faults | Batches | Drops | Plans (partial) | Certificates proved, unproved | Slowest recovery | Breaches |
|---|---|---|---|---|---|---|---|---|---|
| 6 | f90d73f | `geo` | 9 | 1,436 | 0.7M | 104 (0) | 97, 3 | 3.5 s | None |
| 7 | f90d73f | 3-D | 20 | 4,252 | 3.4M | 378 (17) | 360, 14 | 6.3 s | None |
| 8 | d2060d6 | `geo` | 24 | 4,823 | 3.9M | 369 (5) | 347, 18 | 6.6 s | None |

Seed 6 only stopped planners, with `--no-commands` and without `--cuts`, and finding 4 did not show. Seeds 7 and 8 were full runs with
`--cuts`, at load averages of 12 to 46 and 5 to 16. All 32 forgeries were caught on each record.

Time limits were still missed. In seeds 7 and 8, 30 and 27 plans were over 3.5 s late, the worst by 17.9 s. Each overlapped a
fault, and none a planner's fault alone, so T2 allows them; but four that met a paused planner and one more fault were 8.4 to 10 s late.
In seed 7 one refusal, which spanned three faults in a row, came **22.2 s** after its `seconds`, where 10 s is promised. We did not trace these.

## The check's own mistakes

- `shapes` blamed three plans with radii under a metre for their `farthestDrop`. Distances from unit vectors have too few digits
  there. With haversines, and the same tolerances, all three pass.
- In seed 4, two paused nodes "exited by themselves". They had been sent SIGHUP when the shell that began the run exited, which a
  stopped idle process reproduced. Nodes now have process groups of their own. The accident is how finding 4 came to light.
- A first try of seed 4 was abandoned, because our encoder overflowed a 32-bit coordinate.
