# From CSV to a first plan

> Blocks of rows on every thread, merged as they are read

**Problem.** The goal is 100 million courier drops in 600 files (2.2 GB) to a first plan in 20 s on 16 threads, in 512 MiB plus 24
bytes a drop, which is 2,801 MiB. One huge file should not be much worse.

`lab/run files` times the real launcher and reads the peak resident memory. All figures are from 16 cores of a busy
32-core machine, with the files in the page cache. Its load average was 15 for the first run below and from 45 to 145 for
the rest, so trust the memory and the processor seconds more than the waits.

| As shipped | Plan, s | Peak MiB | Bytes a drop past 512 MiB | Verify, s | Generate, s |
|---|---|---|---|---|---|
| 600 files, four runs | 13.8, 8.0, 9.8, 11.8 | 1,498 to 1,527 | 10.3 to 10.6 | 7.1 to 15.4 | 3.3 to 5.5 |
| One file | 12.7 | 2,247 | 18.2 | 11.8 | 4.7 |

A plan over 600 files costs 44 processor seconds. The only run on a fairly quiet machine, before the heap was tuned,
took 3.4 s. Two runs at a load average of over 130 took 32 and 41 s.

## Parsing was not the problem

FastCSV hands each field to a callback where it lies in its buffer, and Jackson's Eisel-Lemire parser reads it there, so a
row makes no object. That read 1.2 GB a second, sorting and packing included, at the first try. We did not go on to write
a parser of our own.

A file cannot be split at arbitrary offsets, since a line break inside quotes looks like any other. So one thread at a time
scans 4 MB for quotes and line breaks, and then parses those rows while the next thread scans on. That also gives true line
numbers, and works on a pipe.

## With one huge file, the audits were the bottleneck

We expected the sequential scan to be the limit. But an unsorted file became some 550 segments that each span the
country, in a single partition, which one thread queried.

| One file | Summarise, s | Issue, s |
|---|---|---|
| A segment for each chunk | 4.9 | 6.0 |
| A large partition shared among the threads | 1.2 | 1.7 |
| And chunks merged 32 at a time, as they are read | 0.18 | 0.32 |

Merging raised the processor time from 44 to 61 s. Every audit of the search repays it.

## The garbage collector decided the memory

The packed drops take about 6 bytes each, but G1 grew the heap with garbage. Peak MiB, single runs; rows marked * are from
before chunks were merged.

| JVM options | 600 files | One file |
|---|---|---|
| None* | 2,558 to 2,811 | |
| Parallel collector, 192 MB young* | 2,711 | |
| G1, 192 MB young, 16 MB regions* | 4,505 | |
| G1, 128 MB young, 1 MB regions, `GCTimeRatio=1` | 1,839 | 2,196 and 3,071 |
| The same with 1 MB chunks and 4 MB regions | 3,181 | 3,853 |
| 128 MB young, 1 MB regions, `G1ExpandByPercentOfAvailable=0` (shipped) | 1,370 | 2,211 |
| The same with `MinHeapFreeRatio=10` | 1,325 | 2,151 |

The wrong guess was that arrays too large for a region were to blame; making them fit made things worse. What helped was to
stop G1 from growing the heap merely to collect less often. Small regions then help too, as a chunk's arrays are
neither copied nor promoted, and are freed at the next collection. The price is more pauses: up to a fifth of a search's time
at a load average of over 100. We have not measured that on a quiet machine. `java -jar` without the launcher gets the first row.

## A file that was cut off

Most cuts leave too few columns, half a number or an open quote, and are errors anyway. But `-74.0060152` cut to `-7` is a
valid drop, an ocean away, and a whole depot is spent on it. All that shows is a missing last line break, which RFC 4180 allows and many
programs omit.

- *Refuse every such file:* safe, but turns away valid data every day.
- *Accept them:* a confident plan that is wrong.
- *Shipped:* refuse if the last coordinate also has fewer decimals than that column has in each of the 100 rows before, and
  say how to proceed; otherwise accept with a warning. With fixed decimals this catches every cut inside the last number.
  With ragged decimals it misses only cuts that leave as many as some nearby row has.

A cut exactly at a line break cannot be seen in CSV at all. An HTTP body has a length, so the rule applies to files alone.

**On a quiet 32-core machine** (`lab/run files` at `17a318d`, three seeds): a first plan over 100 million drops in 600 files took 10.5, 10.1 and 8.6 s,
in 1,473, 1,604 and 1,572 MiB, which is at most 11.4 bytes a drop beyond 512 MiB. Verifying took 6.6 to 6.9 s.
