# The Raft layer's packages, and one place for threads and times

> A contract over five packages; `Threads`, `PeriodicTask` and `Timing`

**Problem.** A review found the Raft layer in one flat package, threads made all over the service, and timeouts beside
each use, many with no reason given. This code guards users' data, so no logic was to change.

| | Before (240c555) | After (d12138d) |
|---|---|---|
| Classes in the Raft layer's largest package | 57 | 15 |
| Lines outside `depot.runtime` that make a pool or a long-lived thread | 23, in 19 files | 0 |
| Named times, not counting `cli`, `rpc`, `tree`, `jobs` and `partition` | 104, in 55 files | 86, in 17 files; 59 are in `Timing` |

Part of the last fall comes from the typed calls between nodes, whose times went to `Timeouts`.

**Packages.** `depot.raft` is the contract, over `replica`, `ratis`, `recovery`, `transport` and `storage`. One constant
had to move for them to depend one way. Most classes became public, so `LayersTest` now does what package privacy did.
`Replication`'s static methods are the one arrow from the contract to its implementation; without it, the server would
have to name a sub-package. After the renaming of members, each method's instructions and numeric constants were
compared with those from before, and were the same.

**Threads.** `PeriodicTask` took over the scrubber, the merges, the reloading of TLS files, the schedule and the tree's
keep-alive, each with its own delays and kind of thread. One thing changed: an unexpected exception used to end the last
three for good, and is now logged and retried. Heartbeats stay on Netty's threads, where they wake nothing else, and the
HTTP server's sweeps on Jetty's scheduler. The heap trimmer waits for collections, not for a period.

**Times.** No value changed. Only times that were equal and meant the same were merged, so the review's aim of 50 in the
whole service is not met: reaching it means changing values that the fault suite was passed with. Where a time had no
stated reason, the one now beside it is read from its use, and is not a measurement. `Timeouts` stays in `cluster.rpc`,
with the calls that it limits.
