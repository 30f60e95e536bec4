# `assign` and `compare` read rows by other rules than the plan

> AN3, AN4, AN9, FI4, FI5, RV3, TH3

**Found by.** Independent testers of answers and of files, and a review.

**How it showed.** Under another file name, or with any one column option, weights and counts were dropped: a mean trip changed by +39% where it was truly −50%. Rows outside a window counted if their dates were not read.

**Cause.** Three places restored some of the noted columns each, and each command had its own guards. A row whose date was not read passed as a new order.

**Fix.** `FileOptions.restoreColumns` restores each column by itself, also for `verify`, which had rejected sound plans for the same cause. Both commands read through `PlanRows`, which refuses rows that lack what the plan's rules need. They take `--undated` for the case that is ambiguous.

**Cost.** The first block of a file is read twice.

**Tests.** `PlanRowsTest`.
