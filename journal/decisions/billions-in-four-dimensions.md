# A plan on billions of drops in four dimensions

> Branch and bound over long boxes; a late proof lowers its bound to end in time

**Problem.** Three billion uniform 4-D drops, assigned at random to 100 one-core machines with links of 33 MB/s, must reach a factor of 1.5
in 60 s on an eight-core planner. Nothing in a volume had run on more than 10 million. We wanted to know before renting the machines.

All figures are single runs, for k = 2,000, on six cores of a busy 32-core machine.

## One partition, one core

30 million drops in one segment, of 26.5 bytes a drop:

| Counting audit | Audit beyond 0.85, 0.95 and 1 times the typical radius | ... beyond the radius | Net of 65,536 cells | ... of 4 million |
|---|---|---|---|---|
| 1.5 s | 1.0 to 1.2, 0.8 to 0.9, 0.7 to 0.8 s | 0.5 to 0.6 s | 0.1 s | 1.3 s |

We had expected the counting audit to be the bottleneck, and planned a faster kernel. Its profile is flat, and that was not needed. The bottleneck
was the network: every partition fills every cell, so an inner node would receive 16 copies of a net of 110 MB, which takes a minute.
Such nets now come from one partition (`PartitionSampling`). An audit's 32,000 findings still cost about two seconds on the links.

## A model of the whole plan

A throwaway driver ran the real planner, on six threads, against mirror images of that one partition. The planner's clock stood
still while they were audited. It was then charged twice the mean processor time, and the bytes at 33 MB/s.

| | Drops audited | Radius | Bound | Factor |
|---|---|---|---|---|
| At first | 540 million | 0.1368 | 0.0890 | **1.54** |
| With an incremental proof | 360 million | 0.1383 | 0.0884 | **1.57** |
| With the lattice sized by counting | 60 million | | 0.0943 | |
| With tubes, and fewer rounds to a stage | 60 million | | 0.0968 | |
| The same | 180 million | 0.1341 | 0.0968 | 1.39 |

A plan has time for about twelve audits, ended within its 60 s in the five runs that were timed, and peaked at 4.4 GB outside mapped files
(6.0 before the lattice was fixed).

**The bound failed, not the radius.** The last stage, which has two thirds of the time, proved nothing. We blamed a proof that ran out of
time, and built `IncrementalProof`: a region that is safe for one radius is safe for any shorter one, so a proof that is running late can lower the radius that it proves. It is worth having, but it was not the cause. The fine net had come late, and two stages had run on the coarse one. Each
refined the lattice's spacing and got no more rows for it, so the third laid 1.7 million rows where 500,000 were wanted. The spacing is now found
by counting nodes on the net at hand, and a stage waits a little for a net that can fill it.

**Tubes.** A tube is a box of ball centres that is long on one axis. The proof halved boxes of centres, and each box looked at its rows again. `TubeSearch` keeps boxes long on one axis. There a
row is an interval, and one running sum bounds the weight all along it. On 234,000 rows, estimated from an eighth of the regions:

| Radius proved | Boxes | Tubes | Weight lost, of 2,079 |
|---|---|---|---|
| 0.0922 | 6.1 s | 1.0 s | 2 and 1 |
| 0.0955 | 6.6 s | 2.1 s | 19 and 11 |
| 0.0982 | 13.4 s | 5.3 s | 93 and 62 |

The verifier still halves boxes, so the two methods now differ, and its check takes several times as long as the proof.

**On uniform drops, more rows gain more than more rounds.** On a lattice the weights are nearly right after three rounds. Tubes with stages sized for 18 rounds, against boxes with 55,
gained in 10 s on three threads 1% on the cubes and a sheet, and lost 0.5 to 1.5% on clumps; it is now 28. The `RadiusController` then spent five rounds catching up with each
new lattice, so it now starts again with long steps.

## On the machines

Two plans on the real three billion ended at 0.13985 / 0.096503 = 1.449, and at 0.13874 / 0.091900 = **1.510, a miss**. The second bound is
what the stage before the last proves, so the last had probably failed again; we have no trace of that run. Since the model, its steps had been
lengthened for the map, to a step of half the logarithm of the surplus. That is Newton's step on a surface and twice too long in four dimensions: in a
replay the total swung between 1,970 and 2,174, and a stage that ends under 2,000 proves nothing.

The step is now one over the dimension. And a stage that ends with too little total weight scales its weights up, and proves a shorter radius instead. (In 24
searches of 0.6 to 3 s, that alone made about as many worse as better; it is kept so that a long stage is not lost entirely.) Two replays on three threads then proved 0.0958 in 52 s and 0.0960 in 35 s.

## What failed, and what is left

- Narrowing the annealing's band sooner, or giving it 97% of the time: 0.1370 and 0.1375 on 270 million drops, no different.
- The worst drops lie on the cube's faces and edges, of which a net holds few. Most cells end near 0.127, so a net that kept the drops at the
  edge of the data might gain several per cent.
