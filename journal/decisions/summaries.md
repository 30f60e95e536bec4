# Which summary

> A grid net, whose error is the same in any tree, over farthest-point and a pruned r-net

**Problem.** The literature suggests an r-net, by greedy farthest-point or by parametric pruning, and warns of
two failures: summaries that overflow a coordinator, and error that drifts in a deep tree.

**Options.** We built all three. Each keeps real drops under a hard budget, and carries its own error.
`lab/run summaries` merges them in a binary tree: 3 million drops, a budget of 700 (small enough that
every level of even the widest tree must thin), one run on 16 cores of a busy machine. Each cell is the **declared
error (true error)**. The grid's time includes building its index. The drops differ from column to column.

| Workload | Summary | Size | 1 partition | 10 (depth 4) | 600 (depth 10) | 4,000 (depth 12) | Seconds at 1 / 10 / 600 / 4,000 |
|---|---|---|---|---|---|---|---|
| uniform-2d | Grid net | 512 | 0.070 (0.068) | 0.070 (0.068) | 0.070 (0.069) | 0.070 (0.069) | 0.66 / 0.09 / 0.14 / 0.08 |
| uniform-2d | Farthest-point | 700 | 0.031 (0.031) | 0.152 (0.032) | 0.298 (0.032) | 0.323 (0.033) | 0.66 / 0.11 / 0.21 / 0.49 |
| uniform-2d | Pruned r-net | 660–696 | 0.037 (0.037) | 0.157 (0.038) | 0.344 (0.043) | 0.366 (0.049) | 1.81 / 0.24 / 0.42 / 0.85 |
| uniform-3d | Grid net | 512 | 0.216 (0.204) | 0.216 (0.199) | 0.216 (0.203) | 0.216 (0.203) | 0.69 / 0.10 / 0.23 / 0.23 |
| uniform-3d | Farthest-point | 700 | 0.106 (0.106) | 0.485 (0.122) | 0.990 (0.126) | 1.095 (0.130) | 0.66 / 0.19 / 0.27 / 1.29 |
| uniform-3d | Pruned r-net | 683–694 | 0.122 (0.119) | 0.494 (0.129) | 1.052 (0.151) | 1.146 (0.137) | 2.74 / 0.36 / 0.56 / 1.61 |
| uniform-4d | Grid net | 512 | 0.451 (0.416) | 0.451 (0.399) | 0.451 (0.406) | 0.451 (0.411) | 1.04 / 0.14 / 0.07 / 0.13 |
| uniform-4d | Farthest-point | 700 | 0.225 (0.225) | 1.027 (0.238) | 1.886 (0.244) | 2.096 (0.241) | 1.32 / 0.23 / 0.88 / 1.90 |
| uniform-4d | Pruned r-net | 677–696 | 0.222 (0.222) | 0.915 (0.294) | 1.951 (0.244) | 2.153 (0.253) | 4.96 / 0.55 / 1.29 / 1.97 |
| courier (km) | Grid net | 528–534 | 249 (155) | 249 (158) | 249 (155) | 249 (154) | 0.51 / 0.10 / 0.05 / 0.09 |
| courier (km) | Farthest-point | 700 | 86 (86) | 242 (112) | 300 (121) | 311 (109) | 0.64 / 0.12 / 0.25 / 0.85 |
| courier (km) | Pruned r-net | 684–692 | 101 (100) | 252 (131) | 304 (131) | 317 (126) | 1.93 / 0.33 / 0.39 / 0.90 |

**What it shows.**
- The grid's declared error does not depend on the tree. The others' grows with depth: nine to ten times at depth 12 on
  uniform data. Only the declared error can go into a guarantee.
- For its size the grid is the *worst* summary: its true error is 1.3 to 2.2 times farthest-point's, as it keeps a corner of
  each cell and may leave half the budget unused.
- On ordinary data the true error of the others hardly drifts. It takes the `drift` input to show it, which
  `PlannerTest.aDeepTreeDoesNotDrift` keeps.

**Choice: the grid net.** Its merge is exact and linear, any tree gives the same bytes, and audits make up for its
coarseness ([rounds.md](rounds.md)). What decided it is that a partition need not build it at all: a segment's index
*is* the grid's tree, so the net at any level is read off the top of it ([segments.md](segments.md)). The other two must
look at every drop for every version. They live in the lab.

**Memory.** `lab/run merge WORKLOAD` with `-XX:+UseSerialGC -Xmx256m -Xmn32m` folds 600 summaries of 100 million drops under a
budget of two million cells, with no scale agreed. Peak resident memory, JVM and all, against a target of 384 MiB:
**337 MiB** for courier-mixed (1,813,346 cells) and **322 MiB** for uniform-4d (1,048,576 cells; 1,999,995 on the way).
A merge first notes two bytes for each point and then allocates its result exactly. It is the one-at-a-time fold that is this
small: a planner over files merges on every thread at once, and holds a pair of nets on each.

**Agreeing on the scale.** Asked only for a budget, each regional partition fills all of it at its own fine scale.
`NetFetcher` asks for 256 cells first, measures how fast cells multiply from level to level, and then asks for a specific level.

**No provenance in nets.** Our first design had each row remember its partition, so that rows could be dropped with a
partition. But versions only grow, so that matters only when a partial plan loses a partition in mid-flight. Then the planner
looks its rows up in the partitions that remain (`DraftPlan.movedTo`). Nets are a fifth smaller, and an
earlier plan needs no hidden column to serve as a warm start.

**Wrong guess.** We expected farthest-point to be far slower to build. With boxes over runs in Z-order it is within a
factor of two of sorting until the tree gets wide.
