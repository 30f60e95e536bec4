# Fuzzing the parsers

> Every target, and what it found

**Problem.** Bytes come from clients, from peers and from disks that may be damaged, and tests written by hand cover only the mistakes that their
author foresaw.

**The contract.** A parser of outside or stored bytes accepts them, or throws the one exception that it documents. Any other exception, 20 s on one input,
or 64 MB allocated for an input of at most 16 KB is a bug. What it accepts is then *used* as the service would use it: most bugs were there, not in the parsing.
A state machine may not throw at all, as an entry that did would stop every replica at every start.

`lab/run fuzz` runs Jazzer on every target, each in a JVM of its own, 500,000 inputs each. Seeds come from the real encoders at each run, so they follow the
formats. Checksums are recomputed (the input is *resealed*) before the parser sees it. `./check` replays the seeds, which must be accepted, and the past findings in `lab/findings`, in about 4 s.
**Choice.** A lab command, rather than Jazzer's JUnit runner, so that the checks run with no instrumentation.

## The clean runs

18,480,446 inputs, each run made after the last change to its target's parser, on four cores of a busy 32-core machine, from the corpora of the earlier runs.
A run ended at 500,000 inputs or after two to three minutes; the slow targets had two runs. Edges are those reached in our code, FastCSV, Hardwood and Jackson's
tokenizer, so they are large for any JSON.

| Target | What | Inputs | Edges |
|---|---|--:|--:|
| csv-batch | A batch's body, then stored as a segment | 500,000 | 894 |
| json-batch | The same in JSON | 500,000 | 1,916 |
| binary-batch | The same in binary, or of a type that must be guessed | 500,000 | 2,397 |
| page-cursor | The cursor of a page of drops | 500,000 | 30 |
| question | `POST /v1/plans`, and back again | 500,000 | 2,310 |
| polygons | GeoJSON, then clipping by it | 500,000 | 1,989 |
| plan | `plan.json` and `certificate.csv`, then the verifier | 500,000 | 3,087 |
| csv-file | A file, with rejects, named columns and a partition column | 500,000 | 885 |
| gzip-file | A gzipped file | 963,410 | 666 |
| parquet-file | Parquet and GeoParquet | 464,079 | 4,387 |
| wkb | A geometry | 500,000 | 42 |
| roster | `cluster.json` | 500,000 | 1,424 |
| config | A node's configuration file | 500,000 | 46 |
| backup | `backup.json` | 500,000 | 1,309 |
| segment | A resealed segment: check, merge, page | 500,000 | 514 |
| segment-net | Nets over it | 500,000 | 389 |
| segment-audit | Audits and drop lookups over it | 500,000 | 516 |
| segment-area | Clipping and density over it | 500,000 | 774 |
| query | Every kind of query, then answered | 500,000 | 1,333 |
| query-result | Their results, resealed, then merged | 500,000 | 1,319 |
| tree-request | A request down the tree, then split into branches | 500,000 | 314 |
| tree-response | A response up the tree | 500,000 | 669 |
| run | A resealed run file, with its receipts and arrivals | 500,000 | 576 |
| store-manifest | A resealed manifest, then restored and written to | 500,000 | 922 |
| partition-commands | A log, applied to a real store, then a checkpoint and a restore | 395,585 | 929 |
| partition-answer | Their answers | 500,000 | 24 |
| log-file | A log file, resealed or torn, then recovered twice | 500,000 | 226 |
| checkpoint | A resealed checkpoint's manifest | 500,000 | 1,470 |
| replication-calls | Our calls between replicas | 500,000 | 1,417 |
| catalog-commands | A log of changes; each map must be restorable | 657,372 | 1,856 |
| catalog-map | The stored map | 500,000 | 1,457 |
| membership-calls | Greetings, offers, notices and reports | 500,000 | 1,543 |
| planning-calls | Polls and the states of requests | 500,000 | 1,500 |
| chain-commands | A log of the plan chain, then saved and restored | 500,000 | 1,635 |
| chain-state | Its checkpoint, then used | 500,000 | 1,909 |
| plan-body | A plan in the archive | 500,000 | 2,009 |

## What it found

Nothing in batches, questions, polygons, plans or CSV, which clients can send. The rest needs a forged checksum, a faulty peer or a damaged file.

| Where | Bug | Now |
|---|---|---|
| Partition commands | One batch in two different numbers of parts made two files of one name, and `apply` threw: an entry that would stop every replica | The earlier parts are forgotten |
| Plan chain | `HeldBy` with no node threw from `apply`; a checkpoint with a missing field threw, at once or at the next command | Records refuse nulls |
| Catalog | A node with port 0 was registered, and broke every use of the map; a map could place a group on a node that it did not list | Both are refused |
| Log files | An entry in a longer encoding than the usual one made recovery cut the file at the wrong length, losing a good entry; a bad membership threw | The file is corrupt from there |
| Segments | NaN or out-of-range places and boxes broke the grid's arithmetic in merges, nets, drop lookups and clipping | Checked on every read |
| Segments | `check` passed a segment whose merge did not add up | It checks order and counts too |
| Nets | Such places overflowed the stack; 2 KB could claim 96 MB | Order is checked, and allocation is bounded by the input's size |
| Run files | A forged count of arrivals ran out of memory or threw; bad versions or coordinates threw the wrong exception | Damage, which starts a repair |
| The tree's requests and responses, plan bodies | Undocumented exceptions | One exception each |
| `cluster.json`, calls to planners | Missing fields became nulls | Refused |
| Parquet (Hardwood) | A page that overruns its column: an endless loop | Page headers are checked first |
| Parquet (Hardwood) | A few hundred bytes of footer took 231 MB, or the whole heap; three rounds, as each fix left another way for it to lose its place | The metadata is walked first |

Also fixed while writing the targets: nulls in replication's calls and in lists of the catalog's; a tree request with no node for a task; a `backup.json` of `null`;
a Snappy page longer than its header says, which Hardwood hands to native code with too small a buffer.

**Cost.** Checking each place and box as a segment is read, on 10 million drops, two runs each: a merge went from 1.75 and 1.72 to 1.89 and 1.77 CPU-seconds,
and a counting audit of 2,000 sites from 0.121 and 0.123 to 0.127 and 0.127.

## Limits

- Inputs are at most 16 KB, so the cutting of CSV into blocks of 4 MB is left to `DropFilesTest`.
- Allocation is counted on the calling thread alone. Hardwood decodes pages on its own threads, where a Parquet file whose footer and page headers lie *consistently*
  can still take memory up to the heap. Only the command line reads Parquet, never a node. Its target is also slow, and its coverage was still growing.
- A forged segment with places out of order is caught by `check`, by a merge and in a net's result, but not by an audit, which trusts the checksums.
- Not fuzzed: what Jetty, gRPC and Ratis parse themselves; the client's reading of a node's short replies; a node's request to a peer for a page of drops; the rows of
  a backup, which a SHA-256 guards.
