# Parts of a directory were left out, or read twice (IN6, IN7, KN7)

> IN6, IN7, KN7

**How it showed.** A complete plan lacked `1.csv.zst`, `late/1.csv`, a region behind a broken link, or one that also held a plan. A plan's own files,
hidden files and hard links were counted as drops. Hudi and Iceberg tables were read with their deleted rows.

**Cause.** Whatever was not recognised was skipped, and plans were recognised only as whole subdirectories.

**Fix.** In `DropDirectory` each entry is read, is known to hold no drops, or refuses the directory. Files are compared by their inodes.
The first form of this fix took `_1` for a marker, and refused a README. Markers, documents and checksums are now listed by name.

**Cost.** A directory with an area or an archive beside its drops is refused, and its files must be named.

**Tests.** `MisreadInputTest.aDirectoryWithOtherDropsIsRefused`, `MisreadInputTest.markersHiddenFilesAndWhatDepotWroteArePassedOver` and their
neighbours.
