# Rehearsing the run on a thousand machines

> One script of steps, a record that survives its sender, and what small fleets settled first

## Questions for separate machines

1. **Does the backfill fit the run?** 56 billion dated, weighted drops in 20 minutes are 47,000 a second for each one-core machine, with TLS, three nodes and a sender on it. A 32-core machine cannot say what those cores, and their network, cost.
   Smallest fleet: nine data machines, which also show what verifying costs for each drop and plan.
2. **Where does a backfill's processor time go there, and which JVM options help?** The same nine machines. Each zone holds one replica of everything, so three zones compare three sets of options under equal work.
3. **Does the whole script work with shards, and what do several planners, the peak rate and a power cut give on real cores?** Thirty data machines, five seeds of eight cores and two senders, with the target's 57 million drops for each machine cut to a third,
   and shards cut alike. A 32-core machine cannot give five planners their own cores beside the data nodes.
