# An erasure's advice brought its drops back

> VO8

**Found by.** An independent tester of the operator's tools.

**How it showed.** An erasure could not reach a backup with lost batches, and advised sending those again. Under the same id it then exited with 0, and their drops stayed.

**Cause.** An erasure keeps the drops that arrive after it, and a lost batch arrives anew.

**Fix.** Only the message: it asks for a new id. To take those drops under the old id would break the promise that an erasure happens once.

**Cost.** None.

**Tests.** None.
