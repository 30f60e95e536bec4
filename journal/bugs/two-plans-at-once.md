# Two plans that were written at once were mixed

> XF6

XF6. A tester of [the fix for two backups](two-backups-at-once.md) found it.

**How it showed.** Two commands had the same `--out`, and one was held between two renames. Both exited with 0, and `plan.json` had two sites where `sites.csv` had five. `depot verify` rejected the directory.

**Cause.** Each file is replaced atomically, but nothing kept the two commands' renames apart.

**Fix.** A command locks `.plan.lock` in that directory while it writes, and deletes it afterwards. The second command exits with 1, and writes nothing.
The library's `PlanFiles.write` takes no lock, nor does a file system that has none.

The first fix left that file behind on SIGTERM, as `SurroundingsIT.aCommandThatIsTerminatedLeavesNoDraft` showed. It is now deleted with the drafts.

**Test.** `MisreadInputTest.aPlanIsNotWrittenWhileAnotherIs`.

**A flaw in the fix.** A tester of it found that a plan which just fitted on its disk was written whole, and yet the command exited with 1. The lock marks its deleted file with one byte, and there was no room for that.
Such a failure is now ignored. Without the mark, a command that opened the file just before it was deleted may write beside a third. Test: `MisreadInputTest.aPlanThatFillsTheDiskIsNoFailure`.
