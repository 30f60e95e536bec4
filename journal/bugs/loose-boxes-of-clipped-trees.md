# Clipped trees kept their old boxes

A tree that is clipped, to an area or by a pending removal, replaces the nodes that lose places. These kept their boxes, which was thought to cost only time.
`ReadingThroughRemovalsTest` compares a store's answers with those of a plain list of drops, and two queries differed.

- **Hulls had the wrong cells,** in 6 histories of 96. A clipped leaf got the level of its remaining places, so it seemed to lie in one tile, which was then read from the old box. If the two tiles were in different slices, neither slice had the drops. Release 0.1.0 has the same code, for areas.
- **Counted cells had the coordinates of removed drops** as edges, in 14 of 96.

Both feed searches. Audits read the places themselves, and did not differ.

Three other walks already asked whether a box was tight. Instead of teaching two more, the clipper now draws each box around what it keeps, and the question is gone.
That costs one more pass over a leaf whose places have just been tested against the region.
