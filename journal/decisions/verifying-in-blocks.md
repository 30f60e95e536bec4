# Verifying in blocks

> Each chunk is ordered in space once for all plans: 20 plans against 57 million drops take one core two minutes, where one plan took 42 s

**Problem.** A [run on many machines](rehearsing-the-full-run.md) had four minutes to verify about 20 plans against 56 million drops on each one-core machine. The verifier took 1.5 to 2.7 µs for each drop and plan there, and 0.75 µs here.
Its profile was flat, because every plan repeated everything for every drop: four sines, a hashed cell of the grid, an arcsine, a date, a hash for each set of claimed drops, and 30 levels of the discs' tree.

**Choice.** `OrderedDrops` does once what depends on no plan: Z-order, vectors, hashes, running sums, and a tree of `Block`s with measured bounds. No verdict depends on the order.

| Check | For a block |
|---|---|
| Nearest site | One site, if the second is more than the block's diameter farther. Each drop still gets its distance, from a series, and an exact one if it could be a site's nearest or farthest, or is close to the radius |
| Percentiles | 64 drops at once, unless an end of an interval falls among them |
| Discs | Both trees descend together, the wider node first. A closed region ends the descent |
| Boxes | The tree of boxes is pruned to those that meet the block. One box that contains it takes the running sum |
| A capacity's trips | Exact only if the chord could be a new longest or shortest |
| Rows that must be drops | A blocked Bloom filter, in which neighbours share a cache line, before a table of integers |

`BlockPassTest` holds the results equal to those of a plain pass, on scenes with ties and towns of every size. The discs already had such a test.

## Figures

One core of a shared, loaded machine, a heap of 2.5 GB, one run each, and all but the first and third under the profiler. The plans are a cluster's, with k = 2,000, for 130 million `courier-dense` drops: up to 148,000 rows, 12,000 discs or 357,000 boxes.
The drops are a full-density share of `courier`, so those plans are false for them, which changes no work in the pass. Of the 20, two have a window and two a cover under a capacity.

| | Seconds |
|---|--:|
| Before: one plan, a middling share | 42.5 |
| After: the same | 31 to 33 |
| 20 plans, a share of towns | 94 |
| 20 plans, a rural share, with its partitions interleaved | 130 |
| 20 plans, the widest share (225,000 km²), partition by partition | 119 |
| ... in batches of 4 chunks; of 16 | 135; over 165 |

That is about 25 s for the drops, and 80 ns for each drop and plan. Before, 20 plans would have taken about 600 s; we did not run that. The changes were not timed apart, but for the shares below.

A share's file has 15 to 215 kB for a plan. Forty sparse shares, with 67 MB together, were joined in 16 s on three cores. We did not join hundreds of full-density ones. Six plans of every kind verified over their own 130 million drops.

## What went wrong on the way

- **The first version still took over 100 s.** A fifth of it was the set of claimed drops, a concurrent set of records behind a filter that missed the cache. Another 7% sorted boxed integers to build the boxes' tree, which now uses the same Z-order.
- **Spatial order cost the discs passes.** A leaf was only tested when full, and a sweep leaves behind leaves that are filled but never get full. With 128 KiB, a test needed over 50 passes. Leaves are now tested before any region is deferred, and two tests that wanted a second pass had to be given a quarter of their memory.
- **Later passes made the drops again for each plan.** They are now shared too, though no share that we tried needs one.
- **Larger batches lost.** They make narrower blocks, but no longer fit the cache, and at 16 chunks they filled the heap.
- **Not built: settling a block without measuring its drops.** The mean distance must be right to a millionth of the radius, so it would need second moments and their error bound, to save the 9% that the loop takes.

## What stands in the way

The profile is flat again. With six plans: ordering 26% (sines 10, bounds 7), making the drops 14%, discs 25%, nearest sites 18%, reading and hashing the plans 8%. A single plan is now bound by the shared part, and gains only a quarter.
