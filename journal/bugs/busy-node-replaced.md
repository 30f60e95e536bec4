# A busy node was taken for a dead one, and replaced

> ZR7

**Found by** a backfill that filled nine one-core machines, with three nodes each, TLS and no fault. Pauses for garbage collection took up to 3.8 s.
The logs had 13 attempts to rebuild a partition from its "only survivor", one of which ended, and three nodes marked away. For one partition, all three replicas said that they alone still held it. Nothing was lost.

**Cause.** A last copy waits only a tenth of `--repair-after`, so three seconds. It then marked away any newcomer that missed one call of two seconds. Both rested on what one starved node had heard, and the copies added to the load.

| Option | |
|---|---|
| Stretch the three seconds by the node's own starvation | Up to 24 s for a real loss, on any busy machine |
| Wait for all of `--repair-after` | The same, always |
| **Have the catalog's members ask** (`SecondOpinion`) | They are other machines, usually larger, and the rebuild needs the catalog anyway. A silent zone costs one second more, and dead processes nothing |

A peer whose replica has failed still counts as gone. After the whole delay no opinion is needed, so a cut link still ends in a rebuild. Below format level 7 none is asked for.

**Handshakes** were 7% of a node's samples there. A call of three seconds or more closed its connection as it timed out; now any is left for ten seconds. We did not show that this was their source. The replication port still drops a connection after three silent seconds, or more where peers have been slow.

**Not mended:** takeovers, which cost one election each. On thirty machines [this was not enough](handshakes-on-busy-nodes.md).

**Tests.** `PartitionFencesTest.aLastCopyIsRebuiltEarlyOnlyIfOthersMissItsPeersToo` and `HttpRpcTransportTest.aShortCallThatTimesOutLeavesItsConnectionToLaterOnes`. Both failed without their fixes.
