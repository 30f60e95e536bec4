# The verifier all but hung on rows in tiny clumps

> XF5

Found by a randomized test of the verifier.

**How it showed.** A true certificate of 21 rows, in two clumps that are a diameter apart and 10⁻⁵ of that wide, took 14,000 regions of centres on the plane, and 15 million in three dimensions.
In four, random ones of this kind took from 4 s to over 110 s on a busy machine. All were made up: none of 349 plans for drops in such clumps took 3 s. No verdict was wrong, and no node verifies.

**Cause.** The centres that might hold too much form a lens, which is as thin as the clumps but hundreds of times as wide. `AllCentresBallCheck` had three ways not to halve all of it, and none applied. The rows are too many to
enumerate, the clumps are wider than the certificate's margin, and the pairing of far rows stops at the first row that is far from none.

**Fix.** If some rows fit in a ball, they fit in one at the centre of their smallest enclosing ball, and that is in the convex hull of the farthest of them. So a small region is ruled out if a plane separates it from
all the rows that are about a radius away (`HullSeparation`). That leaves only the part of the lens near the hull. The proof is at `AllCentresBallCheck.mayCentreSmallestBall`. It is used in three and four dimensions.

Two clumps of ten rows now take 3,300 regions in three dimensions and 43,000 in four; two of 500 take 20,000 and 137,000.
Random clumps of up to 14 rows were compared with brute force, at one true bound and two false ones each. Before, 14 of 59 true certificates took over two million regions. Now none of 460 takes over 141,000, true or false, and no verdict is wrong.
The search still has no limit on its work, so slow certificates of another kind may exist.

**Cost.** None was measured: six ordinary certificates of 400 to 18,000 rows took the same regions as before, and about the same time.

**Tried and dropped.** A complete pairing was ruled out on paper: it would cost every certificate time in the square of a region's rows, and decide two clumps but not three.
Gilbert's algorithm found the plane too slowly where the hull is a thin triangle, and so did this one, in one case of 1,391, when it had only 256 steps. Testing only regions of over eight undecided rows left 13 of 1,687 true certificates beyond five million regions.

**Tests.** `ClumpedRowsTest.twoClumpsAreVerifiedInFewRegionsInFourDimensionsToo`, and against false bounds `CertificateCheckTest.agreesWithBruteForceOnRowsInTinyClumps`.

## A bug of this fix: thin hulls

XF5. A tester of the fix found it. A true certificate of 40 rows in three clumps took `depot verify` over 20 s, where the release before took 3. No verdict was wrong.

**Cause.** A walk over a thin hull can fail after thousands of steps, but the search waited before the next as if it had taken one.

**Fix.** It now waits until it has tested as many rows as the walk did. That only decides when a hull is tried, so no verdict changes.
Of 600 random certificates, 8 took over a second with no hulls, 15 with the first fix, and 3 now.

**Cost.** Two clumps of ten rows take 47,000 regions in four dimensions in place of 43,000, and two of 500 take up to twice as many as they did.

**Test.** `ClumpedRowsTest.longWalksOverAThinHullAreNotRepeatedInEveryRegion`.
