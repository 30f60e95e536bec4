# Parquet moved evening deliveries to the next day

> RW2

**Found by.** A review of the design.

**How it showed.** One data frame in Chicago time gave March 200 drops and a radius of 536 km from CSV, but 100 and 444 km from Parquet.

**Cause.** Parquet stores an instant, and depot took its day in UTC. The same went for `epoch-seconds`, `epoch-millis` and INT96, and `assign` copied such timestamps in UTC, so its output had other days than its input.

**Fix.** A timestamp has the day of its own zone. Parquet's is in the writer's notes: the Arrow schema, or else pandas's. Instants with no zone are refused without `--time-zone`. If that is given, it applies to everything that has an offset or a zone, in every format; otherwise a CSV file in UTC and its Parquet twin would differ again.

**Options.** To require the option for all Parquet would refuse files that state their zone. pandas's notes alone miss Polars and pyarrow. Arrow's Java library is large for one string, so `ArrowTimeZones` reads the few FlatBuffer fields on the way to it.
`Z` counts as a zone of its own: to refuse it would break most JSON, whose day has always been the written one. Under `--time-zone` an abbreviation such as IST is refused, since it has several meanings.
