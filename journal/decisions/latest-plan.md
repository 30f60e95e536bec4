# What `latest` means, and how to find the nightly plan

> Recorded ids, a reserved name, marked replays, and verification against the archive

**Problem.** In a review, a what-if over 22 of 20,002 drops became `latest`, and anyone who could ask could publish under the name `nightly`. A reused
`Idempotency-Key` returned an old plan as if it were new, with `superseded: false`. And `depot verify --url` passed a plan whose other partitions were forged as empty.
Nothing here was measured; the choices are about meaning.

**`latest`.** The review proposed that what-ifs never move it. But a cluster without a schedule has only what-ifs, and its users rely on `latest` after a plan. So every complete plan
of all the drops still becomes it, and one that leaves drops out does only if the schedule made it. Tonight's plan is `latest?name=` with the schedule's name, and the map opens there.

The plan chain records each latest id when the plan is published. Searching the list, as it did, would answer with an older plan once the newest was deleted.

**The reserved name** is in the catalog, where each planner records its own at every start. Reading it from the node's settings would fail on data nodes that have no schedule, and checking it on the
planner would fail on one that was started without. The node that is asked refuses early with a 403. If the catalog does not answer it within a second the request goes ahead,
so that an outage still ends in a 503 that names the missing partitions, and the chain refuses the plan itself.

**Replays.** The planner's memory of a request holds the plan as it was when published. So a request with a key is looked up in the chain first, which also spares a search after a restart.
If the catalog misses that lookup, the replay is still marked, when the chain answers the new plan with the old one.
We did not expire keys: a late retry would then publish a second plan, which is what the key is there to prevent.

**`verify --url`.** A plan that names old versions is true of them, so no reading of drops can expose it. Only the archive knows that the versions were current. Digests alone would not do, since
version 0 has the same one everywhere. A plan that has left the archive passes only if no partition has changed.
