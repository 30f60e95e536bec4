# Misread dates, and parts that counted twice

An independent check of dated drops found these before their release.

## Dates that were read wrongly, with no message

| Input | Was read as | Cause | Now |
|---|---|---|---|
| `2026-03-04 08:05:00` as `yyyy-mm-dd HH:MM:SS` | 4 May | To Java, `mm` is the minutes and `MM` the month. A pattern is tried by writing and reading one date, and a swapped pattern passes that | Position decides: minutes follow an hour |
| `03/04/99` or `01/01/70` as `MM/dd/yy` | 2099 and 2070 | Java's century begins in 2000, while `04-MAR-99` was 1999 | One pivot, 1970 |
| `03.04.2026` | 3 April, but 4 March in a file or batch that also had `03/13/2026` or `03.13.2026` | A sample of rows overrode the rule for dots, and dotted rows set the order of the others | Dots put the day first or are refused, and show nothing about other rows |
| `4 Mar 20:26` | 2020 | The hour passed for a year | A bad row |
| A zoned pyarrow column in Python | Its day in UTC | Its zone is in `type`, not `dtype` | The day in its zone |

## The parts of an export

Files that were joined under `--period` counted again when sent without it, since each then had an id that the cluster had never seen.
The manifest now lists those ids, and a partition opens no load under one of them. Backups keep manifests, so that holds after a restore too.

| Rejected | Why |
|---|---|
| One load for each part, sharing a period | `--load` could not name the export |
| An empty, closed load under each part's id | Opening and closing are two calls, and the list of loads would show loads that nobody sent |

## A load with an expired date

It was refused only at the batch with that date, and stayed open. Python now asks for the expiry first, as `depot ingest` does, and a partition closes such a load if it has saved nothing.
One that has saved rows stays open: closing it would hide from plans that a file is only partly there.
