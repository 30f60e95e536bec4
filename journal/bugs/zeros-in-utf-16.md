# A sector of zeros in UTF-16 was not noticed

> TC10

TC10. A tester of the clients found it.

**How it showed.** With 512 bytes zeroed between two text columns, a file of 100 rows gave a plan for 93 drops.

**Cause.** [The check for zeros](zeros-for-rows.md) runs after the text is turned into UTF-8, where that sector has 256 bytes.

**Fix.** The transcoder refuses 256 zero characters in a row.

**Test.** `MisreadInputTest.norAreThoseOfOneSectorInUtf16`.
