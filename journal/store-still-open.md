# What is still open in the store

## ST7: no retraction of restored loads after an erasure

A retraction must pass over those of its drops that an erasure took, so it needs the polygons that were erased after its batch. A backup has neither the polygons nor the order of batches and erasures, and the
retraction is refused. No fix has been tried. One needs a new file in backups, an entry that restores polygons, and each receipt's place among the erasures. It would also put the polygons of requests
to be forgotten into every backup. Its test, expected to fail, is `RestoresInStoreTest.aLoadThatCameAfterAnErasureIsRetractedAfterARestore`.

## What was suspected

| Suspicion | Outcome |
|---|---|
| Many pending erasures need memory that grows with their square | True, and [mended](erased-polygons.md) |
| A node that joins during a purge is not asked | True by reading, and [mended](purge-passed-over.md) |
| Each pin between two removals keeps a copy of the partition | True, and unchanged. A plan of that version must stay verifiable. A copy goes once it is unused for 15 minutes, or at a purge. Until then a disk at its reserve refuses batches; none is lost |
| An edge on longitude 180 leaves a drop at -180 | No bug. Polygons bound coordinates, as in GeoJSON, for erasures and for plans alike |
