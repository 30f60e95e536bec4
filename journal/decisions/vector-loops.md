# Vector loops

> Twins of the inner loops in the Vector API, with the same bits, no flag and no warning

**Problem.** The raster's inner loops ran at 7% of the hardware's limit. They were written for C2's own vectoriser, but a ball has only 30 to 150 drops, and C2's scalar loops before and after its vector loop took most of them.

**Choice.** Each loop has a twin in the Vector API, on arrays padded to 16 elements. `VectorSwitch` chooses between them.

- *The same bits.* Sums are of ints, and no product is fused. So a reproducible plan is the same with and without the API, and a search may change over in mid-round.
- *No flag.* `--add-modules jdk.incubator.vector` prints a warning at every start, which no option removes. We load the module at run time by the JDK's internal `Modules.loadModule`, which the jar's manifest opens to us.
  Where that fails, as for a library user who passes nothing, the plain loops run. A `requires static` would have given the warning to everyone who compiles against the library.
- *No cold vectors.* Until C2 has compiled a twin, each vector is an object. A background thread rehearses the twins on a made-up tile, and they take over once a rehearsal allocates nothing and matches the plain loops' checksum.
  That takes 0.5 s and 290 MB of garbage in an idle JVM. Counting bytes needs no timing, so a busy machine cannot mislead it.
- *No unlucky compiles.* A prototype was twice as slow in one JVM of four, with heavy garbage. C2 boxes vectors when its budget for one method runs out, so our JVMs forbid inlining the loops. What was rehearsed is then what runs.
  The twins also use only two species: a disc's 16-bit kernels are packed in pairs into ints.
  A library user who leaves out that option has no such guard.
- *The AOT cache* cannot be recorded with a module that was loaded late: the training run failed. It now runs with `-Ddepot.plainLoops=true`, and a JVM that uses the cache loads the module as any other does.

With `-XX:UseAVX=2` all three sets of twins took over too. With `-XX:UseAVX=0` none did, and their rehearsals had used 10 processor seconds when we stopped them. No ARM processor was tried.

## Each change

667 million `courier-dense` drops, k = 2,000, on eight threads of a busy AMD EPYC whose speed drifted by a third. These are single runs. [Short searches](short-searches.md) has whole plans on a quiet machine.

| Change | Measure | Before | After |
|---|---|--:|--:|
| The raster's twins (`TileLoops`) | Processor seconds for 11 rounds, **in the prototype, on a Xeon**. The final code was not timed by itself | 29.0 | 20.5 |
| Tiles laid out on all threads; holes looked up without boxing | Seconds of set-up, with 2.6 million candidates | 0.17 | 0.12 |
| Voronoi cells by gift wrapping, and the rim scanned in floats (`CellLoops`), plain | Seconds for 2 s of counted annealing | 2.25 | **2.63** |
| ... with their twins | | 2.25 | 1.72 |
| A volume's proof in compressed columns of floats (`TubeLoops`) | Seconds to prove 0.1007 in the 4-cube. The first run had 40 million drops, and the second 10 million | 13 | 8 |
| Buckets share a list of near sites (`NearSiteList`); a patch finds neighbours along one axis | Not timed by themselves | | |

So a library user without the Vector API anneals about a sixth more slowly than before.

A volume's proof now rests on floats. Lengths are in radii from a region's corner, and the squared radius is widened by 5e-5. `TubeLoopsTest` fails without that.

## The distance to each limit

The limits are estimates from counts of instructions, at about 3.5 GHz.

| Kernel | Now | Limit | What is in the way |
|---|--:|--:|---|
| One ball's step in a sweep | About 120 ns | 30 ns, by latency | An average tile has only 30 to 80 drops and 18 discs, in a dozen arrays. Each visit misses the cache on all of them |
| One Voronoi cell | 1.1 µs | 0.3 µs | Walks along edges through the hulls take a quarter. No method has over 9% |
| A volume's proof | Half is two scattered additions for each row | Those alone | They have no vector form |
| 24 threads in a volume | 16 cores busy | 24 | Serial code is under 3% of the samples. We suspect barriers, and fixed shares that audits delay |

## What failed

- *That threads fight over the rows' values.* One thread and eight took the same processor time, 4.6 and 5.0 s.
- *Visiting tiles in order,* for the cache's sake, saved no time and cost 1% of the bound: the proof then removed 2.5% of the weight, and not 0.7%.
- *Profiles by the flight recorder* charged one loop's cache misses to the next. A sampler outside the JVM did not.
