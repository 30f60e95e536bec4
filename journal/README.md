# Journal

One entry for each key decision: the problem and how we knew, the options with their numbers, the choice, and the wrong guesses.
Options that were weighed on paper and never built are marked so, and have no numbers. An entry's figures and limits date from when it was written;
[docs/performance.md](../docs/performance.md) has the latest figures, and [the glossary](../docs/glossary.md) defines the terms.

## Plans

| Entry | What we chose |
|---|---|
| [Which summary](summaries.md) | A grid net, whose error is the same in any tree, over farthest-point and a pruned r-net |
| [One round or several](rounds.md) | A coarse net and audits; one round cannot keep ε = 0.1 even on a square |
| [One structure for storage, index and net](segments.md) | Drops in Z-order under the grid's own tree |
| [How sites are searched for](search-method.md) | A cover search, after annealing in volumes; a penalty search lost |
| [Annealing against hulls](hull-annealing.md) | Where drops fill an area, one convex hull for each cell replaces fine nets and most audits |
| [Constraint generation](constraint-generation.md) | Audit and repair periodically, and keep the target radius until time runs short |
| [Closing the gaps between three balls](projection-repair.md) | Many sites move a little, to close the gaps between balls |
| [A test of plan quality](quality-gate.md) | Ceilings on radius and factor, with counted work in place of time |
| [Drops in new places](new-places.md) | A search leaves a few sites spare, and the coarse levels of a cached net follow every cut |
| [Starting from given sites, and limiting moves](limits-on-moves.md) | The local phase of a warm start takes the limit, and the final audit checks it |
| [The library, the modules and JSON binding](library.md) | What core exports and why; the client without Parquet; what binding cost |
| [One scheduler and one working set](search-structure.md) | Algorithms never read the clock; both searches share nets, a sweep and a loop |
| [Warm plans on a cluster](warm-plans.md) | Cached nets are used without a refresh, moving sites is penalised, and dense drops are annealed with a price on moves |
| [Raising the lower bound](lower-bounds.md) | Weighted drops from a linear programme, proved feasible in one pass |
| [Finding solid discs](finding-discs.md) | A bitmap of occupied cells, and balls on a raster in a chart for each tile; the sweep stays for sparse drops |
| [How the verifier checks a certificate](verifying-certificates.md) | Branch and bound over regions of centres |
| [Verifying solid discs](verifying-discs.md) | A Taylor bound on the discs' weight, and a tree of regions for their holes |
| [The fewest sites for a radius](fewest-sites.md) | A search over k, in rounds that grow longer |
| [Sites at drops, in a volume](sites-at-drops.md) | A query for the nearest drops, and annealing from drop to drop |
| [A plan on billions in four dimensions](billions-in-four-dimensions.md) | Branch and bound over long boxes; a late proof lowers its bound to end in time |
| [The bound in a solid volume](solid-volumes.md) | Rows on a rotated lattice, weights fitted to soft balls, and one proof |
| [Distributions that the searches were not tuned to](shapes.md) | Twenty-one terrains; audits look sites up where they outnumber the drops |
| [Areas, and questions of many megabytes](scopes-and-large-questions.md) | Clip the index below the traversals; send a large question once |
| [Cancelling queries, and sharing a node's cores](sharing-query-cores.md) | A yield point in the segment reader, and fair queueing between plans |
| [One caller must not stop the rest](hostile-callers.md) | Budgets for parsing, eviction of connections, and slow bodies on disk |
| [From CSV to a first plan](parsing-csv.md) | Blocks of rows on every thread, merged as they are read |
| [Reading Parquet, gzip and dirty files](reading-other-formats.md) | One reader interface, and our own checks for damage that libraries miss |

## The cluster

| Entry | What we chose |
|---|---|
| [Ratis: transport, settings and footprint](ratis-settings.md) | Our own transport, with a stream for each follower |
| [The Raft layer's packages, threads and times](raft-packages-threads-and-times.md) | A contract over five packages; `Threads`, `PeriodicTask` and `Timing` |
| [The restart gate](restart-gate.md) | A replica hears from all its peers before Ratis runs it |
| [Catching up before voting](catching-up.md) | Copy from a peer's files, with no leader |
| [Repair without loss](repair-without-loss.md) | Keep the log under a new checkpoint, verify before certifying, and wait when a majority is damaged |
| [One command that founds, joins and rejoins](bootstrap-and-identity.md) | Unanimous seeds, and a name that outlives the disk |
| [Which disk is foreign](cluster-identity.md) | Decide before touching the disk; a running cluster prevails, or else the later one with a quorum |
| [Upgrades that lose nothing](format-levels.md) | Stop at an unknown entry, and raise one level in the catalog once every member supports it |
| [Placement and repair without heartbeats](placement-and-repair.md) | Gossip of differences; Raft's own heartbeats notice a failure |
| [Fencing](fencing.md) | Two replicas promise to ignore the silent third, and the catalog records it, so that a restart need not wait |
| [Declared losses](declared-losses.md) | It covers only replicas that have not run since, and never comes from a disk |
| [Counting real copies](counting-copies.md) | `healthy`, `ready` and removal ask the disks, of plans too |
| [What many machines showed](many-machines.md) | Three partners to gossip with, a map that is seldom saved, and a status through aggregators |
| [A batch counts once, for ever](batch-ids.md) | Receipts in the same file as the drops |
| [Handing a plan on](handing-on.md) | Lasting ids, sampled distances with a stated error, and several values of k as one entry in the archive |
| [A load counts once](loads.md) | A stated id and a manifest, in place of guessing whether a file was seen |
| [Cached nets and warm starts after batches are lost](lost-batches.md) | A digest of its batches beside each version |
| [Old versions must not hold compaction back](versions-under-compaction.md) | Merges mostly ignore pins, and one file serves many versions |
| [Bytes and nanoseconds a drop](ingestion-cost.md) | A loser tree, and merges at a ratio of seven |
| [A node's footprint](node-footprint.md) | The serial collector, one Netty arena, and a trimmed heap |
| [An AOT cache](aot-cache.md) | Trained with each build, and named by a digest because the JDK does not notice a changed jar |
| [Zones](zones.md) | Spread first, rebuild a lost zone slowly, and query the planner's own zone |
| [Taking drops back](removals.md) | Record a removal at once, rewrite before any read, and let one test of ancestry guard every cache |
| [Idle nodes, and overloaded ones](idle-and-starved.md) | One heartbeat for each peer, and timeouts that stretch where live peers are late |
| [A dead or frozen node costs under a second](quick-failover.md) | Takeover by agreement, pins with no leader, and calls that end when there is a successor |
| [Small batches, floods and late refusals](overload.md) | Refuse early, let pins pass, and end every wait at one limit |
| [TLS, and what it costs](tls.md) | The JDK alone, a handshake with itself to test a node's files, and reloading without a restart |
| [A tree against a flat merge](tree-against-flat-merge.md) | A fan-in of 16, because of the size of the request going down |
| [Hedged reads against plain ones](hedged-reads.md) | Ping a slow node before hedging |
| [Typed calls between nodes](typed-calls.md) | Calls carry their deadline; one failure detector and one replica selector |
| [The order of publication](publication-order.md) | One comparison in the catalog's log, and reservations for fairness |
| [One deadline for a question](one-deadline.md) | The node that is asked keeps it on its own timer; planners and the catalog derive theirs from it |
| [A standby for each planner](standby-planner.md) | It holds the latest draft in memory, and resumes on the lost planner's cut |
| [Ending on time](ending-on-time.md) | A search leaves 2.5% of its time for a repair, and is skipped if it could only be late |
| [The wait for the first plan](first-plan.md) | One pin, a remembered scale, and code that is compiled beforehand on real drops |
| [Who enforces the five seconds](five-seconds.md) | The catalog's leader stamps every entry; a repeated audit reads only what is new |
| [What `latest` means](latest-plan.md) | Recorded ids, a reserved name, marked replays, and verification against the archive |
| [Requests that end, and a nightly plan that does not wait](preemption.md) | Pre-empted what-ifs queue again; waiting clients hold leases |
| [Sharing a planner](sharing-a-planner.md) | Slots with a fixed share of the heap |
| [A nightly plan that runs once](nightly-schedule.md) | Every planner asks, under one id |
| [The map is one document](map-page.md) | Vendored libraries, and no Node in the build |
| [The example alerts and the unit, run for real](running-the-examples.md) | One alert was false, and one was missing |

## Measuring and breaking it

| Entry | What it holds |
|---|---|
| [The baseline](baseline.md) | The commit and the figures that later work is measured against |
| [The factors that plans reach on a cluster](cluster-factors.md) | Every target for the factor, met or missed |
| [When every partition spans the whole space](overlapping-partitions.md) | Audits among neighbours, summaries from a sample of partitions, and a queue of their own for bulk queries |
| [The fault suite](fault-suite.md) | Its mechanisms, its runs, the bugs that it found and its own mistakes |
| [A deterministic simulation](simulation.md) | Real nodes on virtual threads in simulated time; why the JDK is patched; the bugs that it found |
| [The matrix of disk faults](disk-fault-matrix.md) | Why random faults missed the loss of data; every fault on every file, and power loss at every point |
| [An independent check](independent-check.md) | The same, for a check written from the documents alone |
| [Reading the code as an attacker](attack-reviews.md) | What independent readings found, what they suspect, and what held |
| [A blind check of readability](readability-check.md) | What a newcomer guessed from names alone, each miss, and what was mended |
| [Fuzzing the parsers](fuzzing.md) | Every target, and what it found |
| [A miscompilation by the JIT](jit-miscompilation.md) | Why every JVM runs with one optimisation off |

## Bugs

One entry for each bug: how it showed, its cause, the fix, what that cost, and its test. The ids are those of the list of bugs at 80a66a99. Unless an entry says who found its bug, it is from that list, or from a review of a fix. [Another entry](limits-after-failures.md) follows the limits that had been written down in place of a fix.

### Replication

| Entry | Ids |
|---|---|
| [A vote between the check of an append and its entries](vote-during-append.md) | RA1 |
| [Acknowledgments after a failed truncation](failed-truncation.md) | RA5, RB4 |
| [A leader that counted a copy behind a truncation](slow-truncation.md) | RB3 |
| [A forgotten change of members](forgotten-members.md) | RB1 |
| [A leader of a term that it had not won](stalled-election.md) | RB2 |
| [A replica that forgot that it was outvoted](forgotten-verdict.md) | no id |
| [A log's writer that outlived its run](log-writer-outlives-its-run.md) | no id |
| [A former member that revived an old list of members](former-member.md) | no id |
| [More ways in which a deleted replica revived an old list](forgetting-a-group.md) | no id |
| [The maps that former members go by](maps-of-former-members.md) | no id |
| [Differences that were trimmed, and verdicts that were lost](trimmed-differences.md) | no id |
| [A kept replica that blocked a move back](move-back-to-a-differing-replica.md) | no id |
| [A buffer that was freed under a log's writer](freed-log-buffer.md) | no id |
| [A fenced member's reply that was counted after the fence](reply-after-a-fence.md) | no id |
| [A partition that moved before its founding was recorded](move-before-founding.md) | no id |
| [An acknowledgment after a failed write](truncation-after-a-failed-write.md) | no id |
| [Old files that were believed during a restart](old-files-at-a-restart.md) | no id |
| [Calls that outlived their run of a replica](calls-that-outlive-their-run.md) | no id |
| [A log that was reported without its latest members](log-without-its-members.md) | no id |
| [A forgotten vote for a newcomer](vote-for-a-newcomer.md) | no id |
| [Commits that a former leader announced](stale-commit-index.md) | no id |
| [A full disk that emptied the stored term](term-on-a-full-disk.md) | no id |
| [A schedule that no longer reached its guard](planted-bug-behind-the-catalog.md) | no id |
| [Suspicions about replication](suspicions-replication.md) | no id |
| [A failed handover that stopped all writes](failed-handover.md) | RB5 |
| [A dead newcomer that blocked a busy group](newcomer-dies.md) | RA2 |
| [A newcomer with a higher term](higher-term-newcomer.md) | RA4 |
| [A long append to a hung disk](long-append-to-a-hung-disk.md) | no id |
| [Replicas that differ in a committed entry](differing-replicas.md) | after RA1 and RB2 |
| [A foreign log file was believed](foreign-log-file.md) | KL2 |
| [Damage that the page cache hid](scrub-reads-the-disk.md) | KL6 |
| [A second faulty disk that shows no damage (open)](second-faulty-disk.md) | KL1 |
| [A slow election beside a member that holds its own removal](slow-election-beside-a-leaver.md) | no id |

### Membership and repair

| Entry | Ids |
|---|---|
| [An upgraded node took every older node for unreachable](level-one-reports.md) | ST5, OL1 |
| [Reinstalled seeds took over the whole cluster](reinstalled-seeds.md) | RA7 |
| [A node with a foreign disk and silent seeds served the other cluster](foreign-disk-silent-seeds.md) | KL7 |
| [A node never asked its seeds for a newer map](stale-map.md) | RA6 |
| [One lost disk stopped a partition after a move was called off](unhosted-member.md) | RA3 |
| [A replaced replica with a higher term was never deleted](replaced-replica-with-higher-term.md) | RA9 |
| [A catalog that had shrunk committed on two disks](catalog-of-four.md) | KL3 |
| [A node that was declared lost ran again and voted](lost-node-votes.md) | KL4 |
| [A lost node's entries could pass for newer ones](terms-after-a-loss.md) | KL4, in part |
| [Two processes under one name both voted](two-processes-one-name.md) | KL1 |
| [A peer that had not heard of a second process still accepted the first](unheard-of-starts.md) | KL1 |
| [A version was used again, and the status was healthy](reused-versions.md) | KL4 |
| [A node was ready without a plan that it had just been sent](ready-without-a-plan.md) | KL11 |
| [Directories of early development builds were opened, and then failed](early-builds.md) | KL29 |
| [A catalog that never had five members kept two of four in one zone](catalog-of-four-in-zones.md) | KL3, the cost of its fix |
| [No record on the disks tells which cluster is wanted (open)](foreign-disks-have-no-order.md) | KL7, KL24 |
| [A move that could not finish kept its group from being repaired](stuck-move.md) | RA8 |
| [Replicas that were cut off counted as ready and healthy](cut-off-replicas.md) | TR5, KL11 in part |
| [A restart beside a dead member stops a group of four, and a fix lost data](restart-among-four.md) | KL20, open |
| [A replica that started and failed in turn was never replaced](starts-and-fails-in-turn.md) | KL22 |
| [A death just after the first placement stopped its partitions](death-before-founding.md) | KL24, in part |
| [An error ended a replica for good](replica-errors.md) | OP16 |
| [A replica that had left waited for a dead node, and other suspected stalls](suspicions-stalls.md) | no id; KL21 |
| [A node that had deleted its replica could still run with an older log](entry-at-leaving.md) | no id |
| [Those who answer in place of a lost node were too few](stand-ins.md) | no id |
| [A repair that was called off late could leave two copies for good](called-off-too-late.md) | KL20, in part |
| [A first founding's member was set aside, and other stalls around a founding](after-a-second-founding.md) | KL24, in part |
| [A lost node could return with later terms than its group had skipped](later-terms-of-a-lost-node.md) | no id |
| [Nobody asked a newcomer that the map had forgotten](forgotten-newcomer.md) | no id |
| [After five starts, the wrong one of two processes ended](five-starts.md) | KL1, in part |
| [What is still open in membership and repair](open-in-membership.md) | KL1, KL7, KL11, KL20, KL21, KL24 |

### Loads, removals and backups

| Entry | Ids |
|---|---|
| [One flipped bit in a backup's manifest lost drops](backup-manifest-unchecked.md) | ST1 |
| [A backup's directory was unsynced and open to all](backup-directory.md) | ST16, SE13 |
| [A failed backup's drops were read as if they were all](failed-backup.md) | |
| [A restore took any receipts, from the ingest token, for ever](forged-receipts.md) | SE2, ST6, KN2 |
| [A misspelt dry run erased for good](misspelt-dry-run.md) | ST12 |
| [A purge misjudged which sites show a removed drop](purge-and-sites.md) | ST3, ST10 |
| [The polygons of erasures filled the heap](erased-polygons.md) | ST2 |
| [One erasure held a partition up for minutes](slow-erasure.md) | ST13 |
| [A purge exited 0 and left removed drops on disks](purge-passed-over.md) | ST9, KL12 |
| [A purge did not end while plans and removals went on](endless-purge.md) | PC7 |
| [A half-retracted load could not be closed, and a restore forgot it](half-retracted-load.md) | ST8, PC4 |
| [The allowed area gave false answers about saved batches](allowed-area-answers.md) | ST11 |
| [The ingest token could fill the heap with loads](endless-loads.md) | SE8, ST14 |
| [The ingest token could read small batches back](receipts-permission.md) | ST15, SE7 |
| [A backup from before format levels was refused as damaged](backup-before-levels.md) | ST17 |
| [One pin under a wrong clock kept all later ones from expiring](pins-and-clocks.md) | TR6 |
| [A later plan kept a site on a removed drop](kept-sites.md) | ST3 |
| [No restored load could be retracted after an erasure](erasures-in-backups.md) | ST7 |
| [A backup that an erasure overtook could not be retracted from](overtaken-backup.md) | ST7 |
| [A backup through a proxy had only each partition's first page](page-without-headers.md) | |
| [The Python client did not check that its load was complete](python-unfinished-load.md) | |
| [What was suspected in the store](suspicions-store.md) | no ids |
| [What is still open in the store](store-still-open.md) | ST7, ST3, KN2 |

### Requests and the archive

| Entry | Ids |
|---|---|
| [One wrong clock deleted named plans](retention-clock.md) | RQ1 |
| [A small question with a huge plan ended every planner](plan-too-large.md) | SE3, RQ2, RQ8, SE10 |
| [Each node gave a request a deadline of its own](follower-deadline.md) | RQ4, PC8, RQ6, KL17 |
| [A refused request got a plan](plan-after-refusal.md) | RQ5, KL15 |
| [One planner's clock used up the next night](nightly-clock.md) | RQ7, RQ14 |
| [A short pause of the catalog renumbered every site](warm-start-pause.md) | RQ10 |
| [The plan for one k said that it had no discs](one-k-discs.md) | RQ9 |
| [A refusal kept an erased drop in the catalog](refusal-names-drop.md) | ST4 |
| [A cancelled request ran on, and filled the disks](cancelled-request-runs-on.md) | RQ3 |
| [A refusal outlived its time, in the catalog and in browsers](asked-again.md) | RQ13 |
| [A waiting client got a plan whose cut was half a minute old](stale-plan-handed-over.md) | RQ12 |
| [Quick requests pushed out the note of one that was still running](running-request-forgotten.md) | KL19 |
| [The catalog knew too little of the schedule's requests](nightly-request-ends.md) | PC2, KN9, SE11 |
| [A deleted plan was made again](deleted-plan-made-again.md) | KL15 |
| [A key had two plans after a late commit](one-plan-for-a-key.md) | RQ12 |
| [The nightly request was unknown between two attempts](nightly-request-unknown.md) | PC2 |
| [A question could end all three planners](last-planner.md) | SE3 |
| [A large question was lost with its node and its planner](spare-question.md) | KL19 |
| [A zone that was cut off was found silent one node at a time](zone-found-silent-slowly.md) | KL17 |
| [A reader could keep every purge from ending](purge-stalled-by-a-reader.md) | ST4 |
| [A late follower closed a request that was asked again](late-follower.md) | IC6 |
| [Our own clients were still handed a stale plan](stale-plan-polled.md) | RQ12 |
| [A blocked stderr stopped a node's answers](blocked-stderr.md) | KL17 |
| [Why plans are late under faults](late-plans.md) | KL17 |
| [A lost ping made a healthy partition missing](lost-ping.md) | KL17 |
| [A fresh plan was refused as stale after a change of the catalog's leader](fresh-plan-refused.md) | RQ12 |
| [A starved cluster refused a curve](starved-curve.md) | IC4 |
| [Each later removal gave a purge one more round](purge-rounds.md) | IC11 |
| [Begun loads made every plan too large](too-many-begun-loads.md) | RQ15 |
| [`depot up` chose a port that browsers refuse](port-that-browsers-refuse.md) | |
| [What was suspected of requests and the archive](suspicions-requests.md) | RQ15 |
| [Open: a plan whose entry commits late](late-commit.md) | KL15 |

### Files and clients

| Entry | Ids |
|---|---|
| [Parquet with dictionary indices of 32 bits](wide-dictionary-indices.md) | IN1 |
| [A redirect passed for an acknowledgment](redirect-as-acknowledgment.md) | IN2 |
| [Nothing guarded the hop from a client](client-hop.md) | KL6 |
| [Outputs destroyed inputs, and earlier plans stayed](outputs-over-inputs.md) | IN8, IN9 |
| [A stray quote swallowed rows](stray-quotes.md) | KL5, IN15 |
| [CSV that was cut within its last row](cut-csv.md) | KL5, IN11 |
| [Parts of a directory were left out, or read twice](directories.md) | IN6, IN7, KN7 |
| [A user's file was taken for a plan's](files-named-like-a-plans.md) | IN6, IN8 |
| [What was left of a plan counted as drops](tables-left-of-a-plan.md) | IN6 |
| [Numbered files were renumbered](file-numbers.md) | IN5 |
| [Numbers were a thousand times too small](decimal-marks.md) | IN12, KN8 |
| [The wrong columns were read](wrong-columns.md) | IN13 |
| [Declared reference systems were ignored](reference-systems.md) | IN14 |
| [Python lost ids, and saved masked rows](python-sites-and-rows.md) | IN18 |
| [Exit code 0 for a result that was not written](unwritten-result.md) | IN19 |
| [Sound Parquet was called damaged](native-codecs.md) | OP13 |
| [Small bodies took cores or the stack](hostile-batches.md) | SE5, SE10 |
| [Sites from a pipe hung the command](piped-sites.md) | IN17 |
| [The served `sites.csv` carried formulas](formulas.md) | SE12 |
| [Valid Parquet names were called damage](parquet-names.md) | IN20 |
| [A small Parquet file filled the heap](parquet-page-sizes.md) | KL26 |
| [`assign` and `sites.csv` changed what they copied](copied-columns.md) | IN21 |
| [Zero bytes in place of rows were read as text or space](zeros-for-rows.md) | KL5 |
| [`assign` replaced the link that `--out` named](assign-to-a-link.md) | |
| [A GeoJSON feature with a member `features` was skipped](feature-with-features.md) | |
| [Overlapping and cut exports: open](overlapping-and-cut-exports.md) | KL5 |

### The planner and the verifier

| Entry | Ids |
|---|---|
| [The library trusted an earlier plan of other drops](earlier-plan-of-other-drops.md) | PL1 |
| [The verifier passed over some statements](verifying-every-statement.md) | IN10, PL5, KN6 |
| [Three sentences about a plan were false](true-sentences.md) | IN4, IN22 |
| [The library and the bare jar ran with the compiler's fault](unsafe-jvm.md) | OP1 |
| [The library took any polygon](polygons-in-the-library.md) | PL6, KL9 |
| [A merge took places that were out of order](segment-out-of-order.md) | KL9 |
| [A plan listed one place as several depots](repeated-sites.md) | PL4 |
| [More sites moved than were allowed](moves-at-nanometres.md) | PL8 |
| [A fixed depot took a candidate's id](id-of-a-candidate.md) | PL7 |
| [The id of a closed site was used again](id-of-a-closed-site.md) | KL18 |
| [A true disc was rejected far from the origin](discs-far-from-the-origin.md) | KL10 |
| [Several values of k were late or refused after a removal](curve-budgets.md) | RQ11, PC3, DI1 |
| [The verifier did not end on repeated rows](repeated-rows.md) | IN16 |
| [The verifier was very slow when many sites tied](many-tied-sites.md) | PL10 |
| [Some questions took time in k²](work-in-k-squared.md) | PL2, PL3 |
| [A reproducible plan took ninety times its seconds](counted-work-at-a-pole.md) | PL9 |
| [A call of the library could not be stopped](interrupting-the-library.md) | KL26 |
| [Tiny drops along a polygon's edge held up a plan](drops-along-an-edge.md) | |
| [A plan exceeded its `--radius` near an antipode](farthest-drop-at-an-antipode.md) | |
| [A limit on moves did not keep depots open](closed-under-a-limit.md) | |
| [A plan after one with no new site was not searched for](warm-start-without-sites.md) | |
| [The verifier kept the drops of a disc without limit](discs-in-several-passes.md) | KL26 |
| [A question with several values of k had no standby](standby-for-a-curve.md) | KL18 |
| [Slow audits of several values of k were never in time](slow-audits-of-a-curve.md) | KL18 |
| [A comb held a planner's slot](comb-polygons.md) | KL18 |
| [A spiral held a planner's slot](spiral-polygons.md) | KL18 |
| [Fields in a row were as slow as a spiral](fields-in-a-row.md) | KL18 |
| [The verifier all but hung on rows in tiny clumps](clumped-rows.md) | XF5 |
| [The verifier kept every drop on the rim of one hole](drops-around-one-hole.md) | KL26 |
| [A given site at a removed drop got a question refused](given-site-at-a-removed-drop.md) | |
| [The library took a ring that was open by a hair](ring-open-by-a-hair.md) | |
| [Nothing limited the replies that a node awaited](replies-in-flight.md) | |
| [A removal that waited for disk space stopped all merges](merges-behind-a-removal.md) | |
| [One far drop made a plan fetch nearly all the drops](packing-for-a-far-drop.md) | LR1 |
| [Suspicions about the planner and the tree](suspicions-planner.md) | |

### Callers and queries

| Entry | Ids |
|---|---|
| [Twenty connections silenced a node](requests-on-platform-threads.md) | SE1 |
| [The cache of results filled the heap](cache-held-segments.md) | TR2 |
| [An audit was too long for a message](audit-too-long-for-a-message.md) | TR3 |
| [Unavailable partitions kept healthy ones from being pinned](pins-behind-unavailable-partitions.md) | TR1 |
| [Refusals named healthy partitions as missing](healthy-partitions-named-as-missing.md) | PC5, KN5 |
| [An outage was remembered after its end](outage-remembered-after-its-end.md) | PC6 |
| [One-round plans ended their planners](nets-beyond-a-slot.md) | KN4 |
| [One token could hold all of a node](one-token-held-a-node.md) | SE4, SE9 |
| [Lists and answers were built without limit](lists-and-answers-built-without-limit.md) | SE4, SE9 |
| [Idle connections took a node's file descriptors](idle-replication-connections.md) | SE6, KL27 |
| [Strangers' handshakes held up replication](handshakes-on-the-replication-thread.md) | KL27, SE6 |
| [The density gave drops away, and left partitions out](density-gave-drops-away.md) | KN3, RQ13 |
| [Batches for an unavailable partition kept out the others](batches-for-a-leaderless-partition.md) | TR4 |
| [Reads waited 3 s for each frozen replica](reads-waited-for-frozen-replicas.md) | PC1 |
| [Another user's cluster.json was believed](foreign-cluster-file.md) | Suspected in the review of security |
| [A stranger on a stopped node's port was sent the secret](secret-to-a-stranger.md) | KL27 |
| [Strangers' handshakes took the threads of the API](handshakes-at-the-api.md) | KL27 |
| [A few connections with no token silenced a node](endless-input.md) | KL27 |
| [A stranger filled the heap through the replication port](open-calls.md) | KL27 |
| [TLS key updates silenced a node](key-updates.md) | KL27 |
| [Large TLS hellos stayed in the heap](large-hellos.md) | KL27 |
| [Strangers filled the heap with small headers](small-headers.md) | KL27 |
| [A node kept 4,096 connections, whatever its heap](connections-and-the-heap.md) | KL27 |
| [Thousands of strangers, each within its slice, delayed everybody](many-small-requests.md) | KL27 |
| [A stranger's bytes began another caller's request](shared-buffers.md) | no id |
| [One token's replays shut an administrator out](flood-of-replays.md) | SE9 |
| [A flood of batches got plans refused](flood-at-a-planner.md) | KL25 |
| [What was suspected of callers](suspicions-callers.md) | no ids |
| [Plans show drops, and other disclosures that stay](plans-show-drops.md) | SE7, KL27, KL28 |

### Commands and builds

| Entry | Ids |
|---|---|
| [A copy of a local cluster acted on the original](copied-cluster-directory.md) | IN3 |
| [With no locale, commands wrote to another directory](no-locale.md) | OP2 |
| [`down` exited 0 and left nodes running](down-missed-nodes.md) | OP3 |
| [A rebuild broke the running nodes](rebuild-under-nodes.md) | OP4 |
| [Ctrl-C during a build broke `./depot` for good](interrupted-build.md) | OP5 |
| [Two builds, or two calls of `up`, failed each other](commands-at-once.md) | OP6 |
| [`up` killed a cluster that was serving](up-killed-a-serving-cluster.md) | OP7 |
| [A damaged AOT cache ran unchecked](damaged-aot-cache.md) | OP8 |
| [`up` ignored new options, a secret among them](up-ignored-options.md) | OP9 |
| [`up` ran the old release, or none](up-ran-the-old-release.md) | OP10 |
| [A node with a comma in its path never served](comma-in-a-path.md) | OP11 |
| [An interrupted demo left its nodes running](interrupted-demo.md) | OP12 |
| [A planner got a data node's heap](launcher-roles.md) | OP14 |
| [`up` failed under a locale with its own digits](locale-digits.md) | OP15 |
| [A secured cluster's files were readable by all](node-directory-mode.md) | SE13 |
| [A full disk was not named](full-disk-unnamed.md) | OP17 |
| [A terminated command left its drafts](drafts-left-behind.md) | OP18 |
| [`depot erase` seemed to hang on full disks](silent-retries.md) | OP19 |
| [`up` kept a mistaken option](mistaken-option-kept.md) | OP20 |
| [`depot status` took any JSON for a status](status-of-a-stranger.md) | OP21 |
| [Suspicions about files and commands](suspicions-commands.md) | |
| [An error ended a periodic task for good](periodic-task-errors.md) | suspected beside OP4 |

### Found by testers

The ids are new: TK for the core, TC for the clients, TO for the operator's tools, and XF for the fixes to files and to the verifier. TL is for what they suspected and was shown later, and TP for the promises.

| Entry | Ids |
|---|---|
| [Two backups at once left one that could not be restored](two-backups-at-once.md) | TO6 |
| [An unset variable in the configuration founded an empty cluster](unset-variable.md) | TO5, XF1 |
| [The columns of a table of sites were taken for the drops'](columns-of-the-sites.md) | TC2 |
| [The Python client gave a new site the id of a closed one](python-closed-site.md) | TC3 |
| [A polygon's reference system was ignored](polygons-in-another-system.md) | TC5 |
| [Tables that are directories were misnumbered, or read twice](tables-of-parts.md) | TC6, TC7 |
| [A partial plan kept a site on an erased drop](partial-plans-and-removed-drops.md) | TK1 |
| [A purge passed over the sites that a question gave](purge-and-given-sites.md) | TO4, in part |
| [A planner's log named drops](drops-in-logs.md) | TO2 |
| [A partition was called missing while a removal was rewritten](rewrite-taken-for-a-hang.md) | TK2 |
| [Retention stopped while the first planner was dead](retention-without-first-planner.md) | TO1 |
| [Nodes that came back with each other's addresses never recovered](exchanged-addresses.md) | TO7 |
| [A small cluster of single copies could not drain its plans](drain-of-single-copies.md) | TO3 |
| [A drain that was called off hid a catalog of one copy](unlisted-catalog-leader.md) | TO8 |
| [A node that returned to its former machine ran beside a peer](return-to-a-machine.md) | TO9 |
| [The Java client followed a leader's address into another cluster](leader-of-another-cluster.md) | TC1 |
| [The Java client went back and forth between two dead nodes](two-dead-urls.md) | TC12 |
| [The Java client saved points of another space](points-of-another-space.md) | TC4 |
| [A file with no good row passed for its load](retracting-an-empty-file.md) | TC9 |
| [A part of a batch was saved as the whole](part-of-a-batch.md) | TC11 |
| [Given sites lost their ids, or were swapped](given-sites-misread.md) | TC8 |
| [A sector of zeros in UTF-16 was not noticed](zeros-in-utf-16.md) | TC10 |
| [Two plans that were written at once were mixed](two-plans-at-once.md) | XF6 |
| [Gzipped outputs and uncommitted parts were counted as drops](copies-in-a-directory.md) | XF2, XF3 |
| [The Python client swapped the axes of columns given as a dict](python-columns-in-no-order.md) | XF4 |
| [A purge passed over a plan from before a declared loss](purge-after-a-loss.md) | TL1 |
| [The ids of a withdrawn plan's sites were used again](ids-of-a-withdrawn-plan.md) | TL2, in part |
| [`restore --resume` began a restore beside other drops](resume-beside-other-drops.md) | TL3 |
| [A cluster with no planner was healthy](healthy-without-a-planner.md) | TL4 |
| [`up` from another directory read other files](relative-node-options.md) | TL5 |
| [`verify --url` rejected an earlier client's true plan](steps-of-an-earlier-client.md) | TL6 |
| [Open: a frozen planner's query runs on](query-of-a-frozen-planner.md) | TP1, IC14 |

### Found by the independent check

| Entry | Ids |
|---|---|
| [Five or six nodes on four cores took over 60 s to recover](recovery-on-few-cores.md) | KN1, KL25, IC2 to IC5 |
| [A repair went on though its node had returned](repair-of-returned-node.md) | KN1 |
| [The fault suite's two clocks](fault-suite-clocks.md) | KN10 |
| [A request that is refused twice is forgotten](refused-twice.md) | IC1 |
| [A pin kept a purge from ending](purge-behind-a-pin.md) | IC7 |
| [A purge got a curve refused, with healthy partitions as missing](purge-during-a-search.md) | IC8 |
| [A starting node froze for good](frozen-start.md) | IC9 |
| [A restarted node's copies all waited in one queue](queue-of-copies.md) | IC10 |
| [Reads waited 3 s for a replica that answered only pings](reads-waited-for-stuck-replicas.md) | IC5 |
| [Five integration tests failed on starved cores](tests-on-starved-cores.md) | KL25 |
