# An acknowledgment rests on three disks

> Three replicas, or two and the catalog as their witness. So a start may miss a member, and one survivor can go on

**Problem.** A batch was acknowledged by two of three replicas, and any restarted disk may be old. So a start had to hear all three, unless a [fence](fencing.md) was set beforehand.
After a power cut with one of seven machines gone there was no plan until `admin lost`, and a machine and then a zone refused plans for a minute.

## Options

[In-sync replicas](in-sync-replicas.md) were designed first, beside a witness on a fourth machine; that entry has their costs. Its last repair, rule 11, made the catalog record every commit for a fence's first 30 s.
On a second reading that rule can carry the whole design: if the catalog stands in for a missing member, nothing need be fenced first. [The guarantees](../../docs/guarantees.md#the-witness) have the rules.

| | In sync | The catalog as a witness (built) |
|---|---|---|
| A follower freezes | Writes stall for 0.3 s and a commit of the catalog | 50 to 100 ms and that commit |
| A move or a repair | A seal, which stops writes | Ratis's own change of members |
| A survivor's uncommitted tail | Stored on three machines, with rules for drains and purges | Committed by a mark, since its leader synced it first |
| A replica loses files while it runs | Start numbers for each replica | It misses no member, unless it finds all that it remembers |
| The switch | An entry of the log, and a new way to found a group | A marker that appends spread. Founding is unchanged |

The times are reckoned from the timeouts. **What the marks cost is not measured.** While a member is late, each commit waits for the leader's sync, the follower's and a commit of the catalog, in turn.
A node has two such commands in flight at most, for all its partitions.

## What it costs

- A write waits for the farther replica, for up to 100 ms.
- While the catalog is down no replica starts, and a partition that loses a member takes no write.
- If a member has been omitted, power fails, and another never returns, the group waits.
- Three or four machines have no witness, since the same faults would stop their catalog.

## What failed

- **A start that hears all members cannot omit the catalog.** After a rebuild, the survivor's old disk and the two former members agree with each other (`START_THAT_HEARS_ALL_OMITS_THE_CATALOG`).
- **Keeping fences for rebuilds** would have allowed that, and kept the pin by two replicas. But two deaths at once would still need an operator, and two mechanisms would stay for good. It was reasoned, and not built.
- **A survivor that only applies up to the mark** need not be a member any longer. The model found that at once. Its own log must reach the mark while it is a member.
- **In rule 12 of the other design,** a declared loss stands in for a peer, but nothing lowers the high-water mark. Here that would refuse every election, hence `GiveUp`.

## The model

`lab/run restart-model THREE_DISKS` found no violation in 40,000 random schedules. Each of 31 weakened variants fails on a recorded schedule that the real rules survive.
The search found 21 of them within 30,000 schedules each, and **missed ten,** which were written out. So it could also miss a deep fault of the real rules.
It omits time, trimmed logs, founding, declared losses, deleted replicas and the fences of format level 4.

## On real processes

Only on three cores of an overloaded machine. After a power cut with one of seven machines gone, plans came back with no operator after 85 s in one run, and not within 100 s in another.
After a zone and then a restart they took 61 s in one run, and 4 s in another.
A reboot of 25 s beside a dead node left plans a gap of 4.4 s, with two refused, and stalled three partitions' writes for up to 27 s: two of the rebuilds began 10 s after the first. Nothing was lost. **The goal of 30 s is not shown.** Most of that time passed before the catalog had a steady leader.
