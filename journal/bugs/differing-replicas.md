# Replicas that differ in a committed entry (the aftermath of RA1 and RB2)

> after RA1 and RB2

**How it showed.** After [RA1](vote-during-append.md) the old leader stayed `following` for ever with another batch than its peers. A restart overwrote
that batch, the only copy. After [RB2](stalled-election.md) even the terms agreed, and nothing was logged.

**Cause.** Raft compares terms, and only where logs meet. Nothing compared what had been committed.

**Fix.** Each replica keeps `EntryDigests` of its last 32,768 committed entries or more: term, index and a CRC32C of the content. It compares them with each
member's at every start, before it copies anything, and every 10 s while it has new ones (`LogComparison`).

- If a majority of the members agrees on another entry, the replica stops. Its directory is renamed to `GROUP.differs`, which nothing deletes. Its peers treat it
  as a faulty disk, and go on. Once an operator has moved that directory away, it copies from them.
- We did not let the leader decide: in RB2 the leader is the one that differs. With no majority either way, both go on, and say so in the status and the log.
- A stopped replica knows what is committed from a new empty file, `applied-TERM-INDEX`. `must-reach` would not do, since a repair may set it to an uncommitted entry.
  `CatchUp` replaces no entry up to there, even if no peer has answered the comparison.

**What it cannot see.** Other content in an entry that the peers have both trimmed and [forgotten](trimmed-differences.md#what-remains): the replica that differs then takes their checkpoint, as before. Differences that lie only
in checkpoints. And a disk last run by 80a66a99 has no `applied` file, so at its first start only the log up to its checkpoint counts as committed.

**Cost.** One call to each member at a start, and every 10 s in a group that is not idle. One more rename in each round of a replica's upkeep, a checksum of each command, and
up to 512 KiB for each replica. The call, `Digest`, is new; a node that lacks it is not compared. A node that was declared lost, and returns with batches that the others gave up,
now stops that replica and keeps them. A purge does not finish while a `.differs` directory exists.

**Test.** `DifferingReplicaTest`. A comparison that outlived its node could end in an uncaught exception, which fails whichever test is waiting in that process.
`ReplicationClient.call` now reports that as a failed call (`LateCallTest`).
