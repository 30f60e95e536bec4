"""python assign.py SITES.csv OUT DROPS...: what `depot assign` does, with DuckDB and SciPy's k-d tree.

It needs duckdb, pyarrow and scipy, and uses the cores that it may run on.
"""

import os
import sys

import duckdb
import numpy as np
import pyarrow
from scipy.spatial import cKDTree

EARTH_METRES = 6_371_008.8
VECTOR = "cos(radians(lat)) * cos(radians(lon)), cos(radians(lat)) * sin(radians(lon)), sin(radians(lat))"


def vectors(database: duckdb.DuckDBPyConnection, table: str) -> np.ndarray:
    return np.column_stack(list(database.sql(f"select {VECTOR} from {table}").fetchnumpy().values()))


def main(sites: str, out: str, *drops: str) -> None:
    cores = len(os.sched_getaffinity(0))
    database = duckdb.connect(config={"threads": cores})
    database.sql(f"create table sites as from '{sites}'")
    reader = "read_parquet" if drops[0].endswith(".parquet") else "read_csv"
    database.sql(f"create table drops as from {reader}({list(drops)})")
    ids = database.sql("select id from sites").fetchnumpy()["id"]
    chords, nearest = cKDTree(vectors(database, "sites")).query(vectors(database, "drops"), workers=cores)
    found = pyarrow.table({"site": ids[nearest], "distance": 2 * EARTH_METRES * np.arcsin(chords / 2)})
    table = database.sql("from drops").fetch_arrow_table()
    for name in found.column_names:
        table = table.append_column(name, found[name])
    database.register("assigned", table)
    database.sql(f"copy assigned to '{out}'")


if __name__ == "__main__":
    main(*sys.argv[1:])
