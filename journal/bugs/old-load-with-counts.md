# A file that 0.2.0 saved with counts counted again without them

> TG4, TG4b, UB4, VG2, VG5, VG6

**Found by.** An independent tester of the fixes.

**How it showed.** A file was saved by 0.2.0 with `--count-column`, and sent again without it after the upgrade: 799 drops became 1,199. The same followed the restore of a backup by the command of 0.2.0, which leaves fingerprints out.

**Cause.** A load of 0.2.0 has no fingerprints, and the command's search for other readings of the file tried no column as counts.

**Fix.** It tries each column of whole numbers. It first adds the column up, and hashes the file only if a load has about that many rows.

We first held that two cases had no fix. With the real 0.2.0, 15 of 16 files counted twice when sent through pandas and then by the command; now none does.

- *An unknown `--date-format`.* The column's values show it: `DatePatterns` tries each order of their fields.
- *Python.* It makes the same guesses from the frame's other columns.
- *A parser that changes the last bits.* No hash survives that, but the cluster has the drops. If an old load has as many rows, the opening brings 32 of them, and is refused if the partition has those to other digits.
  That answer would confirm a guessed address, so **a token that may not export is not checked, and its rows still count twice** (TG4b). Refusing it whenever a coordinate had over 15 digits refused 16 of 20 honest days (VG2), and was undone.
  The sample prefers unrounded rows: an even one missed a file with 1% of those (VG6). Python first tried every choice of columns, which took 23 s for a wide frame (VG5); it now compares sizes first.
  That token has no fix with what nodes store and tell each other. Only the drops show the repeat, and any answer that depends on a sample of them confirms a guess: the sender can first save an old-style load of as many rows, and pad the sample with its own drops.
  A fingerprint of the whole old load would be as safe as that of a new one, but needs its rows in their order, which no message between nodes carries. Nor can the client try the old hash, since it cannot know which digits another parser changed.

Looking the sample up for every load of a similar size would have needed no guesses, but would refuse each day's file of a firm whose customers return.
What is left cannot be told from [an overlapping export](../../docs/known-issues.md): a bare array, without the column that set rows aside; a file of which over half was set aside; and, through the command, rows that were both set aside and parsed otherwise.

**Cost.** While a partition has loads without fingerprints or a chosen id, a new file with no `--load` is read once more for each column of numbers or dates, if such a load has from half as many rows to as many. Python lists the partition's loads, and then reads each column as text.

**Tests.** `CountsOnceIT.aLoadWithoutFingerprintsIsFound*`; `test_points.py`; `lab/tests/known_issues/run TG4`.
