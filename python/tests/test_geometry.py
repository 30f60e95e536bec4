"""With GeoPandas if it is installed, and otherwise with as much of it as the package calls."""

import unittest
from types import SimpleNamespace

import numpy as np
import pandas

from depot import _points

try:
    import geopandas
except ImportError:
    geopandas = None

EARTH_METRES = 6_378_137
MERCATOR = ([1113194.9079, 1224514.3987], [8399737.8898] * 2, 3857)
DEGREES = ([10.0, 11.0], [60.0, 60.0], 4326)


class Series:
    def __init__(self, x, y, code):
        self.x, self.y, self.code = np.array(x), np.array(y), code
        self.crs = code and SimpleNamespace(is_geographic=code == 4326)
        self.geom_type = np.array(["Point"] * len(x))
        self.geometry = self.iloc = self

    def __getitem__(self, rows):
        return Series(self.x[rows], self.y[rows], self.code)

    def to_crs(self, code):
        if code == self.code:
            return self
        return Series(*np.degrees([self.x / EARTH_METRES, np.arctan(np.sinh(self.y / EARTH_METRES))]), code)


class Frame(pandas.DataFrame):
    geometry = None


def frame(x, y, code, /, **columns):
    if geopandas:
        return geopandas.GeoDataFrame(columns, geometry=geopandas.points_from_xy(x, y), crs=code)
    result = Frame(columns)
    result.geometry = Series(x, y, code)
    return result


class GeometryTest(unittest.TestCase):
    def test_a_geometry_is_converted_for_geo(self):
        for points in (frame(*MERCATOR), frame(*DEGREES), frame(*MERCATOR).geometry):
            self.assertEqual(_points.to_array(points, "geo").tolist(), [[60, 10], [60, 11]])
        with self.assertRaisesRegex(ValueError, "no reference system"):
            _points.to_array(frame([1.0], [2.0], None), "geo")

    def test_it_is_never_converted_for_a_plane(self):
        self.assertEqual(_points.to_array(frame(*MERCATOR), "euclidean:2")[:, 0].tolist(), MERCATOR[0])
        with self.assertRaisesRegex(ValueError, "in degrees"):
            _points.to_array(frame(*DEGREES), "euclidean:2")

    def test_stale_columns_are_refused_unless_they_are_named(self):
        moved = frame(*MERCATOR, lat=[60, 60], lon=[10, 11.01])
        with self.assertRaisesRegex(ValueError, r"row 1 the columns say \[60.0, 11.01\]"):
            _points.to_array(moved, "geo")
        self.assertEqual(_points.to_array(moved, "geo", ["lat", "lon"])[1, 1], 11.01)
        rounded = frame([10.0004], [60.0004], 4326, lat=[60], lon=[10])
        self.assertEqual(_points.to_array(rounded, "geo").tolist(), [[60, 10]])

    def test_an_ingestion_is_told_of_them_so_that_a_saved_load_keeps_its_receipt(self):
        heard = []
        array = _points.to_array(frame(*DEGREES, lat=[1, 2], lon=[3, 4]), "geo", None, heard.append)
        self.assertEqual((array.tolist(), len(heard)), ([[1, 3], [2, 4]], 1))

    def test_stale_columns_are_refused_on_a_plane_too(self):
        for x, y in (DEGREES[:2], ([555776.0, 611544.0], [6651833.0, 6653097.0])):
            with self.assertRaisesRegex(ValueError, "row 0 the columns say"):
                _points.to_array(frame(*MERCATOR, x=x, y=y), "euclidean:2")
        for geometry in (MERCATOR, DEGREES):
            projected = frame(*geometry, x=MERCATOR[0], y=MERCATOR[1])
            self.assertEqual(_points.to_array(projected, "euclidean:2")[:, 0].tolist(), MERCATOR[0])
