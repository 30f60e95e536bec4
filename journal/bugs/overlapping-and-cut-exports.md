# Overlapping and cut exports (KL5): open

> KL5

**How it shows.** Rows that two exports share count twice, and so do those of an edited file that is sent without its id. Plain CSV that is cut off at
the end of a row is read as whole.

**Why no fix exists.** A drop has no identity but its place. Take the files `A, B` and `B, C`. If they overlap, the right count is three; if two
deliveries went to B, it is four. Depot gets the same bytes either way, so any rule is wrong for one of them, and merging equal rows would lose
drops. Likewise the first five rows of a file of ten are exactly a whole file of five.

A file that is cut within a last column of text is also a legal file, and none of its drops is misread. It gets a warning. Refusing it would catch
those cuts, at the price of every such file that lacks the optional last line break.

**What helps.** Under `--load ID` an export that changed is refused. Gzip and Parquet show every cut. A cut within a number
[is refused](cut-csv.md), and so is [one that left zero bytes](zeros-for-rows.md).

**Tests.** `DoubtfulBatchesIT.overlappingExportsAreRefusedIfTheirRowsAreStated`, `MisreadInputTest.anExportThatDiedAtTheEndOfARowIsRefusedIfItsRowsAreStated`.

[Later changed](silent-misreads.md): `--rows N` finds both, and the two tests now state their rows.
