# One structure for storage, index and net

> Drops in Z-order under the grid's own tree

**Problem.** A partition must keep drops without loss in at most 8 bytes each, give a net at any scale, find the
worst-served drops without a scan, and notice damage. Our first design listed a store, a bounding-box index and a net, each kept up
to date as batches apply: three things to keep in step at every version.

**Options, weighed on paper.**
- *A k-d tree split at medians, and a net beside it.* The tightest boxes, but two such trees cannot be merged without
  sorting again, and the net would exist at one scale and one version only.
- *Morton keys on quantised coordinates.* These need bounds in advance, and fail for 1e15 with a radius of 1.
- *The grid's own tree, read from the doubles' bits.* Two points fall into different cells at the first binary digit in which they differ, so
  no bounds and no rounding are needed.

**Choice: the last.** A segment is the drops in Z-order under the tree of the grid's cells.
- Merging is a streaming merge, with the same bytes as building from the union (`SegmentTest`).
- The net at any level is the first place under each node of that level. Nothing else is kept.
- An audit is Kanungo's filtering down the same tree. A counting audit of 2,000 sites over 100 million courier drops takes 33 to 47 ms
  on 16 cores. For courier-mixed it takes 0.2 s, as each of 96 partitions meets every border between sites.
- A leaf stores offsets from its box in as few bits as the box needs; seven-decimal columns are coded as integers.
- Every record and leaf is copied out of the mapping and checked before use, so damage after opening is noticed too.

**Costs that we accept.** Leaves are cells, so they are not full. On the sphere the grid is in degrees, so cells are thin near
the poles and a net there spends its budget unevenly; audits keep the answer exact regardless.

**Precision.** Searches compare chords between vectors, which on the sphere are off by up to 1e-8 m. Below a metre that
would show in the sixth digit, so audits and farthest-first then measure again from the coordinates. Drops one bit apart are
told apart (`PlannerTest`). Coordinates other than zero must lie between 1e-100 and 1e18 in size, so no square underflows.
