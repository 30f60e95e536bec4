# `depot assign` on all its threads, and into Parquet

**The problem.** The command parsed in parallel, but assigned and formatted one block at a time, with a regular expression for every negative longitude. It wrote only CSV.

## The design

A reader keeps its turn only to take a place in the output and, under a capacity, to deal its rows. It then lets the next block in, assigns and encodes on its own thread, and waits for its place to write.
So there is no second pool, `--threads` is obeyed, and memory is a block for each thread. A gzip member or a Parquet row group is made for each block, so both are compressed side by side.

| For Parquet | |
|---|---|
| parquet-java | 13 jars, and one writer thread |
| Hardwood 1.1 | It has a writer, but our checks of damaged files use internal classes of 1.0.1, and were fuzzed against that. Not tried |
| **Apache's `parquet-format-structures` for the metadata, and plain pages** | One jar. The pages take 60 lines. Chosen; the files are 4% larger than DuckDB's |

Types are never guessed from texts, which would make a postcode a number on some nights. They come from a Parquet input's schema, and a value that does not fit turns its column into text in a second pass.

## Measured

24 million `courier` rows and 2,000 sites, from CSV, on 8 cores of a quiet machine with no AOT cache; three runs each, in turn. The peer is `lab/peers/assign.py`: DuckDB and SciPy's k-d tree. On 12 million rows it chose the same site for every one.

| Seconds | Before | Now | The peer |
|---|--:|--:|--:|
| To CSV | 24.6; 24.4; 21.7 | 6.7; 5.8; 5.3 | 7.0; 6.7; 6.5 |
| To Parquet | | 4.5; 5.2; 5.5 | 6.7; 5.4; 4.7 |

On three busy cores and 12 million rows, one run each: CSV 7.5 s to the peer's 9.7, Parquet 6.9 to 6.7, and gzip 12 to 87, for a file that is 9% larger. Only depot syncs its output, and only the peer holds all the rows in memory.

**The target of twice the peer is missed.** On three cores the profile is flat: parsing 31%, finding the site and its exact distance 28%, copying fields 9%, and printing the distance 13%. Those samples are 10 s of the 18 s of processor time; we take the rest to be the compiler and the collector.
The distance must have the plan's own bits, and the parser has every check of `depot plan`.

**Wrong guess.** We took Parquet input to be the quick case. It took 5 µs a row: the one thread that reads it made a text of each number, and compiled a regular expression for each. Values now become texts only when wanted, on the thread that writes them.

## `--url`

It reads the drops as they are now, since by morning the plan's versions may be gone, and erased drops must not come back. Ranges of drops, as in `verify`, need one version for all shares. So a share is whole partitions, chosen by number.

## Reports

`score` and `compare` get the second nearest site from the nearest site's list of neighbours, and otherwise from the k-d tree. By road, two sweeps for each bit of a site's index find it with the search that was there already; a Dijkstra with two labels would be a second one.
