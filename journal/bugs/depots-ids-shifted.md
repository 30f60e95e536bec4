# Depots got their neighbours' ids

> VL5, VL6

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** Depots 1, 2 and 3 became 0, 1 and 2, from a Parquet file of pandas, and from GeoJSON with the property `ID`.

**Cause.** pandas keeps an index of evenly spaced integers only in the file's metadata. A feature's own id gave way only to a property spelt `id`.

**Fix.** `PandasRangeIndex` makes a named index a column of text. The property counts in any case of letters.

**Cost.** `assign` also writes that index, as it does any other column.

**Tests.** `QuestionInputsTest.idsThatPandasKeepsOnlyInItsMetadataAreRead`, `QuestionInputsTest.aFeaturesOwnIdHidesNoProperty`.
