# A node kept 4,096 connections, whatever its heap

KL27. Found by an attack on the other fixes.

**Seen.** On a cluster with TLS and tokens, 4,050 connections with no token each began a request with a path of 8 KiB and an endless body. A planner on a machine of 1 GiB ran out of heap and ended.
One on 2 GiB lived, with 606 MB of its 1,024 MiB in use before any plan began.

**Cause.** A connection can hold about 137 KiB, and plans and their nets may fill seven eighths of a planner's heap.

**Fix.** The connections of clients get the last eighth of a planner's heap, and three eighths of another node's. So a planner on 2 GiB keeps 1,024, and from 8 GiB all 4,096. A data node's usual heap allows 4,096.
Those of other nodes count only towards the 4,096, so a small node still fits in a large cluster. In the same attack, the two planners then had 119 and 195 MB in use, and every probe, batch and small plan was answered.

**Cost.** A small planner closes connections sooner, and holds fewer refusals. That matters most to callers who share their address with a flood, as behind a proxy, since a connection is anonymous until its first request has been read.
While strangers at their address opened connections as fast as they could, 24 of their 75 requests to a planner on 2 GiB were cut off. Before, it was 1 of 28, though each took longer. At another address, none of 72 was. These are single runs on a busy machine.

Another node's connection is anonymous too until its first call has been read, which with TLS comes after the handshake. So of a wave of new connections beyond the limit, the oldest are closed, though they are honest.
A script with a node's certificate and the secret opened them to a planner on 2 GiB, and tried again 0.2 s after each was cut off. Of 1,000, none was. Of 2,000, 976 were, and all were answered on the second try.
Of 3,000, none had been answered after 24 s, since the new tries pushed out the unfinished ones. A data node, which keeps 4,096, cut off none of 2,000, and had answered 274 of 3,000.
In a cluster of many hundreds of nodes, give each planner a heap of 4 GiB or more.

**Tests.** `HttpServerTest.theConnectionsOfClientsFollowTheHeap`, `otherNodesTakeNoneOfTheClientsConnections`.
