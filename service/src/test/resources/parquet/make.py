"""Writes the fixtures beside it, with writers that share nothing with our reader.

pip install duckdb geopandas pyarrow; python make.py

Every file of good drops holds the same 40 places as drops.csv.
"""

import os

import duckdb
import geopandas
import pyarrow as pa
import pyarrow.parquet as pq
import shapely

os.chdir(os.path.dirname(os.path.abspath(__file__)))
lat = [round(30 + i * 37 % 40 * 0.4321, 4) for i in range(40)]
lon = [round(-120 + i * 1.1234, 4) for i in range(40)]
drops = pa.table({"note": [f"n{i}" for i in range(40)], "Longitude": lon, "Latitude": lat,
                  "region": [i % 3 for i in range(40)]})

duckdb.sql("COPY drops TO 'drops.csv'")
for codec in ["snappy", "zstd", "gzip", "uncompressed", "brotli"]:
    duckdb.sql(f"COPY drops TO 'duckdb-{codec}.parquet' (COMPRESSION {codec})")
duckdb.sql("""COPY (SELECT Latitude::DECIMAL(9, 6) lat, Longitude::VARCHAR lon FROM drops)
              TO 'decimal-and-text.parquet'""")
duckdb.sql("""COPY (SELECT {'north': Latitude, 'east': Longitude} pickup, [1, 2] stops,
              TIMESTAMP '2027-01-04' seen, TIME '02:00' due, MAP {'a': true} flags FROM drops)
              TO 'nested.parquet'""")
duckdb.sql("""COPY (SELECT format('POINT ({} {})', Longitude, Latitude)::GEOMETRY geom FROM drops)
              TO 'duckdb-geometry.parquet'""")
duckdb.sql("""COPY (SELECT format('POINT ({} {})', Longitude, Latitude)::GEOMETRY geom FROM drops)
              TO 'geometry-type.parquet' (GEOPARQUET_VERSION 'NONE')""")
duckdb.sql("""COPY (SELECT (i % 1000)::INTEGER x, (i // 1000)::FLOAT y FROM range(300000) t(i))
              TO 'grid.parquet' (COMPRESSION zstd)""")
duckdb.sql("COPY (SELECT true lat, 1.5 lon) TO 'boolean.parquet'")
pq.write_table(drops, "arrow-lz4.parquet", compression="lz4", store_schema=False)
pq.write_table(drops, "arrow-groups.parquet", row_group_size=16, data_page_version="2.0",
               compression="none", write_page_checksum=True, store_schema=False)
pq.write_table(drops, "arrow-indexed.parquet", data_page_version="2.0", write_page_index=True,
               data_page_size=1, write_batch_size=16, store_schema=False)
pq.write_table(pa.table({"lat": [1.5, None, 91, float("nan"), 2.5], "lon": [2.0, 3, 4, 5, 6]}),
               "dirty.parquet", compression="none", store_schema=False)

places = geopandas.GeoDataFrame(geometry=geopandas.points_from_xy(lon, lat), crs="EPSG:4326")
places.to_parquet("geo-wkb.parquet", compression=None)
places.to_parquet("geo-native.parquet", geometry_encoding="geoarrow")
places.to_crs("EPSG:5070").to_parquet("geo-projected.parquet")
places.set_crs(None, allow_override=True).to_parquet("geo-unknown.parquet")
shapes = [shapely.Point(1, 2, 3), shapely.LineString([(0, 0), (1, 1)]), shapely.Point(), None]
geopandas.GeoDataFrame(geometry=shapes, crs="OGC:CRS84").to_parquet("geo-dirty.parquet")

# A few hundred bytes, whose one page for each column holds 40 million values.
same = pa.DictionaryArray.from_arrays(pa.repeat(pa.scalar(0, pa.int8()), 40_000_000), [1.5])
pq.write_table(pa.table({"x": same, "y": same, "z": same, "w": same}), "huge-page.parquet", row_group_size=1 << 26,
               data_page_size=1 << 30, max_rows_per_page=1 << 26, store_schema=False)

pq.write_table(pa.table({"lat": [1, 2, 3], "lon": [4, 5, 6], "double": [0.1, None, 12.3],
                         "single": pa.array([0.1, None, 12.3], pa.float32()),
                         "large": pa.array([200000.1, None, 1048576.1], pa.float32()),
                         "decimal": pa.array(["0.1", None, "12.3"]).cast(pa.decimal128(9, 3)),
                         "text": ["0.1", "", "12.3"]}), "weights.parquet")

times = pa.array(["2026-03-04 23:30:00", None, "2026-12-31 00:00:00"]).cast(pa.timestamp("us"))
dates = pa.table({"lat": [1, 2, 3], "lon": [4, 5, 6], "date": times.cast(pa.date32()), "local": times,
                  "utc": times.cast(pa.timestamp("ms", "UTC")), "nanos": times.cast(pa.timestamp("ns")),
                  "text": times.cast(pa.string()), "key": [20260304, None, 20261231]})
pq.write_table(dates, "dates.parquet", store_schema=False)
pq.write_table(dates.select(["lat", "lon", "nanos"]), "dates-int96.parquet", store_schema=False,
               use_deprecated_int96_timestamps=True)

# The evening of 31 March in Chicago, when it is April in UTC.
evening = pa.array([1775003400], pa.timestamp("s", "America/Chicago"))
zoned = pa.table({"lat": [1], "lon": [4], "at": evening, "offset": evening.cast(pa.timestamp("ms", "-05:00")),
                  "utc": evening.cast(pa.timestamp("ms", "UTC")), "stop": pa.StructArray.from_arrays([evening], ["at"]),
                  "local": pa.array(["2026-03-31 19:30:00"]).cast(pa.timestamp("ms"))})
pq.write_table(zoned, "zoned.parquet")
pq.write_table(zoned, "zoned-bare.parquet", store_schema=False)
pq.write_table(zoned, "zoned-int96.parquet", use_deprecated_int96_timestamps=True)
noted = pa.Table.from_pandas(zoned.select(["lat", "lon", "at"]).to_pandas())
with pq.ParquetWriter("zoned-pandas.parquet", noted.schema, store_schema=False) as writer:
    writer.write_table(noted)
    writer.add_key_value_metadata(noted.schema.metadata)

pq.write_table(pa.table({"lat": [49, 49], "lon": [8, 9], "amount": ["12.000", "850"]}), "grouped-text.parquet")
