# A plan's own `sites.geojson` changed its ids

> WL9

**Found by.** An independent tester of the clients.

**How it showed.** Depots had both `id` and `ID`. Given back to `score`, the plan's `sites.geojson` yielded the ids 2, 1 for 1, 2. Also, beside decimal commas the code `1.000` came back as `1000`, while `1.001` stayed.

**Cause.** Two earlier fixes (VL6, VL8). A feature's own id gives way to a property such as `ID`, but a row did not tell that id from a property `id`. And an id was rewritten even where it was also the code.

**Fix.** The reader marks a feature's own id, and only that gives way. Where the ids are codes too, the site gets the id 1000 and keeps the code `1.000`.

**Cost.** None.

**Tests.** `QuestionInputsTest.aPlansOwnGeoJsonKeepsItsIdsBesideAnotherColumnOfThatName`, `QuestionInputsTest.amongCodesItKeepsItsPoint`.
