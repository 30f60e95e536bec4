# The verifier did not end on repeated rows

> IN16

IN16.

**How it showed.** In four dimensions, 17 witnesses that were each listed five times got no verdict.

**Cause.** Two clumps that only just fail to share a ball leave a thin lens of centres. With over eight rows undecided, the search could only halve it.

**Fix.** Equal rows are merged. Beyond eight rows, `AllCentresBallCheck` pairs off those that are over a diameter apart, which also serves rows that are nearly equal.
That left three such clumps at the corners of a triangle, of which a ball holds any two: still no verdict in two minutes. So rows that form at most eight clumps are enumerated as
clumps, with the ball widened by the clumps' width.

**Cost.** Two more passes over the undecided rows of a small region.

**Test.** `RepeatedRowsTest`.
