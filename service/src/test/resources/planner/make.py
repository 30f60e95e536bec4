"""Writes more files of the two drops of pair.csv, with writers that share nothing with our reader.

pip install geopandas pyarrow; python make.py
"""

import json
import os
import struct

import geopandas
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pyproj
import shapely

os.chdir(os.path.dirname(os.path.abspath(__file__)))
pair = geopandas.GeoDataFrame(geometry=geopandas.points_from_xy([10, 11], [60, 60]), crs=4326)


class Wkb(pa.ExtensionType):
    """Arrow writes this type as Parquet's own GEOMETRY or GEOGRAPHY."""

    def __init__(self, metadata: str) -> None:
        self.metadata = metadata
        super().__init__(pa.binary(), "geoarrow.wkb")

    def __arrow_ext_serialize__(self) -> bytes:
        return self.metadata.encode()

    @classmethod
    def __arrow_ext_deserialize__(cls, storage: pa.DataType, serialized: bytes) -> "Wkb":
        return cls(serialized.decode())


def write_typed(name: str, code: int, edges: str) -> None:
    kind = Wkb(f'{{"crs": "EPSG:{code}", "crs_type": "authority_code"{edges}}}')
    column = kind.wrap_array(pa.array(pair.to_crs(code).geometry.to_wkb(), pa.binary()))
    pq.write_table(pa.table({"geom": column}), name, store_schema=False)


write_typed("geometry-utm.parquet", 32632, "")
write_typed("geography-etrs89.parquet", 4258, ', "edges": "spherical"')
write_typed("geography-grads.parquet", 4807, ', "edges": "spherical"')
compound = pyproj.CRS.from_epsg(5555)
pq.write_table(
    pa.table({"geometry": [struct.pack("<BIdd", 1, 1, *pyproj.Transformer.from_crs(4326, 25832).transform(60, lon)) for lon in (10, 11)]})
    .replace_schema_metadata({"geo": json.dumps({"version": "1.1.0", "primary_column": "geometry", "columns": {
        "geometry": {"encoding": "WKB", "geometry_types": ["Point"], "crs": compound.to_json_dict()}}})}),
    "compound.parquet")
pair.to_crs(4230).to_parquet("ed50.parquet")
pair.to_crs(25832).assign(lat=[60, 60], lon=[10, 11]).to_parquet("agreeing.parquet", geometry_encoding="geoarrow")
pair.to_crs("+proj=laea +lat_0=60 +lon_0=10 +units=ft").to_parquet("custom-feet.parquet")
ewkb = shapely.to_wkb(shapely.set_srid(pair.to_crs(3857).geometry.to_numpy(), 3857), include_srid=True)
pq.write_table(pa.table({"geom": pa.array(ewkb, pa.binary())}), "ewkb.parquet", store_schema=False)
pair.translate(0.5).to_frame("geometry").assign(x=[10.5, 13.5], y=[60, 60]).to_parquet("moved-xy.parquet")
pandas.DataFrame({"lat": [49.0, 52.0], "lon": [8.0, 12.0]}, index=pandas.RangeIndex(7, 11, 2, name="id")).to_parquet("depots-range-index.parquet")
pq.write_table(pq.read_table("depots-range-index.parquet").slice(1), "depots-range-index-part.parquet")
