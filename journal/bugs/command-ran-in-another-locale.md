# `--command` ran its program in another locale

> CN3

**Found by.** An independent tester.

**How it showed.** Under cron's locale, `grep -v cancelled` on a Latin-1 export printed 19,800 rows by itself and 17,800 under `--command`, with exit 0.

**Cause.** The launcher sets `LC_ALL=C.UTF-8` for Java's sake, and the program inherited that. GNU grep then withholds lines that are not UTF-8.

**Fix.** The launcher keeps the caller's value of each variable that it changes, and `ProgramOutput` puts them back. A command with bytes that Java cannot decode is refused, since bash would get other bytes.

**Cost.** None.

**Test.** `ProgramOutputTest.theProgramGetsTheCallersVariables`, `LauncherTest.theCallersLocaleIsKeptForTheProgramOfACommand`.
