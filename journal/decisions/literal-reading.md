# A saved batch keeps its answer when the reader changes

> A frozen, literal reading recognizes it; counts in batches are refused

**The problem.** `{"lat": 1, "lon": 2, "count": 40}` saved one drop. Refusing it is easy, but the same id must get the same answer for ever, and a receipt holds only the hash of the drops as they were read.
Until now each new refusal had to let the parser go on, and report an objection that was dropped if the id had a receipt. One rule that simply threw would have broken the promise, unnoticed.

| Option | |
|---|---|
| An objection for each rule | Every later change of the parser must remember it, and none may read a body differently |
| Answer with the receipt whenever a refused body's id has one | Other drops under a used id would be acknowledged, and lost |
| Keep a literal reading that never changes | Chosen. If a body is refused or conflicts, and its id has a receipt, that reading is submitted in its place |

The literal reading cannot save anything new, and the partition compares its hash with the receipt. So it may be laxer than 0.1.0 was, which keeps it short. It shares no rule with the real parser.
It costs a second parse of bodies that are refused or conflict. Retractions go the same way.

**Counts are refused, not used.** Files use a count only when `--count-column` names it, so a batch that guessed would give other drops than the same file.
A count of 1 or a blank changes nothing, and passes. `weight` and the like stay ordinary columns: they are as often kilograms.

**Tests.** `BatchBodyParserTest.theLiteralReadingIsThatOfTheFirstRelease` and `DoubtfulBatchesIT.aCountIsRefusedUnlessItsBatchIsSaved`.
