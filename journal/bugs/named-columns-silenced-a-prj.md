# Named columns silenced a `.prj` of another datum

> FI5

**Found by.** An independent tester.

**How it showed.** `assign` put an order on the Tokyo datum 463 m from the depot at its own address.

**Cause.** `--columns`, also when restored from the plan, counted as the user's word on the datum.

**Fix.** Degrees are refused if the `.prj` shows another datum: by its code, or else by its ellipsoid. So ESRI's names for GDA94 and the like, which have no code, still pass with `--columns`.

**Cost.** Columns on WGS 84 beside such a `.prj` need that removed.

**Test.** `AmbiguousFilesTest.namedColumnsDoNotOverruleAnotherDatum`.
