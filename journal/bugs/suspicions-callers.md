# What was suspected of callers

> no ids

These had no ids. Each was suspected by the review of security, or by the author of an earlier fix.

| Suspicion | Outcome | Test |
|---|---|---|
| Downloads of certificates take the turns of `latest` | **True, and mended.** Each may wait 5 s for memory, so 64 of them made that token's reads of any plan a 429. A plan's files now have 64 turns of their own | `CallerSharesTest.downloadsOfCertificatesTakeNoTurnFromReadsOfAPlan` |
| Each unread reply to `GET /` holds megabytes in the kernel | **Mended with [SE4](one-token-held-a-node.md):** a send buffer of 128 KiB, also for callers with no token | `CallerSharesTest.unreadRepliesAreBoundedForTheirTokenAlone` |
| `depot up` runs a `cluster.json` of another user | **[Mended](foreign-cluster-file.md)** | |
| The density gives drops away, and is silent about missing partitions | **[Mended](density-gave-drops-away.md)** | `DensityRoutesTest` |
| Reads of requests and loads write to the logs without limit | **[Mended](lists-and-answers-built-without-limit.md):** each token has a few turns. Questions with a key did the same, and are [bounded now](flood-of-replays.md) | `CallerSharesTest.oneTokenHasOnlyAFewListsBuiltAtOnce` |
| A name of 45 MB with eight values of k is refused only at its deadline | **Mended with [SE3](plan-too-large.md):** it gets 400 before any planner has it | `QuestionSizeTest` |
