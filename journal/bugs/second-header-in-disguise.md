# A second header still swapped the rows below it

> FI2

**Found by.** An independent tester of files.

**How it showed.** With a byte order mark, a renamed weight or a geometry it was set aside: a radius of 6,203 km for 359.

**Cause.** A header was known only by having every read column under the same name.

**Fix.** A bad row that names a place is a header, and must have each read column where it was. So must one that runs on from an export with no final line break.

**Cost.** A column that is only renamed is refused too.

**Tests.** `MisreadFilesTest.aSecondHeaderThatMovesAReadColumnIsNotSetAside`.
