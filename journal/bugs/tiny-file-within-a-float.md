# A tiny file within a float's rounding of another was refused

> TG8

**Found by.** An independent tester of the fixes.

**How it showed.** A file with the one latitude 50.0000016 was refused as a repeat of one with 50.0000001.

**Cause.** Both have the same fingerprint, that of their nearest floats.

**Fix.** In a file of up to 32 coordinates that are no printed floats, that fingerprint also has their number of decimals. Two with the same number do not agree, since neither can be a rounding of the other. To compare it only with true floats would have let a file that is rounded to fewer decimals count twice.

**Cost.** None that was measured. Two such files with different numbers of decimals are still refused, and need `--load`.

**Tests.** `KnownIssuesIT.aNewRowWithinAFloatOfAnEarlierFileIsSaved`; `CountsOnceIT.aRowWithinAFloatOfAnotherIsNewUnlessRoundingExplainsIt`.
