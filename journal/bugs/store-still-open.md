# What is still open in the store

> ST7, ST3, KN2

## What earlier releases have left

In each case what a fix would need was never written down, or is gone. The README names their tests.

- **ST7.** Their backups have neither the erased polygons nor the order of batches and erasures. A drop at one of a batch's places may be its own, or a later batch's after an erasure, and the files are the same in both cases.
  Take A = {p, q} and B = {p}. "A, erase p, B" and "B, erase p, A" give the same drops and receipts, but retracting A must leave p after the first, and nothing after the second.
  [New backups have both](erasures-in-backups.md).
- **ST3.** A plan of theirs that [kept a site on a removed drop](kept-sites.md) cannot be told from one whose site was never on a drop: the drop is gone, and the plan that showed it may be too.
  An erasure's polygon does not tell either, since any site may lie in one, and a retraction has none. Withdrawing every plan since the removal would delete sound ones, which was [a bug of its own](purge-and-sites.md).
- **KN2.** Where they [cancelled a missing drop against a later batch's](forged-receipts.md), their checkpoint has lost that drop. A replay cannot copy the mistake, which depended on later entries and on when a replica merged.

## What was suspected

| Suspicion | Outcome |
|---|---|
| Many pending erasures need memory that grows with their square | True, and [mended](erased-polygons.md) |
| A node that joins during a purge is not asked | True by reading, and [mended](purge-passed-over.md) |
| Each pin between two removals keeps a copy of the partition | True, and unchanged. A plan of that version must stay verifiable. A copy goes once it is unused for 15 minutes, or at a purge. Until then a disk at its reserve refuses batches; none is lost |
| An edge on longitude 180 leaves a drop at -180 | No bug. Polygons bound coordinates, as in GeoJSON, for erasures and for plans alike |

**KN2 and ST7 were struck** from the known issues in 0.4.0. They need disks or backups of format level 1 or 2, and the first release wrote level 4. Those still open, and the tests assert what they then do.
