# Sites from a pipe hung the command (IN17)

> IN17

**How it showed.** With `--columns` for the drops, sites from a named pipe hung, and those from `<(...)` were called empty.

**Cause.** The table was opened again to try the usual names.

**Fix.** It is copied first, as for `ingest`.

**Cost.** None.

**Tests.** `SurroundingsIT.sitesComeThroughAPipeThoughTheDropsHaveOtherColumns`.
