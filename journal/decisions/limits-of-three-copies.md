# The limits of three copies are stated, and tested as stated

> Sixteen listed losses and wrong answers are no faults of the code. Their tests now assert what happens

**Problem.** The README listed, as open bugs, cases that no change within the design can mend. Their tests stated a wish and expected it to fail.
Readers could not tell them from bugs that will be mended. An independent reviewer judged them to be beyond what three copies can promise. Each argument was then read again, against [the twins](two-machines-alone.md#the-silent-losses) and each case's test.

## Verdicts

A *twin* is a run that no running node can tell from the bad one, and in which the cluster must go on by itself.

| Ids | Verdict | What remains a choice |
|---|---|---|
| KL1a | Holds: two faulty disks. The twin has one emptied disk and no batch | With a witness, waiting for the third replica would close it. Then one emptied disk beside one dead node would need an operator |
| KL1d, K8 | Holds: the disks are those after a power cut | Only something outside can tell: a stored backup, or receipts that clients keep |
| KL1b, KL1 | Holds: the newcomer that has the batch is down, and no running disk names it | [Both attempts failed in the model](two-machines-alone.md#a-newcomer-that-nobody-knows) |
| VB1 | Holds: the loss is KL1d's, and only its detector is away | Plans could wait for the store, and its outage would then stop the nightly plan. `VersionsAtStart` waits 4 s in all |
| KL1c | Holds: two processes with one memory are one voter that lies | |
| KL1e | Holds: the operator's declaration was false, and each side sees an ordinary fault | |
| KL5b | Holds: the cut file is a whole file | To refuse a missing last line break would close only the cut inside a value, and refuse many sound files. `--command` sees the exporter's exit code |
| K5 | Holds: the client named only that cluster | To remember the identity for each URL would catch a URL that changes its cluster, but not one that was wrong from the start |
| KL6 | **Holds only in part as it was argued.** "Damage on loopback is bad memory" overlooks a proxy or tunnel on the node's machine, whose other leg crosses a network. The fault model already left out bodies with no digest, and now names proxies | A node could require a digest everywhere. Every plain `curl` on one machine would then need one |
| K21 | Holds: it is a refusal and no plan, and the twin is that all others are down. `missing` is now defined as what the planner could not reach | |
| K19 | Holds: tables say nothing of water. Maps of 0.2.0 have an upgrade step | |
| SE7a | Holds: a plan of radius 0 is the drops | |
| KL7, KL24 | Holds for foreign disks: the answers of `yxx` and `xyy` in `IdentityPollTest` are also those of a true disk among old ones. Nothing is deleted. **It does not cover KL24's other case,** a seed that dies before the catalog is founded, which stays a known stall | An identity given to each node would settle both, and is not built |

What old releases left (maps without water, positions in their logs, covers made during the upgrade from 0.2.0) is one step in the changelog. Late copies below format level 6 went with the serving of those levels.

## Options

| Option | Why, or why not |
|---|---|
| Keep them as expected failures | They accept any failure with the symptom, and the list promises fixes that will not come |
| Delete the tests | Nothing would notice if such a case came to lose more |
| **State them in [the fault model](../../docs/guarantees.md#outside-the-model), and assert that** | A test fails if more is lost, and also if less is, so the page stays true |

The cases on real processes (`lab/tests/known_issues/run KL1 KL1b VB1b K21`) keep their exact patterns under the marker `as_stated`. Each was run, and was as stated. The first run of `VB1b` failed in its set-up: the jar was stale, and three launchers built it at once.
