# `assign` replaced the link that `--out` named

Found in a review. It has no id.

**How it showed.** With a symbolic link to a file as `--out`, `depot assign` exited 0, and that file had none of the rows. `/dev/stdout` is such a link when the output is redirected to a file, so root would have replaced it.

**Cause.** The check for a plain file followed the link, but the finished draft was renamed over the link itself.

**Fix.** A link is refused, with exit code 2. Renaming the draft over its target would lose a file to which the shell appends.

**Cost.** Name the file itself. A link to its directory still works.

**Test.** `OutputSafetyTest.theAssignedRowsDoNotReplaceALink`.
