# Reading Parquet, gzip and dirty files

> One reader interface, and our own checks for damage that libraries miss

**Problem.** Planners' drops come from warehouses as Parquet or gzip, under their own column names, with bad rows. The CSV reader is the fast
path and must stay so, and `ingest` must still cut a file into the same batches on every run.

**Choice: one interface for all formats.** A `ChunkReader` hands out numbered pieces of a file; everything after it is shared. A piece of CSV is a block of 4 MB, parsed outside the
file's lock. A piece of Parquet is 131,072 rows. The format is told by the first bytes, so a pipe needs no option.

10 million courier drops, the best of five reads with one reading thread, in CPU-seconds of the whole process on a busy 32-core machine:

| | Before | After |
|---|--:|--:|
| CSV, two runs | 1.33, 1.17 | 1.34, 1.18 |
| Gzipped CSV (`gzip -1`) | | 2.32 |
| Parquet (DuckDB's, with Snappy) | | 0.65 |

Parquet goes through Hardwood's row reader, which boxes every value. That already takes about half of CSV's time, so we did not try its column reader.
Hardwood was chosen for its size (one jar of 0.65 MB and two codecs, against 13 jars for parquet-java); we ship no LZ4 or Brotli, and say so when we meet them.

**A geometry is three columns**, `geom.x`, `geom.y` and `geom.z`, as GeoParquet's native encoding has it anyway. So WKB needs no options of its own, and a file whose
reference system is unknown is refused instead of guessed at: metres read as degrees could give a plan that verifies.

**Damage that the libraries do not detect.**
- `GZIPInputStream` takes a damaged header of a later member for the end of the file, and the remaining drops vanish. `StrictGzipInputStream` counts the bytes after the last member.
- Hardwood 1.0.1 trusts a file's sizes ([fuzzing.md](fuzzing.md)). `ParquetPageCheck` and `ThriftSizeCheck` check them first. They use its internal page reader, so an upgrade
  may need work there, or may make them needless.

**`--rejects` sets aside bad rows, never bad files.** After broken quotes or a truncation, nobody knows how many rows were lost, so no count could be accurate.
It also changed how batches are named: see [batch-ids.md](batch-ids.md).

**Files as they come.** A new user's files had semicolons, decimal commas, UTF-16, GeoJSON, nested directories and counts, and all failed. Each is now read with no option, where that cannot misread it:

| Question | Rejected | Chosen |
|---|---|---|
| Which separator? | Counting characters in the first lines, which addresses with commas mislead | The first with which the header names the coordinates |
| Is `1,234` one or a thousand? | Guessing from other rows: blocks are parsed in parallel, and could disagree | A decimal mark in degrees, or where fields end in semicolons. Otherwise a bad row |
| Which files of a directory? | Everything below it, which would take a plan's `sites.csv` or an area's polygons for drops | Subdirectories named `key=value` always, and others or GeoJSON only where there is no table. A Delta table is refused, since its files include deleted rows |
| A column of counts | Weights in batches, hashes and manifests: a second form of every load | The reader repeats the row, half a million drops at a time. The store merges equal places anyway |
| Invalid polygons | Repairing silently: for a ring that crosses itself, the area is a guess | `--repair-polygons`, which the refusal names |

The cost of the last but one is that a count of a billion takes as long as a billion rows.
