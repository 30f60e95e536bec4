# The baseline

> The commit and the figures that later work is measured against

Commit `b3caac373465902d238c37e91dc5c15d273f72a8`, tagged `baseline`: the first on which one command runs the
main job on a fresh cluster and verifies the plan. Later work is measured against it with the same command:

```sh
lab/run benchmark
```

100 million new courier drops, 96 partitions, 16 nodes, k = 2,000, with 463 drops a second arriving meanwhile; a quiet
32-core AMD EPYC; three runs with three seeds, every plan verified.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Factor at ten seconds | 1.0977 | 1.0954 | 1.0958 |
| Its radius and bound, km | 36.12, 32.91 | 36.13, 32.99 | 36.10, 32.95 |
| Wait for the first plan, s | 1.64 | 1.60 | 1.57 |
| Drops ingested a second | 5.5 million | 7.4 million | 7.3 million |

The baseline already includes the searches: first versions of both anytime searches had landed just before the benchmark
did. Without them the factor is that of the first plan, 1.99 to 2.07 in these runs. The first plan is the first that the
cluster has ever made, so its wait includes cold JVMs.

Run again beside `7a24e97`, it gave 1.0955 to 1.0984 against 1.0879 to 1.0899, and 1.5 to 2.1 s against 0.43 to 0.47: see
[docs/performance.md](measurements.md#the-main-benchmark-beside-the-baseline).
