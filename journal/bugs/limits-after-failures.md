# Limits that were written down in place of a fix

Up to 80a66a99 the documents gained these limits, each after a failed trial or a review. This is what became of them.

| The limit | Now |
|---|---|
| A cluster that is short of processor may take minutes to recover; a run with an AOT cache says nothing of the 60 s | [Mended](recovery-on-few-cores.md) for five or six nodes on four cores, with no cache. No bound holds for any shortage whatever, so the sentences stay |
| Answers can be late | Two causes are mended, [a silent zone](zone-found-silent-slowly.md) and [deadlines on the time of day](follower-deadline.md). The rest is [traced](late-plans.md), and a cut link is mended too |
| A site may serve no drop | [Mended](repeated-sites.md) |
| Even a first plan is refused at `seconds` plus 10 | The interface demands it. Open, as KL25 |
| A plain `POST`'s plan may appear after its 503 | [Mended](plan-after-refusal.md), but for an entry that commits late, which [has no fix](late-commit.md) |
| A starting node answers 503 in place of 403 | No bug: it refuses either way, and a 503 promises nothing about the token |
| A suspect serves at least one drop; a score takes no `fixed` | No bug: these define the field and the question. A score's sites are all fixed |
| With k = 20,000 a plan of one second takes several | [The quadratic work is mended](work-in-k-squared.md). The rest is the first plan's own cost, and the interface lets such a plan be late |
| A comb can take many minutes | [Mended](comb-polygons.md). Most spirals are [refused at once](spiral-polygons.md) |
| No limit on the replication port or on handshakes; the secret goes to whoever listens | [Connections](idle-replication-connections.md) are limited, [handshakes](handshakes-at-the-api.md) take turns, and [the secret](secret-to-a-stranger.md) is no longer sent |
| Silent second disks, and damage that the page cache hides | The first [has no fix](second-faulty-disk.md), and the second is [mended](scrub-reads-the-disk.md) |
| A death during founding needs an operator | [Mended](death-before-founding.md) for partitions. The catalog's own founding has no fix |
| `admin lost` may have to be given again | It stays. Only the catalog records the loss, and while that waits, the record is on a disk that may have been put back. This is KL21 |
| A deleted nightly plan may be made again | [Mended](deleted-plan-made-again.md), for any request |
| Foreign log files, the client's hop, and a disk of a later cluster are outside the model | The first two are mended: [log files](foreign-log-file.md), [the hop](client-hop.md). The third [has no fix](foreign-disks-have-no-order.md) |
| The loss of a zone refuses no plan only under three conditions | They stay. The third [grew](catalog-of-four-in-zones.md) with the fix of KL3, and a move in progress is KL20 |
| Refusals are held for 1.5 s, and 4,000 connections cut a node's rate | They stay, as limits of speed. Nothing is lost or shut out |
| Two of four members, a shrunk catalog and a flapping peer need an operator | Mended: [the catalog](catalog-of-four.md) and [the peer](starts-and-fails-in-turn.md). For two of four, [a fix lost data](restart-among-four.md), and KL20 is open |
| The density of a small area locates drops | [Mended](density-gave-drops-away.md) |
| Restored loads cannot be retracted after an erasure | [Mended](erasures-in-backups.md) for new backups |
| A purge withdraws a whole plan | No bug: without the site or the row, the plan's radius or bound would be false. [Plans with no removed drop now stay](purge-and-sites.md) |
