# Calls that outlived their run of a replica (no id)

> no id

A replica can restart within its process, and Ratis waits for none of our threads as it does. Two threads could act for a run that had ended.

**A change of members.** This lost an acknowledged entry in a test on real Ratis, with no faulty disk. The thread that hands a change to Ratis stalled. The replica restarted, led again, and fenced C.
The call went through Ratis's server, which looks a group up by its id, so it reached the new run and added D under the fence. D ignores nobody, and committed with A and C.
B, the other holder, saw none of this, and rebuilt the group without the entry. [An earlier reading](suspicions-replication.md) had let this pass, since every majority has *a* holder. A rebuild needs both.

Every call now goes to its own run's division, which refuses it once it has closed: changes of members, handovers, votes and empty appends. Test: `LateChangeOfMembersTest`.

**An acknowledgment.** A restart within the process waits for no peer if it has all that the last run is remembered to have acknowledged. If both the thread of an append and the one that writes the log
outlived the run, it acknowledged one entry more. The test shows that step. With an emptied disk and a late reply, the leader would then have counted a copy that is gone.

A run that has failed or begun to stop now acknowledges nothing, and that is checked last. Test: `AppendEntriesHandlerTest.aRunAcknowledgesNothingBeyondWhatIsRememberedOfIt`.

**Cost.** Two more private methods of Ratis are called by reflection. A replica that has failed stops acknowledging at once, and not when its own thread next looks.
