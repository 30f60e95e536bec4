# A load is named, and never recognized

> Only a partition's first load may go without a name, and a dated load owns its days

**The problem.** A load with no name got a hash of its rows as its id. That guesses twice: the same rows are a repeat, and other rows are new. An independent tester showed both wrong, with exit code 0:
a second day with the same rows left 150 of 300 drops (K7), a file with one corrected row gave 300 for 150 (KL5a), and two named, dated exports that shared five days gave 200 for 150 (KL5d).
Three rounds of repairs had added fingerprints, a sketch, a sample that the node looked up among its drops, and readings under other options and older parsers. Those still missed repeats (TG4b, WL6, WJ5), began to refuse new rows (TG8, WL3),
and made `ingest` read a file up to six times.

**Options.** They were weighed on paper; only the last was built.

| Option | Against it |
|---|---|
| More fingerprints | A repeat and a second day have the same bytes. No function of the rows tells them apart |
| Refuse an unnamed file that has as many rows as an unnamed load | A file that gained one row counts twice |
| Always require `--load` | The first command that anybody tries would need an option, for no gain: an empty partition has nothing to repeat |
| Keep the hash as the id, with a flag for "no name" | The id would go on giving a small load's rows away |
| A constant id, for the first load alone | Chosen. A second file then meets the rule for a used id, which was there already |

The constant is `unnamed`, not `first`, which people choose as a name. An id that is the start of the load's own hash, or that comes with fingerprints, counts as no name too; otherwise an old client would count a new one's file again.

**In the log.** An unnamed opening carries `onlyIfFirst`, and `LoadTable` checks it as it applies the entry. Periods were checked there already, so the clients only state one by default.
The partition could have grown a load's period batch by batch, for senders over HTTP too. That refuses a load halfway, and needs every batch to pass the log that keeps the loads, which a split partition will not have. So a manifest with no period owns no days.

**Old logs.** An opening that 0.3.0 refused for its fingerprints is still in its log, and must be refused again, or replicas would differ. So the comparison stays, in `FingerprintRule`, and stored loads keep their hashes. No new opening has any.

**At level 6** the flag cannot be written, so the node lists the loads first, and so does each client, since its node may be of 0.3.0. Two unnamed files still collide in the log, by their id. A named load that overtakes the check gives the same state as if it had come second.
What remains is a client of 0.3.0 that races, or that talks to a node of 0.3.0: it behaves as it did. `--late` with `--period` waits for level 7.

`lab/tests/known_issues/run K7` follows three nodes from 0.3.0 through both levels.

**Loads under a hash.** A client with no name computes the old id in its first reading, and uses it if a partition has it. So those loads resume, are retracted, and exit with 1 when complete.
The old parsers of files went. A load whose file now reads otherwise cannot count twice without a name, but only the old command, or a plain file of the rows as they were read, can finish or retract it.

**What the first design missed.**
- A refused file did not stop the others. With one partition added, an unnamed night would save that one file, ask for `--load`, and then count it again under the name. Unnamed files are now sent all or none.
- A complete load beside one that is not open yet cannot be an interrupted command, since all are opened before any row is sent. `ingest` refuses that. So does `retract`, which would have taken the first load for another file's equal share.
- A resumed load must not state its default period: it may have been opened with a wider one, or none.
- `AtRevision` reported level 6 whatever it wrapped, so a late load would have reached a log of level 6. Its test found that.
- An abandoned restore of 0.3.0 may have kept drops without their loads. Such a partition takes no unnamed load.

**Two readings.** Parts of an export were read once each, and again as one. Now files that may share a partition are read in turn, and hashed both ways at once. That costs a second hash, and gzipped parts are no longer unpacked side by side; it was not timed.
The search for a load that a file begins with went too, and with it the count of rows in that refusal. `NamedLoadsIT.filesAreReadTwiceAtMostWhateverTheirOptions` counts the bytes read.

**`--command`.** A pipe cannot tell an export that ended from one that died at the end of a row. The command runs under `bash -o pipefail`, since `psql | gzip` would otherwise exit with gzip's 0.

## A double count during the upgrade

An independent tester sent one file twice, with no name, while a node of 0.3.0 still ran: first with the new command, which saved it as `unnamed`, and then with the old one, which that node let save it under its hash. 500 rows counted as 1,000, with exit 0.
We had checked the first-load rule in the new clients, and forgotten that the old ones stay in use. Giving the load its hash until level 7 would have kept the old ids alive in three clients. So no load begins as `unnamed` below level 7, and the clients' own
listing of a partition's loads goes. The lab's K7 covers it.
