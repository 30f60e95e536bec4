# The Python client swapped the axes of columns given as a dict

> XF4

XF4. A tester of the fixes to files found it, from a lead of a tester of the clients.

**How it showed.** `ingest(frame, 3, columns={"lon": "lon", "lat": "lat"})` saved latitude 50, longitude 8 as latitude 8, longitude 50.

**Cause.** `columns` is a list, latitude first. A dict was taken as the list of its keys, and a set in any order.

**Fix.** Both are refused.

**Test.** `test_refusals_say_why` in `python/tests`, which `PythonPackageIT` runs.
