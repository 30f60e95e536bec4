# Ids fell after a second restore under a clock that was behind

> K25

**Found by.** A reader of the list of known limits.

**How it showed.** New plans and sites got ids below those of the lost cluster.

**Cause.** A restore skips to a ceiling that follows the clock.

**Fix.** A take-over notes its plan id in the store's index. If the clock's ceiling is not above that, or above the backup's own, a restore goes on a day's worth of ids beyond it.
The files of `depot backup` have no such fix: a restore only reads them, so nothing tells the second from the first.
Two new clusters that restore the same files under the same clock are in the same state, whatever the first went on to issue, so no rule puts the second's ids above those. A note in the backup's folder would not do either: backups are copied, and often read-only. That stayed a known issue until ids were [drawn at random](../decisions/ids-after-a-restore.md).

**Cost.** A field of the index, at format level 6.

**Tests.** `SiteIdsTest.aSecondRestoreFromAStoreRepeatsNoIdWhateverTheClockSays`; `StoredBackupsTest.theIndexKeepsThePlanIdOfTheLastTakeOver`.
