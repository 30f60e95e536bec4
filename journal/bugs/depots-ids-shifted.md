# Depots got their neighbours' ids

> VL5, VL6, VH1, VH3

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** Depots 1, 2 and 3 became 0, 1 and 2, from a Parquet file of pandas, and from GeoJSON with the property `ID`.

**Cause.** pandas keeps an index of evenly spaced integers only in the file's metadata. A feature's own id gave way only to a property spelt `id`.

**Fix.** `PandasRangeIndex` makes a named index a column of text. It must have the file's length: our first version did not check, and a tester of it got other rows' ids from a partitioned table (VH1). The property counts in any case of letters, if its values tell the features apart; at first an empty one discarded their ids (VH3).

**Cost.** `assign` also writes that index, as it does any other column.

**Tests.** `QuestionInputsTest.idsThatPandasKeepsOnlyInItsMetadataAreRead`, `QuestionInputsTest.aFeaturesOwnIdHidesNoProperty`, `QuestionInputsTest.aRangeIndexOfOtherRowsIsNotRead`, `QuestionInputsTest.aPropertyThatTellsNoFeaturesApartIsNoId`.
