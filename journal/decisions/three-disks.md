# An acknowledgment rests on three disks

> Three replicas, or two and the catalog as their witness. So a start may miss a member, and one survivor can go on

**Problem.** A batch was acknowledged by two of three replicas, and any restarted disk may be old. So a start had to hear all three, unless a [fence](fencing.md) was set beforehand.
After a power cut with one of seven machines gone there was no plan until `admin lost`, and a machine and then a zone refused plans for a minute.

## Options

[In-sync replicas](in-sync-replicas.md) were designed first, beside a witness on a fourth machine; that entry has their costs. Its last repair, rule 11, made the catalog record every commit for a fence's first 30 s.
On a second reading that rule can carry the whole design: if the catalog stands in for a missing member, nothing need be fenced first. [The guarantees](../../design/recovery.md#the-witness) have the rules.

| | In sync | The catalog as a witness (built) |
|---|---|---|
| A follower freezes | Writes stall for 0.3 s and a commit of the catalog | 50 to 100 ms and that commit |
| A move or a repair | A seal, which stops writes | Ratis's own change of members |
| A survivor's uncommitted tail | Stored on three machines, with rules for drains and purges | Committed by a mark, since its leader synced it first |
| A replica loses files while it runs | Start numbers for each replica | It misses no member, unless it finds all that it remembers |
| The switch | An entry of the log, and a new way to found a group | A marker that appends spread. Founding is unchanged |

The times are reckoned from the timeouts. While a member is late, each commit waits for the leader's sync, the follower's and a commit of the catalog, in turn.
A node has two such commands in flight at most, for all its partitions.

## What it costs

- A write waits for the farther replica, for up to 100 ms.
- While the catalog is down no replica starts, and a partition that loses a member takes no write.
- Two replicas cannot pin without the catalog, since the third may have been rebuilt beside it. That stopped the backup that rescues drops, which now asks for an unconfirmed version.
- If a member has been omitted, power fails, and another never returns, the group waits.
- Three or four machines have no witness, since the same faults would stop their catalog.

`lab/run failover --nodes 6 --partitions 12 --drops 3000000 --seconds 6 --traffic 20000 --faults data-frozen --trials 2 --before-end 4,1 --baselines 2 --ramp 5`, on 32 quiet cores in one zone, three runs of each in turn:

| | Before (99f6e7e1) | With the witness (d1dc404a) |
|---|---|---|
| A write with no fault: median; 99th percentile | 8 ms; 32 to 77 ms | 8 ms; 35 to 39 ms |
| The longest write beside a frozen node | 0.64 to 0.79 s | 0.64 to 0.76 s |
| The factor with no fault | 1.084 to 1.113 | 1.090 to 1.133 |
| The factor beside a frozen node | 1.077 to 1.127 | 1.080 to 1.139 |

The factors vary too much to show whether a frozen node costs under 0.005. The cost across zones, and that of a repair, are not measured.

## What failed

- **A start that hears all members cannot omit the catalog.** After a rebuild, the survivor's old disk and the two former members agree with each other (`START_THAT_HEARS_ALL_OMITS_THE_CATALOG`).
- **Keeping fences for rebuilds** would have allowed that, and kept the pin by two replicas. But two deaths at once would still need an operator, and two mechanisms would stay for good. It was reasoned, and not built.
- **A survivor that only applies up to the mark** need not be a member any longer. The model found that at once. Its own log must reach the mark while it is a member.
- **In rule 12 of the other design,** a declared loss stands in for a peer, but nothing lowers the high-water mark. Here that would refuse every election, hence `GiveUp`.

## The model

`lab/run restart-model THREE_DISKS` found no violation in 40,000 random schedules. Each of 32 weakened variants fails on a recorded schedule that the real rules survive.
The search found 21 of them within 30,000 schedules each, and **missed eleven,** which were written out. One of those was [a fault of the real rules](../bugs/mark-under-a-newcomer.md), so it could miss another.
It omits time, trimmed logs, founding, declared losses, deleted replicas and the fences of format level 4.

## On real processes

**A power cut took 85 s for want of cores.** Six nodes then started on three shared cores, with no AOT cache. On six cores the same takes 20 s, and the cores are busy throughout: about 16 processor seconds for each node.
The nodes serve after 4 s, the catalog has a leader after 9 s and has replayed its log after 12 s, and the partitions have leaders after 18 s. `blackout-one-gone` and `zone-then-restart` passed there with no change.

Three faults of the system did show:

- **Every round of a start waited for a frozen peer,** 3 s or more. A rebuild after a zone's loss needs several, and missed its 20 s. A round now ends without a peer that has timed out before, or when an invitation comes.
- **A survivor that led** began its rebuild only once it had been deposed, which a stretched timeout puts off by up to 24 s. It now resigns. This was mended together with the first, so neither gain is known alone.
- **Marks fed an overload.** On starved machines some member is always 50 ms late. In two trials that did not recover, marks were over a third of the catalog's last entries, with every node alive. That wait now grows with the stalls.
  Both trials shared their cores with a build, and the one that passed afterwards did not, so the gain is not shown.

**The 25 reports of `EXACT`** came from a trial that never became healthy, and whose history is gone. Such a trial gives its last repeats only 5 s, so the checker does not learn the version of a batch that was saved and never answered.
The three reports that were read concerned such batches. We cut a sound history off at a moment of that kind: it then gave 129 reports, five of them for one batch in one plan. The first report now counts the unanswered batches.

Each schedule has run once or twice, on six cores with no AOT cache. None lost a batch or gave a wrong plan.

| Schedule, and seed | Writes and plans were back | Goal |
|---|---|---|
| `blackout-one-gone`, 2 | 25 s | 30 s |
| `blackout-one-gone-old-disk`, 1; `blackout-two-gone`, 1 | Passed | |
| `zone-then-restart`, 1; on a faulty disk | 11 s; 14 s, after the two failures above | 30 s |
| `machine-then-zone`, 1; on a faulty disk, 2 | Passed, after the failure above; passed | 20 s, and no plan refused |
| `reboot-during-repair`, 1; on a faulty disk, 2 | 10 s; 13 s, and then **failed** | 30 s |
| `zone-away`, 1 | No plan refused and no replica copied, and then **failed** | Under 5% copied |

Both failed the 60 s rule after the faults, beside a build on their cores. The status was `healthy`, but the catalog's followers were more than four entries apart. In one, the catalog dropped and added live members for 49 s; in the other, a partition was still moving after 65 s. That is not mended.

A rolling upgrade from 0.1.0 kept two fences standing into format level 5, where a holder restarted on its disk of 0.1.0. Nothing was lost.

**Fences stay** only for clusters at level 4, and can go with the rolling upgrade from 0.1.0. The catalog still shrinks no further than four: a majority of three would be two disks.
