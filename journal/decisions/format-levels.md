# Upgrades that lose nothing

> Stop at an unknown entry, and raise one level in the catalog once every member supports it

**Problem.** A review followed the documented rolling upgrade between two of our own commits, and 1,000 acknowledged drops became 0, with
`healthy` at every step. A replica answered an entry that it could not parse with a refusal, and went on. That was deliberate, since
an entry that throws would stop every replica at every start; but it was the wrong place to prevent that. Entries also bore their Java class names, so a
renaming would have been such an upgrade.

**Choice: parse before appending, and stop after.** The leader runs the parser of `apply` on each command before it reaches the log, and the
fuzzers now check that whatever passes is answered. A committed entry or an intact file that cannot be parsed stops the replica until its process
restarts. It is not treated as damage, since a peer's copy is the same. The replica still tells starting peers what it holds. An unknown field
counts as unknown too: the JSON library ignores those by default, which would silently skip part of an entry.

**Options for changing formats, weighed on paper.**

| Option | Why not |
|---|---|
| Stop the whole cluster to upgrade | Ingestion stops, and one forgotten node still meets entries that it cannot read |
| Each leader negotiates with its followers | A replica that joins later reads the same log, and agreed to nothing |
| A version for each kind of entry and file | Combinations that nobody tests |
| One level, raised by the operator, as in Kafka | Allows a rollback for longer, but a forgotten step leaves features refused for good. Leaving one node on the old version does the same |

**Choice: one level in the catalog, raised once every member supports the next,** as etcd does. The check is made when the entry is applied, and so
is that of a joining node, so the two cannot race. Writers read the level from their cached map. That is safe because it never falls.

**A gap found while writing the schedules.** A node that was rolled back counted as ready before the catalog had recorded its lower range, so an
operator could upgrade the last other node and raise the level past it. It is now ready only once its record is right.

**Names.** Every stored type has an explicit name, and `formats.txt` has a literal sample of each entry and message, which must be read and written back unchanged.

**Evidence.** There is no second level yet, so the lab makes later versions by editing copies of three classes. Four trials on three to five nodes each had
a rolling upgrade under traffic, a node that was too old, and a storm on mixed versions, with no violation. With the level raised as soon as one node
supports it, the suite fails: old replicas stop at the first new entry and say so, and the checker finds stalls but no lost batch. The four tests of
unknown entries and files in `CatalogStateTest`, `PartitionHostTest` and `UnknownEntryTest` fail on 8e57a56.

**Not tested:** a later level of the catalog's entries or of files, on real processes; and an upgrade between two real releases, since there is none.
