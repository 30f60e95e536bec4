# The catalog stayed on one-core machines

On 99 machines in three zones, two of the three large ones had each been down for under a minute. The catalog replaced them at once by one-core data nodes, and nothing moved it back.
Then a machine was destroyed and a zone cut off. The catalog's leader, on one core, was the witness of 99 partitions at once: its commits took 1.3 to 8 s, two plans were refused, and writes stalled for up to 38 s.
On 24 machines with a large one leading, the same fault refused nothing.

| Option | |
|---|---|
| Replace a member only after `--repair-after` | A zone that fails meanwhile could take the majority |
| Move the catalog to any node with the `catalog` role | That role is the default, so it says nothing of a node's size |
| Move it to the nodes that have that role and no `data` role, and let one of them lead | Chosen. Other clusters see no change |

A seat moves only if the spread over zones stays as good. The fix has not run on separate machines.

Tests: `PlacementPolicyTest.theCatalogReturnsToANodeThatIsReservedForIt`, `LeaderReconcilerTest.theCatalogIsHandedOnlyToAMemberThatIsReservedForIt`.
