# The verifier all but hangs on rows in tiny clumps

Found by a randomized test of the verifier. **Still open.**

**How it shows.** A true certificate of 21 rows, in two clumps that are a diameter apart and 10⁻⁵ of that wide, takes 14,000 regions of centres on the plane, and 15 million in three dimensions.
In four, random ones of this kind took from 4 s to over 110 s on a busy machine. All were made up: none of 349 plans for drops in such clumps took 3 s. No verdict was wrong, and no node verifies.

**Cause.** The centres that might hold too much form a lens, which is as thin as the clumps but hundreds of times as wide. `AllCentresBallCheck` has three ways not to halve all of it, and none applies. The rows are too many to
enumerate, the clumps are wider than the certificate's margin, and the pairing of far rows stops at the first row that is far from none.

**Why it is open.** A complete pairing would cost every honest certificate time in the square of a region's rows, and would decide two clumps but not three.

**Test.** `ClumpedRowsTest.twoClumpsAreVerifiedInFewRegionsInFourDimensionsToo`, which is expected to fail.
