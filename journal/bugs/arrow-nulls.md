# Python gave an Arrow table's nulls another row's value

> VL4

**Found by.** An independent tester of clients.

**How it showed.** 100 undated drops were saved with a date, and a depot without a code got that of another.

**Cause.** NumPy's conversion of a dictionary column loses its nulls, and turns integers beside a null into floats.

**Fix.** Such columns are decoded first, and labels are read as Python objects.

**Cost.** A copy of the column.

**Tests.** `test_points.py`. It was skipped in CI, which had no pyarrow; `.ci/run` now runs it in a Python from conda-forge that has.
