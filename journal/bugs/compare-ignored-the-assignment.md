# `compare` ignored a capacity's assignment, and outputs ignored their names

> PL3

**Found by.** An independent tester who planned on real orders.

**How it showed.** `compare` gave a greatest demand of 36,558 for a plan with a limit of 18,995. `assign --out x.parquet` wrote CSV, and `--out -` a file named `-`.

**Fix.** `compare` sends drops where `assign` does. It does not use `assign`'s dealer, which needs one thread, and whose mean trip depends on the rows' order, which differs between files and a cluster. Each site of a box takes its share of every drop there instead (`BoxTrips`).
So the plan's own drops give each site exactly its weight, and the longest trip is the plan's radius. By road only the time to the nearest site is known, so a capacity plan is refused there. The map and `score` already showed the assignment's figures.

`OutputFormat` takes the format of `assign --out`, `--rejects` and `roads import --out` from the extension. It lists what is written: a list of what is refused would always lack some format.
