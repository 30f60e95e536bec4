# A node kept 4,096 connections, whatever its heap

> KL27

KL27. Found by an attack on the other fixes.

**Seen.** On a cluster with TLS and tokens, 4,050 connections with no token each began a request with a path of 8 KiB and an endless body. A planner on a machine of 1 GiB ran out of heap and ended.
One on 2 GiB lived, with 606 MB of its 1,024 MiB in use before any plan began.

**Cause.** A connection can hold about 137 KiB, and plans and their nets may fill seven eighths of a planner's heap.

**Fix.** The connections of clients get the last eighth of a planner's heap, and three eighths of another node's. So a planner on 2 GiB keeps 1,024, and from 8 GiB all 4,096. A data node's usual heap allows 4,096.
Those of other nodes count only towards the 4,096, so a small node still fits in a large cluster. In the same attack, the two planners then had 119 and 195 MB in use, and every probe, batch and small plan was answered.

**Cost.** A small planner closes connections sooner, and holds fewer refusals. That matters most to callers who share their address with a flood, as behind a proxy, since a connection is anonymous until its first request has been read.
While strangers at their address opened connections as fast as they could, 24 of their 75 requests to a planner on 2 GiB were cut off. Before, it was 1 of 28, though each took longer. At another address, none of 72 was. These are single runs on a busy machine.

**Tests.** `HttpServerTest.theConnectionsOfClientsFollowTheHeap`, `otherNodesTakeNoneOfTheClientsConnections`. `NodePortTest.itsConnectionsFollowItsHeapAndRole` fails if a node's port lacks the limit.

## Still open: that fix cuts off honest waves

Found by an attack on it.

**Seen.** A script with a node's certificate and the secret opened connections to a planner on 2 GiB, and tried again 0.2 s after each was cut off. Of 2,000, 976 were. Of 3,000, none had been answered after 24 s.

**Cause.** A connection is anonymous until its first request has been read, which with TLS comes after the handshake. The oldest are closed for newer ones, so the new tries push out the unfinished ones.

In a cluster of many hundreds of nodes, give each planner a heap of 4 GiB or more.

**A fix that was undone.** 5aa404ef spared a connection for a second before its hello and a second after, while newer ones waited unread. All 3,000 were then answered in 14 s.
With only 250 ms for the hello, 258 were. But a tester of that fix found that strangers could keep those who wait from ever being read. On a planner with a heap of 1 GiB:

| | Without it | With it |
|---|---|---|
| 1,100 connections from an address each, of which three leave Jetty's own refusals unread, and so seem to be opening for ever | A new connection is answered in 0.1 s | None is answered in 8 s, from any address |
| 200 silent connections a second, in pairs from new addresses | In 0.05 s | In 7 s, and then none in 12 s |
| No tokens: 960 slow uploads, and 300 callers a second that stay connected after one request | No upload is cut off | About 30 are |

A repair mended those three. But the connections that wait unread fill the table to 4,096, and each new one then takes several passes over it, under the lock that every request needs.
With the repair, and 1,000 replayed hellos a second from 300 addresses, requests on *open* connections waited 6 to 9 s in two runs of three. Without it they did not, but new connections from every address waited 3 to 6 s.
With no sparing, those wait under 2 s. Both forms are worse than the bug, so no connection waits unread now.

**Tests.** `ConnectionTableTest.noneOfAWaveOfOtherNodesIsClosed` is expected to fail. The others there, and `NodePortTest.aCallerBehindAWaveOfSilentConnectionsIsAnswered`, hold.
