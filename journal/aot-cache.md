# An AOT cache

**Problem.** A node spent its first seconds loading 9,000 classes and interpreting them. On starved cores a restarted node took up to 57 s to join,
and a cold cluster's first writes waited for seconds. The compiler's raised thresholds, which kept [idle nodes cheap](idle-and-starved.md), also kept small batches dear for minutes.

**Choice.** JDK 25's AOT cache, which holds classes already loaded and linked, and the profiles of hot methods. `depot train` records three nodes in one JVM (`TrainingRun`): they form a cluster,
take large and small batches, plan, and lose and regain a node. That takes 26 s on four busy cores, and gives 95 MB, which the nodes of a machine share. One cache serves both collectors.

- *When.* With every build by the launchers, and so with the release. Not by Maven: the tests would pay for it each time. Not by a node that finds none: it would start half a minute late.
- *No locks.* A cache is written elsewhere and renamed, so two builds only repeat each other's work.
- *No machine code.* We turn off the caching of adapters, since a release is built on another processor than it runs on.

**A wrong guess: that the JVM rejects a stale cache.** Temurin 25.0.3 does not check the class path at all. With an older `depot.jar` in place, it ran the cache's newer classes and said nothing.
It would likewise have hidden the fault suite's planted bugs. Times of files cannot guard against that, as `tar` restores them. So the cache's name has a digest of depot's jars, and the JDK's version.
The launcher and `depot up` look for that name. One case remains, a saved command that is run after the jar was replaced and before the old cache was deleted; that node refuses to start, and says what to delete.
