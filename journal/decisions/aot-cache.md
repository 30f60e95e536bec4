# An AOT cache

> Trained with each build, and named by a digest because the JDK does not notice a changed jar

**Problem.** A node spent its first seconds loading 9,000 classes and interpreting them. On starved cores a restarted node took up to 57 s to join,
and a cold cluster's first writes waited for seconds. The compiler's raised thresholds, which kept [idle nodes cheap](idle-and-starved.md), also kept small batches dear for minutes.

**Choice.** JDK 25's AOT cache, which holds classes already loaded and linked, and the profiles of hot methods. `depot train` records three nodes in one JVM (`TrainingRun`): they form a cluster (with TLS, since [this trace](one-core-machines.md)),
take large and small batches, plan, and lose and regain a node. That takes 26 s on four busy cores, and gives 95 MB, which the nodes of a machine share. One cache serves both collectors.

- *When.* With every build by the launchers, and so with the release. Not by Maven: the tests would pay for it each time. Not by a node that finds none: it would start half a minute late.
- *No locks.* A cache is written elsewhere and renamed, so two builds only repeat each other's work.
- *No machine code.* We turn off the caching of adapters, since a release is built on another processor than it runs on.

**A wrong guess: that the JVM rejects a stale cache.** Temurin 25.0.3 does not check the class path at all. With an older `depot.jar` in place, it ran the cache's newer classes and said nothing.
It would likewise have hidden the fault suite's planted bugs. Times of files cannot guard against that, as `tar` restores them. So the cache's name has a digest of depot's jars, and the JDK's version.
The launcher and `depot up` look for that name. One case remains, a saved command that is run after the jar was replaced and before the old cache was deleted; that node refuses to start, and says what to delete.

**A second wrong guess: that a class knows its jar.** A cached class names the place where the cache was built, so that check first refused every copy of a build. It now reads the class path.

**A third: that it never checks.** Once the training used TLS, the JVM did compare the jars' times, for a reason that we did not find. It rejected the cache in every release, whose copy had changed them, and said nothing.
Three runs on borrowed machines had no cache before a crash report gave that away; their nodes took 36 to 80 s to be ready, against 24 to 36. The release now keeps the times, and `lab/fleet/machine` checks.

## Results

Every figure is one run, on a machine with a load average of 90 to 400. "After" also has the compiler's usual thresholds, but for the first two rows.

| | Before | After |
|---|---|---|
| One data node, from launch to ready, on four cores | 3.0 s, and 3.8 s of processor | 1.6 s, and 2.6 |
| ... its private and mapped MiB | 102, 32 | 105, 68 |
| Five nodes on two cores: private MiB of each, idle | 116 to 153 | 114 to 138 |
| ... share of a core for each, idle, 25 to 35 s after forming (goal: 3%) | 4.4% | **4.1%** |
| ... processor time for a batch of 50 drops, with 300 a second offered: first 10 s | 15.3 ms | 14.2 ms |
| ... from 10 to 30 s | 14.0 ms | 10.3 ms |
| ... from 50 to 65 s (goal: 2 ms) | 8.8 ms | **6.2 ms** |
| 25 nodes and 75 partitions on four cores: forming | 77 and 87 s | 55 and 54 s |

Both goals are **missed** there. The batches' figures cannot be set beside the earlier 3.1 ms: five JVMs and the client shared two cores, and the batches were CSV.
A third of an idle node's time is still the compilers' and collectors', this soon after its start.

**The hand-made warm-up stays.** The cache holds no compiled code, and its training run has small plans of one workload. We have not measured a first plan without `JitWarmUp`.

## The first plans on starved cores are still slow

With 25 nodes on four cores, [the first two plans had slowed](quick-failover.md#on-starved-cores). A pin is an entry in every group, so it starts the faster heartbeats everywhere:
ten times a second, for 150 followers. A node whose failover timeouts have doubled now omits them, and says so in its ordinary ones. Its patience with a silent planner stretches likewise.
We did not measure those changes apart from the cache.

| Seconds | First plan | Second |
|---|---|---|
| Before the quick failover | 7 | 1.6 |
| With it | 16, 21 | 7.3, 9.0 |
| With this work | **14.5, 24.8** | **13.1**, 1.6 |
| ... and raised thresholds for C2, with the cache's profiles unused (dropped) | 60 | 3.8 |

In the third row no planner was taken for silent. Its slow plans were stopped at their deadline, and the client's repeat then took about 3 s. In the run that we sampled, C2 was the largest user of the processor:
each of 25 JVMs compiles the same code. But when we held it back, in the last row, the time went to calls between nodes, over new connections. That run and the 24.8 s met a load average of up to 400,
so they prove little. The next thing to count is the calls that suspicion causes, since each cancelled call closes its connection.

The storm that had missed its 60 s on two cores (seed 1799091079) now passes, with little room: the recoveries took 22, 19, 29 and 53 s. That is one run.
The fault suite's edited program gets a cache of its own whenever the shipped one has one.
