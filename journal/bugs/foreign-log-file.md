# A foreign log file was believed (KL2)

> KL2

**How it showed.** A log file of another cluster or group, copied into a replica's directory, passed every checksum, and its commands were applied.

**Cause.** Only the directory's name and the checkpoints named the group.

**Fix.** `GroupStamp` puts 60 bits of the group's id into the client id that Ratis stores with each command. `LogFile.read` takes a file with another group's stamp for a corrupt
one, which is repaired from a peer and set aside. A running replica also checks each entry that it applies or sends. Earlier versions ignore the client id, so no format level is needed.
Files that they wrote have no stamp, nor has a file without a command. Only [the comparison with its peers](differing-replicas.md) can find those.

**Cost.** None.

**Test.** `LogScrubTest.aLogFileOfAnotherClusterIsDamage`.
