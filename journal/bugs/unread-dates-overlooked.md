# `assign` and `compare` overlooked dates that they did not read

> VL2, VL2b, VH2

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** Under a plan with a window, rows outside it were served if their dates were in directories such as `day=2026-01-05`, in a format that needs `--date-format`, or bare numbers under a name such as `delivered_on`. One comparison gave +913% for -18%.

**Cause.** The guard against unread dates looked only inside the file, at the usual formats, and at few names.

**Fix.** `ColumnSample` takes directories for columns, tries the formats that `DatePatterns` infers, and knows more names. A tester of that fix found further names, and directories that need a format (VH2).

**Cost.** A few more files need `--undated include`. A bare number under any other name is still no date, since it may be an order's number, and new orders without dates must keep working. That part of VH2 is open.

**Tests.** `PlanRowsTest.datesInDirectoriesThatAreNotReadAreRefused`, `PlanRowsTest.datesThatAreNotReadAreRefused`.
