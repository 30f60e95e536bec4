# Five integration tests failed on starved cores

> KL25

Id: KL25. Only the tests' reports were kept, and not the nodes' logs.

| Test | How it failed | Cause |
|---|---|---|
| `LostBatchesIT` | No replica said that it waits for the dead node, in three minutes | Probably the test's mistake: see below |
| `LostBatchesIT`, `ZoneLossIT`, `RollingRestartIT` | A question of 0 or 1 s was refused 10 s later | They fit [KL25](recovery-on-few-cores.md#what-remains-of-kl25): each came soon after a start or a death, in a test that took 161 to 377 s in all |
| `LostBatchesIT`, `RepairIT` | `depot admin lost` gave up after its 30 s, while the catalog was being revived | Probably slowness alone. Where both tests passed within 90 s, the command took 6 s, in which an emptied node copied the catalog and a leader was elected. The failed runs took 324 and 376 s |
| `AotCacheIT` | Its script was stopped after three minutes | The training is a fixed amount of work. On busy cores the test passed in 172 s. It was wrong to stop a command that allows itself five minutes, and now waits for that command's own verdict |

**The test's mistake.** If a slow peer is fenced just before the first kill, the killed replica keeps its promise. After its restart both replicas rightly wait for the catalog, and it is the catalog that waits for the dead node.
We forced that by pausing the peer. The status was as in the failure, and `depot admin lost` and the rest of the test then passed. The test now accepts that chain too, if the catalog names the node.

## A warm start on a clock of readings

`RadiusSearchTest.aWarmStartCoversAFarDropAndMovesFewSites` failed once in CI, and then in 5 runs of 51 on busy cores: nearly all sites moved.
Its clock advanced with each reading, while audits ran on other threads, so scheduling decided how far both of its searches got.
It now runs on a `WorkClock`, with the same drops, seeds and assertions, and passed 213 runs of 213. On a real clock a warm start may still move most sites when that gains enough ([warm plans](../decisions/warm-plans.md)).
