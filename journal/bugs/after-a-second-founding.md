# A first founding's member was set aside, and other stalls around a founding

> KL24, in part

Ids: KL24, in part. The first three came with [the rule for a death before the founding](death-before-founding.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A member of a partition's first founding met the second, and was set aside. On three machines an operator had to move its files | It differed in committed entries, though all were empty | A replica that differs, is undamaged, and has had no command since the founding is deleted, and copies from its peers | `FoundingTest.aMemberOfTheFirstFoundingJoinsTheSecond` |
| It still waited for good if one of the two others was lost | One peer is no majority | It also gives way if it awaits nobody, and all that answer differ from it | `FoundingTest.aMemberOfTheFirstFoundingJoinsTheSecondBesideALostMember` |
| An upgraded cluster of 80a66a99 stayed at format level 2 while one partition was not founded | Only the newest level was tried, and level 4 waits for that | It rises to level 3 meanwhile | `UpgradeWhileFormingTest` |
| A node whose disk dated from before the founding waited until it was restarted, if the other founders were gone | It kept the founders' list, whatever maps arrived | It takes a later list that names another node | `FormerMemberTest.aFounderWithNothingAsksTheMembersOnALaterMap` |

**Cost.** None. No format changes.

**No bug.** A node that restarts on a map from before the founding takes no command until it has read the partition's record from the catalog. It cannot know whether it had read that before, and
[a start that skipped it](unheard-of-starts.md) is named only there. The next map that it saves ends this, about a second after the founding.
