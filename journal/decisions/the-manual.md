# Shortening the manual, and making it true

> From 298 kB to 245, where the aim was 200; the false statements that late features had left

**Problem.** A review found that `docs/` was no short manual. A release of new features later it had the same size, and its older pages had been written before mixed rules, base plans, costs, shards and helping planners.

## Options

| Option | Gain | Outcome |
|---|--:|---|
| Drop what `openapi.json`, `--help` and the error messages say, and say each other thing on one page | About 46 kB | Taken. The API's page now has only the rules that a client must follow |
| Drop the inner numbers of guards, such as the table of unfinished handshakes | About 2 kB | Taken. The entries on those floods and the code have them |
| Move what is not for users: level 7's list and two tables of old timings to this journal, and the adding of a level to CONTRIBUTING.md | About 6 kB | Taken, but that is moving, and no shortening |
| Name one test for each promise | About 8 kB, estimated | Refused. Most promises have several clauses, and `DocumentsTest` would stop guarding the other tests |
| Move the proofs of covers, capacities, costs and roads to `design/` | 9 kB | Refused. It shortens nothing, and they define the files beside which they stand |
| Leave out the rare cases of files, purges and failures | The remaining 40 kB or so | Refused. Each is a refusal or a remedy that no other text states, and a page that says less has [weakened a promise](weakened-promises.md) |

| kB | Before | After |
|---|--:|--:|
| All of `docs/` | 298.0 | 245.2 |
| The API | 42.8 | 22.4 |
| The other references | 45.6 | 38.7 |
| Operations | 87.9 | 70.0 |
| Guides | 79.9 | 72.3 |
| Guarantees, known issues and performance | 41.8 | 41.8 |
| README | 7.0 | 7.2 |
| Changelog | 27.3 | 24.2 |

`guarantees.md` and `known-issues.md` were not edited for this. **The wrong guess** was that the guides would shrink as the reference did. They were terse already, and some needed more words.

## What was false

Found by reading the refusals in the code, by running the guides' commands on 200,000 drops and on two clusters of three nodes, and by seeking each documented name in the source. Most numeric limits and the remedies for failures were not checked again.

| Page | It said | In truth |
|---|---|---|
| README | Only a cover or a capacity lacks the factor of 2+ε | So do closed sites, a mean and a cost |
| API | A question has exactly one of `k`, `radius` and `score`, and the rest combine freely | A cost or `close` needs none, a mean may have two, and many pairs are refused |
| API | `kind` is one of three, and only `plan` has a bound | `mean` and `cost` have one too. `openapi.json` had the same fault |
| API | Any what-if over all the drops becomes the latest | A mean or a cost does not |
| API | The default of `perCandidate` is `--per-candidate` | 1 |
| API, access | Only small loads' hashes are hidden | Every load's is. `openapi.json` had the same fault |
| Covers, capacities, roads | They combine with all but one or two options | `--close` refuses all three, and a mean or a cost the last two. One table now has every refusal |
| Using a plan | A changed question keeps ids only with `--from` | It starts from a base plan |
| What-ifs | Its examples go on from the first plan | Two named files that nothing had made |
| Removals | Its first example | On the guide's own cluster it exits with 1, for lack of `--load` |
| Limits | A partition whose pin was cut short is not in `missing` | It is, as the API's page said |
| Limits | What-ifs of one second in a crowd prove 1.8 | That was measured before base plans |
| Upgrades | Below level 7 a node checks that an unnamed load is the first | It begins none, as the changelog said |
| Changelog | `compare` refuses a capacity by road; and, two lines on, measures it | The second |
| Backups | A table of times | They were from before shards, and before files were read back |
| Failures, architecture | A group is a partition's replicas | A shard's |
| `depot node --help` | It founds the cluster | `depot init` does |

A block of plain text in the guide to questions would also have stopped `independent-check/examples`, which accepts only blocks that it can run.
