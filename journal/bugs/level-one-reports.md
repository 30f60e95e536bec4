# An upgraded node took every older node for unreachable

> ST5, OL1

Ids: ST5, OL1.

**How it showed.** In a rolling upgrade from 5ba89f93, the upgraded node called a healthy cluster `unavailable`, and let a running node be declared lost.

**Cause.** `NodeReport.version` was added as a required field, so every older report was refused as malformed. The frozen sample in `formats.txt` was
edited to match, which hid that.

**Fix.** The field is optional, and the old sample is back beside the new one. `formats-frozen.txt` has a digest of every released sample, so that
an edit fails the build, even one by search and replace. New samples need no line there until they are released. No other sample of 5ba89f93 had changed.

**Cost.** None.

**Tests.** `MembershipFormatTest.everySampleIsReadAndWrittenBackUnchanged`, `FrozenSamplesTest.noReleasedSampleIsEditedOrRemoved`.
