# An opening's sample missed the rows that had changed

> WL6, WH7, WJ2, WJ5

**Found by.** An independent tester of the fixes.

**How it showed.** Three files that 0.2.0 had saved counted again: one with a few unrounded rows that came again to nine decimals, one of twelve decimals with a few longer rows, and a sorted one whose first rows had been erased.

**Cause.** [The sample](old-load-with-counts.md) had the first 32 rows with over nine decimals, and a single place counted only if it had moved by a parser's last bits.

**Fix.** Half of it has the distinct places with the most decimals, and half has any, from all over the file. The second half is also judged by itself. To judge the first so too refused new files for a few long rows (WJ2). Our first version had only the longest, and a tester erased the one district that had those (WH7). A single place counts if it has moved as little as rounding to nine decimals does.

That is only a mitigation. A file still counts again if the few rows that changed are now no longer than the rest, as when 40.71280000000001 becomes 40.7128; if floats changed only a few; or if over a quarter of it has been erased.
No sample can close the first: the new file does not show which rows changed, and the others are held exactly, as those of returning customers are. It would take the old load's rows, which no message between nodes carries.

The sample has distinct places, so one busy place is a single one of them. If only that is rounded, to eight decimals, the file counts again (WJ5); the earlier sample of first rows caught it. The documents promise nine or more. That is open.

**Cost.** Two hashes and a rounding of each place when a file is scanned, and up to twice the queries for a sample.

**Tests.** `CountsOnceIT.aFewLongRowsShowThatALoadWithoutFingerprintsComesAgain`, `CountsOnceIT.soDoItsLaterRowsIfItsFirstHaveBeenErased`. `CountsOnceIT.andOneWhoseOnlyLongRowComesAgainAsShortAsTheRest` shows what is left.
