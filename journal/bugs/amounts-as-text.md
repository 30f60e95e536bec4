# A capacity or a weight of `12.000`, as text, was twelve

> FI4

**Found by.** An independent tester.

**How it showed.** A depot in GeoJSON or a data frame held 12 for 12,000, and the radius was 111 km for 0. Python saved weights of 862 for 12,850.

**Cause.** Only the readers of counts and weights in files asked whether such a text is ambiguous.

**Fix.** A row of GeoJSON or Parquet now says which values are texts, and a capacity that is one is read as in a table that shows no decimal mark. Python refuses the same texts. Numbers and decimals pass, and so do a plan's own files.

**Cost.** The text `12,000` in GeoJSON is refused too. `to_frame` gives a capacity of `12.125` a fourth decimal, so that it can be given back.

**Test.** `TypedFilesTest`, and `test_an_amount_that_is_text_is_not_guessed` in Python.
