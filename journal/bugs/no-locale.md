# With no locale, commands wrote to another directory (OP2)

> OP2

**How it showed.** Under cron, in `zürich/`, `plan` and `backup` exited 0 and wrote to `z??rich/`, and `up` founded a new, empty cluster there.

**Cause.** With an ASCII locale Java misreads the working directory's name, and resolves relative paths against what it read.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the locale is ASCII, and the image carries that locale. If the name is misread all the same, as with `java -jar`, `Main` refuses with exit code 2.

**Cost.** None.

**Test.** `ReleaseIT.withNoLocaleACommandWritesWhereItWasTold`. The image was not run.

**The same in arguments.** Under UTF-8, `--out` with a Latin-1 name wrote to a directory of another name, and exited 0. An argument that the JVM could not
decode is now refused: `OutputSafetyTest.anArgumentThatWasMisreadNamesNoOtherDirectory`.
