# What two machines commit alone, only they know

> Either two machines may write by themselves, or a restart may miss one of them. No protocol has both

**Problem.** Three stalls and six silent losses were listed with a fix left to try. The stalls pull in opposite directions. On five machines two replicas take no write without the catalog (K46), and on fewer a restart waits for a dead node (KL20, KL21), as it does in uneven zones (CO1).

## The argument

Let A and B acknowledge a batch while all other machines are silent. Then A dies, the others return, and B restarts on an old disk. That is one faulty disk, so the batch must not be lost, and the group must wait for A.

In a second run no batch is sent. A dies, and B restarts on its own disk. Every disk and every message outside A is the same as in the first run, so the group waits here too.

So wherever two machines may commit alone, **every** restart of one beside the death of the other must wait. `QuorumModelTest.aCommitWithoutThemLeavesNoTraceOnTheThirdMemberOrTheWitness` checks the premise in the model.

## What was tried for K46

| In the model | It gives up | Result |
|---|---|---|
| `COMMITS_ON_A_MAJORITY`, as 0.1.0 did | Nothing | A plan from the third replica omits a saved batch, with no faulty disk at all |
| `TWO_COMMIT_AND_NO_SURVIVOR_VOUCHES` | Plans and rebuilds from one survivor | The first run above: an old disk runs without the batch |
| `ANY_NODE_WITNESSES`: any other node stores the mark, and a start asks all that are up | The same | The same, once that node is down too |
| `CATALOG_OF_THREE_MISSES_ONE`, the same wish for KL21 | Nothing | The same |

The random search broke the second and third within 10,000 schedules each, and the real rules in none of as many.
The third should be safe if a start missed at most one machine of the whole cluster. Then no node could restart while a zone is away, and in a large cluster seldom at all.
And it does not help in the case that was reported, where three of five machines are dead and no third is left to witness.

## The choice

The argument shows only that one of two stalls must stay. Except on three machines, either could be mended safely at the price of the other.

| Cluster | Two machines write alone | A restart may miss one | Why |
|---|---|---|---|
| Five machines or more | No (K46), unless the third replica was omitted beforehand | Yes | The first needs three machines down at once, the second only one and a restart |
| Three | Yes | No (KL21, KL20) | Otherwise one death would stop all writes |
| Four | Yes | No (KL21, KL20) | A catalog of four, as the witness, would swap the two answers. Both take two machines down at once, and the swap would bring K46 to clusters that now write with a planner and one data node dead |
| Zones of N, 1 and 1 | The two small zones do | [Only once that one has been replaced](../bugs/restart-in-uneven-zones.md) (CO1) | Otherwise the loss of one zone would stop the cluster |

## The silent losses

Under the present protocol, each has a twin that no running node can tell from it, and in which the cluster must go on with no operator and no alarm. So no rule for starts can notice it.
Protocols that refuse more writes or moves are weighed below.

| Id | The run with the loss | Its twin |
|---|---|---|
| KL1a | With no witness, A and B save a batch while C is down. A is emptied, and B put back | No batch; only A is emptied |
| KL1a, with a witness | All three save a batch, which needs no mark. A is emptied, B is put back, and C is down | No batch; power fails, A is emptied, and C never returns |
| TF3 | A and B save one beside an omitted C, while the catalog is down. A is emptied, and B put back | No batch; only A is emptied |
| KL1d | All three machines are put back together, and no stored backup is newer | Power failed when the disks were copied |
| KL1b | While C is down, A and B admit D to the cluster and the group. A is put back, B is declared lost, and D is down | D never existed, and B is declared lost |
| KL1 | While B is down, A and C admit D, which replaces C. Both are put back, and D is down | D never existed, and power failed |
| KL1e | C is declared lost and A is replaced, but both still run, cut off from B | For them, B alone is cut off. For B and the new A, they are really dead |

Other ideas, none of which was built:

| Idea | Why not |
|---|---|
| Add a newcomer only once every old member has a map that names it (KL1b, KL1) | The member that a repair replaces is dead, so no repair could begin |
| Record a loss whenever one disk is empty, one has restarted and the third is behind (KL1a, TF3) | That is the twin: every change of a disk after an outage would need `accept-loss`, and operators would learn to give it unread |
| Tell a disk that was put back by its files' inode numbers | A snapshot of a volume keeps them, and an honest move to a larger disk changes them |

What does show such a loss is outside the group: a client's receipts, or [a stored backup](../bugs/losses-beyond-the-model.md). So does [the sound disk, if it returns](../bugs/loss-stayed-silent-after-a-return.md). Five machines in even zones close KL1b, KL1 and most of KL1a.

## Writes beside an omitted replica

By TF3's twin, no protocol has all three of these: two replicas write while every other machine is down; one emptied disk needs no operator; two faulty disks are never silent.

| A write waits for its mark | Two faulty disks can hide | It costs |
|---|---|---|
| Never, as in 0.2.0 | The last second, and any outage of the catalog | Nothing |
| **Unless the catalog has been silent for 4 s** ([built](../bugs/acknowledged-before-the-mark.md)) | Only such an outage, if they fail during it | A commit of the catalog for each write, and those 4 s once |
| Always (`TWO_FAULTY_DISKS` in the model) | Nothing that the two hold alone | That commit, and all ingestion while a zone is away and the catalog has lost its majority |

The last is the simplest, since nobody would be omitted, and release 0.4.0 [takes it](../bugs/acknowledged-before-the-mark.md#every-such-commit-now-waits). At first we did not, because its stall is certain whenever the loss is merely possible.
Three dead machines are within the fault model, and ingestion is promised then (`RepairIT`). The loss takes those three, and then both remaining disks, one of them with no sign of damage.

## A newcomer that nobody knows

Both attempts at KL1 and KL1b were made in the model.

| Attempt | Result |
|---|---|
| Admit no newcomer while a member is down | The same two disks then acknowledge the batch by themselves, as they must if one death is not to stop writes. It is lost as silently, and now has no copy left (`QuorumModelTest.toRefuseANewcomerPreventsNoSilentLoss`) |
| A start that skips a lost member leaves the partition `missing` (`LOST_MEMBER_COUNTS_AS_A_LOSS`) | One fault is recorded as a loss. No start can rule the newcomer out, so every `admin lost` after a power cut would raise it, and it would say no more than `--accept-risk` does. KL1 has no command to attach it to: there it would follow every power cut |

The first holds for any protocol. On three machines two must write alone, and putting both back leaves every disk as after a power cut.
