# A blind check of readability

> What a newcomer guessed from names alone, each miss, and what was mended

The names are meant to tell an engineer who knows k-center, linear programming and Raft what each class does. Their authors cannot judge that.

## Method

A reader who had never seen the project got only README.md, ARCHITECTURE.md and 40 class names drawn at random, without their packages.
It wrote one sentence on what each class does, and said where it would make five changes. The answers were then frozen, and compared with the code.
A sentence was right only if it named the class's main job, and did not put it in the wrong part of the system.

**The reader graded itself,** mostly against each class's header comment, and then made the repairs. It is one reader and one sample, and
ARCHITECTURE.md described six of the 40 classes, all of which were guessed right. A [second round](#second-round) followed the repairs.

## Score

**Classes: 31 of 40. Changes: 4 of 5.**

| Class | The guess | What it does | Mended |
|---|---|---|---|
| `PackedMessage` | Any message, serialized compactly | A JSON header followed by bulk bytes | Now `HeaderAndPayload` |
| `MembershipService` | Serves calls to join and change membership | Runs a node's membership and placement tasks | Now `MembershipTasks` |
| `CredentialOptions` | A client's token and certificates | Where a node finds its secret and tokens | Now `NodeSecretOptions` |
| `ArchiveCheck` | Checks the archive's integrity | Checks that one plan does not name stale versions | Now `PlanFreshnessCheck` |
| `HeavyBallSearch` | The linear programme's separation oracle | The verifier's search for an overweight ball | Now `AllCentresBallCheck`. The solver's `HeavyBall` is the momentum method, so the term had two meanings |
| `CentreRegions` | Regions of centres, as constraints of the programme | Boxes of centres, for the proof's branch and bound | Explained in ARCHITECTURE.md; not renamed |
| `IncrementalProof` | A certificate that is kept valid under updates | One proof, done in parts at a shrinking radius | The same |
| `DiscKernel` | An inner loop that sums weights over a disc | The radial function of the covering lemma | The same |
| `DescentSchedule` | How far the target radius falls at each step | Divides the descent's time into cycles | ARCHITECTURE.md says that schedules divide time; not renamed |

The last four keep their names because their code was being changed at the time. `HeavyBallSearch` and `CentreRegions` were near misses: the computation was right, and its purpose wrong.
Two of the 31 were close calls the other way: `SegmentReader` (the guess did not mention walking a tree) and `PartitionSampling` (it did not mention nets).

| Change | The answer | Result |
|---|---|---|
| Semicolons in CSV | The CSV `ChunkReader` in `files`, and probably a parser in `formats` | **Miss:** the separator is only in `formats`, in three classes. ARCHITECTURE.md pointed at `ChunkReader`, and now has a row for this |
| Replicas over zones | `PlacementPolicy` and `ReplicaMovePlanner` | Right |
| A new method for the lower bound | A strategy in `bound`, chosen in `BoundSearch` | Right. ARCHITECTURE.md now has a section on the bound |
| Each site's mean distance | `AuditRequest`, its result and codec, then `Plan` and `Verifier` | Right, though it put `AuditRequest` in `query`, not `audit`. There is now a row for this |
| A shorter election timeout | `Timing` | Right |

## Mended afterwards

- The names and comments of `verify`, with no change of logic. `Plan.service()` is now `statistics()`.
- Tests that a mechanical renaming had named after the wrong class: `BackupManifestIT` is now `BackupRestoreIT`, and `AuditRequestTest` is `AuditTest`. About twenty other
  vague or repeated class names changed too.
- Private words, such as "donor" for the source of a catch-up, and "load" for traffic: `lab/run load` is now `lab/run traffic`.
  The fields `ledger` and `charter` and the path `/wire` remain, since stored formats and calls between nodes contain them.

## Second round

Another new reader, another draw of 40 classes, five other changes, and the same method. **This reader also graded itself,** against the header
comments and, for four doubtful classes, their code, and then made the repairs. ARCHITECTURE.md named five of the 40, all guessed right.
Its text also gave away `AllCentresBallCheck` and most of the five changes, which its last table lists. The repairs below have not been tested on a reader.

**Classes: 32 of 40. Changes: 4 of 5.**

| Class | The guess | What it does | Mended |
|---|---|---|---|
| `PeerServer` | Receives the calls between nodes | Serves Raft's port only; `Peers` has nothing to do with it | Now `ReplicationServer`, with `ReplicationClient`, `ReplicationMethod` and `ReplicationStream` |
| `AppendHandler` | A leader appends a forwarded batch | A follower's side of AppendEntries | Now `AppendEntriesHandler` |
| `SnapshotLease` | Keeps a pinned version until it expires | Keeps a snapshot's segments mapped until it is closed, and never expires | Now `SnapshotHandle`. The leases in `cluster.jobs` do expire, so the term had two meanings |
| `AccessLog` | A line for each HTTP request | Records only questions, exports, administration and refusals | Explained in ARCHITECTURE.md. Not renamed: operators search logs for the name, and an *audit* is something else here |
| `SweepPlacer` | Places all sites greedily, along a sweep line | Positions one site by an angular sweep | ARCHITECTURE.md says what a `SitePlacer` does; not renamed |
| `SearchState` | The sites, and the drops that each covers | One search's threads, time and index | Explained in ARCHITECTURE.md; not renamed |
| `RowPricing` | Finds violated balls | Adds and removes the weighted drops of one tile | ARCHITECTURE.md says that a row is a drop; not renamed |
| `ExactLpSchedule` | Divides time among the programme's steps | Decides how many rows the programme can afford | ARCHITECTURE.md says that schedules also size the steps; not renamed |

The last four keep their names because their code was being changed at the time. Five of the 32 were close calls, so a harsher grader could give 27:
`TubeSearch` (a tube is a long box, not the surroundings of a curve), `PartitionHost` (it also forwards commands), `CoverageCheck` (it compares counts, not versions),
`NodeRegistration` (it keeps the record up to date after joining too) and `GeoParquet` (it finds the geometry column, and the guess added decoding).

| Change | The answer | Result |
|---|---|---|
| A log entry that removes drops | `PartitionCommand`, `PartitionStateMachine`, `PartitionStore` and `FormatLevels` | Right |
| A route for the administrator | `server.api`, `ApiDescription` and `Permission` | Right |
| A new method for placing sites | A package in `solver`, called from `RadiusSearch` | Right |
| A new field in `plan.json` | `Plan`, `PlanDocument` and `Verifier` | Right |
| A new call between nodes | An `RpcMethod`, called through `Peers` and handled by `PeerServer` | **Miss:** `Peers.serve` registers the handler. ARCHITECTURE.md now says so |

Private words were replaced too: "seat" in `cluster.jobs` is now *slot*, as in the glossary, and the tree's tests no longer say "tally" or "surveyors".
