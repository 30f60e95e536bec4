# The restart gate

> A replica hears from all its peers before Ratis runs it

**Problem.** Raft assumes that a disk never goes back. In an earlier trial, plain Ratis lost five acknowledged entries when
a node returned with an old copy of its disk, and acknowledged a conflicting write from a deposed leader. A node cannot
tell that its own disk is old, so every start is suspect.

## Where the check is made

| Option | |
|---|---|
| An interceptor before a running Ratis group (the trial's) | It must filter votes, appends and snapshots, and call back to check the candidate, who votes for itself. It cannot stop a group of one from electing itself. With two replicas behind it must let one vote |
| Rejoining as a listener, or under a new id | Needs a leader, so it cannot survive a power loss. Ratis also has one id for each process, not for each group |
| **Ratis does not run the replica until it has reached its recovery target** | Chosen. Nothing is filtered, since a replica that runs is an ordinary one. The price is our own reader and writer of Ratis's log files |

`RestartGate` takes one round of answers and says who is still awaited and what the *recovery target* is: the term and log position that the replica must reach.
`ReplicaRecovery` then [copies up to the target](catching-up.md), and records the target's term as a term in which it has already voted.

- **Every other member must answer.** We first planned to ask just enough to meet every majority: three of the four others
  in a catalog of five. That is wrong. Leader L has my acknowledgment; I forget it and hear from the other three, who lack the
  entry; one of them then acknowledges, and L commits an entry that only two hold. The same goes for votes.
- **The members come from the most advanced log that answers**, since an old disk lists old ones. Whoever is named in an
  answer is asked too. A discarded replica leaves a tombstone that names its successors and never counts as an answer.
- **A disk that says "I am the only member"** also waits for the peers that the node was told of.
- **New or emptied?** A group is founded only if all its members answer "nothing", with the same list. It then starts from
  an empty checkpoint that holds the members. A damaged disk never answers "nothing".
- **An id may return to a group.** It is then one more emptied disk. Forbidding it would soon leave a cluster of four with no
  spare.
- **A restart inside one process needs no peers**, if the log still reaches what had been synced. Otherwise a follower
  that must fetch a checkpoint while the third member is dead would stall its group for good.
- Requests to one peer are batched for 20 ms, so 150 groups cost one call a round.

**The cost** is the same as in the trial: a restart while a peer is away stalls the group, until the peer returns or an operator
declares it lost. [Fencing](fencing.md) later removed most of that cost on five machines or more.

## The other three guards

2. There is no way to read but to submit an entry.
3. `AppendEntriesHandler` takes one append at a time, and withholds a success beyond the synced index.
4. A leader resigns if a follower lacks what it acknowledged. The gate's copy leaves this one case: the peer that a restart did not wait for
   is the leader itself. Its first version also fired, wrongly, 9 times in 120 random faults: a follower that had fetched a newer
   checkpoint no longer had the entry that the leader compared. It now counts what the follower has committed; then 0 in 120.

## What else we found in Ratis 3.3.0

| | Found by | Our workaround |
|---|---|---|
| A late duplicate of an append undoes a later change of members | Reading; a test confirms it | `AppendEntriesHandler` passes on only new entries |
| A change of members that replaces a conflicting entry is forgotten at once | The same | Such entries go in twice |
| A newcomer that starts during a joint change refuses to vote, though its vote may be needed | The same | An empty append wakes it |
| A leader elected during a joint change drops the old list before that is committed. `{A,B,C}` and `{A,B,D}` could then have two leaders | Reading only | One member changes at a time |
| With no previous entry in an append, the follower may commit one entry too many | Reading only | Every log begins with a checkpoint |
| One failed write of the term leaves a candidate with no election, for good | Filling three disks: a group stayed leaderless | `RatisWatchdog` restarts it |
| A leader elected during a removal keeps the removed member's appender, and can never add it again | The fault suite, seed 2408 | That `LogSender` removes itself |
| A leader checks its majority only when idle | Reading only | `RatisWatchdog` resigns after 3 s |
| No directory is ever synced, nor a truncation | The fault suite, for the truncation | See [catching up](catching-up.md) |

## Evidence

The tests run the trial's schedules over real sockets and disks. With the gate, guards 3 and 4 and the first three workarounds
above taken out together, 12 of the 17 tests in their three classes failed. `RandomFaultsTest` ran 120 faults on each of two seeds
(restarts, emptied and rolled-back disks, cuts, replacements) and lost nothing. It stops nodes gracefully, so it could not
find the worst bug, which needed a power loss.

**Not covered then:** two damaged disks in one group could lose data, and the gate trusted a list of members that was not committed.
See [repair without loss](repair-without-loss.md).
