# What is repaired when

> A silent zone waits ten minutes; the catalog and a last copy do not wait

**Problem.** One delay of 30 s served every failure. A zone that was cut off for two minutes had a third of all data copied, and moved back. A partition's last copy waited as long as any other,
and so did a catalog with one of five gone, which the loss of a zone would then stop.

| | Waits | Why |
|---|---|---|
| A zone in which no node answers | `--zone-repair-after` | Every partition still has two copies, and zones usually return |
| A machine | `--repair-after` | As before |
| A last copy | A tenth of that | Its writes have stopped. The silent nodes are not marked away any sooner, or a reboot would move all their other replicas |
| A member of the catalog | Until it is dropped, about a second | It is small. One such move begins per `--repair-after`, since starved machines are dropped all the time |

**Who decides that a zone is out.** A group's leader sees only its own followers, and nodes are marked away one at a time. So the catalog's leader asks the zone when the first of them is to be replaced.
It keeps the time in memory: a field of the map would survive a change of leader, but that only delays a rebuild.

**Pace.** The limit of 32 moves between zones is now one for every two machines, if that is more. A newcomer's copy sleeps nine tenths of the time while its node serves a plan, unless fewer than two replicas run.
What a repair then costs a plan's factor is not measured.
