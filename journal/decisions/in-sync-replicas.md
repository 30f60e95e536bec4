# In-sync replicas

> Designed and modelled, and then given up for the catalog as a witness

[That design](three-disks.md) keeps rules 3, 4 and 10 of this one. Commit 4f7f67f5 has this one's model.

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
| A fenced member returns, and another dies before the fence is lifted | Yes | Yes, by a seal | Yes | Yes | Yes |
| A power cut that spreads over seconds, and one member never returns | Yes | Yes, by rule 11 | Yes | Yes | No |
| One member is down for over 30 s and not yet replaced; then a power cut, and another never returns | Yes | **No** | Yes | Yes | No |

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

**The witness writes faster, and we chose the other.** It mends no row with two deaths, and adds a kind of member to place, move and repair, beside all of today's fencing.
In sync mends every row but the last, and replaces more than it adds.

**Its price.**

- The slowest replica sets the pace, until it is late enough to be fenced.
- While the catalog is down, no partition's replica starts, and a partition that loses a member or its leader takes no write. Nor does one whose permit is tracked (rule 11).
  **Today ingestion goes on** in all these cases, and [the manual](../../docs/operate/failures.md) promises it. A start that hears both others cannot omit the catalog either: after a rebuild, an old disk and the two former members would revive the old list.
- Every move or repair stops a partition's writes for a seal and an election. Today it stops none.
- The last row. If C is fenced, power fails, and A never returns, B alone may have the newest batches, and its disk may be old. It waits and says so.
- **Three machines outlive one death, but still no restart beside it.** No design can do both. Two machines go on and acknowledge; power fails; one of them never returns, and the other's disk is old.
  The two that are left see just what they would if nothing had been acknowledged.

## The rules

The catalog's record of a partition has an *epoch*, which every change raises; three *members*; at most one *fenced* member; and the latest *seal*. The other members are *in sync*.
A replica is *current* if its log does not precede the seal's last entry. The names in capitals are the `Weakening`s that break each rule.

> **Invariant.** Every replica that is in sync, is current and has passed its start holds every committed entry.

1. **Quorum.** An election and a commit need every member, but for one that the candidate or leader has a *permit* to omit. It never omits itself. (`COMMITS_ON_A_MAJORITY`, `ELECTS_ON_A_MAJORITY`)
2. **Fencing.** A candidate or leader asks the catalog to fence a member. The catalog refuses if another is fenced, or if the asker is not current. Otherwise it raises the epoch, even if the fence stood, and its reply is the permit.
   That serves one run and one term, and only if its epoch is above that of every permit that they have had. Nobody promises or ignores anything.
   It asks only while the third member answers it. Otherwise a leader that is cut off from both fences one, and the two cannot elect.
   (`SECOND_FENCE_REPLACES_THE_FIRST`, `FORMER_MEMBERS_MAY_FENCE`, `PERMIT_OUTLIVES_ITS_TERM`, `LATE_PERMIT_IS_USED`)
3. **Forgotten replies.** Every vote, acknowledgment and permit carries the latest start that its sender knows of each member. At the moment that a quorum is counted, a reply from an earlier start is no part of it.
   (`REPLIES_CARRY_NO_STARTS`, `PERMIT_CARRIES_NO_STARTS`)
4. **Numbering starts.** A peer, or the catalog, syncs a start before it answers it, and the start takes over all the starts that they know. If one under its own name is later, it takes a higher number and begins again.
   **A start is a replica's, not a process's:** one that has lost or deleted files takes a new number, though its process goes on. The catalog keeps a partition's starts in its replicated state.
   (`REPAIR_KEEPS_ITS_START`, `STARTS_ARE_NOT_SYNCED`, `START_INHERITS_NO_STARTS`, `START_NUMBER_COMES_FROM_ITS_DISK`)
5. **Starting.** Every start asks the catalog, which raises the epoch. If it is a member, it then needs the answer of one other member that is in sync and holds a log, running or not.
   It takes the most advanced log and the highest term that it has heard, gives no vote in that term, and runs only once it is current. A replica that has run in this process, on these files, needs no peer.
   A replica that is found empty or damaged syncs a mark before it copies anything. Its answer does not count until it has passed a start, or a record has left it out.
   An answer names the latest seal that its sender's starts have read, which it keeps on its disk. If that is later than its own, the start asks the catalog again. Otherwise it only reads the record while it waits, so as not to void the seal that it waits for.
   (`PARTIAL_COPY_ANSWERS`, `START_KEEPS_AN_OLD_RECORD`, `START_TRUSTS_ITS_DISK`, `START_TRUSTS_THE_FENCED_PEER`, `START_RAISES_NO_EPOCH`, `START_IGNORES_THE_FLOOR`)
6. **Lifting.** A leader with a permit gives it up, appends an entry, commits it, and then lifts the fence if the epoch is still the permit's. It should begin only once the member has caught up.
   (`LIFT_KEEPS_THE_PERMIT`, `LIFT_COMMITS_NO_ENTRY`, `LIFT_IGNORES_THE_EPOCH`)
7. **Sealing** is the only change of members: a move, a repair and a rebuild alike. A running replica reads the record, and must be in sync and current. It then sees that each newcomer has copied its *base*, a prefix that a quorum has committed. Entries that are only sealed go into the next tail again.
   The base is the record's own until the replica has applied beyond the latest seal: a plan applies sealed entries, and a checkpoint may hold them. The next tail then begins with the stored one. The long copying comes before the record is read.
   It stops, and stores its *tail*, the entries after the base, on its own machine and two others, in other zones if any answer. If the epoch is unchanged, the catalog records the base, the tail, the three members and the replica's term plus one.
   Any replica that has the base appends the tail, and then the list and an empty command in that term. A fence ends if its member leaves, or was seen to have the base. The replica resumes only by rule 5.
   So a seal with the same members ends a fence when no leader is left to lift it. A node deletes a replica only if it is left out by a start that began after it last showed that copy to a sealer.
   (`BASE_IS_WHAT_IS_APPLIED`, `NEWCOMER_DELETES_THE_BASE`, `SEAL_BY_THE_FENCED_REPLICA`, `SEAL_BY_A_RESTARTED_REPLICA`, `SEAL_WITHOUT_STOPPING`, `SEAL_KEEPS_THE_TERM`, `SEAL_DROPS_THE_TAIL`, `TAIL_STAYS_ON_THE_SURVIVOR`, `SEALED_TAIL_COUNTS_AS_BASE`, `NEWCOMERS_COPY_AFTER_THE_SEAL`)
8. **A plan from one survivor.** After the pin began, and within one run, a replica reads the record, through the catalog's log, and then its own log. If it is in sync and current, and all its log is committed or sealed, that log is the pin.
   Otherwise it first seals with the same members, which copies only the tail. Nothing need be confirmed at publication. (`PLAN_COVERS_AN_UNSEALED_TAIL`)
9. **The switch.** Once every node has the format level for it, a leader of a committed list commits a *switch* entry. A log that holds it follows these rules, committed or not.
   A partition switches on a list of three, with no fence or promise of the old kind, and makes no change of members through Ratis afterwards. Once the entry is committed, the catalog *adopts* the members.
   Until then a start hears every voter, as today, but **it always asks the catalog:** an old disk's log and map may both predate the switch. (`ADOPTS_AN_UNCOMMITTED_SWITCH`)
   The two kinds of fence are separate fields. Today's start would trust a new fence that no promise backs, and today's lift commits no entry. Adoption ends every promise, drops the fence of a non-member, and refuses today's commands from then on.
10. **The catalog** keeps Ratis's changes of members, and follows rules 3 and 4. Its quorum is a majority of *each* list since the later of its last command and its last committed entry.
    A start may miss one voter if the most advanced log has switched, and each list since its last command has four or more. (`QUORUM_DROPS_THE_OLD_LIST`, `CATALOG_START_MISSES_TWO`, `CATALOG_OF_THREE_MISSES_ONE`)
11. **Tracked permits.** For the first 30 s of a fence, a commit that omits the fenced member takes effect only once the catalog has recorded its last entry's position, the *high-water mark*, at the permit's epoch. The leader syncs its own log first.
    After that the leader asks for an *untracked* permit. The record keeps the highest term of any permit, and whether any was untracked, until a lift or a seal.
    While none was, a start may hear the fenced member in place of one in sync, if its most advanced log reaches the mark. It takes that term too. Safety does not depend on the 30 s.
    (`START_IGNORES_THE_HIGH_WATER`, `START_IGNORES_AN_UNTRACKED_PERMIT`, `START_IGNORES_THE_PERMITS_TERM`, `HIGH_WATER_IGNORES_THE_EPOCH`)
12. **Founding and declared losses** (reasoned, not modelled). By rule 5 three empty replicas would wait for ever. So the founders write the first entry as newcomers do, and the catalog records a first seal once all three show it. No Raft runs before.
    A declared loss raises the epoch. It stands in for the peer of rule 5 only once every other member has answered, the fenced one too; the start takes the highest term of any permit. The replica then seals before it votes or pins.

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
- **Reasoned, not modelled:** going down to two replicas by an entry in their own log, which an old disk forgets.

## What an independent reading found

It found no fault in the quorums, permits, lifts or the catalog's rule. The rules above have these repairs.

| Schedule | Harm | Shown | Rule |
|---|---|---|---|
| Power fails over a few seconds. The first member to go is fenced, and one of the other two never returns | Waits for an operator | Model | 11 |
| B acknowledges, loses a file, and starts again in its process. `StartTable` numbers processes, so the forgotten reply still counts | A plan or a seal omits an acknowledged batch | Model | 4 |
| Two disks are emptied. One has copied a part, and the other takes that for an answer. The fault model covers this, since both show | A loss | Model | 5 |
| A start holds a record from before a seal, and hears a former member that has deleted its log and copied a part again | Runs before it has caught up, though it is not current | Model | 5 |
| Newcomers show their copies, and delete them on a record that left them out. The seal lands, and the survivor's disk is emptied | No member has the data | Model | 7 |
| A plan applies a sealed tail, and the next seal takes the applied index for its base. The survivor's disk is emptied | Waits for ever | Model | 7 |
| A tail is on two machines, as a plan's body is. Power fails; one never returns, and the other's disk is old | Waits for ever | Reasoned | 7 |
| An old disk from before the switch hears all its voters, and omits the catalog; or today's code reads or lifts a new fence | A loss | Reasoned | 9 |

**A power cut is not simultaneous.** We drew each machine's death uniformly over a spread, with a fence after 0.4 s if three of the catalog's five still ran, and placed replicas at random.
This is the share of cuts that left some partition waiting without rule 11, though it had lost only one replica, and the mean number of such partitions. It is arithmetic on 600 to 3,000 draws, and no measurement.

| Machines, partitions, machines gone | Spread of 0.3 s | 1 s | 5 s | 30 s |
|---|---|---|---|---|
| 7, 12, 1 | 0 | 21%, 0.4 | 71%, 2.2 | 81%, 2.8 |
| 100, 100, 2 | 0 | 24%, 0.4 | 83%, 2.3 | 90%, 3.0 |
| 1,000, 1,000, 20 | 0 | 64%, 3.7 | 99%, 23 | 100%, 31 |

So the design missed its first aim. A longer timeout would stop writes for as long at every death. Tracking for a fence's whole life would mend the last row too, but tie a degraded partition's writes to the catalog for as long as a zone is away.
Rule 11 costs each write of a fenced partition a commit of the catalog, for 30 s. When a zone is lost that is every partition, so a node must send all its marks in one command. **That cost is not measured.**

**3,000 replicas that start at once** are 3,000 commits of the catalog: under two seconds at the slowest rate above in one zone, and about twelve across zones if only 32 are in flight. Send a node's starts in one command.
Machines boot over many seconds, so most partitions will also fence their last member, renew that permit after its start, and lift it: three commits more.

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

1. **The catalog** (rules 3, 4, 9 and 10), which alone mends a zone and then a restart. `AppendedStarts` goes with every reply, and gains a count of the replica's own starts. `RatisReplication.peerStates` already awaits `StartTable.saved`, but must not answer if that disk has failed or hangs.
   Ratis never lowers a follower's match, so `LogSender.countable` releases an index only when a whole quorum stands, and `RatisTransport.requestVote` holds back a granted vote likewise. Then `RestartGate.awaited`.
2. **The record and the quorum** (rules 1, 2, 5, 6, 9, 11 and 12): `FenceRecord`, `FenceCommand`, `FenceKeeper`, `ReplicaRecovery` and `Takeover`. `TwoMachineRule` stays.
   Fence after 0.3 s without an acknowledgment, not only after silence, and keep a slow member fenced for some seconds. A candidate waits as long for the third vote.
3. **Seals** (rules 7 and 8), which must be released with step 2: `RebuildEntries`, `LeaderReconciler`, `ConfigurationChange` and `LogReport`. Store a tail as a plan's body is stored, but in three copies, with its digest in the record; a drain must move it,
   a purge must wait for it, and it goes once all three members have committed beyond it.
4. **Policy.** The catalog replaces a dropped member at once: with one of five gone, a zone that holds two more stops it. Give four machines in one zone a catalog of four. Let `LogSender` have several appends in flight.
   A node that stops in order has itself fenced first, and a cluster with a fence is not `healthy`.

## The model

`lab/run restart-model IN_SYNC` found no violation in 300,000 random schedules. With `--nearby`, which begins each like one of the recorded counterexamples, it found none in 200,000, nor in 500,000 such with tracked permits. `WITNESS` held in 30,000.
Those searches were weak: they found `LIFT_COMMITS_NO_ENTRY` in 11 of 12,000 schedules, since constant interruptions let little commit. Most schedules are now calmer, and it is found in 86.
That search found no violation in 200,000 more, and 100,000 nearby with tracked permits. It still finds `REPLIES_CARRY_NO_STARTS` only once in 12,000, and `QUORUM_DROPS_THE_OLD_LIST` not at all.
The first form of the rules had held in 2,500,000, in a model that lacked the faults of the table above.
Each schedule has up to 1,500 steps. A sound partition with no untracked permit then loses power just as it is, and one member stays away. Each ends with a recovery, and a power cut in which one member is gone and another's disk is faulty.

Each of 40 weakened variants fails on a recorded schedule that the real rules survive: 33 lose or omit a committed entry or run before they have caught up, two give a term two leaders, and five leave the group waiting for ever.
The search found most within 60,000 schedules each. **Seven it missed,** and we wrote those out: three of rule 4, the last two of rule 2, `NEWCOMER_DELETES_THE_BASE` and `START_IGNORES_THE_PERMITS_TERM`.
It met `START_KEEPS_AN_OLD_RECORD` only near another counterexample. So it could also miss a deep fault of the real rules.

It omits time, trimmed logs, damage that leaves a part of a log, founding, declared losses, two processes under one name, and a sixth node. With two emptied disks it checks safety, and not progress.
Before the switch it has today's gate and changes of members, but no promises. A tail is as safe as the record, and a sealer never replaces itself. The catalog is a register to the partitions, and a group in schedules of its own.
**Rules 11 and 12 and the other repairs have had no reader but their author.**
