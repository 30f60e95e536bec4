# A small Parquet file filled the heap (KL26)

**How it showed.** A file of a few hundred bytes can claim pages of billions of values, consistently.

**Cause.** Hardwood decodes a page whole.

**Fix.** A page that would take over half of the heap is refused by name. Several smaller pages can still fill it together, which ends the command
with "out of memory", where the file was called damaged.

**Cost.** A page just over the limit might have fitted.

**Tests.** `SurroundingsIT.aPageThatCannotFitTheHeapIsRefusedByName`, whose last check, for several pages, is expected to fail.
