# What stands behind "no known loss"

> Every run after the fixes of 0.4.0, the failed ones too, and what was noticed and left

Release 0.3.0 listed 33 ways to lose data, leak it or answer wrongly. Each fix has its own entry, and [an independent reader](changed-tests-of-0-4.md) checked the changed tests.
**Not every row was fixed.** KL1 to KL1e, K5, K8, K19, K21, KL5b, KL6, KL7, VB1 and SE7a became [stated limits](limits-of-three-copies.md), K46 is now the promise, OR2 has an upgrade step, and KN2 and ST7 were struck because no release wrote their level.

## Runs

All were on one machine of 32 cores, most at a load of 60 to 250. No run lost a confirmed drop or gave a false plan.

| Run | Result |
|---|---|
| Independent testers' reproductions of 0.3.0's losses and misread files: 26 | All hold. K17's first run was given the wrong old release, and broke in its set-up |
| Those of 0.2.0's losses and wrong answers: 93, nine files adapted for revisions, `init`, names and `--expect` | 92 hold. CL10a's set-up failed, as it has before: its client never made the request that it waits for. It was not run again |
| Rolling upgrades from 0.3.0 under traffic: the lab's, 5,519 requests; an independent tester's, 6,367 and 12,667, with faults and a restore of each kind | Held |
| That tester's scripts and models of purges, restores, loads and `init` | [One double count](named-loads.md), mended. With 0.3.0's client only: a backup loses `late`, and a hash that is a load's id outlasts a purge. Both are documented |
| The independent check: `upgrade`; `removals`, seeds 1 and 2; `mixed`, seed 2 | Held; seed 1 missed the times of promises 20 and 74, and seed 2 held; one export took 6.2 s. An earlier `removals`, before its judge knew the new answers, also had a purge time out and a plan refused, neither traced |
| `lab/run faults`, seed 1 | **In `machine-then-zone` four partitions missed the 20 s for a write,** at a load over 100. Not run again, and overload is not proved |
| `FaultsIT`, beside other work, and alone on the final code | Passed |
| `ProceduresIT`, beside other work at loads of 150 to 285 | **Failed twice:** see below. It passed on the final code |
| `SimulationIT` | A seed no longer replayed, since salts came from the system. They now come from the seed |

**`ProceduresIT`.** Both times a restarted node's replica of the catalog stayed over two seconds behind in applying, so the status said `degraded` for over a minute, though once it had every entry. 0.3.0 was seen to do the same during upgrades.
Our reading is that clients which wait for their answers keep the leader's one applying thread busy, and a cold, starved follower then never gains on it. The check [now limits what runs beside its trials](parallel-check.md). The lag itself is not mended.

## What it cost the main job

`lab/run reach --workload courier-dense --drops 667000000 --threads 8 --traffic 463 10 10:kill 1` on a separate machine of 32 cores, in turn with 452109c1, each run with a seed of its own. All 17 plans were verified.
The host was heavily contended during the first pair, and the first run of 0.3.0 was cut off before its last plan was printed. Waits are in seconds.

| | Backfill, million a second | First plan of ten seconds | With a node killed | One second |
|---|--:|---|---|---|
| 0.3.0 | 5.4 | 1.080 (9.4) | 1.111 (10.2) | |
| Now | 6.2 | **1.272** (10.6) | 1.080 (8.6) | 1.198 (1.0) |
| 0.3.0 | 7.6 | 1.069 (9.4) | 1.060 (9.7) | 1.122 (1.1) |
| Now | 9.9 | 1.065 (**18.2**) | 1.060 (9.7) | 1.123 (1.2) |
| 0.3.0 | 9.6 | 1.069 (**12.7**) | 1.070 (9.2) | 1.117 (1.0) |
| Now | 9.2 | 1.075 (9.2) | 1.057 (9.8) | 1.116 (1.1) |

That shows no gain or loss, and three runs could hide one. **The two late first plans came on a quiet host, and are not traced.** Nor is it shown that contention alone caused the 1.272.

## Promises that changed

- After a purge, an earlier small batch that is sent again gets 410 with its receipt, and no longer 200. Where an erasure took drops, older loads cannot be retracted after the purge.
- A loss needs `accept-loss` even if all its batches are sent again.
- A replica's absence stops writes while the catalog is down.

## Noticed and left

- The catalog does not number erasures: [they walk down](erasures-across-shards.md). A question's field is still named in about eleven files. Fences stay, since a new group still uses them.
- `depot.legacy` is also called by questions, and the old decoders are not in it.
- A plan's `weighted` takes a query of its own beside the final audit. It belongs in the pin.
- A plan under a capacity whose `perCandidate` is deleted passes for one of 0.3.0, unless `verify` is given `--per-candidate`.
- An erasure or a retraction also takes expired drops out of the backups that an expiry had left alone.
- An `--allowed-area` with an edge over 180° stops a node from starting.
- The map asks for the candidates' file again only if a chosen one shows a column.
- `--save-to`, the replay of 0.3.0's `DiscardRestore`, the refusal of an unnamed load at level 6, and `init` under TLS have no test in the check. The last has not been run at all.
- `PlanChain`, `PartitionStore` and `PartitionCommand` have over 600 lines each.
