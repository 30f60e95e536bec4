# A leader of a term that it had not won (RB2)

> RB2

**How it showed.** One thread of an election stalled for seconds. Its replica then wrote entries in a term that another member had won, so two logs held different entries under
one term and index, and seemed to agree.

**Cause.** Ratis's election locks an object of its own, and not the group. When it wakes, it makes whichever candidate it finds the leader, or raises a leader's term.
For the same reason it can write `raft-meta` beside a vote, through the same temporary file, and leave the older term there.

**Fix.** `RatisTransport.requestVote` notes each vote that is granted. Before a leader's first entry and before each command, `RatisStateMachineAdapter.requireElected` demands
a majority for that entry's term, and otherwise restarts the replica. `GuardedStorage` takes the writes of `raft-meta` one at a time, drops one of a lower term, and
refuses a second vote in one term. It also refuses every write once its run has ended. In a long run of `RandomDelaysTest` the scrub still found a wrong `raft-meta`
on a sound disk, and a thread that outlives its run is the only other writer that we could find.

That check first took the replica's own vote for granted. But the thread may raise the term while another grants a vote in it, store that vote, and still ask for votes. With a second
election stalled after its count, the term would have had two leaders. The replica's own vote now counts only if `raft-meta` holds it. We found this by reading, and tested only the check.
The reverse remained: if the thread wakes between the grant of a vote and its write, Ratis stores a vote for the replica itself and still replies that the candidate has it.
So `RunningReplica.vote` now sends a vote only if `raft-meta` holds it. No test can hold a thread at that point, so ours substitutes what would be written.

**Cost.** Such a stall restarts the replica. We use two more private fields of Ratis.

**Test.** `StalledElectionTest`, `AppendEntriesHandlerTest.aReplicaThatVotedForAnotherDoesNotCountItsOwnVote`,
`AppendEntriesHandlerTest.aVoteThatWasStoredForItselfIsNotAlsoGivenToACandidate`, and `AppendEntriesHandlerTest.aLateWriteNeitherLowersTheStoredTermNorChangesItsVote`.
