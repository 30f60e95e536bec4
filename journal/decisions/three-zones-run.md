# The main job on 99 machines in three zones

> What the rehearsals, the shorter last step and the workers give on separate machines

## The question

On 32 cores, the three-zone rig has a dozen JVMs that compile the same code side by side, and its relays share their cores. It cannot tell these apart from the product:

1. With 300 nodes, TLS and one-core machines whose network uses that core, is the first plan warm, and are plans on time? Release 0.1.0 proved 1.38 at first, and was up to 3 s late.
2. Do [workers](search-on-workers.md) gain once each has a machine of its own? On one machine they lost.

The targets are stated for about 100 machines, and a zone must have about 33 for the workers, so no smaller cluster answers both.
