# A removal was confirmed while the only node with the store was down

> K13

**Found by** a reading of the known issues; an independent tester showed it.

**How it showed.** Of three nodes, only one still had `--backup-store`, and it was down. `depot erase` exited with 0, and a restore brought the drop back.

**Cause.** A node believed half of the catalog's members that there was no store.

**Fix.** The catalog records that the cluster has had a store, before any job writes to it. From then on, every node must say that it has none. At format level 5 there is no record, so all the catalog's members must.

**Cost.** The entry `RecordBackupStore` and a field of the map, from format level 6. During a rolling upgrade, a removal in a cluster without a store waits for a member of the catalog that is down.

**Tests.** `ClusterBackupsIT.aRemovalIsNotConfirmedWhileTheOnlyNodeWithTheStoreIsDown`.
