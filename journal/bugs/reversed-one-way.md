# A road with `oneway` of -1 was driven the wrong way

> FI9

**Found by.** An independent tester.

**How it showed.** A trip took 10 s for 180, against a one-way road.

**Cause.** Any unknown value passed if some row went the other way, even in a table with one row for each road.

**Fix.** -1 and `reverse` are always refused, with the remedy. Other unknown values pass only in a table that lists both directions.

**Cost.** Such tables must be corrected.

**Test.** `ImportCommandTest.anotherRoadBetweenTheSameJunctionsIsNotTakenForTheWayBack`.
