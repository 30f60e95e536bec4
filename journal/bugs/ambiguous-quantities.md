# Ambiguous weights and counts were guessed

> FI12, FI14

**Found by.** An independent tester of files.

**How it showed.** Beside whole coordinates, `"1,250"` was 1250. A multipoint of five places with a count of 10 gave 50 drops.

**Cause.** A point was assumed between commas, and only a multipoint's weight was checked.

**Fix.** Both are bad rows, for weights, counts and capacities alike.

**Cost.** None.

**Tests.** `MisreadFilesTest.whatWasMisreadIsRefused`.
