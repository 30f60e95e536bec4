# A few connections with no token silenced a node

> KL27

KL27, and the rule that no caller can shut others out.

**Seen.** Sixteen connections sent `GET /healthz` with an endless body in chunks of one byte, and the node answered nobody. Endless TLS warnings, sent in place of a handshake, kept every new connection out. At the replication ports of two nodes, 64 such connections each made partitions unavailable.

**Cause.** A thread reads from a socket until it is empty. Neither a virtual thread nor a step of a handshake is preempted, so whoever sent faster than the node parsed kept a thread for good.
The replication port's thread took up to a megabyte from each connection between two heartbeats.

**Fix.** At the API's port, `SlicedEndPoint` ends a reader's turn after 1 ms, unless its caller has shown the secret. Callers with no token then pause one after another: without that, 1,500 connections still got a plan refused.
The replication port reads 1 KiB in a turn from a connection that has not shown it (`UnprovenConnections`).

**Cost.** A large body goes through the selector once for each millisecond of reading. A flood with a token still takes processor time in proportion to its connections: beside 300, plans took up to 8.6 s on four cores.

**Tests.** `EndlessInputTest`, `UnprovenConnectionsTest`.

Two further ways were found later: [open calls](open-calls.md) and [key updates](key-updates.md).

## Probes queued behind strangers

**Seen.** Suspected from the code, and then shown by a test. A probe has no token. On a busy machine its slice could end though it had done next to nothing, and only the first such pause of a connection was spared the strangers' queue, which takes 2 ms for each of them.
Input that never became a request, such as empty TLS records, was not queued at all.

**Fix.** A stranger queues only if it has also taken over 32 steps (reads, kibibytes and requests) since it last waited for input. It then queues before it waits for more input too.

**Test.** `SlicedEndPointTest`.
