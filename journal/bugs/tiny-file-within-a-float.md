# A tiny file within a float's rounding of another was refused

> TG8, WH6

**Found by.** An independent tester of the fixes.

**How it showed.** A file with the one latitude 50.0000016 was refused as a repeat of one with 50.0000001.

**Cause.** Both have the same fingerprint, that of their nearest floats.

**Fix.** In a file of up to 32 coordinates that are no printed floats, that fingerprint also has their number of decimals. Two with the same number do not agree, since neither can be a rounding of the other. To compare it only with true floats would have let a file that is rounded to fewer decimals count twice.

**Cost.** Two such files are still refused, and need `--load`, if they have different numbers of decimals, or if a column of either [may have been floats](tiny-file-counted-twice.md). A tester had 25 of 40 single rows refused, each a millionth of a degree from an earlier one (WH6).
The second kind is ambiguous: the same rows could be a repeat through floats. Our attempt to let more through counted files twice (WL1). The first would need a fingerprint of each coarser rounding that matches only an id, which is a new rule for replicas. A refusal loses nothing, so both stay.

**Tests.** `KnownIssuesIT.aNewRowWithinAFloatOfAnEarlierFileIsSaved`; `CountsOnceIT.aRowWithinAFloatOfAnotherIsNewUnlessRoundingExplainsIt`.
