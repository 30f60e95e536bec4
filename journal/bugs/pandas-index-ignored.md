# Python ignored a frame's index

> CL4, CL14

**Found by.** An independent tester of clients.

**How it showed.** A sorted frame got the weights and dates of the unsorted one. Depots that were read with `index_col="id"` were numbered from 0.

**Cause.** A Series was paired by position, and only columns were read.

**Fix.** A Series of weights, dates or capacities whose index is not the frame's is refused, since either pairing may be meant. A named index counts as columns, and so do an Arrow table's names.

**Cost.** A program that relied on position must pass a list.

**Tests.** `test_what_would_be_misread_saves_nothing`, `test_depots_keep_the_ids_in_their_index`.
