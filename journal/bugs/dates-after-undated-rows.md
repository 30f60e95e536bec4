# `assign` and `compare` overlooked dates that followed undated rows

> WL12

**Found by.** An independent tester of the clients.

**How it showed.** Under a plan with a window, all rows outside it got a site if the file's first 4 MB were undated. So they did below `date=2026%2F01%2F05` or `year=2026/month=1/day=5`, and with a `Period` of pandas.

**Cause.** The guard against unread dates sampled one chunk, decoded only two escapes in a directory's name, and knew only whole dates.

**Fix.** It reads on until each column has a value, and GeoJSON to its end. To refuse an empty column by its name would have been cheaper, but new orders have such columns, and dates have any name.
All escapes of printable ASCII are decoded. A `year` or `month` with such a value counts as dates, and so does a column that pandas declares a period.

**Cost.** One more reading, on one thread, of GeoJSON and of a table with an empty column, under a window. `--date-column` or `--undated` avoids it.
A column `year` is refused even if it is a van's: 2019 may as well be that of an old delivery. One such as `eta_year` counts only beside an `eta_month`.

**Tests.** In `PlanRowsTest`: `soAreDatesThatFollowManyRowsWithoutOne`, `soAreThePeriodsOfPandas`, `soAreDatesInPartsOrWithEscapes`, `datesInDirectoriesThatAreNotReadAreRefused`.
