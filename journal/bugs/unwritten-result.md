# Exit code 0 for a result that was not written (IN19)

> IN19

**How it showed.** `depot score ... > /dev/full` exited 0.

**Cause.** Java's writers keep their errors until they are asked.

**Fix.** `Main` asks, and exits 1.

**Cost.** A command whose reader leaves early, as `head` does, may exit 1.

**Tests.** `SurroundingsIT.aResultThatCannotBeWrittenIsAFailure`.
