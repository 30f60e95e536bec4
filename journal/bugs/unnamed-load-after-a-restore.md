# After a restore, an unnamed first load was called saved though partitions lacked it

> TL2

**Found by** an independent tester.

**How it showed.** A backup ran beside a first load of 24 partitions, and the restored cluster had 1,600 of its 2,400 rows. Sent again, the file got "If it is the same file, they are saved already". The advised new id made it 4,000.

**Cause.** A complete load beside one that was never opened was taken as proof of another command. A backup copies partitions at different moments, and a loss takes one back, so it can be the same.

**Fix.** The command cannot tell the two apart: it could also be new deliveries to the same places, with a further partition. So it still refuses, but says which partition lacks the load, and that `--load unnamed` saves only the rest. `depot retract` says the same.

**Not built:** a hash of the whole input in each load. It would decide this unasked, and refuse a corrected file under its own id too (CN10). It is a new field, which a purge must forget and the ingest token must not learn.

**Test.** `WholeLoadsIT.anUnnamedLoadThatOnePartitionLacksIsFinishedAsItsRefusalSays`.
