# A load over many shards

> A batch reads its load after its lookups, so they carry no fence; a plan counts its open loads at its pinned versions

## The problem

A file must count once, resume, close and be retracted as one, though its batches go to whichever shards their ids lead to. One log checked all that.

## The design

1. Shard 0 keeps every load, and checks names, periods and revisions as before. Its row count is a cached sum; it keeps its own share beside it.
2. Another shard keeps a copy of the load with its own rows, in the same table and under the same rules. A batch carries the load as shard 0 had it, and the copy takes the later state of the two (`Load.PROGRESS`). So the copy's state is the fence.
3. To close, reopen or retract, shard 0 changes the state and marks it `FENCING`. One walk tells every shard and brings their shares back, and shard 0 then takes the sum. No batch is taken back before that.
4. The same walk counts an open load. While it is open its rows only rise, and once it is fenced they only fall, so a full count and an empty one are final, in whatever order counts arrive.
5. Listing, opening and closing count first. The leader of shard 0 does so too, after 1, 2, 4 and up to 64 s without a change, which also ends the walks of dead nodes.
6. After a restore or an accepted loss, `recover` reads every share. Whatever differs from shard 0 gets a new revision, and a load stays closed only at the rows that it was closed with.

## A leaf that is born after the fence

| Option | Result |
|---|---|
| Children inherit the fences | A split would have to copy state between logs |
| Lookups carry each ancestor's fence, as in the model | Holds, but every lookup names a load, and the leaf's refusal cannot say why |
| **Read the load after the lookups, and cache it for that shard alone** | If the reading lacks a fence, that fence began after the shard's ancestors were sealed, and so walks to it. It costs one entry in shard 0 for each node, shard and load in 5 s |

## `openLoads`

Shards are pinned at different moments, so a load may end, or its retraction begin, between two pins of one cut.

| Option | Result |
|---|---|
| Read shard 0 before and after the pins, and count what changed | Exact, but two more round trips in every plan, even with no load in sight |
| Each pin lists its share, for a minute after the end, and the plan adds them up | **Our first design, and wrong.** While the listing ends, some pins have the share and others do not, so a whole load looks open. And a cut that straddles a retraction's fence has too few rows |
| The same, with shard 0 marking "whole" for two more waits | Mends the first case only |
| **The listing only names suspects.** One that does not add up is counted in every shard, by the versions of its receipts | Exact. No call unless a load is in progress, and then one round trip |

The minute is safe because the catalog refuses a cut that is over 5 s old.

## Hashes after a purge

One shard forgets a load's hash if all its batches were small and are forgotten. With shards, an erasure closes the secrets of only those that it took from, and every share has the hash. So a purge asks each shard for such loads, and all forget them, before `EndPurge`.
A shard that has only a file's short last batch does not count: it would make a large load look small.

## Checks

`SplitsChangeNoAnswerTest` sends 300 random requests to a partition that splits, restarts and recounts, and to one that does not, and compares every answer but the versions. 200 seeds agree; the check runs 20. It is sequential, so `LoadWalksTest` holds batches and walks at the critical steps, and `WalksIT` kills and pauses real nodes.

## Costs

- An unfinished load needs every shard to be listed, opened or closed. A complete one needs only shard 0.
- The limit on begun loads, and that on a partition's weight, now hold for each shard.
- After an abandoned restore of level 6 that lost its batch ids, a split partition refuses to retract any load with no saved row. One shard looked at the rows first.

## Fault runs

An independent tester's recorder, with purges, shards of 64 kB and five nodes, held on seed 402: 12 shards, 273 changes and 15 plans, under six faults. Three earlier starts never reached the traffic: one lacked a file of our set-up, and with zones, TLS and S3 two timed out on a machine with 200 to 400 runnable threads.
