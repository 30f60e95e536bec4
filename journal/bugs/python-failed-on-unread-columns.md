# Python failed on columns that it was not asked to read

> WL7

**Found by.** An independent tester of the clients.

**How it showed.** With the ingest token, beside any small load, an Arrow table with two columns of one name raised `KeyError`. So did columns that NumPy cannot hold, with other errors.

**Cause.** [The search for other readings](old-load-with-counts.md) converted every column.

**Fix.** It passes over those that cannot be converted. The command takes no counts, weights or dates from such.

**Cost.** None.

**Tests.** `test_columns_that_cannot_be_read_are_no_counts` in `test_points.py`.
