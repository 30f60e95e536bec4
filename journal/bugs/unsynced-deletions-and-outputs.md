# A purge's deletions, and some outputs, were not synced

> TC4, TC5

**Found by** an independent tester of power cuts.

**How it showed.** With unsynced changes undone, purged files came back, and a verification's share was empty.

**Cause.** No directory was synced after those deletions, and drafts were renamed without a sync.

**Fix.** A node syncs its directories before it reports that nothing remains. Shares, road maps, assignments and generated files are synced before they are renamed, and the directory of a key afterwards.

**Cost.** One sync for each directory of a node in a purge, and one for each output file.

**Test.** `SyncedFilesTest`.
