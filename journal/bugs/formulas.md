# The served `sites.csv` carried formulas (SE12)

> SE12

**How it showed.** Anybody's what-if could put `=HYPERLINK(...)` in the latest plan's table.

**Cause.** Names and columns were served as they were sent.

**Fix.** Over HTTP such a text gets an apostrophe in front. The files that a command writes hold its own user's columns, and keep them exactly.
`verify` takes both forms.

**Cost.** A name that begins with `+` or `-` differs from that in `plan.json`.

**Tests.** `DoubtfulBatchesIT.theSitesThatAreServedHaveNoFormula`, `OutputSafetyTest.aSpreadsheetRunsNoCellOfTheSitesThatAreServed`.
