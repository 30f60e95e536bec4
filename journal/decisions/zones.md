# Zones

> Spread first, rebuild a lost zone slowly, and query the planner's own zone

In a field test on 33 machines in three regions, losing one region stopped 23 of 100 partitions, and four had all their copies there. Giving the region as `--machine` avoided that,
but shrank the catalog to three members and left the tree crossing regions at random. [docs/operate/zones.md](../../docs/operate/zones.md) describes what replaced it. The choices below were argued, not measured, unless a figure is given.

## Placement

One number measures a group's spread: the pairs of its copies that share a zone (`ZoneSpread`). It covers three replicas and five, and any number of zones. Every move lowers it, or keeps it and evens
out the load, so placement ends. Only a repair or a full disk may raise it. It is a preference and not a constraint of the map, as distinct machines are: a constraint would leave a lost zone's groups with two copies for good.

`ReplicaCounts` chooses the zone before it asks which nodes are busy. The other way round, a repair that found its own zone at the limit of four copies would go to another zone, and be copied again afterwards.

## With a zone down

| Option | Against it |
|---|---|
| Wait for the zone | Every partition has two copies for as long as the outage lasts, and the next dead machine stops some |
| Rebuild at the speed of a repair | With 3,000 nodes the limits for each node allow every partition at once: a third of the data over the links between regions, and again on the way back |
| Rebuild after a longer delay | One more timer, which a new leader of the catalog would start again; and a zone of one machine would be repaired late |
| **Rebuild 32 partitions at a time, where there is room** | A short outage wastes some copies, but at most in proportion to its length |

A node that holds no replica has no leader to report it silent. In a lost zone such nodes look like the best place for every repair, and each would cost a repair delay. We tried to infer from the map that a zone is down,
but every rule mistook a few dead machines in a zone with few replicas for an outage. So `PlacementDriver` asks the nodes that it has chosen, and if one is silent, its whole zone.

## The tree

Queries go to the planner's own zone, which has a replica of every partition if there are three zones. That saves a round trip between regions for each query, and all the bytes.
**Its cost:** one zone's machines do the work that all three shared. Where an audit takes longer than a few round trips, it is slower than asking the leaders would be. We have not measured this on separate machines.

Pins still go to the leaders, through one child in each zone. A pin needs a majority, so a near replica would cross between zones once for each partition.
The root used to remember who had last answered for a partition, which would have sent the queries after the pins; it now remembers who was passed over.

## Plans

With three zones all three copies of a plan start at once, and two zones must confirm, so a frozen zone costs no timeout. With two zones, insisting on both would make either's loss stop every plan, even where the catalog survives.

## Full disks

The catalog records three levels and no byte counts, so that the map changes seldom. The middle level keeps a node that has just shed a replica from being given one back because it now holds the fewest.
A leader hands over before its replica moves, since the copy may take minutes. In one round of `disk-nearly-full` on six nodes, that took 1.3 s, and its small replicas had moved 4 s later.

## Tests

Six nodes in three zones, on two cores: two rounds each of `zone-lost` and `zone-cut-off`, with 3,152 batches and 175 plans, broke no promise. Once the zone was back, recovery took 14 to 34 s.
Four nodes in zones of two, one and one passed three such rounds mixed with a storm and two repairs.
