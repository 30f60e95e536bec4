# Fencing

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

[The guarantees](../docs/guarantees.md#fencing) have the rules.

## What independent checks changed

Our first design was sound for three fixed members only. Two attacks on the protocol, before any code, found these:

- A fence that outlived a repair let the wrong two replicas vouch for the log. Fences and changes of members now exclude each other.
- Filtering what is *sent* to the fenced replica is not enough, since a sender can stall after its check. Replies are filtered instead.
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
- A catalog that has shrunk to three outlives one more failure, not two, until the dropped members have been added again.
- After the loss of a zone with two of its five members, the catalog keeps one of them listed, so a restart of another member waits until that one has been replaced.
