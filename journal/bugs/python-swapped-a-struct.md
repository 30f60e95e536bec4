# Python swapped the axes of a Polars struct

> FI8

**Found by.** An independent tester.

**How it showed.** A struct with the fields `lon` and `lat` put Frankfurt at latitude 8.68.

**Cause.** It is neither a frame nor a sequence of named rows, so NumPy read it by position.

**Fix.** It is unnested, and read by its names. Spark's rows, which keep their names in `__fields__`, are now checked as named tuples are.

**Cost.** None.

**Test.** `test_a_column_of_structs_is_read_by_its_names`.
