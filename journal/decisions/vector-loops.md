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
