# Finding every failure inside `--command`

> A trap on errors, and a `wait` that keeps the jobs' statuses

An export that dies at the end of a row leaves a valid file, so only its status shows the loss. [Bash hides most statuses](../bugs/command-hid-a-failed-export.md).
About 60 commands, half of them with a failure, were run six times each on bash 5.2.

| Option | Result |
|---|---|
| `-e` and `inherit_errexit` (not built) | They stop a shell, but nobody reads the status of `<( )`, of `echo "$( )"` or of a job |
| An inherited `ERR` trap that writes to a file | Finds those in subshells. It does not run for `PROGRAM &`, and a bare `wait` returns 0 |
| That, and a `DEBUG` trap that looks each new `$!` up in `jobs`, under `bash -c` | Missed 7 failures in the background, and refused 4 sound commands. Under `-c`, bash drops a job from its table as soon as it ends |
| **The same as a script file, with the table read only at `wait` and at the end** | Chosen. A job that a signal has ended still leaves the table, so each `$!` is noted too, and asked for its status once it is dead |
| Refuse any `&` (not built) | Parallel exports with `wait` are sound, and work today |

One wrong guess: `$( )` inherits its parent's table, and `wait` returns -1 for those jobs. That refused sound commands until it was skipped.

**What it does not see.** A status that the command tests, with `if`, `&&`, `||` or `wait PID`, is the command's to handle, also for a whole list in `( ... ) && x`. Another script answers by its own status alone.
Of `(A) & (B) & wait`, bash forgets A if a signal ends it before B has started.
