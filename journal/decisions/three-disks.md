# An acknowledgment rests on three disks

> Designed and modelled, not built: every replica that is not fenced acknowledges, so a start needs one peer and one survivor can go on

**Problem.** A batch is acknowledged by two of three replicas, and any restarted disk may be old. So a start must hear from all three, unless a [fence](fencing.md) was set beforehand.
After a power cut with one of seven machines gone, there was no plan until `admin lost --accept-risk`. The same followed a lost zone and then a restart in the catalog.
A machine and then a zone refused plans for a minute. KL20 and KL21 are the same limit.

## Options

- **Witness.** A fourth machine keeps the position of what two replicas have synced. Commits, elections and starts need three of the four.
- **In sync (chosen).** Commits and elections need every replica that the catalog has not fenced, as with Kafka's in-sync replicas. Members change through the catalog, as in Vertical Paxos.

The catalog needs neither: a majority of four or five is already three disks, so its start may miss one member, once forgotten replies are not counted (rules 3 and 10).

### What each outlives with no operator

`QuorumModelTest` tries every choice of victims, and a sound, old or empty disk for the one that restarts. A cluster needs both its partitions' column and its catalog's.

| | Witness | In sync | Catalog of five | Of four | Of three |
|---|---|---|---|---|---|
| A power cut, and one member never returns | Yes | Yes | Yes | Yes | No |
| A restart beside a dead member (KL21), or during its repair (KL20) | Yes | Yes | Yes | Yes | No |
| Two deaths in turn, as a machine and then a zone | No | Yes, with two spares | Yes | No | No |
| Two deaths at once | No | Yes, with two spares | Yes | No | No |
| Two deaths at once, and later a restart | No | Yes, with two spares | Yes | No | No |
| One member is down first; then a power cut, and another never returns | Yes | **No** | Yes | Yes | No |

The witness is modelled without fences, which would mend its third row. It would always need them: of three zones, one holds two of its four parties.

### What a write costs

One real Ratis group in three processes, 1 KiB commands, and [a throwaway patch](measurements/three-disks.diff) that holds back `LogSender.countable`. Distance is a sleep in the sender.
The witness is a socket and a synced file in a fourth process. The rules took turns of 2 s, three times, on four cores of a machine with a load average of about 100.
These are the median run and the range; [the runs](measurements/three-disks.csv) also have the 99th percentiles. The first round in one zone was cold and shared its cores, so that row shows little.

| Round trips to the followers | Today | Witness, in the leader's zone | In sync |
|---|---|---|---|
| One zone: ms for a write | 1.3 (1.2 to 7.6) | 2.4 (1.3 to 7.3) | 2.1 (1.4 to 9.6) |
| One zone, 32 writers: writes a second | 5,500 (2,060 to 8,172) | 5,472 (1,899 to 6,995) | 4,183 (1,482 to 5,209) |
| One zone, a follower 20 ms slow: ms | 0.9 (0.9 to 6.5) | 1.4 (1.3 to 4.7) | 24 (23 to 28) |
| 40 and 50 ms: ms | 44 (42 to 47) | 46 (43 to 48) | 53 (53 to 57) |
| 40 and 60 ms: ms | 44 (42 to 48) | 46 (43 to 47); 66 if the witness is 40 ms away | 65 (63 to 68) |
| 40 and 60 ms, 32 writers: ms | 57 (48 to 70) | 58 (55 to 82) | **125** (87 to 127) |
| 40 and 200 ms: ms | 44 (43 to 44) | 44 (44 to 46) | 206 (205 to 206) |
| Counted: on a write's path | The nearer round trip, one sync | That and the witness's, two syncs in turn; at most as in sync | The farther round trip, one sync |
| Reckoned: a follower freezes | Nothing | Nothing | One stall: the fence's timeout and a commit of the catalog, about 0.3 + 0.1 s |
| Reckoned: a leader dies | A [takeover](quick-failover.md) | The same | That and a commit of the catalog, and first its election if the same node led it |

With 32 writers a write waits for two round trips, since `LogSender` has one append in flight. Sending the next before the reply should bring that to one; it was not tried.

**The witness writes faster, and we chose the other.** It mends only the first two rows, and adds a kind of member to place, move and repair, beside all of today's fencing.
In sync mends every row but the last, and replaces more than it adds.

**Its price.**

- The slowest replica sets the pace, until it is late enough to be fenced.
- While the catalog is down, no partition's replica starts, and a partition that loses a member or its leader takes no write.
- The last row. If C is fenced, power fails, and A never returns, B alone may have the newest batches, and its disk may be old. It waits and says so.
  A power cut that spreads over more than the fence's timeout, while the catalog still runs, is such a case.
- **Three machines outlive one death, but still no restart beside it.** No design can do both. Two machines go on and acknowledge; power fails; one of them never returns, and the other's disk is old.
  The two that are left see just what they would if nothing had been acknowledged.

## The rules

The catalog's record of a partition has an *epoch*, which every change raises; three *members*; at most one *fenced* member; and the latest *seal*. The other members are *in sync*.
A replica is *current* if its log does not precede the seal's last entry. The names in capitals are the `Weakening`s that break each rule.

> **Invariant.** Every replica that is in sync, is current and has passed its start holds every committed entry.

1. **Quorum.** An election and a commit need every member, but for one that the candidate or leader has a *permit* to omit. It never omits itself. (`COMMITS_ON_A_MAJORITY`, `ELECTS_ON_A_MAJORITY`)
2. **Fencing.** A candidate or leader asks the catalog to fence a member. The catalog refuses if another is fenced, or if the asker is not current. Otherwise it raises the epoch, even if the fence stood, and its reply is the permit.
   That serves one run and one term, and only if its epoch is above that of every permit that they have had. Nobody promises or ignores anything.
   (`SECOND_FENCE_REPLACES_THE_FIRST`, `FORMER_MEMBERS_MAY_FENCE`, `PERMIT_OUTLIVES_ITS_TERM`, `LATE_PERMIT_IS_USED`)
3. **Forgotten replies.** Every vote, acknowledgment and permit carries the latest start that its sender knows of each member. At the moment that a quorum is counted, a reply from an earlier start is no part of it.
   (`REPLIES_CARRY_NO_STARTS`, `PERMIT_CARRIES_NO_STARTS`)
4. **Numbering starts.** A peer, or the catalog, syncs a start before it answers it, and the start takes over all the starts that they know. If one under its own name is later, it takes a higher number and begins again.
   (`STARTS_ARE_NOT_SYNCED`, `START_INHERITS_NO_STARTS`, `START_NUMBER_COMES_FROM_ITS_DISK`)
5. **Starting.** Every start asks the catalog, which raises the epoch. If it is a member, it then needs the answer of one other member that is in sync and holds a log, running or not.
   It takes the most advanced log and the highest term that it has heard, gives no vote in that term, and runs only once it is current. A replica that has run in this process, on these files, needs no peer.
   (`START_TRUSTS_ITS_DISK`, `START_TRUSTS_THE_FENCED_PEER`, `START_RAISES_NO_EPOCH`, `START_IGNORES_THE_FLOOR`)
6. **Lifting.** A leader with a permit gives it up, appends an entry, commits it, and then lifts the fence if the epoch is still the permit's. It should begin only once the member has caught up.
   (`LIFT_KEEPS_THE_PERMIT`, `LIFT_COMMITS_NO_ENTRY`, `LIFT_IGNORES_THE_EPOCH`)
7. **Sealing** is the only change of members: a move, a repair and a rebuild alike. A running replica reads the record, and must be in sync and current. It then sees that each newcomer has copied its *base*, a prefix that a quorum has committed. Entries that are only sealed go into the next tail again.
   It stops, and stores its *tail*, the entries after the base, on other machines. If the epoch is unchanged, the catalog records the base, the tail, the three members and the replica's term plus one.
   Any replica that has the base appends the tail, and then the list and an empty command in that term. A fence ends if its member leaves, or was seen to have the base. The replica resumes only by rule 5.
   (`SEAL_BY_THE_FENCED_REPLICA`, `SEAL_BY_A_RESTARTED_REPLICA`, `SEAL_WITHOUT_STOPPING`, `SEAL_KEEPS_THE_TERM`, `SEAL_DROPS_THE_TAIL`, `TAIL_STAYS_ON_THE_SURVIVOR`, `SEALED_TAIL_COUNTS_AS_BASE`, `NEWCOMERS_COPY_AFTER_THE_SEAL`)
8. **A plan from one survivor.** After the pin began, and within one run, a replica reads the record and then its log. If it is in sync and current, and all its log is committed or sealed, that log is the pin.
   Otherwise it first seals with the same members, which copies only the tail. Nothing need be confirmed at publication. (`PLAN_COVERS_AN_UNSEALED_TAIL`)
9. **The switch.** Once every node has the format level for it, a leader of a committed list commits a *switch* entry. A log that holds it follows these rules, committed or not.
   A partition switches on a list of three, with no fence or promise of the old kind, and makes no change of members through Ratis afterwards. Once the entry is committed, the catalog *adopts* the members.
   Until then a start hears every voter, as today. (`ADOPTS_AN_UNCOMMITTED_SWITCH`)
10. **The catalog** keeps Ratis's changes of members, and follows rules 3 and 4. Its quorum is a majority of *each* list since the later of its last command and its last committed entry.
    A start may miss one voter if the most advanced log has switched, and each list since its last command has four or more. (`QUORUM_DROPS_THE_OLD_LIST`, `CATALOG_START_MISSES_TWO`, `CATALOG_OF_THREE_MISSES_ONE`)

**Why a start may miss a member.** Suppose that its disk is the faulty one, so that the others are sound. Each quorum that held its forgotten reply has another party that the start has heard: a peer, or the catalog by a permit.
If that party replied first, the start learns the entry, the term or the fence from it. If it replied later, the reply names the new start, and the forgotten one is not counted.
This is the crash vector of Michael and others, and it is what [the earlier fix for four members](../bugs/restart-among-four.md) lacked.

## What failed

- **A survivor's log, confirmed by the catalog at publication.** It has every acknowledged batch, but a follower cannot tell those from entries that no other disk has. The plan must cover both, and one old disk then takes away what a plan covered.
  Recording the log's position does not help: the group then waits for ever. Hence the stored tail.
- **Three of four, with rule 3 alone.** A leader that is elected during a change drops the old list at once. It committed on A, B and the newcomer E; B was emptied, heard C and D, and ran without the entry. Hence each list in rule 10.
  That also made needless a second entry, by which the catalog would have announced that it shrinks to three.
- **Elections by a majority.** They would save the catalog's commit in a takeover. But two members can then elect a leader beside a seal, and a forgotten vote gives a term two leaders.
- **A witness that starts** takes a position that perhaps one replica holds. When that one was emptied, the group waited for ever. So the witness counts only beside a silent replica.
- **Reasoned, not modelled:** going down to two replicas by an entry in their own log, which an old disk forgets; and the catalog as a witness of every batch while a member is fenced, which would mend the last row
  for a commit of the catalog with every write.

## What becomes needless

| Today | Then |
|---|---|
| Promises, their marker files, the filters on requests and replies, and the entry after them (fencing, rules 1 and 2) | A permit, in the leader's memory |
| The starts that may omit the catalog, and those that may not (rule 3) | All ask |
| A rebuild that needs a fence (rule 4); partitions of four, and the lift before each change (rules 2 and 6) | A seal |
| A partition's search for former and unlisted members: `RestartGate.awaitedAfterLeaving`, `awaitedIfEmpty`, `awaitedIfOutside`, `awaitedInPlaceOfLost`, `awaitedAmong` | The record names the members. The catalog's own group keeps these |
| The pin by two replicas | Rule 8. **It must go with the switch:** after a seal, the two former members agree with each other, and are stale |

A partition that has not switched still needs today's rules, so they can be deleted only once no upgrade from such a cluster is supported.

## Build order

1. **The catalog** (rules 3, 4, 9 and 10), which alone mends a zone and then a restart. `AppendedStarts` goes with every reply. `RatisReplication.peerStates` already awaits `StartTable.saved`, but must not answer if that disk has failed or hangs.
   Ratis never lowers a follower's match, so `LogSender.countable` releases an index only when a whole quorum stands, and `RatisTransport.requestVote` holds back a granted vote likewise. Then `RestartGate.awaited`.
2. **The record and the quorum** (rules 1, 2, 5, 6 and 9): `FenceRecord`, `FenceCommand`, `FenceKeeper`, `ReplicaRecovery` and `Takeover`. `TwoMachineRule` stays.
   Fence after 0.3 s without an acknowledgment, not only after silence, and keep a slow member fenced for some seconds. A candidate waits as long for the third vote.
3. **Seals** (rules 7 and 8), which must be released with step 2: `RebuildEntries`, `LeaderReconciler`, `ConfigurationChange` and `LogReport`. Store a tail as a plan's body is stored, with its digest in the record;
   a purge must wait for it, and it goes once all three members have committed beyond it. A node deletes a replica only after a start's record has left it out.
4. **Policy.** The catalog replaces a dropped member at once: with one of five gone, a zone that holds two more stops it. Give four machines in one zone a catalog of four. Let `LogSender` have several appends in flight.

## The model

`lab/run restart-model IN_SYNC` found no violation in 1,000,000 random schedules. With `--nearby`, which begins each like one of the recorded counterexamples, it found none in 1,500,000. `WITNESS` held in 200,000.
Each schedule has up to 1,500 steps, and ends with a recovery and a power cut in which one member is gone and another's disk is faulty.

Each of 31 weakened variants fails on a recorded schedule that the real rules survive: 28 lose or omit a committed entry, and three leave the group waiting for ever.
The search found 26 within 40,000 schedules each. **Five it missed,** and we wrote those out: the three of rule 4 and the last two of rule 2. So it could also miss a deep fault of the real rules.

It omits time, checkpoints, deleted replicas, damage that shows, founding, declared losses, two processes under one name, and a sixth node. Before the switch it has today's gate and changes of members, but no promises.
A tail is as safe as the record. The catalog is a register to the partitions, and a group in schedules of its own. No independent check has read these rules.
