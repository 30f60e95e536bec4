# The fault suite

> Its mechanisms, its runs, the bugs that it found and its own mistakes

**Problem.** The promises are about failures, and a test that stops a node gracefully loses no unsynced write and delays no reply. The worst bug
below passed such a test ([restart-gate.md](restart-gate.md)). [lab/fault-suite.md](../../lab/fault-suite.md) says what the suite does. This is why, and what it found.

## Mechanisms

The suite must run in `./check`, for an ordinary user on a fresh machine. That decided most choices; the rejected options were
reasoned about, not built.

| Need | Chosen | Not chosen |
|---|---|---|
| Loss of unsynced writes | A preloaded library that notes how to undo each write, until its sync | FUSE and device-mapper need privileges. Copying a file at each sync costs its whole size, for every append. Patching the JDK's file classes ties the suite to their internals |
| Cuts, delay, loss | The same library sends `connect` through a relay for each pair and port | Namespaces and nftables are refused to users on some distributions, and our kernel has no netem. They cannot make an old reply arrive late, which exposing stale reads needed |
| Faults in mid-work | The library freezes the process at the nth write to a matching path | Timing, or watching logs: a merge of test size is over in milliseconds |
| Planted bugs | Edited copies of classes, before the jar on the class path | A Java agent does the same at every restart, and reports a stale edit only in a node's log |

The price: the relays never lose a real packet, and the disk is a model. The run on nine machines covers both.

## Bugs found

**1. Replicas diverged, and acknowledged batches were lost** (seed 1103; once in the first 2,049 faults). A new leader replaced
the uncommitted entries 1716-1728 of the old one. Ratis truncates that log file and renames it to `log_1706-1715`, but never
syncs it again. A power loss twelve seconds later brought the old entries back. Our reader trusted the content over the name,
deleted the true `log_1716-1728` as a leftover, and joined `log_1729-…` on. The log looked whole and ended in the right term, so
the restart gate accepted it; that node then led, and gave used versions to other batches. It took both leaders
having appended exactly 13 entries, which is less rare than it sounds, as both were sent the same retries. On ext4 a later
sync would also have saved the truncation; POSIX doesn't promise that, so the model stayed. *Fix:* a closed file's name bounds
its entries (`LogFile.read`). `replaced-tail` now reproduces the first half of this on purpose.
*Wrong guess:* the same seconds held a move, a rollback and a wipe of another replica, and we suspected the gate. Printing the
three logs side by side settled it.

**2. A member could never be added again** (seed 2408; once in about 4,000 faults). The leader was killed while removing a
member. Its successor finished the removal but, through a bug in Ratis, kept that member's appender; adding the member again
then failed an assertion, for as long as that leader led. *Fix:* a log sender whose follower is no longer a member removes itself
(`LogSender.followerWasRemoved`).

**3. A restarted node found its port taken** (seeds 1003, 1404). `depot up` chose ports up to 32,000, assuming that outgoing
connections begin at 32,768. On those machines they began at 16,384. *Fix:* ports below 16,000.

**4. The client waited on a frozen node**: for up to 10 s when following a plan, and it returned to that node after 3 s.
*Fix:* 3 s, and a silent node is left alone for 10 s. See the figures below.

**5. A stopped replica still counted as hosted** (seed 5406; once in about 9,000 faults). A node's disk filled just as it was leaving
a group. The replica stopped, its tombstone could not be written, and the exception skipped the bookkeeping. When the map
gave the group back, the node thought that it was running it, and the move never ended. *Fix:* forget the replica either way
(`LocalReplicas.discard`).

Bugs 1, 2 and 5 each have a unit test; those of 1 and 2 were seen to fail before the fix.

## Mistakes in the suite

- *Too weak:* it missed a planted stale read in three rounds of `paused-ex-leader`, because Ratis steps down the moment
  it wakes. `partitioned-ex-leader` now delivers the followers' last replies late, one after the other, and finds it.
- *Too weak:* it missed a dropped summary, because the planner's own count check turned those plans into 500s, which counted as
  refusals. A 500 is now a violation, and that planted bug also disables the planner's check, so that ours must find it.
- *Too weak:* a sync also saved what was written while it ran, and `blackout` let some unsynced writes survive by chance. So the
  short run once missed the planted early acknowledgment, and after the first repair one run in three on two cores still did. Now a
  sync covers only what came before it, and `blackout` cuts the power right after an acknowledgment and discards every unsynced write: six of six
  single rounds on two cores found it.
- *Wrong:* it demanded that catalog followers come within 4 entries of the leader's log. Under traffic both lack the 7 that are
  in flight. They must now come within 4 of each other, while plans are published. A stuck follower still fails this.
- One early trial broke the 60 s rule on 16 cores with a load average of 165: leaders kept timing out. Nothing was changed
  for it. The runs below had machines of their own.

## The suite finds planted bugs

`lab/run sabotage`, four rounds each, on 8 cores. Only violations of the expected promise count. The guards are those of [the restart gate](restart-gate.md).

| Planted | Schedule | Violations |
|---|---|---|
| Guard 1: a restart waits for no peer | `old-copy` | 253 of `SAVED_ONCE` |
| Guard 2: a leader reads its own state | `partitioned-ex-leader` | 106 of `INCLUDED` or `NEVER_BACK` |
| Guard 3: a repeated append is answered before its sync | `resent-appends` | 667 of `SAVED_ONCE` |
| Guard 4: no help for a follower that went back | `stuck-follower` | 1 of `RECOVERS`, which ends the trial |
| Acknowledgment before the sync | `blackout` | 6 of `SAVED_ONCE` |
| One merge in 20 drops a summary | `storm` | 63 of `EXACT` |
| One merge in 20 doubles a summary | `storm` | 7 of `EXACT` |

A second run, at 0b284df with the stricter sync, found the first six again and was stopped during the last, which was then found alone.

Guards 3 and 4 each have a second, redundant mechanism, which the planted bug removes too: appends are also serialised, and a starting replica also
copies what it lacks. Either mechanism alone should hide the lack of the other; that was not tried.

## Runs

Two clusters on each of five or six 8-core machines, at 30 batches, 1 plan and 6 reads a second each. Trials that were still
running when a series was stopped are not counted.

| Commit | Trials | Faults | Plans checked | Failed trials |
|---|---|---|---|---|
| 5981129 | 24 | 2,049 | 3,941 | 3: bugs 1 and 3 |
| ee41137 | 25 | 1,974 | 4,201 | 1: bug 2 |
| 83d2c56 | 22 | 1,790 | 3,892 | none |
| 88683d7 (five trials at e578b2e) | 24 | 1,944 | 4,132 | none |
| 0b284df, with the stricter sync | 18 | 1,483 | 3,203 | 1: bug 5 |

None of these had the fix of bug 5. Its seed alone passed afterwards (97 faults, 223 plans), which says little: a seed
does not repeat the timing. All these series excused a 422 to a one-round plan, which the checker no longer does.

A trial's median recovery was mostly 2 to 6 s. In the last series, trials that overloaded their machine (load average 30 to 40 on
8 cores) had medians up to 16 s, and one recovery took 58.4 s, 25 of them in one plan request that timed out. We did not find out why.

The short run's rounds took 176, 206 and 211 s on two cores, with a worst recovery of 34 s.

### Again, with every fix

At f90d73f, by someone who wrote none of the code, on twelve 8-core machines: one cluster on each, at 60 batches, 2 plans and 12
reads a second. The seeds were new: 7001, 7002, 7101, 7102 and so on to 7902, then 8201 and 8301. Every trial ran to its end, and
every schedule was run at least five times.

| Trials | Faults | Requests | Batches | Plans checked | Partial | With their certificate | Failed trials |
|---|---|---|---|---|---|---|---|
| 22 | 1,893 | 700,456 | 244,275 | 5,190 | 73 | 4,787 | none |

A trial's median recovery was 1.8 to 13.3 s, and the worst of all 17.9 s. No cluster shared its machine, so this does not explain the
58.4 s above. Bugs 2 and 5 showed once in 4,000 and 9,000 faults, so a run of this length could well miss another as rare.

`lab/run sabotage` (seeds 8001 and 8101) found all seven planted bugs at that commit: 14, 81, 329, 1, 247, 55 and 9 times, in the
order of their table.

### On nine machines

One core and 4 GiB each, 18 partitions, a secret, and `lab/run traffic` on a tenth for 455 s (commit 77859ed). The faults were
real: power loss of five single machines (two together, one with its disk wiped) and twice of all nine; four network cuts, one of them
one-way; a pause; 20% loss with 200 ms of delay; and a seed node destroyed. 45 s after that, every group was healthy with all
its copies, with no operator; the node was then removed.

57,810 requests, 20,381 batches, 561 plans (13 partial) with their certificates: **no violation**. The final recovery check
took 36 s, probably because the clients still waited out timeouts on the destroyed machine, which those checks now avoid.

## One machine killed

The targets: no write fails for good, writes stall at most 4 s, and a plan is at most 5 s late. No write failed in any run.
A frozen node is the harder case, and the truer picture of a dead machine: nobody gets a reset.

**At peak traffic**, 100,000 drops a second in 3,900 batches: six 8-core machines, 24 partitions, 20 million drops to begin with,
`lab/run traffic` on a seventh, and one plan of 2,000 sites in 10 s after another (commit e578b2e). Write times are of all
partitions, from when each batch was due. Lateness is of the five plans that met a fault; the others were about 0.35 s late. These
plans were not verified, and the node that was asked for them was never the victim.

| | Batches | Writes: p50 | p99 | worst | Plans late: p50 | worst |
|---|---|---|---|---|---|---|
| No fault | 78,432 | 3.7 ms | 8.4 ms | 18 ms | | |
| Five power cuts | 745,098 | 4.1 ms | 34 ms | 2.55 s | 0.35 s | 0.37 s |
| Five freezes of 12 s | 588,236 | 4.1 ms | 2.54 s | 2.90 s | 0.40 s | 3.76 s |

**Every node in turn**, planners too: `lab/run failover` with six nodes and the clients on one 8-core machine, 12 partitions, 10
million drops, 20,000 more a second, and verified plans of 5 s. Write times are of the victim's partitions, for 6 s. With so few
plans, their p99 is their worst.

| | Deaths | Writes: p50 | p99 | worst | Plans late: p50 | worst |
|---|---|---|---|---|---|---|
| Killed | 12 | 9 ms | 2.18 s | 3.62 s | 0.87 s | 2.22 s |
| Frozen, before the fix of bug 4 | 6 | 7 ms | 2.88 s | **5.88 s** | 3.54 s | **6.50 s** |
| Frozen, after | 12 | 3 ms | 2.84 s | 2.98 s | 2.23 s | **5.60 s** |

So a kill meets both targets, and a freeze missed the plan's once in twelve, by 0.6 s. We have not traced that one.

At 100,000 drops a second, eight nodes on *one* 8-core machine were overloaded with no fault at all: a plan was refused, naming 21 of
24 partitions. Pins have no precedence over batches.

## The other questions

What-ifs come from a second stream with its own seed, so the first is as it was. A plan is now also checked against the question that was
asked, since the verifier checks it against the question that it repeats. On 14 cores shared with other work, `FaultsIT` checked 89
what-ifs under 21 faults, and a 4-D cluster 45 under none, with no violation.

Seeds 7100 and 7101, side by side at a load average of 220, **both missed the 60 s rule**, within six seconds of each other; a node
then took over 20 s from listening to serving. We take that for starvation, and have not shown it. Only 7101's history was checked. Its last plan was
reported inexact, by just the batches that the timed-out final resend had left in doubt; its other 233 plans were right. Both seeds
[later passed](independent-check.md#extended-and-on-separate-machines) on cores of their own.

## After the repairs to recovery

One cluster at a time on each of several 8-core virtual machines, whose speeds differed.

| Commit | Faults | Trials with a violation | Also |
|---|---|---|---|
| `1482910` | 684 | Seeds 4100, 6100 and 6102, of 7 | All 1,526 cells of the disk matrix passed. All procedures passed on three and five nodes |
| `bc3cf9b` | 484 | Seed 7202, of 5 | 8 of 8 planted bugs found. The independent check, twice, once with TLS: 1,336 plans, no breach |
| `b6bb334` | 928 | None of 8, with 4,093 plans | Seed 6102 is among them |
| `35e012c` | 213 | None of 2, seed 7202 among them | All procedures passed on five nodes. 519 cells of the matrix passed: the partitions' leaders, the archive and the node's own files |

Every violation was of the 60 s rule for recovery. None was a wrong answer or a loss.

- **Seeds 6102 and 7202 were a real stall:** [a foreign disk after a seed had been replaced](cluster-identity.md). It is fixed in `b6bb334`.
- **Seeds 4100 and 6100 were slow.** Both are four-dimensional, and the recoveries that they reported took 60 to 69 s. In 6100 the load average was about 40, and plans were refused for
  want of a turn to publish. Seven of its rounds on another machine took at most 43.7 s, and 43.6 s at `8e57a56`. So this looks like the known
  slowness on starved cores rather than a new defect, but the rule is still broken there. The queue for publication is the first thing to change.
- **Seed 6100 again, with reservations,** on only four cores of a busy machine for its six nodes, and with its original rounds. It still breaks the rule there. In one run eight rounds recovered within 52.5 s, and the catalog refused
  256 cuts for 302 plans: slow planners were evicted until their ten seconds were up. So a plan that is 2 s late now [keeps its place](publication-order.md). The next run had 216 refused cuts for 337 plans,
  and three of its nine rounds took 61.7 s or more. In the slowest, after a blackout, the first plan came after about 40 s. The check was then waiting for a follower of the catalog
  to come within a few entries of the others, as in the other two. Compiling took over a third of the processor time just after a restart. No answer was wrong.
- **Seed 4100 again,** on the same four cores and with its original rounds, passed its one run: 117 faults, and 41.7 s at worst.
- The independent check saw 207 late plans, and 13 refusals that came more than 10 s after their `seconds`.
- `FaultsIT` once took 61.8 s to recover on 32 cores that it shared with the clusters of other tests, again with plans refused. Run once more
  with the machine to itself, its slowest recovery took 5.7 s. So the lab's tests run one at a time.

## After fencing, takeovers and removals

On eight-core machines, one cluster to each.

| Commit | Run | Result |
|---|---|---|
| `5ba89f9`, and a little later | Seeds 7100 and 7200: 399 faults, 2,161 plans | No violation; the worst recovery took 16.9 s |
| The same | 196 cells of the disk matrix, with all 70 of the catalog's fences | All recovered, or with two faulty disks waited |
| `5ba89f9` | The independent check, seed 71 | It took the ids and towns of one-round plans for figures of an audit, and was corrected. No other breach. 29 plans were over 3.5 s late, and one refusal came after 14 s |
| `5550050` | Planted bugs | The first twelve were found; the run was then cut short |
| `da3518a` | Seed 7300: 194 faults, 1,135 plans | No violation; 13.6 s |
| | Seed 6100, with the rounds that had missed the 60 s | No violation; 37.1 s. On four cores it had still missed them |
| | Two trials with the rounds for fences, zones and removals: 56 faults | No violation; 33.5 s |
| | The simulation: 100,000 faults, 80,499 plans | No violation |
| | The independent check, seed 72 | No breach, and 92 of 92 forgeries caught. Of 847 plans, 42 were over 3.5 s late |

## After the fixes to correctness

Each run was made once, on six or eight cores of a machine whose other cores were overloaded.

| Commit | Run | Result |
|---|---|---|
| `32bc601` | `faults --seed 31000`: ten trials, 1,074 faults, 173,673 batches, 6,622 plans | **One violation,** in the trial of seed 31007: the first plan after a round came at 63.4 s ([LR1](../bugs/packing-for-a-far-drop.md)). Nothing was lost or wrong. The median of the 130 recoveries was 5.4 s |
| | `procedures --seed 31200`, on three nodes and five | No violation; the worst recovery took 20.4 s |
| | `disk-matrix`, all 1,596 cells | 1,500 recovered, and 96 with two faulty disks waited. [The cells that were added later](disk-fault-matrix.md) ran separately |
| | `power-loss`: 3,035 crash points, 205,976 states | None failed. It took over an hour on a busy disk |
| | `simulate --seed 3100000`: 100,000 faults, 79,991 plans | No violation |
| | `sabotage --seed 31500` | **Twelve of thirteen were found;** `holder-starts-alone` was missed, since its schedule now stopped the catalog first. With a schedule that does not, it was found |
| `81a7159` | The 97 scripts that first showed the bugs, three at a time on twelve cores that they shared with the build's tests | 88 held. SE7 showed its known remainder. **PL2 and RQ11 were refused as too slow.** Six could not finish, five because a fix refuses their set-up, and RQ4 since it stops a majority of the catalog |
| `9bed84a` | PL2 and RQ11 again, on four cores of their own | Both held. So a shortage of processor time still gets such questions refused, as in KL25 |
| | Copies of the six, with another set-up: SE2 (on `81a7159`), SE8, KN2, KN7, OP11, RQ4 | Five held. The copy for KN2 was less strict than its original, so its pass does not count |
| `9bed84a` | Two of three nodes upgraded from `80a66a9` under load, with 600 partitions and a secret | Healthy after 14 and 18 s, and no batch was refused. On overloaded cores an earlier try had not been healthy after 150 s |
| `0f008e3` | `faults --one --seed 31500`, with the new `old-copy-of-a-holder` three times and `restart-beside-dead-node` | No violation; 10.7 s. On overloaded cores, two earlier tries had not recovered from their start, before any fault |
| `f44dca0` | `faults --one --seed 31007`, which had shown LR1: 115 faults | No violation; the worst recovery took 26.5 s |
| | `disk-matrix`, all 1,804 cells, on eight cores of its own | 1,707 recovered, and 97 with two faulty disks waited |
| | A stricter copy of the script for KN2: a real restore's id, ended early with the receipts of an older backup | Held. The early end got a 409, and after a restart and `--resume` the plan had exactly the five drops |
| `d383f3d` | `procedures --seed 41200`, on three nodes and five | No violation; the worst recovery took 21.1 s |
| `0d0aafe` | `simulate --seed 4100000 --faults 8000` | No violation |
| `05b287f` | The 46 scripts that first showed the bugs of the store, the inputs, the commands and the admitted limits | 43 held. The set-ups of KN2, KN7 and OP11 are refused, as before |
