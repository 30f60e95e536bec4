# A small Parquet file filled the heap (KL26)

> KL26

**How it showed.** A file of a few hundred bytes can claim pages of billions of values, consistently.

**Cause.** Hardwood decodes a page whole.

**Fix.** A page that would take over half of the heap is refused by name. Several smaller pages can still fill it together. That ends only the decoding,
and the command then names the file and both ways out.

**Cost.** A page just over the limit might have fitted.

**Tests.** `SurroundingsIT.aPageThatCannotFitTheHeapIsRefusedByName`.
