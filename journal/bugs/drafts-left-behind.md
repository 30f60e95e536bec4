# A terminated command left its drafts (OP18)

> OP18

**How it showed.** After SIGTERM or Ctrl-C, `generate`, `assign` and `plan` left hidden `.draft` files, which can be gigabytes.

**Cause.** They were deleted in `finally`, which a signal does not run.

**Fix.** `DraftFile` lists the drafts, and the command's shutdown hook deletes them and refuses new ones. The library adds no hook. SIGKILL still leaves them; being hidden, they are never read as drops.

**Test.** `SurroundingsIT.aCommandThatIsTerminatedLeavesNoDraft`.
