# Starting commands sooner

> The nodes' AOT cache now serves commands over small inputs: a third less, and only `verify` is under a second

**Problem.** Every command took 1.3 to 2 s over 240 rows, mostly to load 3,300 classes. Only `plan` and `score` with `--url` used the [AOT cache](aot-cache.md), and only `plan` was spared the description of all the other commands.

**Choice.** The training also runs six commands over files, `Main` describes only the command that is named, and the launcher passes the cache if the inputs are small.

| Seconds for 240 rows, median of five in turn, on four cores of a machine at a load of 45 | Before | After |
|---|--:|--:|
| `plan --seconds 0` | 1.41 | 1.03 |
| ... of 40 rows in Parquet | 1.98 | 1.47 |
| `verify` | 1.31 | 0.87 |
| `score` | 1.87 | 1.22 |
| `assign` | 1.71 | 1.21 |

The goal of one second is **missed** for all but `verify`. With the cache, even `--version` took 0.66 s, against 0.51 without: the JVM checks 117 MB and links 15,000 classes before `main`. So options alone get no cache.
A smaller cache of its own would spare that, for a second training in every build. The two changes were not timed apart, but the first trial below had only `Main`'s, and showed no gain beside the cost of a rejected cache.

**The first trial gained nothing.** These commands may use 75% of the memory. Above 42 GB that turns off compressed pointers, and the JVM rejects the cache in silence, as it always had for `plan --url` on such machines.
A limit of 30 GiB was still too high; 28 is not. That limit would shrink the largest plan over files, so it comes with the cache only for at most 200 files of under 16 MiB, and no pipe. Large runs are as they were.

**`up`, `demo` and `train` get no cache.** A cached class names the place where the cache was built as its jar, and they would start nodes from there.
