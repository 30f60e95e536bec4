# Measuring release 0.4.0

> Against 0.3.0 and the baseline, in turn: a cluster's first search is weaker, and is not mended; a billion drops in one partition were not restored

Every series was on a fresh 32-core AMD EPYC virtual machine that ran nothing else, with a seed of its own and no warm-up. Every plan in a table was verified from its seed. Radii and bounds are in km, and waits in seconds.

## At full density

`lab/run reach --workload courier-dense --drops 667000000 --threads 8 --traffic 463 --steps 10 10:kill 1`. The backfill is the command's last report, in millions a second.

| | Seed | Backfill | The first of ten seconds | With a node killed | One second | Processor time |
|---|---|--:|---|---|---|--:|
| 0.3.0 | 1799576850 | 8.5 | 36.77 / 34.12 = 1.078 (9.2) | 1.057 (9.8) | 37.27 / 32.91 = 1.133 (1.0) | 5,815 |
| eb314677 | 1799577078 | 10.2 | 36.88 / 33.63 = **1.097** (8.5) | 1.059 (9.6) | 38.09 / 31.65 = **1.204** (1.0) | 4,158 |
| 0.3.0 | 1799577255 | 10.4 | 36.77 / 34.44 = 1.068 (**17.5**) | 1.066 (9.2) | 37.17 / 33.52 = 1.109 (1.0) | 5,165 |
| eb314677 | 1799577460 | 9.9 | 36.79 / 34.23 = 1.075 (8.9) | 1.062 (9.6) | 37.80 / 32.66 = 1.158 (1.0) | 4,175 |
| 0.3.0 | 1799577634 | 10.1 | 36.74 / 34.49 = 1.065 (9.5) | 1.061 (10.0) | 37.43 / 32.60 = 1.148 (1.0) | 4,906 |
| eb314677 | 1799577831 | 8.8 | 36.79 / 34.24 = 1.075 (8.6) | 1.057 (9.7) | 37.84 / 33.27 = 1.137 (**1.8**) | 4,242 |

The late plan of 0.3.0 spent 7.3 s in its first pin, and one of eb314677 spent 2.5 s there. That is probably what [the late plans of an earlier series](evidence-for-0-4-losses.md#what-it-cost-the-main-job) met. Why a pin stalls after a backfill is not traced.
Some of the processor time that is saved is the verifier's, which takes a third less. The weaker plans of one second are not traced either.

## The main benchmark

`lab/run benchmark`, in three series. The baseline's drops fall in no new places.

| | Seed | Backfill | First plan's wait | Ten seconds | Its search, s |
|---|---|--:|--:|---|--:|
| b3caac37 | 1799578160 | 5.7 | 1.53 | 36.16 / 32.91 = 1.099 (10.1) | 9.5 |
| eb314677 | 1799578216 | 6.9 | 0.97 | 36.18 / 33.10 = 1.093 (8.6) | 8.0 |
| b3caac37 | 1799578268 | 7.5 | 1.55 | 36.02 / 32.97 = 1.092 (10.0) | 9.4 |
| eb314677 | 1799578315 | 7.5 | 0.87 | 36.33 / 32.78 = 1.108 (8.7) | 7.9 |
| b3caac37 | 1799578365 | 7.6 | 1.58 | 36.05 / 32.99 = 1.093 (10.0) | 9.4 |
| eb314677 | 1799578410 | 7.8 | 0.94 | 36.21 / 31.44 = **1.152** (8.7) | 8.1 |
| 0.3.0 | 1799578745 | 5.2 | 0.41 | 35.97 / 33.04 = 1.089 (9.3) | 8.8 |
| dc3c2036 | 1799578801 | 7.2 | 0.55 | 36.24 / 32.07 = **1.130** (8.6) | 7.7 |
| 0.3.0 | 1799578853 | 6.9 | 0.51 | 36.04 / 33.14 = 1.087 (9.3) | 8.7 |
| dc3c2036 | 1799578906 | 7.8 | 0.45 | 36.21 / 32.68 = 1.108 (8.7) | 8.1 |
| 0.3.0 | 1799578955 | 7.8 | 0.38 | 36.07 / 33.16 = 1.088 (9.3) | 8.5 |
| dc3c2036 | 1799579008 | 7.8 | 0.48 | 36.17 / 32.91 = 1.099 (8.6) | 8.1 |
| 5b9ba4c4, `--seconds 10.6` | 1799580347 | 4.9 | 0.58 | 36.12 / 32.94 = 1.097 (9.2) | 8.6 |
| | 1799580480 | 6.4 | 0.52 | 36.04 / 33.01 = 1.092 (9.2) | 8.6 |
| | 1799580604 | 6.8 | 0.49 | 36.20 / 33.08 = 1.094 (9.3) | 8.7 |

dc3c2036 adds the summaries that data nodes keep during a backfill, which halve the first plan's wait. A planner's first long plan leaves a second for its last step, where 0.3.0 left 0.4 s. The third series gives that time back, and regains about half.
In turn with it ran `lab/run reach --threads 16 --traffic 463 0 10 10`: the first search proved 1.101, 1.101 and 1.102, and the second 1.085, 1.086 and 1.088. So only a cluster's first search suffers.

**On the last code,** c65f2983, the same command ran three times in turn with each:

| | Factors at ten seconds | The first plan's waits | Backfill, million a second |
|---|---|---|---|
| 0.3.0 | 1.088, 1.090, 1.095 | 0.45, 0.50, 0.47 | Not kept |
| This release | 1.095, 1.095, 1.092 | 0.74, 0.48, 0.53 | |
| The baseline | 1.102, 1.108, 1.093 | 1.73, 1.69, 1.62 | 4.8, 7.4, 7.2 |
| This release | 1.092, 1.117, 1.108 | 0.55, 0.62, 0.77 | 6.3, 6.6, 7.3 |

## Why the first search is weaker

A build with switches and more logging (the branch `measure-trial`) showed where its time goes. About a second in, the bound turns to the raster, whose first stage has three rounds and should take 0.4 s.
**It took 2.6 to 4.8 s,** and about 1.4 s on a third of the threads once it had run before, so we put it down to cold code. That stage proves 31.4 km, which is the bound of the run with 1.152. The last stage has only what is left.
The rehearsal at a node's start finished no stage of the raster in any log that we saw. We did not log 0.3.0, so we do not know that it is quicker there.

| `lab/run benchmark`, with | Factors | Verdict |
|---|---|---|
| No [rim](rim-drops.md) | 1.112, 1.092, 1.091, 1.090 | It looked like a gain |
| No [order of fetches](fetching-in-order.md) | 1.094, 1.094, 1.103, 1.096 | No gain is shown |
| Neither, and the margin of 0.3.0 | 1.096, 1.091, 1.089, 1.095 | Still behind 0.3.0 |
| The rehearsal on solid drops goes on during the backfill | 1.093, 1.097, 1.133, 1.097 | No gain: the first stage is as slow |
| ... with six searches | 1.117, 1.094, 1.115, 1.096 | The same |
| No rim where under a fifth of the area is solid (`measure-mend`) | 1.110, 1.091, 1.129, 1.108, 1.100 | No gain is shown. The host was contended: the cores waited 49 to 288 s a run, against under 10 in the rows above |

On these sparse drops the rim reaches its cap of 100,000 cells, and its query moves 30 MB. We first took those bytes for the cause, but runs with them proved 1.093, and runs without them 1.129. That change saves the bytes and nothing that we could show, so it stays on its branch.
The margin stays too. It guards against lateness on slow machines, and a commit took 0.04 to 0.09 s here, too much like one across zones to tell the two apart.

**Not tried:** a rehearsal that runs the raster by rounds and not by seconds; and staying with the sweep on a cold planner where few discs fit. Runs that happened to stay with it proved 1.091 to 1.102.

## A billion drops in one partition

`lab/run large-partition` was written for this, and ran at 25daf68e. Each node has a `tmpfs` of 3.4 GB, so no time here includes a disk's. The small run had `--drops 20000000 --nodes 12 --split-at 32MB`.

| | 20 million | A billion, on 24 nodes, split at 256 MB | Again, on 4.5 GB |
|---|---|---|---|
| Seed | 1799579210 | 1799579316 | 1799582896 |
| Backfill, million a second | 1.2 | 4.7 | 4.1 |
| Small batches beside it: median, p99, worst | 0.95, 8.4, 9.9 | 0.28, 5.2, 12.9 | 0.19, 4.4, 10.6 |
| Shards | 15 | 64 | 92 |
| The fullest disk, and all, in GB | 0.33, 2.7 | 3.1, 59; a minute later 2.9, 56 | 3.0, 65; then 3.4, 65 |
| A plan of ten seconds, at once | 1.089 | **1.390** | **1.389** |
| An erasure | 90 drops in 0.6 s | 15,746 in 0.9 s | 32 in 0.9 s |
| A purge | 16 s | **Stopped by our limit after about 555 s** | 81 s; then 2.5 and 55 GB |
| A backup | 2.3 s | Not reached | 5.9 s |
| A restore onto empty disks | 10.2 s; from 1.3 GB to 3.2 | | **Failed** |
| The next plan | 1.084 | | |

**So the aim is not shown.** The first purge's last lines were all "node-08: partition 0, shard 2: runs that are still to be rewritten". The nodes had logged "disk space is now full" 74 times, so we guess that this one had no room to rewrite.
We had sized the disks by 14.5 bytes a drop, and they held 18.7, with logs. The second run, at e99bf01f, had disks of just under a quarter of that. Its purge ended, but its erasure was far smaller, so it does not prove the guess.

Its restore ended within two minutes with "a partition is unavailable: its leader has just stepped down" (409), and was not run again. The logs of the whole run had "No space" 120 times.
[A restore logs and stages every image before it installs any](a-partition-larger-than-any-disk.md). The small run's took 2.4 times the room of its drops, which here would be 135 GB of 108. No log was kept.

Neither run can tell a write's wait for a split from its wait behind the backfill, which kept 64 large batches under way. The factor of 1.39 is not traced.

A first trial of the command failed its verification with 409 drops too many. That was the harness: it compares a small batch's version, which is its shard's, with the sum over all shards. With the traffic ended before the plan, it passes.

## Not measured

`lab/run crowd` ran once with its new options on one crowded core, with 200,000 drops, and verified its plans; its times mean nothing. The figures from 0.1.0 were not taken again.

## Cost

Ten series took about 62 core-hours. One of those hours went on a mistyped build command that ran nothing.
