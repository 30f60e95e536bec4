# Degrees were taken for a plane, and single rows turned guesses

> FI11, FI24

**Found by.** An independent tester of files.

**How it showed.** Depots in degrees stood at the origin of drops in metres. One row of `-999,-999` had a file of degrees planned on a plane.

**Cause.** Sites were not checked, and one row ruled degrees out. Likewise, one row chose the decimal mark, the geometry and the order of dates.

**Fix.** Degrees may have one stray place in twenty rows. Sites in degrees are refused beside projected drops. Only a number shows the decimal mark, the commonest kind of row chooses the geometry, and among over 20 dates two must show their order.

**Cost.** Planar drops are all looked at, in one more pass over memory.

**Tests.** `QuestionInputsTest`, `MisreadFilesTest`.
