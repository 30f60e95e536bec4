# `--command` did not see a failure inside a list that it tests

> Left over from CN4

**Found by** reading.

**How it showed.** `(export east; export west) && echo done` saved the western rows alone if the first export failed.

**Cause.** Bash runs no `ERR` trap anywhere inside a tested list, nor for the left side of `&&`.

**Fix.** The `DEBUG` trap still runs there, and sees `$?`. If that is not 0 as a statement begins, or as a loop comes round, nothing has handled it. Statements are found in bash's own layout of the text, from `declare -f`. `[`, `[[`, `((`, `test` and `read` only ask a question.

It still misses a failure inside a tested list if the next statement's text also stands where a failure is handled, or spans lines.

**Cost.** One more bash is started. `grep -q x f && A; B` is now refused if grep finds nothing: write it with `if`.

**Test.** `ProgramOutputTest`.
