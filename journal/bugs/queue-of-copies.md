# A restarted node's copies all waited in one queue

> IC10

Id: IC10, in part.

**How it showed.** With 200 partitions, two restarted nodes took [74 s to recover](../decisions/independent-check.md#five-scenarios-on-3d65f463), and one began to copy the catalog only after 62 s.

**Cause.** A node had three turns for copies, first come, first served, and a copy kept its turn until its source answered. That node's log shows its copies in threes, 1.3 to 5.6 s apart: 16 in the first 13 s, ten of them from one source.
The catalog's copy was the thirteenth. By then its members had changed, so it had to ask again, and waited 6 s behind 70 more. A source that stopped answering would have held up every copy for 10 s for each three of its own.

**Fix.** `TransferLimit` has six turns, of which one source may take three. The catalog needs no turn.

**Cost.** Seven pieces in flight in place of three, each of up to about 5 MB.

**Tests.** `CopyQueueTest` and `LocalReplicasTest.onlyTheCatalogIsCopiedFirst`.

**What remains.** The queue took 17 of the 74 s. The first 51 s went by before any copy had begun: 27 s to start the JVM and serve, which usually takes under 5 s, and the rest in slow calls, some of which timed out. The node got half a core.
No fix keeps 60 s on a machine of any slowness, and no test can show that without comparing times.

`crowded` has not confirmed this fix. In three tries with seed 804, at a load average of 280 to 390, its cluster was not healthy within 90 s of its first restart, before any fault. Nor was that of 32bc6016, beside the third.
