# No repairs while silence proves nothing

> Once many nodes that were reported silent have rejoined, nothing is replaced, rebalanced or deleted; every node tells that from the map

## The problem

After a power cut of 30 one-core machines, with three nodes on each and TLS, the cluster had not recovered in three minutes. The logs had 533 reports of silent nodes, 122 rebuilds, 229 rejoins and 700 epochs. No node was dead.
528 of the reports came from replicas that believed themselves the last of their groups; [their side](crowds.md) is mended apart. The rest of the system then acted on every report.

## Options

| Option | Result |
|---|---|
| A starved leader waits longer before it reports | Leaders made 5 of the reports. And it would delay true repairs on any busy machine |
| The catalog's leader calls a node before it replaces it | A node whose disk has failed, or whose replication port is cut, answers and must be replaced all the same |
| A grace period after the catalog's start | It knows nothing of a zone that starts late, and delays every repair after any power cut |
| **Count the nodes that rejoin** | Each rejoin proves a report false. It needs no call, no entry and no new format |

`SafeMode` is on while at least 8 nodes, and a twentieth of all, have rejoined within one repair delay, for ten delays at most. Leaders then report nobody, and no node asks whether it may delete a replica, unless its disk is short.
The catalog's leader starts no copy, but for the catalog itself and for nodes that an operator has drained or declared lost. A zone's return also turns it on, which delays other repairs by one repair delay.

## Not known

It reacts, so it cannot prevent the first reports. It has only unit tests: no fault test has eight nodes that return, and what it gains by itself on real machines was not measured.
