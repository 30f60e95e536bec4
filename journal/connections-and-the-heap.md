# A node kept 4,096 connections, whatever its heap

KL27. Found by an attack on the other fixes.

**Seen.** On a cluster with TLS and tokens, 4,050 connections with no token each began a request with a path of 8 KiB and an endless body. A planner on a machine of 1 GiB ran out of heap and ended.
One on 2 GiB lived, with 606 MB of its 1,024 MiB in use before any plan began.

**Cause.** A connection can hold about 137 KiB, and plans and their nets may fill seven eighths of a planner's heap.

**Fix.** The connections of clients get the last eighth of a planner's heap, and three eighths of another node's. So a planner on 2 GiB keeps 1,024, and from 8 GiB all 4,096. A data node's usual heap allows 4,096.
Those of other nodes count only towards the 4,096, so a small node still fits in a large cluster. In the same attack, the two planners then had 119 and 195 MB in use, and every probe, batch and small plan was answered.

**Cost.** A small planner closes connections sooner, and holds fewer refusals. That matters most to callers who share their address with a flood, as behind a proxy, since a connection is anonymous until its first request has been read.
While strangers at their address opened connections as fast as they could, 24 of their 75 requests to a planner on 2 GiB were cut off. Before, it was 1 of 28, though each took longer. At another address, none of 72 was. These are single runs on a busy machine.

**Tests.** `HttpServerTest.theConnectionsOfClientsFollowTheHeap`, `otherNodesTakeNoneOfTheClientsConnections`. `NodePortTest.itsConnectionsFollowItsHeapAndRole` fails if a node's port lacks the limit.

## That fix cut off honest waves

Found by an attack on it.

**Seen.** A script with a node's certificate and the secret opened connections to a planner on 2 GiB, and tried again 0.2 s after each was cut off. Of 2,000, 976 were. Of 3,000, none had been answered after 24 s.

**Cause.** A connection is anonymous until its first request has been read, which with TLS comes after the handshake. The oldest were closed for newer ones, so the new tries pushed out the unfinished ones.

**Fix.** `ConnectionTable` spares a connection that is still opening, unless its caller is slow: it has a second for its hello, and another after the node's. Time spent waiting for the node does not count, and its first request has 250 ms for a reply.
Newer connections wait unread meanwhile, with no session or input in the heap, so no more are read than before. They count towards the 4,096. One from another address takes the place of one of the wave's within 50 ms.

Single runs, with a heap of 1 GiB on four cores of a very busy machine:

| | Before | After |
|---|---|---|
| 3,000 connections as other nodes | 145 answered in 24 s; 22,022 tries cut off | All answered in 14 s; 1,068 cut off |
| 3,000 as clients with the secret | 313 answered in 24 s; 22,371 cut off | All answered in 10 s; 992 cut off |
| Longest wait of a new connection at the address of 1,500 stalled ones a second | 0.07 s | 0.41 s |

The script was itself short of processor time, and often took over a second to go on with a handshake.

**A failed attempt.** To hurry silent floods, a connection first got only 250 ms for its hello. The same script then had 258 of 3,000 answered.

**Cost.** While strangers open over 1,000 silent connections a second to such a planner, new connections at their own address wait up to about a second. If they send real hellos, it can be about 3 s, by arithmetic.
In a cluster of many hundreds of nodes, it is still best to give each planner a heap of 4 GiB or more.

**Tests.** `ConnectionTableTest`; `NodePortTest.aCallerBehindAWaveOfSilentConnectionsIsAnswered`.
