# Fencing

> Two replicas promise to ignore the silent third, and the catalog records it, so that a restart need not wait

**Problem.** [The restart gate](restart-gate.md) waits for every peer. So one restart beside a dead node stopped their common partitions, and every complete plan, until the
dead one returned. Repair could not help, since it needs a leader. With five nodes the catalog stopped too, and was still down two minutes later.

## Options

| Option | |
|---|---|
| Trust a disk that looks sound | An old copy looks sound. This is the loss that the gate exists to prevent |
| Repair sooner | It copies whole replicas, so a short pause would be costly, and a restart during the copy still waits |
| Shrink the partition to two members | In the model, an old disk then forgets that the group grew again (`SHRINKS_TO_TWO`) |
| Five replicas | Two thirds more disk, and the gate would still wait for all |
| **A third party records who is ignored** | Chosen. It is the in-sync set of Kafka and the configuration manager of PacificA, laid over Raft. It costs nothing while all three run |

[The guarantees](../../design/recovery.md#fencing) have the rules.

## What independent checks changed

Our first design was sound for three fixed members only. Two attacks on the protocol, before any code, found these:

- A fence that outlived a repair let the wrong two replicas vouch for the log. Fences and changes of members now exclude each other.
- Filtering what is *sent* to the fenced replica is not enough, since a sender can stall after its check. Replies are filtered instead, and [at both ends of the call](../bugs/reply-after-a-fence.md).
- A promise whose leader died was never ended. Now any replica that has promised lifts the fence.
- A record from the cached map, or from an earlier start, could be out of date. So could a declared loss, which is why that does not excuse a start from asking.
- A catalog that shrinks could end with its majority in one zone, and then lose entries with that zone.

## Decisions

- **Most starts do not ask the catalog.** A promise leaves a marker file. With one faulty disk, at least one holder still has it, so a start that hears all its peers and sees no marker
  knows that there is no fence. Otherwise every partition would wait for the catalog after a power cut.
- **The records are a table of their own,** not part of the map, so that a start causes no gossip. One node's commands share a log entry.
- **A rebuild continues the same log.** The plan was a *generation* number in every directory and message. Instead the record takes the place of an election: it names a higher term and the
  new members, and any replica that has the survivor's log can append those two entries. Raft's own comparison of logs then keeps former members out.
- **The new members copy before the record is set,** so that the rebuild never rests on one disk.
- **A start does not wait for a frozen peer that it does not need.** Once it has enough answers it waits 200 ms for more, and not for the call's timeout.

## What it costs

- While a fence is set, the partition depends on the catalog: if that is down, the fenced replica cannot take the place of a holder.
- ([No longer](../bugs/catalog-of-four.md).) A catalog that has shrunk to three outlives one more failure, not two, until the dropped members have been added again. Two more losses then need an operator, and may cost entries, where five members would have gone on.
- After the loss of a zone with two of its five members, the catalog keeps one of them listed, so a restart of another member waits until that one has been replaced.

## The model

`lab/run restart-model` found no violation in 400,000 random schedules, each followed by a check of progress: the group must recover, lose a zone, restart a
member beside it and, with two spares, be rebuilt. Beyond the model of the first attack, it has checkpoints and trimming, the new members of a rebuild, the catalog's own
shrinking, and a declared loss that is undone.

Each of 31 weakened variants fails on a recorded schedule that the real rules survive. The search found 26 of them within 100,000 schedules. **Four it missed, and one was added later;**
we wrote those schedules by hand. So it could also miss a deep fault of the real rules.

- **A wrong guess:** that the fenced replica needs a *running* holder. We found no schedule with one faulty disk that needs this. The code keeps it as slack.
- **Still omitted:** time, damage that shows, a declared loss while the members change, and the order of publication, which `ReservationsTest` covers. The catalog is a register in the partitions' model,
  and a group in a model of its own; only the fault suite runs the two together.

## Measured

`lab/run restart --rest 5 --traffic 400 --drops 200000`: five nodes and their client on four cores of a busy machine. One node is killed or frozen, and a peer is
killed and started 3 s later. The time runs from the opening of its port until every partition of the two has saved a write.

| | Trials | Resumed beside the dead node | Within 3 s | Median | Worst |
|---|---|---|---|---|---|
| First version, at 2,000 drops a second, with no rest between trials | 6 | 1, within 20 s | 0 | | |
| Now | 20 | 20 | 8 | 3.4 s | 6.5 s |

**The goal of 3 s is missed here.** The new process takes 0.6 to 2.2 s from opening its port to starting its replicas, and about as long again until they run. We take that for code that
is not yet compiled, and have not profiled it. At 1,000 drops a second, before the last change below, four trials took 6 to 14 s. It has not run on separate machines.

What the first runs showed:

- **Fences came up to 6 s after a death,** because their timeout was stretched like any other after a few stalls. It now grows half as fast as the others and ignores pauses, and the catalog's is the same.
- **A starting node waited 2 s for a frozen seed,** though the others had confirmed its cluster. It now waits 200 ms.
- **The restarted replica usually won the election,** since its first timeout is the shortest. It then took no write for 2 to 4 s, while it replayed its log. It now leaves the election
  to a running peer for 1.5 s, and is not handed the leadership until it has applied the log.

Over real processes, the four new rounds of [the fault suite](../../lab/fault-suite.md) broke no promise, and it found both planted bugs: holders that do not ignore the fenced replica, and a holder that starts alone.
