# The Python client gave a new site the id of a closed one

> TC3

TC3. A tester of the clients found it.

**How it showed.** Monday's plan closed depot 3. With `from_=monday`, Tuesday's plan gave that id to a site on another continent.

**Cause.** [The fix for the commands](id-of-a-closed-site.md) sends the plan's `nextSiteId` with its sites. The Python client sent only their ids.

**Fix.** It sends `nextSiteId` too, when it is given a plan.

**Test.** `test_an_interrupted_load_counts_once_and_its_plan_has_the_true_radius` in `python/tests`, which `PythonPackageIT` runs.
