# An extract that was cut between two blocks gave a map with roads missing

> K18

**Found by.** A reviewer, by reading.

**How it showed.** The import exited with 0, and `verify` accepted plans on that map.

**Cause.** The format has no end mark, and only the blocks' framing was checked.

**Fix.** Ways come after nodes, and a node without tags exists only for a way. `MissingWaysCheck` refuses an extract that has no relation, which would come last, and ten such nodes that no way uses. Beyond 32 MB it looks at a sample of the nodes.

**Cost.** A third pass over the extract. A lost block whose ways have no nodes of their own still goes unseen.

**Tests.** `OsmTagsTest.anExtractThatHasLostItsLaterWaysIsRefused`.
