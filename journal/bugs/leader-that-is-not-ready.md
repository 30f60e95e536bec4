# A leader that is not ready

> The catalog's 13 s with no leader are the cold replay of its log, and not its election

**The question.** [The independent check](../decisions/independent-check.md#with-the-witness) saw a majority of the catalog run for 13 s with no leader, after a restart of every node. We suspected stretched election timeouts.

**The trace.** Five idle nodes on two cores were killed and restarted three times, with Ratis's log on. An election was won 2.6 to 4.6 s after a majority ran. The winner was ready 12.4 to 13.4 s later, though its log had only 78 to 226 entries.
Thread dumps of a fourth restart show the applying thread loading classes and building JSON readers. It needed 0.3 s of processor, and got 6% of a core. Of the nodes' time until then, over a third had gone to calls and tasks, and a third to the compilers.

**What failed.** We let a node's calls share one search for the leader until it first answers. Restarts took 34 and 35 s with that, and 41 and 33 s without, so it was dropped.

**Not mended.** Building those readers while the replica waits for its peers might hide that time.

## The slow reads of that check

All seven were of a partition's drops or versions, within a minute of a restart or during a cut.

| Reads | Cause, from the record and the code | Now |
|---|---|---|
| A 503 after 3.7 s | The page waited 1.85 s for a silent replica. A pin then waited as long, only to choose between 404 and 503 | It is 503 at once, even for a version that does not exist yet |
| A 503 after 3.1 s | Probably the same pin, after slow refusals from every replica | Unchanged, unless one was silent |
| Four pages of 1.1 MB, in 3.4 to 4.9 s | In part, a stream for each row of CSV | Alone, that loop takes 0.36 s in the interpreter where it took 1.9, and 0.07 s in a fresh JVM where it took 0.21 |
| A version in 3.1 s | A pin and a read, each with its own wait | Unchanged |

Test: `PartitionHostTest.aReadThatHasWaitedOutOneReplicaEndsAsSilent`.
