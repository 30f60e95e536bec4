# `assign` and `sites.csv` changed what they copied (IN21)

> IN21

**How it showed.** `assign` dropped binary Parquet columns, garbled Latin-1, and wrote the first of two equally named columns twice. Of `radius` and
`input_radius`, `sites.csv` kept one.

**Cause.** Every binary column was taken for a geometry, text was decoded leniently, and names were not checked for collisions.

**Fix.** Binary columns are written in hexadecimal. Text that is copied must be UTF-8, and Parquet names distinct. A prefix is repeated until the name
is free.

**Ties.** On a grid a site had 272 rows where `sites.csv` said 256: the audit gave a tie to whichever site it met first. Now the first of the
nearest sites counts, and `assign` asks `AuditRequest` by the same rule. An earlier plan's counts may still differ, and still verify.
`OutputSafetyTest.assignGivesEachSiteAsManyRowsAsThePlanSays` shows it.

**Cost.** A table of sites in Latin-1 is refused, where its names were garbled.

**Tests.** `ForeignParquetTest.assignKeepsABinaryColumn`, `MisreadInputTest.assignDoesNotGarbleTextThatIsNotUtf8`,
`MisreadInputTest.aDepotKeepsBothOfTwoColumnsThatWouldGetOneName`.
