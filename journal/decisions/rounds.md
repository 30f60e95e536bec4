# One round or several

> A coarse net and audits; one round cannot keep ε = 0.1 even on a square

**Problem.** The classic result needs one round: merge a net of error δ ≤ εg/2, run farthest-first, and promise g + δ.
The net's size grows as (1/ε)^d. Does that fit anywhere, and what do more rounds cost?

**Options.** `lab/run curve WORKLOAD --seconds 0`, with and without `--one-round`; k = 2,000, 96 partitions, the second
plan of a process, single runs on 16 cores of a busy machine. One round may use 4 million cells. Audits start from at most 128,000.

| Workload | One round, ε = 0.1 | One round, ε = 1 | Audits, ε = 0.1 | Audits, ε = 0.01 |
|---|---|---|---|---|
| courier, 100 million | ≤ 50.5 km, 0.54 s | ≤ 66.0 km, 0.11 s | 48.3 km, 0.10 s | 45.8 km, 0.19 s |
| uniform-2d, 10 million | refused | ≤ 0.0251, 0.19 s | 0.0187, 0.42 s | 0.0187, 0.26 s |
| uniform-3d | refused | ≤ 0.0966, 0.48 s | 0.0721, 1.0 s | 0.0677, 1.8 s |
| uniform-4d | refused | ≤ 0.2157, 1.1 s | 0.1468, 3.0 s | 0.1441, 4.0 s |

**Choice: audits.** One round cannot keep ε = 0.1 even on the square. On a map it can, but it is five times slower than
auditing a coarse net, and its radius is only a bound. It stays as `--one-round`.

**What failed.** The textbook loop adds the worst-served drops and runs farthest-first again. It took 3.9 s in 3-D and 4.1 s
in 4-D (10.7 and 11.7 s at ε = 0.01). One new point changes every later pick, so each round's sites leave their holes
in new places, and the findings of earlier rounds are wasted. Now the sites stay and are recentred on the larger working
set; farthest-first only supplies the witnesses, and replaces the sites only when they have fallen too far behind for
the proof in `docs/guarantees.md`.

**Wrong guess.** We thought that a tighter ε would always cost more rounds. Recentring takes the radius so far below
farthest-first's that the factor often jumps past both targets at once.
