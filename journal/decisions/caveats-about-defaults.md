# Defaults that a caveat stood in for

> Two were mended; the others are the very input of a sound request, or what the interface demands

**Problem.** An independent reader listed the caveats in the documents behind which a default can give a wrong result. This entry has those on files, questions and HTTP. Those on disks, loads, streams, removals and backups are in their own.

A *twin* is a sound use that has the same bytes, and must succeed.

| Caveat | Verdict |
|---|---|
| A body with no digest, through a proxy | [Mended](../bugs/client-hop.md), but for a relay that leaves no trace |
| An export with `Depot-Unchecked` came with 200 | [Mended](../bugs/unchecked-export.md) |
| An export by `version` without `digest`, after that version was lost and used again | Two sets of drops have that number, and the refusal for the loss gives out the same number for a rescue. Only the digest says which is meant. `depot verify` sends it |
| Plain CSV that is cut at the end of a row | Its twin is a shorter export. To refuse every pipe without `--rows` would not help a file, and `--command` sees the exporter fail |
| A gap among `0.csv` to `599.csv` | Its twin is a region with no deliveries that night, or a command for some partitions. `--rows` tells them apart |
| A stale URL saves into another cluster | Its twin is a cluster that was founded again at the same address, which the interface's scripts do. A remembered identity would refuse those, and pass a URL that was wrong from the start |
| A plain batch that is sent to another partition counts twice | An id belongs to its partition, so its twin is two senders that both count from 1 |
| An unread column `weight` or `capacity` | The interface says that a column is read only when it is named, and that others are ignored. Its twin is a limit on the number of parcels, from the same export. The summary says what was counted |
| A timestamp that ends in `Z` has its day in UTC | The interface asks for `--time-zone` only where a timestamp has no offset, and `Z` is one. Its twin is a sender whose day is that of UTC. To refuse it would be safer, and needs a change of the interface |
| Separate `assign` commands can overfill a depot | Each sees only its own files. Its twin is the same rows assigned again |
| A program compares a batch's `version` with a split partition's sum | The interface fixes both numbers, and the comparison is in that program. The old commands that a node can recognise are refused, or [now right](../bugs/drain-saw-only-shard-0.md) |
| A what-if over all the drops becomes `latest`; a plain client can see an older plan after a partial one | The interface demands the first. A node cannot know what a caller has seen unless it sends `atLeast`, as our clients do; `curl` keeps no cookies by default |
| A share of `depot verify` exits with 0 | That means that its part is done, which is what a job array must know. Only the join gives a verdict, and it fails if a share is missing |
