# A deterministic simulation

> Real nodes on virtual threads in simulated time; why the JDK is patched; the bugs that it found

## The problem

The last bug that lost data showed once in 4,000 faults. The suite over real processes injects some 85 faults in five minutes on eight cores, and a seed does not fix how
its processes interleave, so a rare failure cannot be run again. We wanted 100,000 faults on the real code above Ratis, with an exact replay.

## Options

| Option | For | Against |
|---|---|---|
| Rewrite the service as state machines that take messages and ticks (not built) | Needs no tricks; as in etcd's Raft | The service is blocking code on virtual threads throughout, and easier to read for it |
| Pass in clocks, threads and transports everywhere (built for transports only) | Plain Java; our first preference | Not enough: see below |
| **Run virtual threads on one carrier, in a JVM whose timers are simulated** | The service's code runs unchanged, and new code is covered without knowing of it | Depends on the JDK's internals |

Transports are passed in: `Node.Environment` supplies the listener and `Replication`. Clocks and threads are not, because a clock that is passed in does not reach the waits.
Sleeps, and waits for futures, queues, semaphores and monitors, all take their timeouts from the JDK's own clock and timer thread, and the JDK has no public way to
schedule virtual threads. We would have needed our own versions of these in the shipped program, and one forgotten use would break the replay without a sign.

So the lab edits two sets of classes when a simulation starts, and ships neither. `JdkPatch` changes the JDK's clock readings and a dozen methods, so that timers are events and every thread is virtual.
`CallRedirects` points depot's own calls for time, randomness, syncs and the HTTP client at `SimulatedCalls`. Both are made from the running JDK, and the first fails with the
name of any method that a later JDK lacks. That is the price: a new JDK may need work here.

Raft is a stand-in that sees the whole group, and so is safe by construction. Its job is to show the code above everything that Raft may do.
[The model](fencing.md) and the suite over real processes check the real one.

## What a replay needs

- Every identity hash is 1, and the salt of immutable sets is fixed, so hash tables iterate in one order.
- Monitors are handed on by the event loop, and not by the JDK's background thread.
- Computing costs simulated time only where it reads the clock. So a search ends, and does the same work on any machine.
- Only depot's own readings of the clock count. Libraries read it when they are first used, which depends on the seeds that ran before.
- Each round draws a few kinds of fault, as in swarm testing. With all kinds at once a cluster is seldom up long enough for a rare one to matter.

## Bugs found

| Bug | How often | Fix |
|---|---|---|
| A move was called off while its leader carried it out. The newcomer heard from the leader that it was no member, and from the catalog that it should not be one. The leader then added it and removed a good member, while the newcomer deleted its replica. The group was left with two copies | 2 seeds of 20 | A replica that has changed since the leader was asked is kept. A leader that knows of the new target takes no further step |
| A read of the latest plan gave the catalog 1.85 s, and then the plan's holders as long again | 3 seeds of 20 | One deadline for both |
| A caller that waited for a silent leader of the catalog asked each other member for 0.3 s, past its own deadline | 21 seeds of 24 | The search ends with the deadline |
| On a starved node, a read whose call to the catalog had timed out took over 0.15 s to return through its threads, and missed its 2 s | 1 seed of 1,000 | The reader waits on a timer of its own |

The first is the only one that endangered data; no seed showed a loss or a wrong answer from it. A fix changes the trace, so the seed that found a bug does not test its fix: the first and the last have unit tests.

## Runs

| Commit | Seeds | Faults | Result |
|---|---|---|---|
| e2d50cd, with the change of f556f17 | 1 to 1,000 | 100,000 | 361,976 batches and 81,009 plans in 31 simulated hours, and 25 minutes of three busy cores. None of the five promises broke and no question was late. One read was late: the last bug above |
| 5fff934, with that fix (9cabefe) | 1 to 250 | 25,000 | No violation |

All eight planted bugs were found at fd04668. The number is the first seed that showed each.

| Bug | Promise | Seed |
|---|---|---|
| A batch's receipt is forgotten once it is flushed | `SAVED_ONCE` | 1 |
| The catalog takes a cut of any age | `INCLUDED` | 18 |
| A summary is dropped; a summary is counted twice | `EXACT` | 1; 1 |
| A plan is partial unasked | `NOTHING_OMITTED` | 10 |
| A deposed leader answers from its own state; an overtaken plan is listed | `NEVER_BACK` | 3; 1 |
| The node that is asked has no timer of its own | `ON_TIME` | 1 |

## Wrong guesses

- The first check of deletions forbade any member to delete its replica. But a leader can add a newcomer at the instant that it deletes, and no check on one node can prevent that.
  Such a member has acknowledged nothing, and is like a dead one. The check now forbids deleting entries that were acknowledged as a member.
- The deadline was first checked when the reply came, which would have missed a request that never got one. It is now a timer, which also shows where the request waits.
- We expected a hot spot to remove. The profile is flat: calls between nodes, the catalog's JSON, planning and the final check each take a tenth to a fifth.
- A flight recording cannot be started in the simulation's JVM: its threads are outside the event loop, and the run stops.
