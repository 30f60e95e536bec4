# A blind check of readability

The names are meant to tell an engineer who knows k-center, linear programming and Raft what each class does. Their authors cannot judge that.

## Method

A reader who had never seen the project got only README.md, ARCHITECTURE.md and 40 class names drawn at random, without their packages.
It wrote one sentence on what each class does, and said where it would make five changes. The answers were then frozen, and compared with the code.
A sentence was right only if it named the class's main job, and did not put it in the wrong part of the system.

**The reader graded itself,** mostly against each class's header comment, and then made the repairs. It is one reader and one sample, and
ARCHITECTURE.md described six of the 40 classes, all of which were guessed right. The check has not been repeated since the repairs.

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
