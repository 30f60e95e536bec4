# Tiny drops along a polygon's edge held up a plan

Found by a randomized test. It has no id.

**How it showed.** A plan of 0.6 s had not ended after 40 s. It had 83,637 drops at a scale of 10⁻⁹⁸, on the line of a polygon's edge.

**Cause.** Each such drop needs the exact test of its side, which used decimal arithmetic. A double of that size has hundreds of decimal digits.

**Fix.** `PolygonEdgeIndex` computes with whole multiples of a power of two.

**Cost.** None.

**Test.** `PolygonEdgeIndexTest`.
