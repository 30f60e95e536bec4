# After a lost seal, an erasure that was sent again took later drops

> TL3, N3

**Found by** an independent tester.

**How it showed.** An erasure took 5 drops, the partition split, and 300 new ones in that area were saved in a child. Shard 0 went back to before the erasure. After the acceptance the erasure was sent again under its id, and took 305. The child's receipts then kept the 300 from being sent again.

**Cause.** An erasure goes on to a shard's children if its receipt is younger than the seal. The shard had lost both, and was sealed again first.

**Fix.** In a shard that outlived its ancestor's seal, an erasure that may be older than the loss has a limit of no drops. It takes the 5, leaves the 300, and gets a 409 that says why. [The decision](../decisions/erasures-after-a-lost-seal.md) has the options, and what is left.

**Cost.** One more commit for each shard that an erasure reaches. Until such a loss is accepted, no erasure takes drops from the shards below the seal.

**Test.** `ShardedCutsTest.anErasureThatWasLostWithASealTakesNoLaterDropWhenItComesAgain`.
