# A cover whose best radius is 0 was refused from five million drops

> AW2

**Found by** an independent tester.

**How it showed.** 400 lockers held 83% of 5.5 million parcels. A cover of 80% with 400 sites got 422, "no lower bound could be proved".

**Cause.** From that size a short cover searches the planner's kept cells, which give only an upper bound on a radius: about 1e-41 in place of 0. The search then wanted a bound above 0, and there is none.

**Fix.** Before it refuses, the search starts again on the cut's own drops, by queries. Returning 0 from the cells was rejected: they may lack drops that came since, so that 0 could be false.

**Cost.** Only a question that was refused before takes the further queries.

**Test.** `FineCellPlansTest.aCoverThatFewPlacesMakeUpHasARadiusOfZero`.
