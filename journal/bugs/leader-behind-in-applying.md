# A follower that was far behind in applying became the leader

> AP1

**How it showed.** We met it during a backfill on [thirty one-core machines](busy-is-not-unavailable.md). After a handover from a slow disk, one shard took no write for over a minute.

**Cause.** A handover, a takeover and an election all choose by the log. A follower can hold the whole log and be dozens of large batches behind in applying it, and a leader serves nothing until it has applied its log.

**Fix.** We had thought that peers must learn the applied index, which would change the protocol. But the replica knows it, and can decline (`ApplyBacklog`). While it has not applied all that it knows to be committed:

| | It |
|---|---|
| A handover | Waits up to 0.8 s for its backlog, and then refuses. The leader passes it over for 10 s |
| A takeover's poll | Does not agree, so the choice is left to an election |
| An election | Asks for no pre-vote. It votes as usual |

No rule for votes or commits changed. A group without a leader commits nothing, so every backlog shrinks, and some replica stands in the end.

**Cost.** If a leader dies while a follower is behind, the other follower is elected after 1 to 2 s, not 0.5. A refused handover pauses writes for 1.6 s.
If the one that is behind has the only longest log, the group waits until it has caught up, as before.

**Test.** `ApplyBacklogTest`, which replaces the expected failure in `StalledGroupsTest`. The backfill on real machines was not repeated.
