# Suspicions about files and commands

What the reviews of 80a66a99 suspected or saw once, and what became of each.

| Suspicion | Outcome |
|---|---|
| Iceberg and Hudi tables are read with their superseded files, and hidden files too | True. [Mended](directories.md) |
| Python leaves out `z`, and finds a huge value only after saving earlier batches | True. [Mended](python-sites-and-rows.md) |
| A forger chooses the columns that `verify` reads | True. [It prints them](wrong-columns.md) |
| With no locale, a name with an umlaut is refused | True. [Mended](no-locale.md) |
| One of two columns with the same name is lost | True. [Mended](copied-columns.md) |
| A small `-Xmx` kills the command with exit code 1 | True. The launcher now leaves out its `-Xms` then, for every command, whichever of the JVM's variables sets the limit: `ReleaseIT.aSmallHeapAndALocaleWithItsOwnDigitsAreAccepted` |
| A full disk is not named; drafts stay; `erase` does not end | True. Mended as [OP17](full-disk-unnamed.md), [OP18](drafts-left-behind.md) and [OP19](silent-retries.md) |
| A source that is saved during a build is never built | True. [Mended](interrupted-build.md) |
| Of two calls of `up`, the loser deletes the winner's directories | [They take turns](commands-at-once.md) |
| An error ends a periodic task or a replica for good | True. See [periodic tasks](periodic-task-errors.md), and OP16 |
| Three nodes logged nothing for 60 s, once, at a load near 100 | Not settled. That host stalled for up to 56 s in other runs |
| With the machine's threads used up, a plan request got no answer in 8 s | Not settled. A request is refused only at its `seconds` plus 10 |
