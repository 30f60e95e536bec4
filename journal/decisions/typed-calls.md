# Typed calls between nodes

> Calls carry their deadline; one failure detector and one replica selector

**The problem.** A review found that nobody owned a call's deadline. Each of 22 handlers took and returned bytes, and chose its own waits:
a leader 10 s for a forwarded batch, a pin 2 s, and the tree 120 s on top of whatever the planner had allowed. A what-if with a polygon of
100,000 vertices had neither a plan nor a refusal after 200 s. Tree operations and a replica's "compacted" were told apart by their length.
Six loops tried the next node. The tree, the archive and plan jobs shared a failure detector; the catalog's client had its own, and forwarding none.

**The design.**

- An `RpcMethod` is a name with the types of its request and reply. Caller and callee share the constant.
- Every call states its caller's remaining time, as a duration, so clocks need not agree. The handler gets 95% of it as a `Deadline`,
  which also ends when the caller hangs up. The tree already had that rule.
- Messages are JSON, through one mapper (`JsonCodec`) that refuses a null unless the component is an optional value or is `@Nullable`.
  Nets, audit results, pages and questions follow a JSON header as raw bytes (`HeaderAndPayload`). Log entries and plan bodies are sent as they are.
- `Peers` calls members by name, and tells the node's one `FailureDetector` of each reply and failure.
- `ReplicaSelector` offers each candidate once in a round, suspected ones last, and follows hints to a leader. The caller keeps its loop and decides
  what a reply means. That differs everywhere: "busy" is final for a batch unless an earlier attempt may have saved it, and "compacted" only if every replica says so.

**Options not taken.** CBOR, which the review proposed, would add a library and a second mapper, and `formats.txt` would be unreadable. Bulk data
bypasses the mapper either way, and the tree's rows for partitions are JSON arrays without field names. CBOR was not measured. A single
`askUntil(predicate)` could not express the rules for "busy" and "compacted".

| | Before | After |
|---|---|---|
| Handlers that parse bytes | 22 | 0 |
| JSON set-ups for messages | 2 | 1 |
| Loops that choose the next node | 6 | `ReplicaSelector`, and `ScatterGather` |
| Failure detectors in a node | 2 | 1 |
| Named timeouts, pauses and rates of calls | 24, in 18 classes | 11, in `Timeouts` |
| Lines in `rpc`, `tree`, `jobs`, `partition`, `CatalogClient` and `PlanBodyClient` | 5,706 | 6,294 |

The review expected to save about 1,000 lines. **The code grew instead**, by about 500 once the codec that moved in from `catalog` is left out.
The hand codecs were short, and the types, the selector and the reasons for each timeout are longer than what they replaced.

**Speed.** Four nodes, 24 partitions and 3 million drops on four cores of a machine with a load average of 23 to 35; medians of the second
half of 800 batches and of 30 plans, in the order old, new, old, new. The runs differ more than the versions do, so this rules out only a large change.

| | Before | After |
|---|---|---|
| A batch of ten drops | 11.5, 13.7 ms | 12.3, 10.7 ms |
| A plan of 100 sites in zero seconds | 124, 187 ms | 189, 160 ms |

**What behaves differently.**

- A query ends at its question's `RefusalDeadline`. The one-second what-if with that polygon was refused after 13.0 s (one run). That is still 2 s past
  `seconds` plus 10: `PlanExecution` asks silent partitions a second time, for at least a second. A question whose single query needs longer than that
  used to be answered late, and is now refused, as the interface says. The map's density has 15 s in all.
- Writes, exports and plan bodies try a suspected node last, whichever call met it first. A node that leaves a long call unanswered is suspected
  until it answers a ping; without that, the catalog's client would wait twice for one paused leader.
- The catalog's client pauses 250 ms after each round, where it paused 30 to 200 ms after each attempt. Placing a plan pauses 250 ms, not 200.

**Left unmerged.**

- `ScatterGather` chooses replicas for thousands of partitions at once, groups them into subtrees and keeps hedged calls open. It shares only the detector.
- `PlanBodyClient.save` is a quorum write to several nodes at once, not a search for one.
- Membership calls by address, past the detector: it runs before there is a map, and the status must ask every node afresh.
- The Raft transport has its own gRPC calls and timeouts, below this layer.
- `PartitionCommand` and `PartitionReply` keep their binary codecs, since they are the log's entry and the state machine's result.
  The archive's commands and the notes on requests are stored, and keep their mapper.
- A plan job outlives any one call, so its deadline travels in each poll as the time elapsed. The allowances for queueing and takeover remain in `jobs`.
- `HedgePolicy` and the rule for a hung query keep their constants: they decide when to ask another node, and end no call.
