# A vote between the check of an append and its entries (RA1)

> RA1

**How it showed.** Three sound disks, no restart, and links that stalled for two seconds. The leader acknowledged a batch, and the next leader lacked it.

**Cause.** Ratis checks an append's term under the group's lock, releases the lock, and only then adds the entries. A candidate also waits in between, for up to
1.2 s, until its election has ended. It could vote for a log without the entries, and then acknowledge them to the old leader.

**Fix.** `AppendEntriesHandler.begin` holds the group's lock until the entries are in the log, and passes them only to a follower. An empty append first makes it one.
To check the term afterwards would not do: the replica may have won an election by then, and the late append would cut its own log.

**Cost.** A vote waits while entries are queued for the disk, but not for their sync.

**Test.** `AppendEntriesHandlerTest.noVoteComesBetweenTheCheckOfAnAppendAndItsEntries` stalls the thread at that point. `VoteDuringAppendTest` only delays bytes, and
`RandomDelaysTest` finds the schedule by itself. With only this fix taken out, it did so after 77 storms of slow links, and in two of four runs of its short form.
With all the fixes, 1,080 storms with 249 restarts lost nothing.
