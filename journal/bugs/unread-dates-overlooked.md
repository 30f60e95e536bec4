# `assign` and `compare` overlooked dates that they did not read

> VL2, VL2b, VH2

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** Under a plan with a window, rows outside it were served if their dates were in directories such as `day=2026-01-05`, in a format that needs `--date-format`, or bare numbers under a name such as `delivered_on`. One comparison gave +913% for -18%.

**Cause.** The guard against unread dates looked only inside the file, at the usual formats, and at few names.

**Fix.** `ColumnSample` takes directories for columns, tries the formats that `DatePatterns` infers, and knows more names. A tester of that fix found further names, and directories that need a format (VH2).

Bare numbers under an unknown name were still no dates, since they may be numbers of orders or postcodes. No list of the names of dates is ever complete, and each gap in it was a wrong answer. So the doubt now goes the other way.
`DateEvidence` takes a column for dates if nine tenths of its first values read, in any format, as days near the plan's issue or its window's ends, unless its name is that of an id, a postcode or an amount. A gap in that list is a refusal, which names the column.
We did not require `--date-column` or `--undated` under every window, since new orders without dates must keep working.

**Cost.** A few more files need `--undated include`: those whose codes all look like such days, under a name that is not known. For postcodes of five digits that is about 3% of them, around 20,500 and 46,000.
Near means up to two years after and ten before, but two before for numbers of up to six digits. Dates that are farther off, or under a name such as `order`, cannot be told from codes.

**Tests.** In `PlanRowsTest`: `datesInDirectoriesThatAreNotReadAreRefused`, `datesThatAreNotReadAreRefused`, `bareNumbersUnderAnyNameAreNotTakenForNoDates`, `numbersOfOrdersAndPostcodesAreNoDates`.
