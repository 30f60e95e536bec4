# A file with no good row passed for its load (TC9)

> TC9

**How it showed.** A tester of the clients retracted a load by a file that had only its header left, and by one whose rows all went to `--rejects`, because `--columns` was wrong.
The command said "Nothing to do" and exited 0, as after a finished retraction, and the drops stayed. `depot ingest` took such a file under a used id, too.

**Cause.** A file is compared with its load in each partition where it has rows, and this one has them in none.

**Fix.** Both commands look up the given id in the file's partition, and refuse if there is a load for which none of their other files has rows. With `--partition-column`,
`depot retract` looks in every partition. A file that was ingested empty has no load, and still passes.

Without `--load`, the rows are the id, so there is nothing to look up. `depot retract` then refuses if every row was set aside, and otherwise warns of each file that has no good row.

**Cost.** One request for each such file. With `--partition-column`, an empty file is retracted only together with the other files of its id, or after them.

**Test.** `RemovalsIT.aFileWithNoGoodRowDoesNotPassForItsLoad`.
