# Journal

An entry's figures, limits and names date from when it was written; [the page on performance](../docs/performance.md) has today's, and
[the glossary](../docs/reference/glossary.md) defines the terms. `tools/journal-index` writes this page.

## Decisions

The problem and how we knew, the options with their numbers, the choice, and the wrong guesses. Options that were never built are marked so.

| Entry | In short |
|---|---|
| [A partition that is larger than any disk, at a small scale](decisions/a-partition-larger-than-any-disk.md) | 402 MB on disks of 256 MiB: loaded, planned, erased, purged, backed up and restored; a restore and a backfill can each fill a follower's disk |
| [Adding partitions under traffic](decisions/adding-partitions.md) |  |
| [An AOT cache](decisions/aot-cache.md) | Trained with each build, and named by a digest because the JDK does not notice a changed jar |
| [Several appends in flight](decisions/appends-in-flight.md) | On a link of 40 ms, up to six evenly spaced appends take a busy partition's write from 76 ms to 46 |
| [`depot assign` on all its threads, and into Parquet](decisions/assigning-rows.md) |  |
| [Reading the code as an attacker](decisions/attack-reviews.md) | What independent readings found, what they suspect, and what held |
| [A dated backfill on one-core machines](decisions/backfill-on-one-core.md) | Two batches in flight, one merge where there were three, and a scrub that rests: from 33,000 drops a second for each machine to 62,000 |
| [The scheduled answer is ready before it is asked](decisions/background-search.md) | A background search hands over a draft, and the published plan still gives the ids and the moves |
| [Backups and restores of a partition that has split](decisions/backups-of-shards.md) | Shards are stored from the root down; a restore stages them all, and shard 0's installation decides it |
| [The baseline](decisions/baseline.md) | The commit and the figures that later work is measured against |
| [A batch counts once, for ever](decisions/batch-ids.md) | Receipts in the same file as the drops |
| [A plan on billions of drops in four dimensions](decisions/billions-in-four-dimensions.md) | Branch and bound over long boxes; a late proof lowers its bound to end in time |
| [One command that founds, joins and rejoins](decisions/bootstrap-and-identity.md) | Unanimous seeds, and a name that outlives the disk |
| [The calls of a small batch](decisions/calls-of-a-small-batch.md) | One call for each ancestor and one to the leader do not explain the peak; new connections may |
| [Capacities: an assignment of boxes, and prices beside the rows](decisions/capacities.md) |  |
| [Catching up before voting](decisions/catching-up.md) | Copy from a peer's files, with no leader |
| [The changed tests of 0.4.0, read by someone who wrote none](decisions/changed-tests-of-0-4.md) | An independent reader's verdict on each changed test, and which fixes were taken out to see a test fail |
| [The changed tests of 0.5.0, read by someone who wrote none](decisions/changed-tests-of-0-5.md) | An independent reader's verdict on each changed test; three that asked again beside a fault now ask once |
| [A backup reads only what is new, or is about to be relied on](decisions/checking-backups.md) | Senders read their files back; a slice is scrubbed in each run; a backup goes only once the files that it lacks have been read |
| [Backups by the cluster](decisions/cluster-backups.md) |  |
| [The factors that plans reach on a cluster](decisions/cluster-factors.md) | Every target for the factor, met or missed |
| [Which disk is foreign](decisions/cluster-identity.md) | Decide before touching the disk; a running cluster prevails, or else the later one with a quorum |
| [Comparing plans, and assigning rows](decisions/comparing-plans.md) | Both plans meet each drop in one pass; `assign` writes while it reads |
| [Comparing replicas by their versions](decisions/comparing-versions.md) | A partition's replicas are compared by the digests of their versions, however long ago they parted |
| [A removal's condition is in its log entry](decisions/conditions-in-the-entry.md) | RM1, RM2, RM5, LD8: a limit that the shards use up in turn, a revision for resuming a retraction, and a guard on the total |
| [Constraint generation: from the net's radius to the true one](decisions/constraint-generation.md) | Audit and repair periodically, and keep the target radius until time runs short |
| [What the fixes of 0.3.0 cost the main job](decisions/cost-of-the-fixes.md) |  |
| [Counting real copies](decisions/counting-copies.md) | `healthy`, `ready` and removal ask the disks, of plans too |
| [A crowd around the catalog](decisions/crowds.md) | Each node keeps to its share of a hub, a hub refuses before TLS, and its leader merges marks |
| [Cuts over shards](decisions/cuts-over-shards.md) | A cut follows seals down the tree, and the read of the records beside it says whether its map was old; no trip is added |
| [Dated drops, windows and expiry](decisions/dates.md) |  |
| [A declared loss covers only replicas that have not run since](decisions/declared-losses.md) | It covers only replicas that have not run since, and never comes from a disk |
| [A large planner calls the data nodes itself, and hedges the last of them](decisions/direct-calls.md) | On 491 small machines a pin fell from over 5 s to 1.0 without relays, and to about 0.5 with hedges of the tail |
| [The matrix of disk faults, and power loss at every point](decisions/disk-fault-matrix.md) | Why random faults missed the loss of data; every fault on every file, and power loss at every point |
| [Ending on time](decisions/ending-on-time.md) | A search leaves 2.5% of its time for a repair, and is skipped if it could only be late |
| [An erasure walks down from shard 0, and the catalog does not number it](decisions/erasures-across-shards.md) | Each receipt says whether its shard was sealed, so a repeat reaches the same shards; no counter, and no polygons in the catalog |
| [Below a lost seal, an erasure that may be old takes nothing](decisions/erasures-after-a-lost-seal.md) | A broken lineage shows the doubt, and the acceptance notes the erasures that the catalog knows |
| [What stands behind "no known loss"](decisions/evidence-for-0-4-losses.md) | Every run after the fixes of 0.4.0, the failed ones too, and what was noticed and left |
| [Finding every failure inside `--command`](decisions/failures-inside-a-command.md) | A trap on errors, and a `wait` that keeps the jobs' statuses |
| [The fault suite](decisions/fault-suite.md) | Its mechanisms, its runs, the bugs that it found and its own mistakes |
| [Fencing](decisions/fencing.md) | Two replicas promise to ignore the silent third, and the catalog records it, so that a restart need not wait |
| [A cold plan fetches in order, and in three zones](decisions/fetching-in-order.md) | Hulls, then the bitmap, then fine nets; and one helper in each zone fetches only what its own search needs |
| [The fewest sites for a radius](decisions/fewest-sites.md) | A search over k, in rounds that grow longer |
| [Finding solid discs](decisions/finding-discs.md) | A bitmap of occupied cells, and balls on a raster in a chart for each tile; the sweep stays for sparse drops |
| [Fine cells on the planner](decisions/fine-cells.md) | A cover or a capacity on a large cluster searches cells that the planner keeps, and packs its last queries |
| [The wait for the first plan](decisions/first-plan.md) | One pin, a remembered scale, and code that is compiled beforehand on real drops |
| [Who enforces the five seconds](decisions/five-seconds.md) | The catalog's leader stamps every entry; a repeated audit reads only what is new |
| [Fixed relays, and hedges that cannot feed on themselves](decisions/fixed-relays.md) | Over 32 data nodes, the tree follows from the members alone; slow nodes are waited for while most are slow |
| [Upgrades that lose nothing](decisions/format-levels.md) | Stop at an unknown entry, and raise one level in the catalog once every member supports it |
| [Founding is an act](decisions/founding.md) | Empty seeds wait for `depot init`, whose order names a number that the first seed drew |
| [Fuzzing the parsers](decisions/fuzzing.md) | Every target, and what it found |
| [Handing a plan on](decisions/handing-on.md) | Lasting ids, sampled distances with a stated error, and several values of k as one entry in the archive |
| [Hedged reads against plain ones](decisions/hedged-reads.md) | Ping a slow node before hedging |
| [One caller must not stop the rest](decisions/hostile-callers.md) | Budgets for parsing, eviction of connections, and slow bodies on disk |
| [Annealing against hulls](decisions/hull-annealing.md) | Where drops fill an area, one convex hull for each cell replaces fine nets and most audits |
| [The cost of idle nodes, and timeouts on overloaded ones](decisions/idle-and-starved.md) | One heartbeat for each peer, and timeouts that stretch where live peers are late |
| [A restore draws its ids at random, and records that it did](decisions/ids-after-a-restore.md) | K25, VF2, WO7c. Site ids begin at a random point, plan ids follow the clock in microseconds, and a plan names its cluster. |
| [In-sync replicas](decisions/in-sync-replicas.md) | Designed and modelled, and then given up for the catalog as a witness |
| [An independent check](decisions/independent-check.md) | The same, for a check written from the documents alone |
| [Bytes and nanoseconds a drop](decisions/ingestion-cost.md) | A loser tree, and merges at a ratio of seven |
| [A miscompilation by the JIT](decisions/jit-miscompilation.md) | Why every JVM runs with one optimisation off |
| [Large and uneven partitions](decisions/large-partitions.md) |  |
| [A large erasure or expiry needs its count, and an expiry spares the backups](decisions/large-removals.md) | RW3 |
| [The last step with 1,500 shards](decisions/last-step-at-scale.md) | Every round waits for the slowest of 500 machines, and five seconds must hold them all |
| [The last step](decisions/last-step.md) | The final cut is pinned while the search ends, and searches end by the measured time of publication |
| [Revisions against late requests](decisions/late-requests.md) |  |
| [What `latest` means, and how to find the nightly plan](decisions/latest-plan.md) | Recorded ids, a reserved name, marked replays, and verification against the archive |
| [The least mean and the least cost](decisions/least-cost.md) |  |
| [The library, the modules and JSON binding](decisions/library.md) | What core exports and why; the client without Parquet; what binding cost |
| [The limits of three copies are stated, and tested as stated](decisions/limits-of-three-copies.md) | Sixteen listed losses and wrong answers are no faults of the code. Their tests now assert what happens |
| [Starting from given sites, and limiting moves](decisions/limits-on-moves.md) | The local phase of a warm start takes the limit, and the final audit checks it |
| [A saved batch keeps its answer when the reader changes](decisions/literal-reading.md) | A frozen, literal reading recognizes it; counts in batches are refused |
| [A load over many shards](decisions/loads-across-shards.md) | A batch reads its load after its lookups, so they carry no fence; a plan counts its open loads at its pinned versions |
| [A load counts once](decisions/loads.md) | A stated id and a manifest, in place of guessing whether a file was seen |
| [Look-ups that are quick and never stale](decisions/look-ups.md) |  |
| [Cached nets and warm starts after batches are lost](decisions/lost-batches.md) | A digest of its batches beside each version |
| [Raising the lower bound](decisions/lower-bounds.md) | Weighted drops from a linear programme, proved feasible in one pass |
| [What many machines showed](decisions/many-machines.md) | Three partners to gossip with, a map that is seldom saved, and a status through aggregators |
| [The map is one document](decisions/map-page.md) | Vendored libraries, and no Node in the build |
| [Measurements up to release 0.1.0](decisions/measurements.md) | Every benchmark run, commit by commit, with its goal |
| [Measuring release 0.4.0](decisions/measuring-0-4.md) | Against 0.3.0 and the baseline, in turn: a cluster's first search is weaker, and is not mended; a billion drops in one partition were not restored |
| [Merging on integer keys](decisions/merging-on-keys.md) |  |
| [Mixes of rules](decisions/mixed-rules.md) | One search on a table of trips follows every engine, and is the whole search by road under a cover or a capacity |
| [More ordinary files](decisions/more-ordinary-files.md) | Which forms are now read, and which get a refusal that names the cause |
| [A load is named, and never recognized](decisions/named-loads.md) | Only a partition's first load may go without a name, and a dated load owns its days |
| [Drops in new places](decisions/new-places.md) | A search leaves a few sites spare, and the coarse levels of a cached net follow every cut |
| [The nightly plan waits for loads](decisions/nightly-plan-and-open-loads.md) | Up to an hour while they grow, and two minutes once they have stopped |
| [A nightly plan that runs once](decisions/nightly-schedule.md) | Every planner asks, under one id |
| [No plan is cold](decisions/no-cold-plans.md) | Planners rehearse on the real drops, data nodes keep their summaries on disk, and a removal costs only what it touched |
| [A node's footprint](decisions/node-footprint.md) | The serial collector, one Netty arena, and a trimmed heap |
| [Where a plan's time goes on one-core machines](decisions/one-core-machines.md) | The last step waited for other nodes' full collections, and not for its round trips |
| [One deadline for a question](decisions/one-deadline.md) | The node that is asked keeps it on its own timer; planners and the catalog derive theirs from it |
| [One budget for a node's heap](decisions/one-heap-budget.md) |  |
| [One loop tries a question again](decisions/one-loop-of-attempts.md) | A planner's `AttemptLoop` makes every attempt; the asker only chooses the planner. |
| [One protocol for restores](decisions/one-restore-protocol.md) | K17. `depot restore` builds each partition's image, and the cluster installs it whole, as it does a stored backup's. |
| [One model and one search loop](decisions/one-search-loop.md) | Rules fill a model; a loop drives engines through the same five steps |
| [When every partition spans the whole space](decisions/overlapping-partitions.md) | Audits among neighbours, summaries from a sample of partitions, and a queue of their own for bulk queries |
| [Small batches, floods and late refusals](decisions/overload.md) | Refuse early, let pins pass, and end every wait at one limit |
| [The check runs side by side](decisions/parallel-check.md) | One JVM for each long test class, longest first, each in its own network; the static checks run beside them |
| [From CSV to a first plan](decisions/parsing-csv.md) | Blocks of rows on every thread, merged as they are read |
| [Covering a share: boxes as rows, and a soft rim](decisions/partial-cover.md) |  |
| [The catalog keeps a record of each partition](decisions/partition-records.md) | A partition that does not descend from its recorded version and digest, or that a restore has not finished, is missing |
| [Placement and repair without heartbeats](decisions/placement-and-repair.md) | Gossip of differences; Raft's own heartbeats notice a failure |
| [The plain searches under a cover or a capacity](decisions/plain-searches-under-a-rule.md) |  |
| [Plans by drive time](decisions/plans-by-road.md) |  |
| [Requests that end, and a nightly plan that does not wait](decisions/preemption.md) | Pre-empted what-ifs queue again; waiting clients hold leases |
| [One iteration of prices, in Java](decisions/price-iteration.md) | Tried for the sites of a cover under a capacity, and not kept: annealing is as good for the same processor time |
| [Closing the gaps between three balls](decisions/projection-repair.md) | Many sites move a little, to close the gaps between balls |
| [The order of publication](decisions/publication-order.md) | One comparison in the catalog's log, and reservations for fairness |
| [A purge goes by area, and one node examines the plans](decisions/purge-by-area.md) | N4, TO4, TL1, ST3: what a purge remembers in order to recognise a removed place, and why it ends |
| [A purge waits only for what may still happen](decisions/purge-time.md) |  |
| [A sealed shard that is too large for its disk is purged run by run](decisions/purging-run-by-run.md) | Pending removals are applied to one run at a time, and stay pending for the others |
| [A test of plan quality](decisions/quality-gate.md) | Ceilings on radius and factor, with counted work in place of time |
| [A dead or frozen node costs under a second](decisions/quick-failover.md) | Takeover by agreement, pins with no leader, and calls that end when there is a successor |
| [The Raft layer's packages, and one place for threads and times](decisions/raft-packages-threads-and-times.md) | A contract over five packages; `Threads`, `PeriodicTask` and `Timing` |
| [Ratis: transport, settings and footprint](decisions/ratis-settings.md) | Our own transport, with a stream for each follower |
| [A blind check of readability](decisions/readability-check.md) | What a newcomer guessed from names alone, each miss, and what was mended |
| [Reading Parquet, gzip and dirty files](decisions/reading-other-formats.md) | One reader interface, and our own checks for damage that libraries miss |
| [Recording whole clusters with shards](decisions/recording-with-shards.md) | The recorder is kept in the repository, and infers the versions that no reply names |
| [Declared reference systems are converted by Proj4J, where it is right](decisions/reference-systems.md) | A list of the EPSG codes on which Proj4J agrees with PROJ; all others are refused by name |
| [Rehearsing the run on a thousand machines](decisions/rehearsing-the-full-run.md) | One script of steps, a record that survives its sender, and what small fleets settled first |
| [Taking drops back](decisions/removals.md) | Record a removal at once, rewrite before any read, and let one test of ancestry guard every cache |
| [What is repaired when](decisions/repair-policy.md) | A silent zone waits ten minutes; the catalog and a last copy do not wait |
| [Repair without loss](decisions/repair-without-loss.md) | Keep the log under a new checkpoint, verify before certifying, and wait when a majority is damaged |
| [Earlier testers' reproductions, run on 0.4.0](decisions/reproductions-on-0-4.md) | All 189 cases and the upgrade from 0.3.0: every run, and each set-up that had to change |
| [The restart gate](decisions/restart-gate.md) | A replica hears from all its peers before Ratis runs it |
| [A load without a hash resumes by itself only if it has no rows](decisions/resuming-without-a-hash.md) | Otherwise its sender must vouch for the file, since any check would also confirm a purged address |
| [What more planners can buy](decisions/rim-drops.md) | Three times the work raises the bound by 0.05 km; 39,000 drops from the rim, and a whole machine, raise it by 0.06 |
| [Road maps on a cluster](decisions/road-maps-on-a-cluster.md) |  |
| [One round or several](decisions/rounds.md) | A coarse net and audits; one round cannot keep ε = 0.1 even on a square |
| [The example alerts and the unit, run for real](decisions/running-the-examples.md) | One alert was false, and one was missing |
| [No repairs while silence proves nothing](decisions/safe-mode.md) | Once many nodes that were reported silent have rejoined, nothing is replaced, rebalanced or deleted; every node tells that from the map |
| [A version's digest is a sum of random numbers](decisions/salted-receipts.md) |  |
| [Areas, and questions of many megabytes](decisions/scopes-and-large-questions.md) | Clip the index below the traversals; send a large question once |
| [Seams for new questions](decisions/seams-for-new-questions.md) | A question is made of parts and a set of rules; each layer lists the rules in one place, and queries own their bytes |
| [How sites are searched for](decisions/search-method.md) | A cover search, after annealing in volumes; a penalty search lost |
| [The search on other nodes](decisions/search-on-workers.md) | Built for both searches, and removed: even with no network it gained at most 0.0015 |
| [One scheduler and one working set](decisions/search-structure.md) | Algorithms never read the clock; both searches share nets, a sweep and a loop |
| [Searches without queries](decisions/searches-without-queries.md) | A short search starts from remembered summaries, and leaves its only audit to the final cut |
| [One structure for storage, index and net](decisions/segments.md) | Drops in Z-order under the grid's own tree |
| [A sender that falls behind catches up](decisions/senders-under-overload.md) | ZR1, ZR2: windows that follow the delay, counted connections, and late replies that still count |
| [Serving only from format level 4](decisions/serving-from-level-4.md) |  |
| [Serving only from format level 6](decisions/serving-from-level-6.md) |  |
| [Several planners on one question](decisions/several-planners.md) | Idle planners run the search too, on the same cut, and the best sites go with the best certificate |
| [Plans on distributions that the searches were not tuned to](decisions/shapes.md) | Twenty-one terrains; audits look sites up where they outnumber the drops |
| [Partitions, shards and groups have different types](decisions/shard-types.md) | Each place that assumed one shard called `ShardId.only` or `asPartition`, which listed the work of splitting. Both are now deleted |
| [Sharing a planner](decisions/sharing-a-planner.md) | Slots with a fixed share of the heap |
| [Backups share a file only by its bytes, and read all that they share](decisions/sharing-by-bytes.md) | Two inferences saved traffic, and each left listed backups that could not be restored |
| [Cancelling queries, and sharing a node's cores between them](decisions/sharing-query-cores.md) | A yield point in the segment reader, and fair queueing between plans |
| [Short searches](decisions/short-searches.md) | One stage for the bound, on tiles that suit the time, and a first proof that may outlast the clock |
| [Shorter trips](decisions/shorter-trips.md) |  |
| [A deterministic simulation](decisions/simulation.md) | Real nodes on virtual threads in simulated time; why the JDK is patched; the bugs that it found |
| [One counter of site ids, and keyed names for series](decisions/site-ids.md) | N6, TL2. Planners lease blocks of ids from the catalog; a restore skips ahead by the clock. |
| [Sites at drops, in a volume](decisions/sites-at-drops.md) | A query for the nearest drops, and annealing from drop to drop |
| [The bound in a solid volume](decisions/solid-volumes.md) | Rows on a rotated lattice, weights fitted to soft balls, and one proof |
| [Splitting a partition into shards](decisions/splitting-partitions.md) | A child remembers its ancestors' seals, and every cut checks them; a start needs no rule of its own |
| [A standby for each planner](decisions/standby-planner.md) | It holds the latest draft in memory, and resumes on the lost planner's cut |
| [Starting commands sooner](decisions/starting-commands.md) | The nodes' AOT cache now serves commands over small inputs: a third less, and only `verify` is under a second |
| [Tests that do not fail by chance](decisions/steady-tests.md) | Each test gets the cores that it assumes, waits for lasting states, and asks again only on a machine that is short of cores |
| [A stream's receipts have their offsets](decisions/stream-offsets.md) | In the last bits of the receipt's id, so that a shard's log refuses overlaps with no new entry or table |
| [A stream's rows count once, with no new state in the partitions](decisions/stream-sender.md) | Fixed ranges of offsets, each a chain of batches whose sizes a later sender learns from refusals |
| [A replica's copy is streamed](decisions/streaming-a-copy.md) | A window of pieces that grows while they come quickly; old versions are left out only while writes wait |
| [Summaries during a backfill](decisions/summaries-during-a-backfill.md) | The data nodes lacked only the scales; a planner now forecasts them from the shards that have stopped growing |
| [Which summary](decisions/summaries.md) | A grid net, whose error is the same in any tree, over farthest-point and a pruned r-net |
| [Territories: lines first, and then ask who serves each face](decisions/territories.md) |  |
| [What independent testers found in the work towards 0.5.0](decisions/testers-of-0-5.md) | Four testers, seventeen finds, and what the fixes were and were not put through |
| [Two independent testers on the losses that 0.4.0 mended](decisions/testing-0-4-from-outside.md) | One aimed at where the new rules meet, and found six bugs; one recorded whole clusters with zones, TLS and S3, and found one |
| [An independent tester aimed at mixed rules, what-ifs and costs](decisions/testing-rules-and-costs-from-outside.md) | No lost drop and no false figure; two kinds of plan that depot could not read back, and a search that did not end |
| [An independent tester aimed at shards and streams](decisions/testing-shards-and-streams.md) | Reading found four bugs at the seams; random runs against an exact model found none |
| [Twenty-eight billion drops on five hundred machines](decisions/the-full-run.md) | The run at half the target's size, twice: 1.052 in ten seconds, where the time went, and what still fails |
| [Shortening the manual, and making it true](decisions/the-manual.md) | From 298 kB to 245, where the aim was 200; the false statements that late features had left |
| [Thirty machines, on the code that is released](decisions/thirty-machines-on-the-final-code.md) | The first plans after a backfill, before and after their mend, and the questions that no fleet had been asked |
| [An acknowledgment rests on three disks](decisions/three-disks.md) | Three replicas, or two and the catalog as their witness. So a start may miss a member, and one survivor can go on |
| [The main job on 99 machines in three zones](decisions/three-zones-run.md) | What the rehearsals, the shorter last step and the workers give on separate machines |
| [TLS](decisions/tls.md) | The JDK alone, a handshake with itself to test a node's files, and reloading without a restart |
| [A tree against a flat merge](decisions/tree-against-flat-merge.md) | A fan-in of 16, because of the size of the request going down |
| [What two machines commit alone, only they know](decisions/two-machines-alone.md) | Either two machines may write by themselves, or a restart may miss one of them. No protocol has both |
| [Typed calls between nodes](decisions/typed-calls.md) | Calls carry their deadline; one failure detector and one replica selector |
| [Vector loops](decisions/vector-loops.md) | Twins of the inner loops in the Vector API, with the same bits, no flag and no warning |
| [How the verifier checks a certificate](decisions/verifying-certificates.md) | Branch and bound over regions of centres |
| [Verifying solid discs](decisions/verifying-discs.md) | A Taylor bound on the discs' weight, and a tree of regions for their holes |
| [Verifying in blocks](decisions/verifying-in-blocks.md) | Each chunk is ordered in space once for all plans: 20 plans against 57 million drops take one core two minutes, where one plan took 42 s |
| [Verifying in shares](decisions/verifying-in-shares.md) | Each share passes on the regions that it fills, and the drops along their border |
| [Old versions must not hold compaction back](decisions/versions-under-compaction.md) | Merges mostly ignore pins, and one file serves many versions |
| [Warm plans on a cluster](decisions/warm-plans.md) | Cached nets are used without a refresh, moving sites is penalised, and dense drops are annealed with a price on moves |
| [The promises and tests that release 0.2.0 weakened](decisions/weakened-promises.md) | Each is restored, listed as an open bug, or kept because users gain by it |
| [Weights and counts of drops](decisions/weights.md) |  |
| [A purge forgets polygons, and small batches' hashes by deleting a secret](decisions/what-a-purge-forgets.md) |  |
| [A what-if starts from the nightly plan](decisions/what-ifs.md) | A local repair of its sites, its certificate carried over or proved again, and a ladder for other values of k |
| [Keeping the fixes of unreleased work, and not its features](decisions/withdrawn-features.md) | Costs, look-ups, territories, reports, what-ifs and new mixes of rules are in the history, and in no release |
| [Years of nightly loads and plans](decisions/years-of-nightly-loads.md) | Ended loads live in a mapped file, a quiet log is checkpointed, and a purge examines sixteen plans at a time |
| [Zones](decisions/zones.md) | Spread first, rebuild a lost zone slowly, and query the planner's own zone |

## Bugs

How each showed, its cause, the fix, what that cost, and its test. Tests and [the known issues](../docs/known-issues.md) use the same ids.

| Entry | Ids |
|---|---|
| [A count of calls depended on the clock](bugs/a-count-that-depended-on-the-clock.md) | `StatusCollectorTest` failed once it came first in a cold JVM: every helper seemed slow, so three were asked in each place |
| [A backup job took 8 bytes of heap for every batch that a partition ever had](bugs/a-digest-for-every-version.md) | SS2 |
| [A hint cost the result](bugs/a-hint-cost-the-result.md) | ZR4 |
| [An old log's reopening of a load was refused, and the batches after it were lost](bugs/a-load-compared-with-itself.md) | UP6 |
| [A brief what-if with shorter trips failed by road](bugs/a-radius-that-was-no-number.md) | Found by an independent tester's recorder |
| [A what-if for a few more sites could be twice as long as a fresh plan](bugs/a-small-k-kept-its-base.md) | A second reader measured a known weakness, and found it wider |
| [A least mean on a few dozen places took up to a minute](bugs/a-sweep-in-tiny-steps.md) | Found by random questions, and by an independent tester |
| [After an abandoned restore, half-restored partitions were complete](bugs/abandoned-restore.md) | K17, VG3, WO2, WO2b, WO4, WO8, WF3 |
| [Beside an omitted replica, a batch was acknowledged before the catalog knew of it](bugs/acknowledged-before-the-mark.md) | TF3 |
| [An erasure's advice brought its drops back](bugs/advice-after-a-lacking-removal.md) | VO8, WF1, WF2, WI1 |
| [A first founding's member was set aside, and other stalls around a founding](bugs/after-a-second-founding.md) | KL24, in part |
| [After a split, no alert fired for shards without a leader](bugs/alert-blind-after-a-split.md) | RV2 |
| [A plan with a load's alias failed verification](bugs/alias-failed-verification.md) | VF1 |
| [The ingest token turned an alias back into a load's hash](bugs/alias-turned-back-into-a-hash.md) | RM4 |
| [The allowed area gave false answers about saved batches](bugs/allowed-area-answers.md) | ST11 |
| [Ambiguous weights and counts were guessed](bugs/ambiguous-quantities.md) | FI12, FI14 |
| [A capacity or a weight of `12.000`, as text, was twelve](bugs/amounts-as-text.md) | FI4 |
| [Python gave an Arrow table's nulls another row's value](bugs/arrow-nulls.md) | VL4 |
| [A refusal outlived its time, in the catalog and in browsers (RQ13)](bugs/asked-again.md) | RQ13 |
| [`assign` and `compare` forgot the plan's time zone](bugs/assign-forgot-the-zone.md) | FI11 |
| [`assign` left out the columns in directories' names](bugs/assign-lost-directory-columns.md) | FI7 |
| [`assign` replaced the link that `--out` named](bugs/assign-to-a-link.md) |  |
| [`assign`, run file by file, overfilled depots in silence](bugs/assigned-file-by-file.md) | AN10 |
| [The output of `assign` was read as more drops](bugs/assignment-with-codes-read-as-drops.md) | FI3 |
| [An audit was too long for a message](bugs/audit-too-long-for-a-message.md) | TR3 |
| [Background work at once](bugs/background-work-at-once.md) | Five planners' rehearsals kept one-core data nodes too busy to answer |
| [A backup from before format levels was refused as damaged](bugs/backup-before-levels.md) | ST17 |
| [A backup's directory was unsynced and open to all](bugs/backup-directory.md) | ST16, SE13 |
| [A backup from a follower that was behind lacked a confirmed retraction](bugs/backup-from-a-stale-follower.md) | TB8 |
| [One flipped bit in a backup's manifest lost drops](bugs/backup-manifest-unchecked.md) | ST1 |
| [A backup in files was restored below its format level, and its stream counted twice](bugs/backup-restored-below-its-level.md) | TF1 |
| [A new backup shared a damaged file, and was listed as sound](bugs/backup-shared-a-damaged-file.md) | LD6 |
| [A backup was dated by one node's clock](bugs/backup-time-from-one-clock.md) | TB1 |
| [A backup with a road map was refused as a directory of drops](bugs/backup-with-roads-refused-as-drops.md) | WD10 |
| [A backup left out partitions that had been lost whole](bugs/backup-without-lost-partitions.md) | UF1 |
| [A former member deleted the cluster's backups](bugs/backups-by-a-former-member.md) | UL16 |
| [One wrong answer of the store deleted backups](bugs/backups-deleted-on-a-doubt.md) | BA1, K4, LE3 |
| [A removal destroyed, or passed over, backups of another history](bugs/backups-of-another-history.md) | LE5, K14, SU2 |
| [On a tight disk, a removal left only backups that could not be restored](bugs/backups-shared-a-rewritten-run.md) | OT1, LD1 |
| [Vans passed a barrier where a footpath meets the road](bugs/barrier-on-a-junction.md) | UL6 |
| [A batch landed after its retraction](bugs/batch-after-its-retraction.md) | LD11 |
| [Batches for an unavailable partition kept out the others](bugs/batches-for-a-leaderless-partition.md) | TR4 |
| [A blocked stderr stopped a node's answers (KL17)](bugs/blocked-stderr.md) | KL17 |
| [Borders that were cut at the 180th meridian were refused](bugs/borders-on-the-meridian.md) | FI10 |
| [The read token got every drop from a plan's boxes](bugs/boxes-show-every-drop.md) | SE7b |
| [`verify` passed an assignment whose boxes share drops](bugs/boxes-that-share-drops.md) | AN5 |
| [A busy cluster was called unavailable](bugs/busy-is-not-unavailable.md) | A leader that is too busy to report is no outage; but most of the outages were real (AP1) |
| [A busy node was taken for a dead one, and replaced](bugs/busy-node-replaced.md) | ZR7 |
| [The cache of results filled the heap](bugs/cache-held-segments.md) | TR2 |
| [Behind a cache, a backup lacked batches](bugs/cached-replies.md) | CL6 |
| [A repair that was called off late could leave two copies for good (no id)](bugs/called-off-too-late.md) | KL20, in part |
| [Calls that outlived their run of a replica (no id)](bugs/calls-that-outlive-their-run.md) | no id |
| [A cancelled request ran on, and filled the disks (RQ3)](bugs/cancelled-request-runs-on.md) | RQ3 |
| [Under a capacity, one candidate was opened several times](bugs/candidate-opened-several-times.md) | FL4 |
| [A capacity changed on its way through a plan](bugs/capacity-changed-through-a-plan.md) | VL1 |
| [A question under a capacity ran far past its time](bugs/capacity-past-its-time.md) | K47 |
| [A catalog that never had five members kept two of four in one zone](bugs/catalog-of-four-in-zones.md) | KL3, the cost of its fix |
| [A catalog that had shrunk committed on two disks](bugs/catalog-of-four.md) | KL3 |
| [The catalog stayed on one-core machines](bugs/catalog-on-a-small-machine.md) |  |
| [After a lost reply, a client made its change twice](bugs/change-made-twice.md) | UL2 |
| [The checker blamed true plans for an unanswered batch](bugs/checker-blamed-true-plans.md) | K70 |
| [A checkpoint kept versions that were given up](bugs/checkpoint-kept-dropped-versions.md) | SR2 |
| [Nothing guarded the hop from a client (KL6)](bugs/client-hop.md) | KL6 |
| [A limit on moves did not keep depots open](bugs/closed-under-a-limit.md) |  |
| [The verifier all but hung on rows in tiny clumps](bugs/clumped-rows.md) | XF5 |
| [The columns of a table of sites were taken for the drops'](bugs/columns-of-the-sites.md) | TC2 |
| [A comb held a planner's slot](bugs/comb-polygons.md) | KL18 |
| [A node with a comma in its path never served (OP11)](bugs/comma-in-a-path.md) | OP11 |
| [`--command` cut off a writer in the background](bugs/command-cut-off-a-background-writer.md) | LD2 |
| [`--command` saved the output of a list in which an export failed](bugs/command-hid-a-failed-export.md) | CN4 |
| [`--command` ran its program in another locale](bugs/command-ran-in-another-locale.md) | CN3 |
| [Two builds, or two calls of `up`, failed each other (OP6)](bugs/commands-at-once.md) | OP6 |
| [`compare` ignored a capacity's assignment, and outputs ignored their names](bugs/compare-ignored-the-assignment.md) | PL3 |
| [`compare --url` left out added partitions](bugs/compare-without-added-partitions.md) | LE1 |
| [`compare` did not say what its means left out](bugs/compared-means-left-drops-out.md) | VL9 |
| [A node kept 4,096 connections, whatever its heap](bugs/connections-and-the-heap.md) | KL27 |
| [A copy of a local cluster acted on the original (IN3)](bugs/copied-cluster-directory.md) | IN3 |
| [`assign` and `sites.csv` changed what they copied (IN21)](bugs/copied-columns.md) | IN21 |
| [Gzipped outputs and uncommitted parts were counted as drops](bugs/copies-in-a-directory.md) | XF2, XF3 |
| [A reproducible plan took ninety times its seconds](bugs/counted-work-at-a-pole.md) | PL9 |
| [A cover whose best radius is 0 was refused from five million drops](bugs/cover-of-radius-zero.md) | AW2 |
| [Covers were refused on small heaps](bugs/covers-refused-on-small-heaps.md) | UH3 |
| [Several values of k were late or refused after a removal](bugs/curve-budgets.md) | RQ11, PC3, DI1 |
| [CSV that was cut within its last row (KL5, IN11)](bugs/cut-csv.md) | KL5, IN11 |
| [CSV that was cut inside its last value was saved](bugs/cut-in-the-last-value.md) | KL5c |
| [A planner that cannot reach the data blamed the partitions](bugs/cut-off-planner.md) | N5 |
| [Replicas that were cut off counted as ready and healthy](bugs/cut-off-replicas.md) | TR5, KL11 in part |
| [A damaged AOT cache ran unchecked (OP8)](bugs/damaged-aot-cache.md) | OP8 |
| [Part of a month, or small retractions, ended data nodes](bugs/data-nodes-out-of-heap.md) | K42, LE6, LE11 |
| [`assign` and `compare` overlooked dates that followed undated rows](bugs/dates-after-undated-rows.md) | WL12 |
| [Row numbers were taken for dates, and some dates for codes](bugs/dates-and-codes-confused.md) | WH4, WH5, WJ6 |
| [One wrong clock decided dates](bugs/dates-by-one-clock.md) | TB2, TB2b, TB5, TB6, TB7, TG7 |
| [Misread dates, and parts that counted twice](bugs/dates-misread-and-parts.md) |  |
| [A death just after the first placement stopped its partitions](bugs/death-before-founding.md) | KL24, in part |
| [Numbers were a thousand times too small (IN12, KN8)](bugs/decimal-marks.md) | IN12, KN8 |
| [A stale replica of a deep shard was never deleted](bugs/deep-shard-stayed.md) | CS8 |
| [Degrees were taken for a plane, and single rows turned guesses](bugs/degrees-taken-for-a-plane.md) | FI11, FI24 |
| [After a restore, a date whose plan was deleted got another](bugs/deleted-night-after-a-restore.md) | SU4 |
| [A deleted plan was made again (KL15)](bugs/deleted-plan-made-again.md) | KL15 |
| [The density gave drops away, and left partitions out](bugs/density-gave-drops-away.md) | KN3, RQ13 |
| [A depot on the rim of a cell lengthened the assignment](bugs/depot-on-the-rim-of-a-cell.md) | WL10 |
| [Depots' ids, codes and capacities were misread](bugs/depots-columns-misread.md) | FI7, FI8, FI9 |
| [Depots got their neighbours' ids](bugs/depots-ids-shifted.md) | VL5, VL6, VH1, VH3 |
| [Replicas that differ in a committed entry (the aftermath of RA1 and RB2)](bugs/differing-replicas.md) | after RA1 and RB2 |
| [Parts of a directory were left out, or read twice (IN6, IN7, KN7)](bugs/directories.md) | IN6, IN7, KN7 |
| [A true disc was rejected far from the origin](bugs/discs-far-from-the-origin.md) | KL10 |
| [The verifier kept the drops of a disc without limit](bugs/discs-in-several-passes.md) | KL26 |
| [A loss just after a cluster grew to five machines was silent](bugs/disks-from-before-the-witness.md) | UC2 |
| [Statements of the documents that the product did not bear out](bugs/documents-against-the-product.md) | WD1, WD2, WD3, WD4, WD5, WD6, WD7, WD8, WD9, WD11, WD13, WD14, WD15, WO9 |
| [A node that booted too early stayed down](bugs/down-after-a-slow-boot.md) | RW1, RW5, RW6 |
| [`down` exited 0 and left nodes running (OP3)](bugs/down-missed-nodes.md) | OP3 |
| [A terminated command left its drafts (OP18)](bugs/drafts-left-behind.md) | OP18 |
| [A small cluster of single copies could not drain its plans](bugs/drain-of-single-copies.md) | TO3 |
| [A drain waited for ever once its node had been activated](bugs/drain-outlived-its-activation.md) | DR1 |
| [Other questions that had an answer were refused](bugs/drops-a-last-bit-apart.md) | K53, in part |
| [Tiny drops along a polygon's edge held up a plan](bugs/drops-along-an-edge.md) |  |
| [The verifier kept every drop on the rim of one hole](bugs/drops-around-one-hole.md) | KL26 |
| [A planner's log named drops](bugs/drops-in-logs.md) | TO2 |
| [The library trusted an earlier plan of other drops](bugs/earlier-plan-of-other-drops.md) | PL1 |
| [Directories of early development builds were opened, and then failed](bugs/early-builds.md) | KL29 |
| [An edge at longitude 180 missed the drops at -180](bugs/edge-at-longitude-180.md) | K28 |
| [An emptied file went unnoticed among the parts of one load](bugs/emptied-part-of-a-load.md) | A3 |
| [After a restore, an erasure that had taken nothing took later drops](bugs/empty-erasures-in-backups.md) | K3 |
| [An empty key replayed an old plan](bugs/empty-key.md) | Empty key |
| [A few connections with no token silenced a node](bugs/endless-input.md) | KL27 |
| [The ingest token could fill the heap with loads](bugs/endless-loads.md) | SE8, ST14 |
| [A purge did not end while plans and removals went on](bugs/endless-purge.md) | PC7 |
| [A node that had deleted its replica could still run with an older log (no id)](bugs/entry-at-leaving.md) | no id |
| [The polygons of erasures filled the heap](bugs/erased-polygons.md) | ST2 |
| [After a loss in partition 0, an erasure that was sent again took later drops](bugs/erasure-after-a-loss.md) | UC1 |
| [After a lost seal, an erasure that was sent again took later drops](bugs/erasure-after-a-lost-seal.md) | TL3, N3 |
| [An erasure that was sent again took later drops from added partitions](bugs/erasure-after-added-partitions.md) | AD1, RE1, TF1, TF2 |
| [An erasure was taken at any higher revision](bugs/erasure-at-a-higher-revision.md) | RM6 |
| [An erasure that counted 5 drops took 50,005](bugs/erasure-beyond-its-count.md) | RM1, N5 |
| [An erasure that was run again took later drops](bugs/erasure-run-again.md) | UL1 |
| [An erasure missed an added partition, or took its later drops](bugs/erasure-scope-gaps.md) | VO2, VO4, VG1, VG4, VG4b |
| [No restored load could be retracted after an erasure](bugs/erasures-in-backups.md) | ST7 |
| [Parquet moved evening deliveries to the next day](bugs/evenings-moved-to-the-next-day.md) | RW2 |
| [Nodes that came back with each other's addresses never recovered](bugs/exchanged-addresses.md) | TO7 |
| [A purge left an expired drop's place in a plan](bugs/expired-place-in-a-plan.md) | RV2 |
| [An export at a lost plan's version gave other drops](bugs/export-of-a-lost-version.md) | LE7, LE7b |
| [An export waited twice for a stuck replica](bugs/export-waited-twice.md) | A read that had used up its time went on to a pin |
| [An extract that was cut between two blocks gave a map with roads missing](bugs/extract-cut-between-blocks.md) | K18 |
| [A failed backup's drops were read as if they were all](bugs/failed-backup.md) |  |
| [A failed handover that stopped all writes (RB5)](bugs/failed-handover.md) | RB5 |
| [Acknowledgments after a failed truncation (RA5, RB4)](bugs/failed-truncation.md) | RA5, RB4 |
| [The status reported faults that were none, and took nine seconds](bugs/false-and-slow-status.md) | ZR5, RW7 |
| [`verify` passed false shares of tied weight, and a false base of a capacity](bugs/false-shares-of-tied-weight.md) | K23, in part; UH1, UH4, VH4 |
| [The map showed and did false things](bugs/false-things-on-the-map.md) | Nine faults, found by using the page as a new user would |
| [A mistyped year was in every window, and never expired](bugs/far-future-dates.md) | K20 |
| [A plan exceeded its `--radius` near an antipode](bugs/farthest-drop-at-an-antipode.md) |  |
| [The fault suite's two clocks (KN10)](bugs/fault-suite-clocks.md) | KN10 |
| [A GeoJSON feature with a member `features` was skipped](bugs/feature-with-features.md) |  |
| [A ferry's time was put on another road](bugs/ferry-time-on-another-road.md) | UL5 |
| [The fewest sites were refused, or assigned too far, under a capacity or a cover](bugs/fewest-sites-under-rules.md) | AN6, AN7, AN8 |
| [Fields in a row were as slow as a spiral](bugs/fields-in-a-row.md) | KL18 |
| [Numbered files were renumbered (IN5)](bugs/file-numbers.md) | IN5 |
| [A user's file was taken for a plan's (IN6, IN8)](bugs/files-named-like-a-plans.md) | IN6, IN8 |
| [Six kinds of ordinary file gave a wrong figure in silence](bugs/files-that-meant-two-things.md) | FL1, FL2, FL3, FL10 |
| [A first handshake that lacked the processor](bugs/first-handshake.md) | A client gave a cluster that it had never reached five seconds, which a cold TLS handshake can outlast |
| [Five purges at once never ended](bugs/five-purges-at-once.md) | SR4 |
| [After five starts, the wrong one of two processes ended](bugs/five-starts.md) | KL1, in part |
| [A flood of batches got plans refused](bugs/flood-at-a-planner.md) | KL25 |
| [One token's replays shut an administrator out](bugs/flood-of-replays.md) | SE9 |
| [A stream's flush never returned while another thread added rows](bugs/flush-beside-a-producer.md) | CN7 |
| [Each node gave a request a deadline of its own (RQ4, PC8, RQ6, KL17)](bugs/follower-deadline.md) | RQ4, PC8, RQ6, KL17 |
| [Another user's cluster.json was believed](bugs/foreign-cluster-file.md) | Suspected in the review of security |
| [A node with a foreign disk and silent seeds served the other cluster](bugs/foreign-disk-silent-seeds.md) | KL7 |
| [No record on the disks tells which cluster is wanted](bugs/foreign-disks-have-no-order.md) | KL7, KL24 |
| [A foreign log file was believed (KL2)](bugs/foreign-log-file.md) | KL2 |
| [A restore took any receipts, from the ingest token, for ever](bugs/forged-receipts.md) | SE2, ST6, KN2 |
| [More ways in which a deleted replica revived an old list of members (no id)](bugs/forgetting-a-group.md) | no id |
| [After a purge, other rows under a load's small batch were acknowledged](bugs/forgotten-batch-of-a-load.md) | A5 |
| [A load that lacked rows was told "do not send them again"](bugs/forgotten-load-that-lacks-rows.md) | TL4, TL5 |
| [A map that the catalog has forgotten spreads to every node](bugs/forgotten-map.md) | JB3, WF4 |
| [A forgotten change of members (RB1)](bugs/forgotten-members.md) | RB1 |
| [Nobody asked a newcomer that the map had forgotten (no id)](bugs/forgotten-newcomer.md) | no id |
| [A replica that forgot that it was outvoted (no id)](bugs/forgotten-verdict.md) | no id |
| [A former list of members ran again](bugs/former-list-runs-again.md) | K1, K2, K2b, TF4 |
| [A former member that revived an old list of members (no id)](bugs/former-member.md) | no id |
| [Customers' text became a formula in the files that commands write](bugs/formulas-in-written-files.md) | FI15 |
| [The served `sites.csv` carried formulas (SE12)](bugs/formulas.md) | SE12 |
| [A buffer that was freed under a log's writer (no id)](bugs/freed-log-buffer.md) | no id |
| [A fresh plan was refused as stale after a change of the catalog's leader (RQ12)](bugs/fresh-plan-refused.md) | RQ12 |
| [A starting node froze for good](bugs/frozen-start.md) | IC9 |
| [A full disk was not named (OP17)](bugs/full-disk-unnamed.md) | OP17 |
| [One full planner kept every road map from being added](bugs/full-planner-stopped-road-maps.md) | VC1 |
| [Some saved rows were still not recognized](bugs/gaps-in-fingerprints.md) | TG1, TG2, TG3 |
| [Gaps left open](bugs/gaps-left-open.md) | A repair for late drops spent all its time on queries, so a searched plan ended near the greedy radius |
| [A given site at a removed drop got a question refused](bugs/given-site-at-a-removed-drop.md) |  |
| [Given sites lost their ids, or were swapped](bugs/given-sites-misread.md) | TC8 |
| [A group gave up entries, and nothing said so](bugs/given-up-in-silence.md) | K12 |
| [A backup in files held half an erasure](bugs/half-an-erasure-in-a-backup.md) | SH4 |
| [Half an erasure passed from a stored backup into files, and its repeat left drops](bugs/half-an-erasure-through-two-backups.md) | An independent tester's lead, shown on real stores |
| [A half-retracted load could not be closed, and a restore forgot it](bugs/half-retracted-load.md) | ST8, PC4 |
| [Handshakes after a failure](bugs/handshakes-after-a-failure.md) | Short calls that timed out closed their half-made connections, so a partition stayed out of reach for seconds after its election |
| [Strangers' handshakes took the threads of the API](bugs/handshakes-at-the-api.md) | KL27 |
| [Busy data nodes kept one another busy with handshakes](bugs/handshakes-on-busy-nodes.md) | ZR7, SC1 |
| [Strangers' handshakes held up replication](bugs/handshakes-on-the-replication-thread.md) | KL27, SE6 |
| [Refusals named healthy partitions as missing](bugs/healthy-partitions-named-as-missing.md) | PC5, KN5 |
| [A cluster with no planner was healthy (TL4)](bugs/healthy-without-a-planner.md) | TL4 |
| [A newcomer with a higher term (RA4)](bugs/higher-term-newcomer.md) | RA4 |
| [Small bodies took cores or the stack (SE5, SE10)](bugs/hostile-batches.md) | SE5, SE10 |
| [A fixed depot took a candidate's id](bugs/id-of-a-candidate.md) | PL7 |
| [The id of a closed site was used again](bugs/id-of-a-closed-site.md) | KL18 |
| [An emptied seed drew an identity that it could never found](bugs/identity-without-a-founding.md) | TC1 |
| [Idle connections took a node's file descriptors](bugs/idle-replication-connections.md) | SE6, KL27 |
| [Ids fell after a second restore under a clock that was behind](bugs/ids-after-a-second-restore.md) | K25 |
| [The ids of a withdrawn plan's sites were used again (TL2)](bugs/ids-of-a-withdrawn-plan.md) | TL2, in part |
| [Parts of a request were ignored](bugs/ignored-parts-of-requests.md) | CL12, CL15, LE9, LE10, TL10 |
| [A restore exited with 0 in a cluster that held another backup](bugs/inherited-restore.md) | TB4 |
| [Ctrl-C during a build broke `./depot` for good (OP5)](bugs/interrupted-build.md) | OP5 |
| [An interrupted demo left its nodes running (OP12)](bugs/interrupted-demo.md) | OP12 |
| [A call of the library could not be stopped](bugs/interrupting-the-library.md) | KL26 |
| [`LoadClient.ingest` saved part of a bad load, and counted new rows twice](bugs/java-ingest-saved-part.md) | CN6, CN9 |
| [A short jump of all clocks left a wrong nightly plan](bugs/jump-of-all-clocks.md) | TB10, UF6 |
| [The map kept candidates without their names](bugs/kept-candidates-lost-names.md) | TH5, WJ4 |
| [A later plan kept a site on a removed drop](bugs/kept-sites.md) | ST3 |
| [Kept summaries outlived their drops](bugs/kept-summaries.md) | A bitmap's page could keep removed drops, and a planner could keep lost ones past a purge |
| [TLS key updates silenced a node](bugs/key-updates.md) | KL27 |
| [A killed `depot erase` had not printed the id that its second run needs](bugs/killed-erasure-had-no-id.md) | RM9 |
| [Large TLS hellos stayed in the heap](bugs/large-hellos.md) | KL27 |
| [An erasure with no count emptied twelve small partitions, and both backups](bugs/large-total-of-small-parts.md) | LD8, RM7, N6, N7 |
| [A question could end all three planners (SE3)](bugs/last-planner.md) | SE3 |
| [A late `abandon-restore` ended a restore that had been resumed](bugs/late-abandonment.md) | UL13 |
| [A node that woke purged the backups again](bugs/late-backup-jobs.md) | LE2 |
| [A late closing hid an unfinished retraction](bugs/late-closing-hid-a-retraction.md) | UL11 |
| [A late closing ended a retraction that had been resumed](bugs/late-closing-of-a-resumed-retraction.md) | RM5 |
| [A plan whose entry commits late (KL15)](bugs/late-commit.md) | KL15 |
| [On busy cores a cluster that had recovered stayed degraded, and a replica copied twice](bugs/late-copies-and-second-copies.md) | K65, WG3 |
| [A node that woke carried out an old request](bugs/late-copies-of-changes.md) | CL2, RO2, LE4, CL9, LE8, L8, CL5, LE8b, LO1, SS1 |
| [A late follower closed a request that was asked again (IC6)](bugs/late-follower.md) | IC6 |
| [Why plans are late under faults (KL17)](bugs/late-plans.md) | KL17 |
| [A late reply hid part of a plan's age](bugs/late-poll-hid-age.md) | UL4 |
| [A late retraction took drops after its load was closed](bugs/late-retraction-after-a-closing.md) | RM2, N4 |
| [A purge that was stopped later withdrew a plan](bugs/late-step-of-a-purge.md) | UL15 |
| [A late write put a file with an erased drop back after a purge](bugs/late-write-after-a-purge.md) | RM8, N25 |
| [A lost node could return with later terms than its group had skipped (no id)](bugs/later-terms-of-a-lost-node.md) | no id |
| [The read token's `latest` left drops out](bugs/latest-for-the-read-token.md) | TL2 |
| [A planner got a data node's heap (OP14)](bugs/launcher-roles.md) | OP14 |
| [The Java client followed a leader's address into another cluster (TC1)](bugs/leader-of-another-cluster.md) | TC1 |
| [A leader that nobody could call went on leading](bugs/leader-that-takes-no-calls.md) | TC3, UG2 |
| [A catalog that shrank to three waited for its dead leader](bugs/leaver-of-four.md) | K37 |
| [Drops snapped across water](bugs/legs-across-water.md) | K19 |
| [An upgraded node took every older node for unreachable](bugs/level-one-reports.md) | ST5, OL1 |
| [Limits that were written down in place of a fix](bugs/limits-after-failures.md) |  |
| [A drain that was called off left two members](bugs/list-of-two.md) | SU1 |
| [Lists and answers were built without limit](bugs/lists-and-answers-built-without-limit.md) | SE4, SE9 |
| [A load that could never finish stayed open](bugs/load-beyond-the-greatest-weight.md) | K43 |
| [A load's hash gave its drop to any token](bugs/load-hash-gives-a-drop.md) | LI3, UF2 |
| [After a loss, shard 0 alone answered for a load](bugs/loads-by-shard-0-alone.md) | CS2, LD4 |
| [`up` failed under a locale with its own digits (OP15)](bugs/locale-digits.md) | OP15 |
| [A log was reported without its latest members (no id)](bugs/log-without-its-members.md) | no id |
| [A log's writer that outlived its run (no id)](bugs/log-writer-outlives-its-run.md) | no id |
| [A long append to a hung disk (no id)](bugs/long-append-to-a-hung-disk.md) | no id |
| [A small plan's assignment was longer than its sites needed](bugs/long-assignment-of-a-small-plan.md) | VL7 |
| [The configuration file could not have `drop-retention-months`](bugs/long-option-in-config.md) | AD2 |
| [Clipped trees kept their old boxes](bugs/loose-boxes-of-clipped-trees.md) |  |
| [A loss stayed silent though the disk with the batches had returned](bugs/loss-stayed-silent-after-a-return.md) | KL1, KL1b |
| [Losses beyond the fault model went unnoticed](bugs/losses-beyond-the-model.md) | KL1d |
| [`admin lost` did not reach nodes at new addresses](bugs/lost-after-new-addresses.md) | TC2 |
| [Retention did not make a lost expiry again](bugs/lost-expiry-not-made-again.md) | WO3 |
| [A node that was declared lost ran again and voted](bugs/lost-node-votes.md) | KL4 |
| [A lost ping made a healthy partition missing (KL17)](bugs/lost-ping.md) | KL17 |
| [A lost version that no listed plan covered was exported with other drops](bugs/lost-version-without-a-plan.md) | TH6 |
| [A test of warm plans had one seed](bugs/lucky-seed.md) | K75 |
| [Thousands of strangers, each within its slice, delayed everybody](bugs/many-small-requests.md) | KL27 |
| [The verifier was very slow when many sites tied](bugs/many-tied-sites.md) | PL10 |
| [`restore --resume` brought back a removed road map](bugs/map-after-a-resume.md) | UL10 |
| [The map miscounted shards, and hid parts of its form](bugs/map-and-its-state.md) | MW1 to MW11 |
| [The map showed a late answer, and gave up on a running question](bugs/map-and-late-replies.md) | TL11, TL12 |
| [The map asked another question than it showed](bugs/map-asked-another-question.md) | MQ1, MQ2, MQ3, MQ4, MQ5, MQ6, TH5 |
| [The map and Python asked again under other rules](bugs/map-forgot-the-rules.md) | MP1, MP2, RV4, TH4, TL7, TL9 |
| [The map misread uploaded depots and drawn areas](bugs/map-misread-its-input.md) | TL3, TL4, TL10 |
| [The map overwrote an address that it had just been given](bugs/map-overwrote-a-new-address.md) | MW12 |
| [The map said what was true only of plain plans](bugs/map-under-rules.md) | MP3, MP4, MP5, MP6, MP7, MP8, MP9, MP10, MP11, MP12, MP13 |
| [The maps that former members go by (no id)](bugs/maps-of-former-members.md) | no id |
| [A follower committed what only a newcomer shared](bugs/mark-under-a-newcomer.md) | A pin could cover a batch that two old disks in turn then lost. A follower now marks its tail only under a leader that is in every list |
| [One cut link stopped a partition's writes](bugs/marks-behind-a-cut-link.md) | CO2 |
| [A removal that waited for disk space stopped all merges](bugs/merges-behind-a-removal.md) |  |
| [Any token read a what-if's radius](bugs/metrics-show-a-what-if.md) | K34 |
| [A misspelt dry run erased for good](bugs/misspelt-dry-run.md) | ST12 |
| [`up` kept a mistaken option (OP20)](bugs/mistaken-option-kept.md) | OP20 |
| [The model could not find a former list](bugs/model-without-former-members.md) | K77 |
| [Ordinary files were refused, or for the wrong cause](bugs/more-ordinary-files-refused.md) | FI16, FI17, FI18, FI19, FI20, FI21, FI22, FI23, FI25 |
| [A kept replica that blocked a move back (no id)](bugs/move-back-to-a-differing-replica.md) | no id |
| [A partition that moved before its founding was recorded could run twice (no id)](bugs/move-before-founding.md) | no id |
| [More sites moved than were allowed](bugs/moves-at-nanometres.md) | PL8 |
| [Named columns silenced a `.prj` of another datum](bugs/named-columns-silenced-a-prj.md) | FI5 |
| [A NaN in the metadata of pandas made a Parquet file "damaged"](bugs/nan-in-the-metadata-of-pandas.md) | WH8 |
| [Sound Parquet was called damaged (OP13)](bugs/native-codecs.md) | OP13 |
| [Depots that reached exactly the radius got a further site](bugs/needless-site-at-the-radius.md) | FL6 |
| [One-round plans ended their planners](bugs/nets-beyond-a-slot.md) | KN4 |
| [New relay routes and restored images did not wait for their format level](bugs/new-routes-in-a-rolling-upgrade.md) | Never released |
| [New scans at old places were refused as a repeat](bugs/new-scans-taken-for-a-repeat.md) | WL3, WL3b, WH1, WJ1 |
| [A dead newcomer that blocked a busy group (RA2)](bugs/newcomer-dies.md) | RA2 |
| [One planner's clock used up the next night (RQ7, RQ14)](bugs/nightly-clock.md) | RQ7, RQ14 |
| [The catalog knew too little of the schedule's requests (PC2, KN9, SE11)](bugs/nightly-request-ends.md) | PC2, KN9, SE11 |
| [The nightly request was unknown between two attempts (PC2)](bugs/nightly-request-unknown.md) | PC2 |
| [With no locale, commands wrote to another directory (OP2)](bugs/no-locale.md) | OP2 |
| [A 429 from a planner that had just been cut off](bugs/no-slot-on-a-cut-off-planner.md) | A request that found no slot ended there, though other planners were idle |
| [A secured cluster's files were readable by all (SE13)](bugs/node-directory-mode.md) | SE13 |
| [The numbers of Polars' parts were taken for partitions](bugs/numbered-parts.md) | FI6 |
| [The backup command of 0.3.0 left out a split partition's batch ids](bugs/old-backup-of-a-split-partition.md) | SH3, OT2, TO5 |
| [A backup of 0.2.0 that lost its road maps restores without them](bugs/old-backup-without-its-maps.md) | OR2 |
| [A load that was listed as it ended had an old count](bugs/old-count-of-an-ending-load.md) | In a partition that has split |
| [A replica of the catalog that differed long ago took its peers' state in silence](bugs/old-difference-in-the-catalog.md) | K24 |
| [Old files that were believed during a restart (no id)](bugs/old-files-at-a-restart.md) | no id |
| [The old list of members had no majority left](bugs/old-list-without-a-majority.md) | A leaver stops once it sees its removal, so only a catalog that has switched still needs the old list |
| [A file that 0.2.0 saved with counts counted again without them](bugs/old-load-with-counts.md) | TG4, TG4b, UB4, VG2, VG5, VG6 |
| [An export that 0.2.0 saved in several parts could not be retracted](bugs/old-parts-beyond-retract.md) | UB2 |
| [A purge exited with 0 where versioning was suspended](bugs/old-versions-in-a-bucket.md) | K31 |
| [After one erasure, no older state could be restored](bugs/older-backups-made-equal.md) | K3 |
| [One stale address lost acknowledged drops](bugs/one-cluster-identity.md) | N3, TC1 |
| [The plan for one k said that it had no discs (RQ9)](bugs/one-k-discs.md) | RQ9 |
| [A key had two plans after a late commit (RQ12)](bugs/one-plan-for-a-key.md) | RQ12 |
| [One token could hold all of a node](bugs/one-token-held-a-node.md) | SE4, SE9 |
| [A stranger filled the heap through the replication port](bugs/open-calls.md) | KL27 |
| [What is still open in membership and repair](bugs/open-in-membership.md) | KL1, KL7, KL11, KL20, KL21, KL24 |
| [The status left out an open load that a waiting replica had](bugs/open-load-behind-a-running-replica.md) | WC2, WG2 |
| [After a power cut, the status said that no load was open](bugs/open-loads-unknown.md) | RE5 |
| [Vans drove where OpenStreetMap says that they cannot](bugs/osm-tags-overlooked.md) | RO6 |
| [A level crossing or a hydrant closed its road](bugs/other-features-closed-roads.md) | WL5, WH3 |
| [An outage was remembered after its end](bugs/outage-remembered-after-its-end.md) | PC6 |
| [Outputs destroyed inputs, and earlier plans stayed (IN8, IN9)](bugs/outputs-over-inputs.md) | IN8, IN9 |
| [Overlapping and cut exports (KL5): open](bugs/overlapping-and-cut-exports.md) | KL5 |
| [A backup that an erasure overtook could not be retracted from](bugs/overtaken-backup.md) | ST7 |
| [A plan's own `sites.geojson` changed its ids](bugs/own-geojson-changed-ids.md) | WL9 |
| [One far drop made a plan fetch nearly all the drops](bugs/packing-for-a-far-drop.md) | LR1 |
| [A backup through a proxy had only each partition's first page](bugs/page-without-headers.md) |  |
| [Python ignored a frame's index](bugs/pandas-index-ignored.md) | CL4, CL14 |
| [Valid Parquet names were called damage (IN20)](bugs/parquet-names.md) | IN20 |
| [A small Parquet file filled the heap (KL26)](bugs/parquet-page-sizes.md) | KL26 |
| [A Parquet file's pages filled the heap together](bugs/parquet-pages-together.md) | K44 |
| [A part of a batch was saved as the whole (TC11)](bugs/part-of-a-batch.md) | TC11 |
| [A partial plan kept a site on an erased drop](bugs/partial-plans-and-removed-drops.md) | TK1 |
| [Under TLS a paused node counted as dead](bugs/paused-under-tls.md) | TL1 |
| [An error ended a periodic task for good (suspected beside OP4)](bugs/periodic-task-errors.md) | suspected beside OP4 |
| [One pin under a wrong clock kept all later ones from expiring](bugs/pins-and-clocks.md) | TR6 |
| [Unavailable partitions kept healthy ones from being pinned](bugs/pins-behind-unavailable-partitions.md) | TR1 |
| [Sites from a pipe hung the command (IN17)](bugs/piped-sites.md) | IN17 |
| [A purge left a plan that was given a place which 0.2.0 had expired](bugs/places-of-an-old-expiry.md) | RV2b, VG7 |
| [`plan()` returned older drops after newer ones](bugs/plan-after-a-newer-one.md) | UL3 |
| [A refused request got a plan (RQ5, KL15)](bugs/plan-after-refusal.md) | RQ5, KL15 |
| [A new plan took the id of one that a restore had yet to bring back](bugs/plan-takes-a-restored-id.md) | VO3, VF2 |
| [The plan token exported all drops](bugs/plan-token-exported.md) | K29 |
| [A small question with a huge plan ended every planner (SE3, RQ2, RQ8, SE10)](bugs/plan-too-large.md) | SE3, RQ2, RQ8, SE10 |
| [A planner that heard nobody blamed only the partitions](bugs/planner-that-hears-nobody.md) | K21 |
| [Road maps, or one large question, ended planners](bugs/planners-out-of-heap.md) | LI2, LI5, LI6, RO1 |
| [Plans show drops, and other disclosures that stay](bugs/plans-show-drops.md) | SE7, KL27, KL28 |
| [Three kinds of plan could not be read back](bugs/plans-that-could-not-be-read.md) | Found by an independent tester, and the third by writing and reading random plans |
| [Plans could fill a disk to its last byte](bugs/plans-took-the-reserve.md) | JB2, WG1 |
| [A schedule no longer reached the guard that it tests (no id)](bugs/planted-bug-behind-the-catalog.md) | no id |
| [The Java client saved points of another space (TC4)](bugs/points-of-another-space.md) | TC4 |
| [A polygon's reference system was ignored](bugs/polygons-in-another-system.md) | TC5 |
| [The library took any polygon](bugs/polygons-in-the-library.md) | PL6, KL9 |
| [`depot up` failed if a port was taken while a stopped cluster started](bugs/port-taken-during-a-restart.md) | WP1 |
| [`depot up` chose a port that browsers refuse](bugs/port-that-browsers-refuse.md) |  |
| [An erased address stayed in a refusal](bugs/position-in-a-refusal.md) | LI1, RO3 |
| [Some positions were converted far from their place](bugs/positions-converted-wrongly.md) | FI10, FI26 |
| [The check of power losses failed if its node missed the founding](bugs/power-loss-check-missed-founding.md) | DiskFaultsIT |
| [With slow syncs, the planners' probes used up the disks](bugs/probes-on-slow-disks.md) | SL2 |
| [A purge passed over a plan from before a declared loss (TL1)](bugs/purge-after-a-loss.md) | TL1 |
| [A purge passed over the sites that a question gave](bugs/purge-and-given-sites.md) | TO4, in part |
| [A purge misjudged which sites show a removed drop](bugs/purge-and-sites.md) | ST3, ST10 |
| [A pin kept a purge from ending](bugs/purge-behind-a-pin.md) | IC7 |
| [A purge on starved cores waited too long](bugs/purge-counted-only-its-pauses.md) | IC16 |
| [A purge deleted the only copy of acknowledged batches](bugs/purge-deleted-the-only-copy.md) | LD7 |
| [A purge got a curve refused, with healthy partitions as missing](bugs/purge-during-a-search.md) | IC8 |
| [A purge exited with 0 though the bucket kept old versions](bugs/purge-of-a-versioned-bucket.md) | K31 |
| [A purge exited 0 and left removed drops on disks](bugs/purge-passed-over.md) | ST9, KL12 |
| [Each later removal gave a purge one more round (IC11)](bugs/purge-rounds.md) | IC11 |
| [A reader could keep every purge from ending (ST4)](bugs/purge-stalled-by-a-reader.md) | ST4 |
| [Overlapping purges ended a partition for good](bugs/purges-out-of-order.md) | SR1 |
| [The Python client gave a new site the id of a closed one](bugs/python-closed-site.md) | TC3 |
| [The Python client swapped the axes of columns given as a dict](bugs/python-columns-in-no-order.md) | XF4 |
| [Python erased drops outside a projected area](bugs/python-erased-outside-a-projected-area.md) | FI1 |
| [Python failed on columns that it was not asked to read](bugs/python-failed-on-unread-columns.md) | WL7 |
| [Python lost capacities, the names of axes and a zone](bugs/python-frames-and-named-rows.md) | UL8, UL9a, UL9b, UF5 |
| [Python saved a frame in part, or twice](bugs/python-lacked-the-commands-checks.md) | CL1, CL3 |
| [In Python a depot's capacity was lost on its way through a plan](bugs/python-plan-forgot-capacities.md) | WL8 |
| [Python printed the token](bugs/python-printed-the-token.md) | TL5 |
| [Python lost ids, and saved masked rows (IN18)](bugs/python-sites-and-rows.md) | IN18 |
| [Python swapped the axes of a Polars struct](bugs/python-swapped-a-struct.md) | FI8 |
| [The Python client did not check that its load was complete](bugs/python-unfinished-load.md) |  |
| [A frozen planner's query ran on](bugs/query-of-a-frozen-planner.md) | TP1, IC14 |
| [A query that got no thread kept its slot](bugs/query-without-a-thread.md) | Seen in the log of a check that passed |
| [A restarted node's copies all waited in one queue](bugs/queue-of-copies.md) | IC10 |
| [A call that waited at a peer's limit was never sent](bugs/queued-call-never-sent.md) | The likely cause of a failure in CI's job `LongLinkTest` |
| [Reads waited 3 s for each frozen replica](bugs/reads-waited-for-frozen-replicas.md) | PC1 |
| [Reads waited 3 s for a replica that answered only pings](bugs/reads-waited-for-stuck-replicas.md) | IC5, VF4 |
| [A node was ready without a plan that it had just been sent](bugs/ready-without-a-plan.md) | KL11, mended |
| [A rebuild broke the running nodes (OP4)](bugs/rebuild-under-nodes.md) | OP4 |
| [The ingest token could read small batches back](bugs/receipts-permission.md) | ST15, SE7 |
| [The fault suite failed clusters that had recovered](bugs/recovery-check-counted-entries-in-flight.md) | K65, K66 |
| [Five or six nodes on four cores took over 60 s to recover](bugs/recovery-on-few-cores.md) | KN1, KL25, IC2 to IC5 |
| [A redirect passed for an acknowledgment (IN2)](bugs/redirect-as-acknowledgment.md) | IN2 |
| [Declared reference systems were ignored (IN14)](bugs/reference-systems.md) | IN14 |
| [A late copy of a question that had got 400 was published](bugs/refusal-before-the-key.md) | UL14 |
| [A refused `ingest` closed another command's unfinished loads](bugs/refusal-closed-anothers-load.md) | CN5 |
| [A refusal kept an erased drop in the catalog (ST4)](bugs/refusal-names-drop.md) | ST4 |
| [A refused `admin lost` was carried out later](bugs/refused-command-carried-out.md) | UL7, UF3 |
| [A question was answered `refused`, and had a plan](bugs/refused-in-doubt.md) | RE3, KL15 |
| [A request that is refused twice is forgotten (IC1)](bugs/refused-twice.md) | IC1 |
| [A request was refused although it had a plan](bugs/refused-with-a-plan.md) |  |
| [Reinstalled seeds took over the whole cluster](bugs/reinstalled-seeds.md) | RA7 |
| [`up` from another directory read other files (TL5)](bugs/relative-node-options.md) | TL5 |
| [An empty cluster of 1,478 nodes never became healthy](bugs/relays-at-fifteen-hundred-nodes.md) | Three gateways of one core, probes of every partition, and gossip with strangers each fed on their own timeouts |
| [A removal was confirmed while the only node with the store was down](bugs/removal-without-the-store.md) | K13 |
| [The schedule left removals out of the store](bugs/removals-behind-a-failing-backup.md) | BA3, TB3 |
| [In mid-upgrade, a removal had no guard, and an expiry rewrote the backups](bugs/removals-in-mid-upgrade.md) | A1, A2 |
| [Removals that the backups lacked](bugs/removals-that-backups-lacked.md) |  |
| [A repair went on though its node had returned](bugs/repair-of-returned-node.md) | KN1 |
| [A repeated erasure exited with 0, and left the address](bugs/repeated-erasure-left-drops.md) | VO8 |
| [A repeated expiry got another answer](bugs/repeated-expiry-answer.md) | SR3, RE4 |
| [In mid-upgrade, an expiry that had taken drops was told that nothing was changed](bugs/repeated-expiry-in-mid-upgrade.md) | Found by the recorder |
| [The verifier did not end on repeated rows](bugs/repeated-rows.md) | IN16 |
| [A plan listed one place as several depots](bugs/repeated-sites.md) | PL4 |
| [A replaced replica with a higher term was never deleted](bugs/replaced-replica-with-higher-term.md) | RA9 |
| [An error ended a replica for good](bugs/replica-errors.md) | OP16 |
| [Nothing limited the replies that a node awaited](bugs/replies-in-flight.md) |  |
| [A fenced member's reply was counted after the fence (no id)](bugs/reply-after-a-fence.md) | no id |
| [Twenty connections silenced a node](bugs/requests-on-platform-threads.md) | SE1 |
| [A backup after a restart had only a checkpoint's drops](bugs/rescue-from-a-checkpoint.md) | GA1, WI2 |
| [A backup without the catalog kept half an erasure, which its repeat did not finish](bugs/rescue-kept-half-an-erasure.md) | LD5 |
| [Lost changes in another order passed for the lost history](bugs/resent-in-another-order.md) | VO1 |
| [A restart beside a dead member stops a group of four](bugs/restart-among-four.md) | KL20, fixed on five machines or more |
| [In zones of N, 1 and 1, a restart beside a dead node stopped everything](bugs/restart-in-uneven-zones.md) | CO1, UG1 |
| [After a restart, an expiry replaced an older backup](bugs/restart-takes-expiry-for-removal.md) | A4 |
| [After a restore into more partitions, the others took expired drops](bugs/restore-into-more-partitions.md) | BA2, RE2 |
| [A backup could not be restored onto the disks that had held it](bugs/restore-needed-twice-the-disk.md) | LM1 |
| [`verify` rejected a restored plan from before an added partition](bugs/restored-plan-and-added-partition.md) | VO10, WO7, WO7b, WO7c, WD12 |
| [`restore --resume` began a restore beside other drops (TL3)](bugs/resume-beside-other-drops.md) | TL3 |
| [The retention counted a partition that had lost changes](bugs/retention-beside-a-loss.md) | UB6 |
| [One wrong clock deleted named plans (RQ1)](bugs/retention-clock.md) | RQ1 |
| [The retention's guard counted only the partitions that answered](bugs/retention-on-a-part.md) | RV1 |
| [Retention stopped while the first planner was dead](bugs/retention-without-first-planner.md) | TO1 |
| [A file with no good row passed for its load (TC9)](bugs/retracting-an-empty-file.md) | TC9 |
| [`retract` succeeded, and the file's rows were saved afterwards](bugs/retraction-beside-a-late-opening.md) | UL12 |
| [The retraction of an unsaved batch changed its answer with each split](bugs/retraction-named-its-leaf.md) | Found by the recorder |
| [A retraction that found no row did not reach the backup store](bugs/retraction-without-a-row.md) | VB3 |
| [A retraction that found no row left its rows in a later backup](bugs/retraction-without-rows.md) | TG6 |
| [After a power cut, retries and polls used up the cores that recovery needed](bugs/retry-storm.md) | SL4, K35, K49, IC10, IC13 |
| [A node that returned to its former machine ran beside a peer](bugs/return-to-a-machine.md) | TO9 |
| [A version was used again, and the status was healthy](bugs/reused-versions.md) | KL4 |
| [A road with `oneway` of -1 was driven the wrong way](bugs/reversed-one-way.md) | FI9 |
| [A partition was called missing while a removal was rewritten](bugs/rewrite-taken-for-a-hang.md) | TK2 |
| [The library took a ring that was open by a hair](bugs/ring-open-by-a-hair.md) |  |
| [A road map was acknowledged while all its copies were in one zone](bugs/road-map-in-one-zone.md) | VC2 |
| [A restore left out road maps, or moved their names, and said nothing](bugs/road-maps-in-restores.md) | BA4, RO7, RO7b, K26 |
| [Tables of arcs and vertices were misread](bugs/road-tables-misread.md) | RO5 |
| [A road that is closed at some times was open](bugs/roads-closed-at-times.md) | WL4, WH2, WJ3 |
| [Plans by road that ignored a gap](bugs/roads-that-were-not-there.md) |  |
| [Plans were complete though the backup store showed a loss](bugs/rollback-not-compared.md) | VB1, VB2, VO5, VO6, WO1, WO6, WF4 |
| [One flipped bit in the store's index cost every backup](bugs/rotten-index.md) | UB5, UG3 |
| [One flipped bit spoiled every later backup](bugs/rotten-shared-file.md) | K10 |
| [Rows that were rounded to ten decimals counted twice](bugs/rounded-rows-counted-twice.md) | TG3 |
| [`assign` and `compare` read rows by other rules than the plan](bugs/rows-read-by-other-rules.md) | AN3, AN4, AN9, FI4, FI5, RV3, TH3 |
| [`assign` and `compare` guessed whether rows had dates or weights](bugs/rows-were-guessed-at.md) | VH2, WH4, WJ6, VL3b, K23 |
| [A rule that changed nothing gave a worse plan](bugs/rule-that-changes-nothing.md) | K58, K59 |
| [Quick requests pushed out the note of one that was still running (KL19)](bugs/running-request-forgotten.md) | KL19 |
| [A new batch with the rows of a lost one ended the alarm](bugs/same-rows-hide-a-loss.md) | WC1, WF5 |
| [The same rows counted twice under another hash](bugs/same-rows-under-another-hash.md) | FI1, CL13, K16 |
| [An opening's sample missed the rows that had changed](bugs/sample-missed-the-changed-rows.md) | WL6, WH7, WJ2, WJ5 |
| [A saved batch with weights or dates lost its answer](bugs/saved-batch-outside-a-later-area.md) | CL8 |
| [A saved batch was told that nothing was saved, if only today's rules could read it](bugs/saved-batch-that-only-new-rules-read.md) | TC1 |
| [A batch below shard 0 lost its answer outside a later area](bugs/saved-below-shard-0.md) | SH2, CN8, CN11 |
| [A former member still ran its nightly schedule](bugs/schedule-of-a-former-member.md) | SU3 |
| [Damage that the page cache hid (KL6)](bugs/scrub-reads-the-disk.md) | KL6 |
| [A second faulty disk that shows no damage (KL1)](bugs/second-faulty-disk.md) | KL1 |
| [A second header still swapped the rows below it](bugs/second-header-in-disguise.md) | FI2 |
| [A member that was added again too soon stalled every change](bugs/second-sender.md) | no id |
| [A stranger on a stopped node's port was sent the secret](bugs/secret-to-a-stranger.md) | KL27 |
| [A seed that missed its own greeting stopped polling](bugs/seed-forgot-that-it-was-one.md) | SY1; an attempt at N34 |
| [A merge took places that were out of order](bugs/segment-out-of-order.md) | KL9 |
| [A series stopped while its last plan was only on dead nodes](bugs/series-on-dead-nodes.md) | K38, L2, VF3 |
| [An HTTP server never stopped](bugs/server-that-never-stopped.md) |  |
| [Shards of equal size drew the same sample](bugs/shards-drew-one-sample.md) | AW1 |
| [A partition's share of a file counted again as floats](bugs/share-as-floats.md) | WL11 |
| [A file's share of a partition counted again to other digits](bugs/share-counted-twice.md) | UB1, UF4 |
| [A stranger's bytes began another caller's request](bugs/shared-buffers.md) | no id |
| [Shares of another assignment](bugs/shares-of-another-assignment.md) | A share's fingerprint covers every file from which a plan is read |
| [A removal made a short plan two seconds late](bugs/short-plan-after-a-removal.md) | K48, in part |
| [Files that were misread with exit code 0, and ordinary ones that were refused](bugs/silent-misreads.md) | Degrees on a plane, stale columns, unlimited rejects, counts in thousands, titles, WKT |
| [`depot erase` seemed to hang on full disks (OP19)](bugs/silent-retries.md) | OP19 |
| [Slow audits of several values of k were never in time](bugs/slow-audits-of-a-curve.md) | KL18 |
| [A slow copy of a replica outlived its source's files](bugs/slow-copy-outlived-its-source.md) |  |
| [A slow election beside a member that holds its own removal (no id)](bugs/slow-election-beside-a-leaver.md) | no id |
| [One erasure held a partition up for minutes](bugs/slow-erasure.md) | ST13 |
| [Polygons that were slow far from the middles of their edges](bugs/slow-far-from-the-edges.md) | KL18 |
| [The catalog replaced members that were only slow](bugs/slow-member-replaced.md) | K36 |
| [Slow readers held permits that all tokens share](bugs/slow-readers-held-shared-permits.md) | LI4 |
| [In a restored partition, a retraction of dated drops stopped all writes](bugs/slow-retraction-after-a-restore.md) | TB9 |
| [Drops on an island snapped slowly](bugs/slow-snapping-on-islands.md) | UH2 |
| [A leader that counted a copy behind a truncation (RB3)](bugs/slow-truncation.md) | RB3 |
| [Small faults of `verify`, `assign` and `compare`](bugs/small-faults-of-assign-and-verify.md) | VL8, VH6 |
| [A replica copied hundreds of small files one at a time](bugs/small-files-one-at-a-time.md) | K51 |
| [Strangers filled the heap with small headers](bugs/small-headers.md) | KL27 |
| [A large question was lost with its node and its planner (KL19)](bugs/spare-question.md) | KL19 |
| [A spiral held a planner's slot](bugs/spiral-polygons.md) | KL18 |
| [A plan that split a drop could not be assigned](bugs/split-drops-taken-for-weighted.md) | VL3, VH5, VL3b |
| [Stale columns were not compared with the geometry](bugs/stale-columns-not-compared.md) | FI13, TL6 |
| [A former leader announced commits that were not its own (no id)](bugs/stale-commit-index.md) | no id |
| [A node never asked its seeds for a newer map](bugs/stale-map.md) | RA6 |
| [A waiting client got a plan whose cut was half a minute old (RQ12)](bugs/stale-plan-handed-over.md) | RQ12 |
| [Our own clients were still handed a stale plan (RQ12)](bugs/stale-plan-polled.md) | RQ12 |
| [Clients checked a plan's age and order too early](bugs/stale-plans-in-clients.md) | CL10, CL11 |
| [A leader of a term that it had not won (RB2)](bugs/stalled-election.md) | RB2 |
| [One stalled upload over TLS stopped all backups in silence](bugs/stalled-upload-over-tls.md) | RV3 |
| [Those who answer in place of a lost node were too few (no id)](bugs/stand-ins.md) | no id |
| [A question with several values of k had no standby](bugs/standby-for-a-curve.md) | KL18 |
| [A start passed though no peer had saved it](bugs/start-that-nobody-saved.md) | KL1e |
| [A replica that started and failed in turn was never replaced](bugs/starts-and-fails-in-turn.md) | KL22 |
| [A test's commands shared one node's part of the processor](bugs/starved-commands.md) | `StoredSamplesIT` failed once in CI. Linux shares the processor among sessions, and every node had one, but all of a test's commands had one together |
| [A starved cluster refused a curve (IC4)](bugs/starved-curve.md) | IC4 |
| [On a busy machine, the demo's plan was refused](bugs/starved-first-plan.md) | SL3, K67 |
| [A node that had been paused counted a split partition by its old map](bugs/status-by-an-old-map.md) | LD12 |
| [`depot status` took any JSON for a status (OP21)](bugs/status-of-a-stranger.md) | OP21 |
| [`verify --url` rejected an earlier client's true plan (TL6)](bugs/steps-of-an-earlier-client.md) | TL6 |
| [The cluster did not know how far its backup store had come](bugs/store-behind-or-ahead.md) | TH1, TH2, TG5 |
| [What is still open in the store](bugs/store-still-open.md) | ST7, ST3, KN2 |
| [A store whose node was down during the upgrade missed an erasure](bugs/store-unrecorded-at-an-upgrade.md) | UB3 |
| [A stray quote swallowed rows (KL5, IN15)](bugs/stray-quotes.md) | KL5, IN15 |
| [A stream confirmed rows that it never saved, once others had left its source](bugs/stream-after-a-purge.md) | SH1, CN1, CN2, RV1, N10, TO1, TO2 |
| [A retraction called a stream's saved batch absent](bugs/stream-batch-called-absent.md) | TF3 |
| [A stream that was read again after a loss counted rows twice](bugs/stream-past-a-lost-batch.md) | LD3, N12, N13, TL1; N12b is open |
| [A move that could not finish kept its group from being repaired](bugs/stuck-move.md) | RA8 |
| [What was suspected of callers](bugs/suspicions-callers.md) | no ids |
| [Suspicions about files and commands](bugs/suspicions-commands.md) |  |
| [Suspicions about the planner and the tree](bugs/suspicions-planner.md) |  |
| [Suspicions about replication](bugs/suspicions-replication.md) | no id |
| [What was suspected of requests and the archive](bugs/suspicions-requests.md) | RQ15 |
| [Suspected stalls](bugs/suspicions-stalls.md) | no id; KL21 |
| [What was suspected in the store](bugs/suspicions-store.md) | no ids |
| [What was left of a plan counted as drops (IN6)](bugs/tables-left-of-a-plan.md) | IN6 |
| [Tables that are directories were misnumbered, or read twice](bugs/tables-of-parts.md) | TC6, TC7 |
| [A take-over misjudged an earlier restore](bugs/take-over-of-an-earlier-restore.md) | VO7, VO9, WO5 |
| [A takeover under a cover or a capacity lost the search](bugs/takeover-under-a-rule.md) | MJ3 |
| [A full disk emptied the stored term and vote (no id)](bugs/term-on-a-full-disk.md) | no id |
| [A lost node's entries could pass for newer ones](bugs/terms-after-a-loss.md) | KL4, in part |
| [Five integration tests failed on starved cores](bugs/tests-on-starved-cores.md) | KL25 |
| [Tight, unequal capacities had no bound](bugs/tight-unequal-capacities.md) | K53, in part |
| [A tiny file counted twice as floats, or under another partitioning](bugs/tiny-file-counted-twice.md) | WL1, WL2 |
| [A tiny file within a float's rounding of another was refused](bugs/tiny-file-within-a-float.md) | TG8, WH6 |
| [Begun loads made every plan too large (RQ15)](bugs/too-many-begun-loads.md) | RQ15, mended |
| [The fault suite waited for nodes that its own trap had frozen](bugs/trap-before-the-drains-reply.md) | K65 |
| [Differences that were trimmed, and verdicts that were lost (no id)](bugs/trimmed-differences.md) | no id |
| [Three sentences about a plan were false](bugs/true-sentences.md) | IN4, IN22 |
| [An entry that was in no file was acknowledged after a failed write (no id)](bugs/truncation-after-a-failed-write.md) | no id |
| [Two backups at once left one that could not be restored](bugs/two-backups-at-once.md) | TO6 |
| [The Java client went back and forth between two dead nodes](bugs/two-dead-urls.md) | TC12 |
| [An open load after a restore, and four plans' `leftOut`](bugs/two-doubts-of-checkers.md) | Neither is a bug of depot |
| [Two plans that were written at once were mixed](bugs/two-plans-at-once.md) | XF6 |
| [Two processes under one name both voted](bugs/two-processes-one-name.md) | KL1 |
| [Two tests raced with their own set-up](bugs/two-races-in-tests.md) | FencingTest, BatchAllowanceTest |
| [An undone expiry kept an erasure from a backup](bugs/undone-expiry-blocks-erasure.md) | RC1 |
| [A peer that had not heard of a second process still accepted the first](bugs/unheard-of-starts.md) | KL1 |
| [One lost disk stopped a partition after a move was called off](bugs/unhosted-member.md) | RA3 |
| [A drain that was called off hid a catalog of one copy](bugs/unlisted-catalog-leader.md) | TO8 |
| [After a restore, an unnamed first load was called saved though partitions lacked it](bugs/unnamed-load-after-a-restore.md) | TL2 |
| [`assign` and `compare` overlooked dates that they did not read](bugs/unread-dates-overlooked.md) | VL2, VL2b, VH2 |
| [An unreadable block of a road map counted as a copy](bugs/unreadable-map-block.md) | RO4 |
| [The library and the bare jar ran with the compiler's fault](bugs/unsafe-jvm.md) | OP1 |
| [An unset variable in the configuration founded an empty cluster](bugs/unset-variable.md) | TO5, XF1 |
| [A purge's deletions, and some outputs, were not synced](bugs/unsynced-deletions-and-outputs.md) | TC4, TC5 |
| [Two silent URLs stopped a client of a working cluster](bugs/untried-urls.md) | CL7, TL8 |
| [Exit code 0 for a result that was not written (IN19)](bugs/unwritten-result.md) | IN19 |
| [`depot up` printed another cluster's URL](bugs/up-and-another-cluster.md) | Found while hunting a stall in founding, which is still untraced |
| [`up` ignored new options, a secret among them (OP9)](bugs/up-ignored-options.md) | OP9 |
| [`up` killed a cluster that was serving (OP7)](bugs/up-killed-a-serving-cluster.md) | OP7 |
| [`up` ran the old release, or none (OP10)](bugs/up-ran-the-old-release.md) | OP10 |
| [`verify --url` saw no change in a shard that the plan did not list](bugs/verify-missed-child-shards.md) | CS4 |
| [The verifier passed over some statements](bugs/verifying-every-statement.md) | IN10, PL5, KN6 |
| [Versions fell along the plans' ids after an abandoned restore](bugs/versions-after-an-abandoned-restore.md) | OT4 |
| [A vote between the check of an append and its entries (RA1)](bugs/vote-during-append.md) | RA1 |
| [A forgotten vote for a newcomer made two leaders in one term (no id)](bugs/vote-for-a-newcomer.md) | no id |
| [Beside a slow disk, a group never elected a leader](bugs/votes-slower-than-a-round.md) | SL1 |
| [A test sent its batches before a split had ended](bugs/walks-raced-the-seal.md) | `WalksIT` failed once in CI. The product was sound |
| [A new town ruined a warm plan under a cover or a capacity](bugs/warm-start-and-a-new-town.md) | MJ1, MJ2 |
| [A short pause of the catalog renumbered every site (RQ10)](bugs/warm-start-pause.md) | RQ10 |
| [A plan after one with no new site was not searched for](bugs/warm-start-without-sites.md) |  |
| [A search for the fewest sites proved far too few](bugs/weak-count-of-sites.md) | UH6 |
| [An exact weight was rounded as if it were a float](bugs/weight-taken-for-a-float.md) | CL16 |
| [Rows that all weighed 1 were weighed by their counts](bugs/weights-of-one.md) | AN1, AN2 |
| [A file that was bad in every row passed `--rejects`](bugs/wholly-bad-file.md) | FI6 |
| [Short searches under a cover proved less](bugs/wide-covers-lost-search-time.md) | UH5 |
| [Parquet with dictionary indices of 32 bits (IN1)](bugs/wide-dictionary-indices.md) | IN1 |
| [The witness vouched for a replica that was behind](bugs/witness-vouches-wrongly.md) | A former member lowered the mark of a group that ran on, and a replaced process passed for its successor |
| [Some questions took time in k²](bugs/work-in-k-squared.md) | PL2, PL3 |
| [The wrong columns were read (IN13)](bugs/wrong-columns.md) | IN13 |
| [Zero bytes in place of rows were read as text or space](bugs/zeros-for-rows.md) | KL5 |
| [A sector of zeros in UTF-16 was not noticed](bugs/zeros-in-utf-16.md) | TC10 |
| [A zone that was cut off was found silent one node at a time (KL17)](bugs/zone-found-silent-slowly.md) | KL17 |
| [A date pattern guessed a zone, or missed it](bugs/zones-under-a-date-pattern.md) | FI2, FI3 |
