# Reading the code as an attacker

> What independent readings found, what they suspect, and what held

Independent readings of the code after the repairs of data loss, each by someone who had not written it.

## Identity, membership and the archive

**Read:** `Bootstrap`, `IdentityPoll`, `NodeDirectory`, the catalog's state and changes, declared losses, the moves of replicas, what the status counts, and the whole archive.
Each finding has a test that failed before its fix. All were shown in one process, none on a running cluster.

| Finding | Schedule | Fix | Test |
|---|---|---|---|
| **A late move lost a named plan** | Its holders are drained, the body is copied to three others, and the command that lists it there is delayed. After 17 more plans those nodes delete it as unlisted (a *sweep*). The command arrives, and the plan cannot be read; the former holders then delete theirs | A move carries the newest plan seen before the copy, and is refused by the rule that refuses a late publication | `DelayedMoveTest` |
| A copy was swept just after it was counted | A node's list from the catalog is delayed by 17 plans. Meanwhile it confirms a copy for a move. The sweep dates the copy by the old list | A sweep skips what was retained during its round | `DelayedMoveTest` |
| **One foreign disk could take every node into another cluster** | The disk is from a cluster with the same name and secret that still runs elsewhere. After a power cut its map leads the others there. That cluster is the only one that runs, so each sets its true disk aside and joins it. The foreign node itself joined it even while its seeds' cluster ran | Another identity needs two holders among the node's own seeds or catalog. A node does not keep its own identity if all the seeds that answer hold another | `IdentityPollTest` |
| A deposed leader could have a member's replica deleted | A move completes in Raft and is then called off in the map. The new member asks who leads, and a leader from before the move says that it is no member | The leader's term and applied index must be at least the replica's | `ReplicaReconcilerTest` |
| Half of the planted bug `NO_READ_THROUGH_LOG` did nothing | It looked for `{` where the catalog's commands have a format byte | It decodes the command | `PlantedMethodsTest` |
| Every fuzz target accepted `UnknownFormatException` | So did those of messages and files that document another exception | Only the two targets that reseal a stored file accept it besides their own | `FuzzTargetsTest` |

The third fix has a price: if the only seed that answers has a foreign disk, a restarted node waits and says so, where it used to start.

**The limits that were already known.**
- *Founding time decides* wrongly only if most of the catalog's disks are foreign. Nothing is deleted, but the other cluster's data is served.
- *One old disk among emptied seeds* needs two emptied disks in a group. The groups then wait for an operator.
- *A lone foreign log file* would be believed, and could replace acknowledged entries. It has to be put by hand into a directory that is named by the group's id. A foreign disk, or one copied over another, brings its own directory and is recognised.
- *Foreign bodies are swept* only if `plans/` alone is foreign, or nothing else on the disk names a cluster. No plan of this cluster is touched.

**Suspicions, not shown.**
- The status lists all plans in one reply of the catalog, which is read up to 32 MiB, and named plans never expire. Some tens of thousands might keep the status `degraded` for good.
- A delayed `trace-request` with a note reopens a request that has been closed since. A delayed `set-node-state` undoes a later one.
- After a power cut, one disk from a cluster that was founded *later* waits for an operator, and its groups with it (`yxx` in `IdentityPollTest`).
- A node with a foreign disk whose seeds are all silent still joins the cluster that its map leads to.

**What held:** the 5 s rule and `latest` across leaders and pauses; the sweep against a late publication; declared losses across restarts and activation; the counts behind `healthy`; the raising of the
format level. `anUnknownEntryIsNeverAppendedAndNeverSkipped` keeps the three inputs of the test that it replaced and adds two, and `SecuredClusterIT` keeps every assertion and adds one.

## Replicas, the store and loads

**Read:** the restart gate, recovery, catching up and serving copies, the log's files, checkpoints, repair markers, the scrub and changes of members; a partition's state machine, receipts
and table of loads; `ingest`, `loads`, `backup` and `restore`. Not read: the formats of runs, merges, pins and the transport. Each finding was shown by a failing test before its fix.

| Finding | Schedule | Fix | Test |
|---|---|---|---|
| **An old disk under a running replica lost acknowledged entries** | The copy dates from when it had a long uncommitted tail. Later only it and one peer hold three entries, and that peer is cut off. The copy is put back. The replica compared only indexes, decided that it had forgotten nothing, and elected the lagging third | A running replica remembers the term as well as the index of what it began with, acknowledged and applied | `RepairFaultsTest.anOldDiskWithALongerLog…` |
| **So did a log file that vanished during a start** | It goes after the last check, while the state machine is restored. Ratis reads a shorter log, and the replica votes with it | What Ratis loaded is compared with what was checked, before any call is answered | `RepairFaultsTest.aLogFileThatIsLost…` |
| **A partition whose only copy was deleted began again, empty** | With `--single-copy` a node still named itself as a founder. The partition led at version 0 | No node names itself for a group that has been founded. The replica is `failed`, and says why | `ClusterRestartIT.aPartitionWhoseOnlyCopy…` |
| **A restore after an opened load doubled rows** | `ingest` opens a load in the new cluster and saves nothing. The backup has a part of that load, cut into other batches. The restore kept the new division into batches: 3 drops from 2 rows | A restore needs a partition with no load | `LoadsInStoreTest`, `BackupRestoreIT` |
| **`loads --close` on a restore doubled rows** | The restore is interrupted, and shows as an open load. Once it is closed, its drops are there without their batch ids | The command refuses, and names `restore --resume` | `BackupRestoreIT` |

**Suspicions, not shown.**
- A restore that began between a backup's check and its export would leave drops without batch ids. The backup now checks before and after; no test forces that order.
- The close route still ends any restore, since `restore` itself uses it and a partition does not know how many batch ids are due.
- Ratis may stand for election 150 ms after it starts. A replica whose log was damaged during its start is stopped at once, but a stall of that one thread could let it ask for votes first.
- A partition with no drops is not restored, so its open loads, which have saved nothing, are no longer listed.

**What held,** by reading: a crash between any two steps of catching up or of installing a checkpoint; a source replica that truncates meanwhile; two damaged or emptied disks; an old list of members; late
acknowledgments and votes; concurrent senders of one load; a backup during a load.

**Changes to existing tests** of the cluster, the store, the fault suite and the independent check were read too. Two had become looser, and are strict again: the placement test took any refused join for a right one, and
`StoredLogTest` overlooked files that are neither log files nor set aside.

## A third reading: late commands and the transport

**Read:** every command of the catalog, a replica's start, the store's runs, merges and pins, `restore`, the deletion of replicas, the calls between nodes, and the checksums and streams of Raft's transport.
Not read again: identity, catching up and the restart gate. Each test below but the last failed without its fix; for the first six, the fix was switched off to show that. The last was written with its fix.

| Finding | Schedule | Fix | Test |
|---|---|---|---|
| **A late `lost` undid `activate`** | The command times out, the operator activates the node, and the command arrives. From then on its peers start without waiting for it, so one old disk can lose entries | The command names the record's epoch, and each command raises it | `CatalogStateTest` |
| A late note revived a withdrawn request | The note that starts it arrives after the withdrawal. The request can get a plan | A note never changes a closed request | `PlanArchiveTest` |
| So did a repeated `reopen-request` | Refused, asked again, withdrawn, and the reopening arrives once more | It names the final note that it undoes | `PlanArchiveTest` |
| A late placement gave replicas to a removed node | A node joins and is removed while the step is on its way | Such a step is skipped | `PlacementPolicyTest` |
| 70,000 named plans stopped the count of copies | The list passes 32 MiB. A node's own list for repair had the same limit | Both are read in pages of 2,000 | `LongChainTest` |
| Ratis asked for votes before its log was checked | The replica's thread stalls after the start | The transport sends none until then | `AppendEntriesHandlerTest` |
| **A flipped bit between nodes was believed** | Only Raft's messages had a checksum. Without TLS, a batch on its way to the leader could be saved with other coordinates, and a query's reply could change | A CRC-32C on each request and reply | `HttpRpcTransportTest` |
| **A sole member hid a lost log file** | The file goes during the start and the thread stalls. The member needs no votes, leads, and its entry of a newer term makes the log look complete | A run that failed its check and appended counts as having lost entries | `RunningReplicaTest` |
| The close route ended an unfinished restore | Any holder of the ingest token closes all open loads | 409, unless the caller says `restored=true` | `BackupRestoreIT` |

Three commands gained a field at format level 1, so a catalog's log from before this change may not be readable.

**Harmless, by reading.**
- *A restore during a backup* shows in the second list of loads, and the backup fails. One that begins later finds that partition's export finished and empty.
- *The loads of a partition with no drops* have saved nothing, so nothing can count twice.
- *A deletion that races a change of members.* A leader hands the new map to a node before it adds it, and the deletion checks the map last. A thread that stalls between that check and the deletion empties one disk, which the fault model allows.
- *A late `join`* is corrected by the node's next check of its record, or by the next report of its silence.

**Suspicions, not shown.**
- A `reserve-name` that is delayed past its planner's restart restores the old name, until the next restart.
- A `publish` that is repeated within 5 s of its cut, after the plan was deleted, lists the plan again under a new id.
- The catalog forgets that a request is closed after 1,000 newer notes. A planner that missed the withdrawal and is still at work could then publish.
- A late `move-body` may name nodes that have been removed since. The plan is at risk only if that is true of all its new holders.

**Changes to tests.** The second reading's edits to `PlacementPolicyTest` and `StoredLogTest` only add to what is asserted. The disk matrix's longer wait for an armed sync ends when the sync fails, and is
no part of the limit on recovery. The cells for a failed sync of `raft-meta.conf` tested nothing: every start writes that file anew from the checkpoint.

## A fourth reading: the open suspicions, and recovery again

**Read:** the restart gate, recovery, catching up and serving copies, the stored log, changes of members, identity, declared losses, the catalog's commands, the archive, plan requests, the table of loads, the typed calls,
and the forwarding of batches and pins. Not read: runs and merges, Raft's transport, the status, and the commands `ingest`, `backup` and `restore`. Each test failed before its fix. All were shown in one process.

| Finding | Schedule | Fix | Test |
|---|---|---|---|
| **A late move still lost a named plan** | All three holders are drained, and the move to three others is delayed. No plan is listed on those, so they are retired, or get new disks, and each is `ready`. The move arrives. The plan cannot be read, and the former holders sweep it | A move only adds holders. A second one removes the old holders, after the new ones have been listed and have confirmed their copies again | `DelayedMoveTest` |
| **So did moves that were repeated** | The plan has since moved back to the same list of holders, and the others have gone. The old commands match that list again. The first version of the fix above allowed this too | A move names the revision of the listing, which each move raises | `DelayedMoveTest` |
| **Asking about a request ran it again** | Its plan is deleted or expires, and its planner restarts. The note still says that it is running, so `GET` gives it to another planner, whose plan would become the latest of its name. No message need be late | The note is removed with the plan | `PlanRequestsTest` |
| A repeated `publish` brought a deleted plan back | It arrives after the deletion, within 5 s of its cut | It is refused if a plan newer than its `newestSeen` has been removed | `PlanArchiveTest` |
| A late `reserve-name` freed the schedule's name | The planner has restarted with a schedule, and its earlier command arrives. A user can then publish under that name | The command carries the catalog's time, and one that is older than the planner's last is ignored | `PlanArchiveTest` |

`reserve-name`, `move-body`, listings and the chain's checkpoint changed at format level 1, so a catalog from before this change is not readable.

**A limit that stayed until the fifth reading: closed requests are forgotten after 1,000 newer notes.** A planner that missed the withdrawal can then publish. The plan is correct and has a fresh cut, but it was not wanted. To refuse every plan
that began before a forgotten note would let a flood of what-ifs keep the nightly plan out. To keep the ids without their notes would leave a refused id closed for good.

**Suspicions, not shown.**
- A planner whose first `publish` succeeded without a reply, and whose plan is deleted at once, pins again and publishes a second plan.
- A batch in parts is answered 429 because its first part was evicted, and a late repeat of that part then completes it. It still counts once.
- A late `close-request` ends a refused request that was asked again. Its client sees the earlier refusal, and no plan is published.

**What held,** by reading: no way was found to lose acknowledged drops. That covers a crash or a change of source in the middle of catching up, an old disk under a waiting replica, late votes and acknowledgments, a crash while
the seeds draw an identity, and the forwarder's rule that a batch with an unknown outcome is never called busy.

**Changes to tests.** `PlanArchiveTest.aClosedRequestGetsNoPlanUntilItIsAskedAgain` no longer expects a note to reopen a request, which was the defect; the opposite has its own test. `TestCluster.awaitStatus` keeps its limit and its
assertions, and a refused connection never counts as success. It now passes if every node is briefly down, which `awaitStatus` was not there to catch.

## A fifth reading: the latest fixes, and closed requests

**Read:** the chain, the publisher, the moves, repair and sweep of bodies, the reading of the leader's clock without a commit, plan requests, the schedule, the map's commands, and `ingest`, `backup` and `restore`;
more quickly, the status, the restart gate, catching up, a partition's contents and its loads. Not read: identity, the log's files, runs, merges and the transport. No way was found to lose acknowledged drops or a named plan.

**The limit on closed requests is gone.** A request was withdrawn, 1,000 newer notes displaced it, and a planner that had missed the withdrawal published. Closed requests now have a table of their own, of 16 MiB, and their notes
omit the question. When one is dropped, the chain keeps the time at which it was closed. A `publish` says how old its request is, and is refused if the request had begun by then, or up to 30 s later.
The tests are in `PlanArchiveTest`, and failed with the fix switched off. The first version of the fix trusted an age that was capped at the question's seconds, which a node that was paused just after
reading a note could understate (`PlanRequestsTest`). `publish` and the chain's checkpoint changed at format level 1, so a catalog from before this change is not readable.

| Option | Why not |
|---|---|
| Keep each closed id for as long as a planner may work | A question may take a day, so the table has no bound. With a bound, a full table would have to turn cancellations away |
| Refuse whatever began before any forgotten note | 1,000 ordinary what-ifs would keep the nightly plan out. Now that takes 16 MiB of refusals and cancellations during each attempt |

**Suspicions, not shown.**
- Two planners work on one request, the first publishes, and its plan is deleted before the second is done. The second then publishes too.
- A node that holds no plan asks the catalog only at its start. If a late command lists a plan on it afterwards, it is `ready` without that copy until a holder's next round. The status counts the copy as missing.

## A sixth reading: identity, the files, and the open suspicions

**Read:** identity and bootstrap, the node's directory, the reconcilers, announced addresses, the log's files and checkpoints, the store's runs, merges and pins, and Raft's transport; then the restart gate,
catching up, the catalog's state, the chain and the bodies. Not read: the status, the placement policy and the segments' own format. Each test failed before its fix. All were shown in one process.

| Finding | Schedule | Fix | Test |
|---|---|---|---|
| **One foreign disk could again take a node into another cluster** | The machines once belonged to a cluster of the same name and secret, which runs elsewhere. Its map keeps their addresses, even after their removal. One seed gets its old disk back, and the power is cut. One known holder was enough for a node that the map listed, so a true disk was set aside | The node must be listed as a member, the cluster must have been founded after the stored one, and no other seed may hold another | `IdentityPollTest`, `BootstrapTest` |
| **One foreign seed counted as two holders** | The seeds are given by other names than they advertise. The node asks at both, and gets two answers | Holders are counted once | `IdentityPollTest` |
| A node with a foreign disk served the other cluster | All its seeds are silent, and its map leads to that cluster | Unless that cluster lists it at its address, it waits for a seed | `IdentityPollTest` |
| A node was called at a wrong address for good | It starts at another address while the catalog has no quorum, and then goes back. The map never changes, so the seeds keep its notice | A notice is dropped once the node answers as recorded | `BootstrapTest` |
| **A former member and one old disk revived a group that had moved** | C is off and is replaced. A is declared lost and is replaced. Much later C returns, and B restarts on an old copy. Both list A, B and C, the catalog confirms that A is lost, and they elect a leader and acknowledge writes beside the true group. Another review argued this | The group's members in a fresh map must answer in a lost node's place | `DeclaredLossTest`, `LostNodesTest` |
| **A batch was saved after a 429** | Its first part is evicted, the last is answered 429, and a late repeat of the first completes it | The answer is 503: the outcome is unknown | `PartitionHostTest` |

The third fix changed one row of `IdentityPollTest`, which expected the defect. A member still starts while all its seeds are silent.

**The earlier suspicions** are now all fixed, or harmless for these reasons, or stated as limits.
- *A second plan after the first was deleted,* from a planner that missed its reply or from a second planner. It is correct, has a fresh cut and a new id, and lowers no version. A request never has two listed plans, and asking again after a deletion has the same effect.
- *A late `close-request`* gives the client a refusal, and the chain then publishes nothing. The two agree, and the client may ask again.
- *A node that is `ready` without a plan that was listed on it later.* `ready` is true as of the node's last round, on any node. A late move only adds holders, the status counts the missing copy, and a holder's next round makes it.
- *A foreign disk from a cluster that was founded later* waits for an operator, as [the fault model](../../docs/guarantees.md#the-fault-model) says.

**A limit that remains.** If the foreign disk's cluster still runs, and still lists the node as a member at this very address, the node returns to it when no seed answers. A true member whose seeds are down looks the same. No disk is set aside.

**Suspicion, not shown.** A node that has a map never asks its seeds for a newer one. If every other node on that map has been replaced, it may not learn of their successors.

**What held,** by reading: a crash between any two steps of rewriting a log file, finishing a checkpoint or setting a disk aside; a failed sync of a run or a checkpoint; pins across flushes and merges; replies after a stream has failed.

**Changes to tests.**
- `PlannerTest` had become looser: with sites at drops, even a certificate for any centres was held only to the higher optimum at drops. Such a certificate is held to the optimum for any sites again.
- `MoveLimitTest` allowed a factor of 1.5 where its counted work gives 1.01 to 1.13. It now allows 1.2.
- `NewPlacesTest` stays. Eight events give 1.089 times the calm radius, under a ceiling of 1.11, and the factors that may rise by 0.01 do not rise at all. The defects that it guards against [cost far more](new-places.md).

## A seventh reading: fencing, failovers, reservations and removals together

**Read:** fencing, rebuilding and the restart gate, against the lab's model; the catalog's own membership; takeovers and pins with no leader; witnesses for lost nodes; the chain, its reservations and the bodies; plan requests,
standbys and their deadline; the admission and hedging of batches; the planner of moves; the identity poll; removals in the store, and the purge; and what the planner keeps from one attempt to the next.
Not read: Ratis's own sources, the tree's gathering, the status, the solvers and bounds, and the commands `retract`, `erase` and `purge`. Each test failed before its fix. All were shown in one process.

| Finding | Schedule | Fix | Test |
|---|---|---|---|
| **A plan's bound rested on drops that it did not cover** | A search proves a bound, and then a partition falls silent. The next attempt leaves that partition out, has no time to search, and takes the old certificate for one of its own cut. A removal between the attempts would do the same | The certificate is forgotten together with its cut | `FailingDropsTest` |
| **A rebuild's record hid damage, and batches were lost** | Long after a rebuild, two logs are damaged at its two entries. Each replica appends them again from the record, and lowers its own marker of what it has lost. Both then run without the later entries | A log that has lost later entries is left alone | `FencingTest` |
| **A catalog that had shrunk was never repaired** | Two members are dropped, and a third dies before they are replaced. The catalog runs on two, but its map shows no majority. Any restart of those two then stops the cluster | The catalog has a majority whenever it can commit a step | `PlacementPolicyTest` |
| A rebuilt partition was never repaired | A new member dies before the move is recorded. The leader waits for it, and the map sees one of three former members | A move that only remains to be recorded waits for nobody | `LeaderReconcilerTest` |
| A drain ended while the catalog still needed the node | Two members are dropped, so the draining one stays. The move is recorded all the same, and the node may be removed | It is recorded only once every working leaver has left. It is cancelled when a member that stays is marked away | `LeaderReconcilerTest`, `PlacementPolicyTest` |
| One failed replica kept the catalog from growing | Its node answers, so it is wanted again. Members are added in turn, and its turn never ends | It is not wanted while its replica has failed | `LeaderReconcilerTest` |

The model could find none of these. It has no damage that shows, no map and no planner.

**What held,** by reading: the code follows the model's rules for promises, starts, changes of members, rebuilds and pins. No way was found to lose a batch with one faulty disk, to lose a named plan, to publish twice, or to save a batch after a 429.

**Suspicions, not shown.**
- A planner counts a request's time from the arrival of its call. If it was paused with that call unread, it may publish after a waiting client has been refused. The plan is correct. An asynchronous request is closed in the catalog, and is safe.
- A survivor does not rebuild while either silent member's node answers for a replica that can never run, as on a full disk. It waits until that node is mended or stopped.
- A leader that dies while its group has four members, one of them dead, leaves no majority and no fence. The group waits for either of the two.
- A catalog that has shrunk to three and then loses two for good cannot go on, though three of its five disks remain.

**Changes to tests.**
- The independent check's comparison of `sites.csv` had stopped noticing a row with more cells than the header. It does again.
- `FailingDropsTest` lets a refusal come 0.3 s before `seconds` plus 10, and no longer after it. That follows the promise of one deadline, and its windows are as narrow as before.
- No other change to a test, a round or a checker asks for less.

## An eighth reading: the open suspicions, Ratis, pins, the tree and the status

**Read:** the seventh reading's fixes; a request's way to its planner; fencing, rebuilding and the gate again; pins with no leader; the tree's gathering, merging and cache; and how the status counts copies. Of Ratis 3.3.0:
votes, elections, the request that starts a takeover, the commit rule and changes of members. Not read: its log's files and the follower's side of an append, the counting of plans' copies, the solvers and bounds, and the commands for removals.

The four suspicions were all true. No lost batch and no wrong figure was found.

| Finding | Schedule | Outcome | Test |
|---|---|---|---|
| **A plan could follow its refusal** | A planner is paused with a call unread. It wakes after the client was refused, counts the request as new, and has five seconds until the lease ends | Fixed. Work begins only with a second call, which names the job and so was sent after it was created. That costs one round trip | `PlanRequestsTest` |
| A survivor never rebuilt | A peer's node answers for a replica that has failed, and so is never silent | Fixed. A peer counts only while it runs or recovers, as it does for a leader | `FencingTest` |
| Two of four members wait | A leader dies between adding a member and removing the dead one | A limit. Removing first would leave two members, which the model shows to be unsafe. The status now says whom an election needs | `FencingTest` |
| A shrunk catalog does not outlive two more losses | Two are dropped, two others are lost, and the dropped ones return | A limit, and a real cost of shrinking: five members would have committed nothing without the third disk, and gone on. The remedy for two lost disks works, and the status says whom it needs | `RepairIT` |

The first two tests failed before their fixes. The last runs on real processes. A request from a node of an earlier release is still trusted at its first call.

**What held,** by reading:
- *Ratis.* A takeover's request changes nothing unless its term and leader are current, and the election is an ordinary one. Its rule that lets one member elect itself needs a list of one. A commit counts only
  the replies that we pass on, and one that passed just before a promise is for entries before the one that the fence waits for. A change of members is refused while another is uncommitted.
- *Pins.* Any change from a list of three is in one of any two of its logs, and a former holder still ignores the fenced member after a rebuild.
- *The tree.* A response counts whole or not at all, and only for the very versions and digests that were asked for.
- *The status.* No way was found to `healthy` without every copy on a disk. It does not promise that they can reach each other: at rest, and with no fence, a follower whose replication port is cut off still counts.

**Suspicions, not shown.**
- A replica that starts and fails in turn, as one may on a full disk, still puts off a rebuild each time that it is seen running.
- If a failed peer answers, a rebuild's newcomers see a majority, and run as invited outsiders instead of only copying. The new test passes that way, but the lab's model has no failed replicas.

**Changes to tests.** One test in `PlanRequestsTest` silenced a node after its first call, and now does after its second, since no work begins before that. It asserts the same.

## A ninth reading: removals, purges, other formats and what a plan hands on

**Read:** removals in the store and the log, their routes and commands, restores, the purge, retention and the allowed area; each cache and draft of the planner that outlives a cut; the sample of distances and its check,
site ids, curves and `assign`; separators, UTF-16, GeoJSON, directories, counts and gzipped bodies. Not read: the searches themselves, the writing of backups, the trimming of logs, Parquet's text columns and the gazetteer.
Each test failed before its fix. All were shown in one process.

| Finding | Schedule or input | Fix | Test |
|---|---|---|---|
| **A purge could succeed, and leave a plan that shows erased drops** | A final cut is pinned, drops are erased, and the purge lists the plans at once. The plan is published up to 5 s after its cut, and is never examined | A node lists its plans only when that time is over | `PlanArchiveTest` |
| A node reported replicas that it had not started as purged | It has changed machines, and runs nothing until the catalog accepts that | A replica that the map assigns must be running | `PartitionHostTest` |
| A plan for an area had almost no sample of distances | The sample was sized for all the drops: 6 of the 50 in the area. A city in the national data would get a handful, or none | It is sized for the area, which each cut now counts only once | `ScopeTest` |
| **`depot verify` accepted false figures in a one-round plan** | `distances`, or a site's `drops`, `radius` or `nearestDrop`, beside `"exact": false`, were ignored | Such a plan is rejected | `HandOffTest` |
| `depot verify` passed over `smallerPlans` in silence | A document from the archive, with several values of k | It says that they were not checked | `HandOffTest` |
| A count of `12.000` between semicolons was read as 12 | A German export | It is a bad row | `InputFormatsTest` |
| `depot assign` wrote two columns of one name | Its input has `site` and `input_site` | The names are made distinct | `HandOffTest` |

**What held.** No way was found to lose an acknowledged drop, to take back a wrong one, to make replicas differ, or to keep a row or disc across a removal, beyond the interrupted search of the seventh reading.
The store's random test passed for 120 seeds while two more threads merged and applied removals, so that checkpoints and restarts fell within merges. Plans were made, verified and assigned for drops within
10⁻¹² degrees of each other, at the poles, across the date line, near 10¹⁵, on a lattice full of ties, and for fewer places than k.

**Suspicions and limits, not shown.**
- A caller that ends a restore early over HTTP, by claiming that it is finished, can leave a batch's receipt without that of its retraction or erasure. Retracting that batch would then subtract drops that
  are not there, and the merge would fail on every replica. `depot restore` and `depot loads` never do this.
- A node that has changed machines is not asked about a replica on its disk that the map has since moved away.
- A purge withdraws a plan whose only drop at a site is that site under other coordinates, as at a pole, once any partition has had a removal.

**Seen, and left.** `town`, `townDistance` and `distances.sampled` in `plan.json` are not verified. Between semicolons, a Euclidean `512.345` is read with a decimal point, even beside decimal commas. A directory's plain subdirectories and GeoJSON files are passed over
without a word if it has tables of its own, as documented.

**Changes to tests.**
- `InputFormatsTest` still expects `verify` to fail without the partition column, once `columns.json` is gone. `QuestionsOverFilesTest` still pins `fixed`, and now the id and town. `BatchIngestionIT` has one more partition, and still asks for the first that is absent.
- `LayersTest` lets the verifier use `Distances`, of which it takes only the figures and the list of percentiles.
- The independent check compares more of `sites.csv` than before. In a one-round plan it allows just an id and a town, and now also forbids `demand` and `distances`.
- The simulation rightly lets a member that has acknowledged nothing delete its replica. But it also excused entries that were uncommitted when the member was added, which that member may have helped to commit. It no longer does, and 1,000 faults gave no violation.
