# Areas, and questions of many megabytes

> Clip the index below the traversals; send a large question once

## Leaving drops out without a scan

**Problem.** `--within` must hold for nets, audits, drop lookups and counts alike, must not slow the main job, and must not make an audit read
every drop. We weighed three places for the test, and built only the last:

- *At the planner.* A net's point may be outside while its cell has drops inside, and counts would be wrong.
- *In each traversal of the index.* Three traversals would each need it, and a net needs the least drop *inside* a box, which the tree does not hold.
- *Below the traversals.* `SegmentClipper` visits the nodes that the area's edge crosses, and replaces just those. The result is a valid tree
  of the drops inside, so no traversal changed; the main job pays one null check for each reader. A property test checks that the clipped
  segment has the same bytes as one built from the drops inside.

The edges sit under a tree of boxes in ring order, which needs no sorting, so a node builds it again for each query and keeps
nothing. JTS only judges whether a polygon is valid. The test for a point is exact, because the verifier has its own and the
two must agree on every drop of a boundary.

5 million drops on six nodes of one busy machine, with a polygon of 50,000 vertices through their densest part:

| | Without | With |
|---|--:|--:|
| The audit of a score, and its counts | 0.05 s, 0.25 MB | 0.37 s, 12 MB |
| Factor after 10 s, over files | 1.066 | 1.066 |

**The cost is bytes.** The polygon goes with every query to every node, and a plan of 10 s moved 470 MB, 400 MB of it in
fetching nets. That is in proportion to the nodes. If detailed polygons on thousands of nodes matter, nodes should
keep an area by its hash.

## A million candidates

**Problem.** They are 16 to 32 MB. A question used to be at most 64 KiB, was written to the catalog's log, went to the planner four times a
second, and was part of every `plan.json`.

- They are parsed as a stream, never as a tree, and travel packed.
- A question over 8 KiB is sent to its planner once, and is not in the catalog. So it outlives its planner or the node that took
  it, but not both. Keeping it in the archive's store of plan bodies would close that gap, but needs its own collection of garbage.
- They are stored behind the plan's JSON, with the certificate, so reading a plan costs what it did.
- A waiting request gives its share of the node's budget for bodies back. At first it did not, and one 25 MB question made the node
  answer 429 to other large bodies until its plan was done.

Among a million random candidates, 2,000 sites over those drops reached a factor of 1.072 in 10 s over files, and 1.105 on the six nodes.
