# A NaN in the metadata of pandas made a Parquet file "damaged"

> WH8

**Found by.** An independent tester of fixes to the reading of files.

**How it showed.** A frame had a NaN in its `attrs`. `assign` refused its file as damaged, and `compare` overlooked its dates.

**Cause.** Since the fix of VL5 that metadata was parsed, as strict JSON. The sample of columns took the failure for a file without any.

**Fix.** `PandasMetadata` allows what Python writes, and takes metadata that is still unreadable for none.

**Cost.** None.

**Tests.** `PlanRowsTest.aNanInTheMetadataOfPandasHidesNothing`.
