# A partition that moved before its founding was recorded could run twice (no id)

> no id

**How it showed.** In a test on real Ratis, with one emptied disk. A and B [founded a partition without C](death-before-founding.md), and their leader replaced C by D while its report of the founding was still on its way.
B's disk was emptied, and B and C founded the partition again. Once the founding was recorded, A and D acknowledged commands, and so did B and C.

**Cause.** Two foundings exclude each other only because any two majorities of the first members share one. Commands waited for the record, but changes of members did not.

**Fix.** They wait too.

**Cost.** None that can be seen: a leader reports the founding in the same round in which it would begin the move.

**Test.** `MoveBeforeFoundingTest`.
