# Row numbers were taken for dates, and some dates for codes

> WH4, WH5, WJ6

**Found by.** An independent tester of the fix of VH2.

**How it showed.** Under a plan with a window, `assign` refused undated orders whose index, `OBJECTID` or `Kundennr` lay near 20,500 or 46,000. It ignored the window if the dates were microseconds or nanoseconds since 1970, or if over a tenth were `-1` or `99991231`.

**Cause.** `DateEvidence` knew too few names of codes, no running numbers, no unit below a millisecond, and only zeros as placeholders.

**Fix.** It knows those. Fifty or more numbers that rise by one in each row are no dates. A word such as `date` or `day` in the name outweighs both that and a word such as `no`.

A later tester found that ids of 16 or 19 digits near the present time in microseconds or nanoseconds are now refused as dates, under a name such as `uuid` (WJ6). Their values cannot be told from dates, and the refusal names the way out.

**Cost.** A table with exactly one row for each day, in bare numbers under an unknown name, now passes for undated. Codes that look like days are still refused under any name that is not listed, such as `population`: that is the doubt of VH2, and `--undated include` settles it.

**Tests.** `DateEvidenceTest`.
