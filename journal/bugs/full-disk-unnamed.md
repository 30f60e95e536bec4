# A full disk was not named (OP17)

> OP17

**How it showed.** Commands ended with "No space left on device" and no path, even if it was the temporary directory that was full.

**Cause.** The JDK names a file when opening fails, but not when writing does.

**Fix.** Plans, generated and assigned drops, rejects, the copy of a pipe, and a backup's data are written through `OutputFile`, whose failures name the file.

**Tests.** `SurroundingsIT.aFullDiskIsNamed`, `SurroundingsIT.aFullTemporaryDirectoryIsNamed`.
