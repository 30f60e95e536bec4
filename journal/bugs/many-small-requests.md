# Thousands of strangers, each within its slice, delayed everybody

> KL27

KL27. Found by an attack on the other fixes.

**Seen.** 2,000 connections with no token sent `HEAD /` with `Want-Content-Digest`, eight at a time. Probes and saves waited 8 to 10 s, and a plan was refused. With paths of 8 KiB, they waited 3 to 5 s. The machine was busy.

**Cause.** The node hashed the map's 3.9 MB for each such request. And a stranger [queued](endless-input.md) only if it sent much at once. Thousands who sent a little each could all be in line for a core, ahead of every step of every other request.

**Fix.** The map is hashed once. A request with no token queues among the strangers if it has over 2 KiB of headers and path. A shorter one that follows another on its connection within 0.9 s is held like [a refusal](../decisions/overload.md): for up to 1.5 s, and only while there are over 1,000 of them a second for each core.

**Cost.** During such a flood, a prober that keeps its connection and asks more often than once a second waits up to 1.5 s. A browser with long cookies waits among the strangers for the map's page.

**Tests.** `HeldByStrangersTest.theMapIsHashedOnlyOnce`, `aReplyThatHasItsDigestIsNotHashedAgain`; `SlicedEndPointTest.onlyARequestThatSoonFollowsAnotherIsPaced`, `aLongRequestQueuesThoughItIsTheFirst`.

## A wave

A request was held only after it had been decrypted and parsed, and a connection's first short one not at all, since an honest probe looks the same.
So when 4,050 connections each sent 40 KiB at the same moment, other callers of that node waited 3 s on a very busy machine, and over 10 s in runs in which its heap was also being measured.

**Fix.** Until a connection has shown a token, its reads and writes wait in `StrangerTurns`: 64 run at once, and addresses take turns. A turn ends when its thread is held back, or waits for a body.
The threads of the handshakes would not do, since a request may block. For the same reason 16 strangers at most are in each open route, so a `/readyz` that hangs leaves turns for others. A cluster with no secret has no strangers, and no turns.

The longest waits, in seconds, when 3,900 connections each sent 32 KiB of tiny chunks. These are single runs on four cores of a very busy machine.

| Caller | Before | After |
|---|---|---|
| With a token, on an open connection | 0.6 to 1.7 | 0.1 to 0.2 |
| A new connection, from another address | 1.0 to 2.2 | 0.3 to 0.4 |
| A new connection, from the wave's address | 1.0 to 1.6 | 2.6 to 3.2 |

Because of the last row, connections that have already made a request with no token now queue apart from their address's new ones. That was measured only on a planner that keeps 1,024, where the three rows fell from 0.6, 0.9 and 0.9 to 0.05, 0.2 and 0.2.

**Cost.** A new connection's first request waits for its address's turn.

**Tests.** `HeldByStrangersTest.aWaveOfStrangersIsNotAtWorkAllAtOnce`, `norIsItReadAllAtOnceAheadOfACallerWithAToken`; `StrangerTurnsTest`. `NodePortTest.aStrangersRapidRequestsArePaced` fails if a node's port lacks the pacer.

## Still open

A new connection at the wave's own address waits behind the wave's new connections. Nothing tells them apart until they have been read, so no order can favour it.
`HeldByStrangersTest.aNewConnectionWithATokenPassesAWaveFromItsOwnAddress` is expected to fail. Connections that have shown a token take no turns, so a wave of those still delays everybody. That has no test.
