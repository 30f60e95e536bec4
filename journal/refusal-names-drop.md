# A refusal kept an erased drop in the catalog (ST4)

**How it showed.** The refusal of a radius names a drop that is out of reach. After that drop was erased and purged, the catalog's log still had the text, and served it.

**Cause.** An asynchronous request's refusal is stored in its note, which no purge touches. The planner logged it too.

**Fix.** The note and the log get the text without the drop and its distance. Only a client that waits is told them.

**Cost.** An asynchronous client must ask again to learn the drop. A note that an earlier release stored is no longer served with its drop, but stays in the catalog's files until
it is forgotten.

**Tests.** `AsynchronousDeadlineTest.theCatalogKeepsNoDropThatARefusalNames`.
