# A load that could never finish stayed open

> K43

**Found by.** A reader of the list of known limits.

**How it showed.** A load saved its first batch, and its second took the partition past the greatest weight.

**Cause.** Only batches were weighed.

**Fix.** It is only mitigated. An opening may state its weight, as the command and Python do, and is refused if that does not fit.
A load still stays open if it states none, if other rows take its room, or if one of its months expires. To close it then would hide from every plan that it covers only a part of a file.
No fix is possible within the stored form of a load. Its opening does not store a weight, so no room can be kept for it, and a client that states none gives nothing to refuse. Nor can a node tell that the load will never finish, since a retraction may make room again. Until it is retracted, `open` is the true state.

**Cost.** One more read of the partition for each opening.

**Tests.** `CountsOnceIT.aLoadThatItsPartitionCannotTakeIsNotOpened`. `KnownIssuesIT.aLoadThatCanNeverFinishDoesNotStayOpen` shows what is left.
