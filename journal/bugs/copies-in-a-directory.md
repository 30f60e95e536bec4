# Gzipped outputs and uncommitted parts were counted as drops

> XF2, XF3

XF2 and XF3. A tester of the fixes to files found them, from leads of a tester of the clients. In both, `depot plan` of a directory counted 200 drops for 100, and exited with 0.

| How it showed | Cause | Fix | Test, in `MisreadInputTest` |
|---|---|---|---|
| The output of `depot assign` had been gzipped beside its source. A gzipped `sites.csv` or `certificate.csv` counted too (XF2) | They were recognised by their packed bytes and whole names | `DropFile.start` unpacks them first | `aGzippedOutputIsNotCountedAsDrops` |
| A Databricks job failed and was run again (XF3) | `_started_*` and `_committed_*` were passed over, though they say which parts count | `DatabricksCommits` refuses a part that its job did not commit, or that a later job removed | `aPartThatDatabricksDidNotCommitIsRefused` |

**Not tried.** We have no Databricks. The directories were made by hand, after its documentation. A mistake in that would show as a refusal, since no file is left out.

**Cost.** The start of each gzipped file is unpacked a few more times.
