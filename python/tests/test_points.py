"""Needs no cluster: how rows, dates and a plan's sites are read."""

import collections
import datetime
import decimal
import importlib.util
import types
import unittest

import numpy as np
import pandas

import depot
from depot import _cluster, _points


class PointsTest(unittest.TestCase):
    @unittest.skipUnless(importlib.util.find_spec("pyarrow"), "needs pyarrow")
    def test_the_nulls_of_arrow_dictionaries_stay_gaps(self):
        import pyarrow

        def column(*values):
            return pyarrow.chunked_array([pyarrow.array(values).dictionary_encode()])

        table = pyarrow.table({
            "lat": column(1.0, None, 3.0),
            "lon": [1.0, 2.0, 3.0],
            "kg": column(5, None, 7),
            "day": column("2026-11-05", None, "2026-12-05"),
            "code": column("A", None, "B"),
            "id": [2**53 + 1, None, 1],
        })
        self.assertEqual(_points.to_thousandths(table, "kg", 3).tolist(), [5000, 1000, 7000])
        self.assertEqual(_points.to_days(table, "day", 3).astype(bool).tolist(), [True, False, True])
        self.assertEqual(_cluster._labels(table, ["id", "code"]), {"id": [str(2**53 + 1), "", "1"], "code": ["A", "", "B"]})
        with self.assertRaisesRegex(ValueError, "row 1"):
            _points.to_array(table, "geo")

    def test_rows_that_name_their_axes_in_another_order_are_refused(self):
        frame = pandas.DataFrame({"lon": [10.0], "Latitude": [50.0]})
        for rows in (list(frame.itertuples(index=False)), [frame.iloc[0]], collections.deque([frame.iloc[0]])):
            with self.assertRaisesRegex(ValueError, "in the order lon,Latitude"):
                _points.to_array(rows, "geo")
        for names in ("lat lon", "a b"):
            row = collections.namedtuple("Row", names)(50, 10)
            self.assertEqual(_points.to_array([row], "geo").tolist(), [[50, 10]])

    def test_a_column_of_structs_is_read_by_its_names(self):
        class Structs(list):
            """Like Polars', it gives numpy its fields by position."""

            dtype = types.SimpleNamespace(fields=["lon", "lat"])
            struct = types.SimpleNamespace(unnest=lambda: pandas.DataFrame({"lon": [8.0], "lat": [50.0]}))

        class SparkRow(tuple):
            __fields__ = ["lon", "lat"]

        self.assertEqual(_points.to_array(Structs([[8.0, 50.0]]), "geo").tolist(), [[50, 8]])
        self.assertRaisesRegex(ValueError, "in the order lon,lat", _points.to_array, [SparkRow((8, 50))], "geo")

    def test_an_amount_that_is_text_is_not_guessed(self):
        def sites(*amounts):
            return pandas.DataFrame({"lat": 1.0, "lon": 2.0, "capacity": amounts})

        for weights in ("capacity", ["850", "12.000"], np.array(["850", "12.000"])):
            with self.assertRaisesRegex(ValueError, "row 1 .* thousands"):
                _points.to_thousandths(sites("850", "12.000"), weights, 2)
        self.assertRaisesRegex(ValueError, "thousands", _cluster._own_capacities, {"score": sites("12.000")})
        self.assertEqual(_cluster._columns_of_sites({"score": sites("12.000")}), {"fixed": {"capacity": ["12.000?"]}})

        clear = sites("12.5", "0.125", 12.125, decimal.Decimal("12.000"))
        self.assertEqual(_points.to_thousandths(clear, "capacity", 4).tolist(), [12_500, 125, 12_125, 12_000])
        self.assertEqual(_cluster._own_capacities({"score": clear}), {"fixedCapacities": ["12.5", "0.125", "12.125", "12.000"]})
        figures = {"id": 1, "radius": 0, "drops": 1, "complete": True, "missing": [], "space": "geo"}
        plan = depot.Plan({**figures, "sites": [{"id": 1, "at": [1, 2], "columns": {"capacity": "12.125"}}]})
        for given in (plan, plan.to_frame()):
            self.assertEqual(float(_cluster._own_capacities({"score": given})["fixedCapacities"][0]), 12.125)

    def test_a_time_zone_applies_to_timestamps_that_have_one(self):
        def day(dates, zone=None):
            return _points.first_date(_points.to_days(None, dates, 1, zone))

        instant = pandas.Timestamp("2026-04-01 00:30:00.123456789Z")
        for dates in (pandas.Series([instant]), instant, ["2026-04-01T00:30Z"], ["2026-04-01 06:00:00 +0530"]):
            self.assertEqual(day(dates), "2026-04-01")
            self.assertEqual(day(dates, "America/Chicago"), "2026-03-31")
            self.assertEqual(day(dates, "-05:00"), "2026-03-31")
        for local in (pandas.Series([instant.tz_localize(None)]), ["2026-04-01 00:30"], ["2026-04-01"]):
            self.assertEqual(day(local, "America/Chicago"), "2026-04-01")
        self.assertRaisesRegex(ValueError, "America/Chicago", day, instant, "Chicago")
        self.assertRaisesRegex(ValueError, "IST", day, ["2026-04-01 06:00 IST"], "UTC")

    def test_a_half_day_is_no_zone(self):
        days = _points.to_days(None, ["2026-03-04 08:30 PM", "2026-03-04 08:30 PM -05:00"], 2, datetime.timezone.utc)
        self.assertEqual(_points.period_of(days), "2026-03-04..2026-03-05")

    def test_a_dictionary_of_timestamps_keeps_their_zone(self):
        late = pandas.Timestamp("2026-03-31 23:30-05:00")

        class Encoded(list):
            """Like pyarrow's, it gives numpy the times in UTC."""

            type = types.SimpleNamespace(value_type=types.SimpleNamespace(tz=late.tz))

            def __array__(self, *_, **__):
                return np.array([late.to_datetime64()])

        self.assertEqual(_points.first_date(_points.to_days(None, Encoded([late]), 1)), "2026-03-31")
        Encoded.type = types.SimpleNamespace(pyarrow_dtype=Encoded.type)
        self.assertEqual(_points.first_date(_points.to_days(None, Encoded([late]), 1)), "2026-03-31")

    def test_the_frame_of_a_plan_keeps_its_sites_own_capacities(self):
        sites = [{"id": 1, "at": [1, 2], "columns": {"capacity": "100", "lat": "x"}}, {"id": 2, "at": [3, 4]}]
        figures = {"id": 1, "radius": 0, "drops": 1, "complete": True, "missing": [], "space": "geo"}
        frame = depot.Plan({**figures, "sites": sites}).to_frame()
        self.assertEqual(_cluster._own_capacities({"score": frame}), {"fixedCapacities": ["100", ""]})
