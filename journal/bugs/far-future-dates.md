# A mistyped year was in every window, and never expired

> K20

**Found by.** A reviewer, by reading; a tester then showed it.

**How it showed.** A drop of 2072 was in the last 30 days.

**Cause.** Any date up to 2099 was taken.

**Fix.** A date over 366 days ahead is a bad row, in files, batches and Python. Saved drops, restores and retractions are not checked, and nor is the log, which must not depend on a clock.

**Cost.** Forecasts further ahead need other dates.

**Tests.** `MisreadFilesTest`, `test_what_would_be_misread_saves_nothing`.
