# `--command` did not see a failure inside a list that it tests

> Left over from CN4; CN4b is open

**Found by** reading, and again by an independent tester.

**How it showed.** `(export east; export west) && echo done` saved the western rows alone if the first export failed.

**Cause.** Bash runs no `ERR` trap anywhere inside a tested list, nor for the left side of `&&`.

**Fix.** The `DEBUG` trap still runs there, and sees `$?`. A command that begins while that is not 0 ends the run, unless it is known to handle it: it is `true`, or passes the status on, or stands only after `||` or `else` in bash's own layout of the text. `[`, `grep -q` and their like only ask a question.

The first fix had the opposite default: it refused only where it found the start of a statement in that layout. The tester showed that it missed here-documents, most kinds of loop, `$( )`, `<( )`, braces and `time`, and refused `return $?`.
Allowing nothing but `|| true` would be simpler, but would refuse every `A || B` and `if A; then ...; else ...; fi`.

**Open (CN4b).** Bash runs a program that is alone in parentheses with no trap at its end, and its parent sees no step of it. After a question, its failure looks like the answer. That is refused directly after the question's `do`, `then` or `&&`, and is missed elsewhere.

**Cost.** One more bash is started. Some sound commands are refused once a program fails, by a message that names `|| true`: a loop of `A && break` or `$flag && A`, which look like one of `A && echo done`; a `for` after `else`; and a handler whose text also stands elsewhere.

**Test.** `ProgramOutputTest`.
