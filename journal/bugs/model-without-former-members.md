# The model could not find a former list

> K77

**Who found it.** A reader of the journal; then a tester showed [two losses](former-list-runs-again.md) that the model had missed.

**How it showed.** Its searches passed under rules that lost batches on real processes.

**Cause.** `QuorumModel` counted a former member's old disk as the group's one fault, and had no lists of two. It also lacked the map, founding, trimmed logs, deleted replicas and declared losses.

**Fix.** It has them now, and one more invariant: a single fault is never recorded as a loss. The old rules are weakenings.

| Weakening | First found by the random search |
|---|---|
| `ONE_OF_TWO_COMMITS_WITH_A_NEWCOMER` | Seed 6,692 |
| `START_THAT_HEARS_ALL_IGNORES_THE_MARK` | Seed 9,533 |
| `START_IGNORES_THE_MAP` | Seed 786 |
| `START_MISSES_ONE_OF_TWO`, `COMMANDS_PRECEDE_THE_FOUNDING` | Within 5,000 |
| `GIVES_UP_IN_SILENCE` | Within 150,000 |
| `LISTS_ARE_NOT_MARKED` | Not in 150,000. It has a written schedule |
| None: the present rules | Not in 300,000 |

The first three are found from scenarios that begin during or just after the change of members. From a settled list of two, 150,000 schedules did not find the first. So the search is still weak on long schedules.

`FOLLOWER_TRUSTS_A_NEWCOMER` and `ONE_OF_TWO_COMMITS_WITH_A_NEWCOMER` each switch off two rules: their own, and that a start which hears its whole list compares with the mark. So they do not show that their own rule is needed by itself.

**What it still omits.** Every start finds the newest map. Catalogs of four or five have no map, a lost node never returns, and nothing is checked after a recorded loss.

**Cost.** None in the product.

**Test.** `GroupModelTest.eachWeakeningBreaksOnAScheduleThatTheProtocolSurvives`, and `QuorumModelTest`.
