# An export could overlap dated rows that had come with no period

> LD10; LD10b is open

**Found by** an independent tester.

**How it showed.** 1 to 10 March were saved over HTTP, as a plain batch or as a load with no period. An export of 6 to 15 March then counted 500 rows twice.

**Cause.** A period was compared only with other periods, which the clients work out.

**Fix.** [A load cannot take days that have drops](../decisions/refusing-repeats.md), whoever saved them and in whichever release.

The tester then found that this refuses the replacement of a retracted night, if a later night brought a late row for it, with the advice to leave those days out. The refusal stays: a fresh export of that day would have the late row too, and only the sender knows.
It now names `--repeats` for that case, and a new id for a changed file, since the other partitions keep the first id as an empty load (`WholeLoadsIT.aNightIsReplacedBesideALateRowAsItsRefusalsSay`).

**Cost.** See the decision, which also says why the reverse order (LD10b) still counts twice.

**Test.** `RepeatGuardTest.daysThatHaveDropsGoToNoLoad` and `removedDropsLeaveTheirDaysFree`, and the lab's `LD10`.
