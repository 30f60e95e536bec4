# Tables of arcs and vertices were misread

> RO5

**Found by.** An independent tester of roads.

**How it showed.** A stray quote lost 39 arcs of 80, `1,250` was 1.25 s, and a file that was cut gave 6 s for 600.

**Cause.** Their reader had none of the guards of drops.

**Fix.** It refuses an open quote, a swallowed row, zero bytes, a mark that nothing shows to be decimal, and a last number or id that may be cut, by the rule of `TruncationCheck`. It passes over a title. It stays a reader of its own, since an arc has no place and ids may be in any encoding.

**Cost.** None measured.

**Tests.** `ImportCommandTest.tablesThatCouldBeMisreadAreRefused`.
