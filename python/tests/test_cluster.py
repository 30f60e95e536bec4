"""Runs against a new cluster of the space geo with three partitions, whose URL is $URL.

$DEPOT is the command that runs depot, with a word on each line.
"""

import os
import pathlib
import re
import subprocess
import tempfile
import unittest

import numpy as np
import pandas

import depot

URL = os.environ["URL"]
DEPOT = os.environ["DEPOT"].splitlines()
README = pathlib.Path(__file__).parents[1] / "README.md"
EARTH_RADIUS_METRES = 6_371_008.8
NOBODY_LISTENS = "http://127.0.0.1:1"


def random_drops(count, seed):
    return np.random.default_rng(seed).uniform((30, -120), (48, -70), (count, 2))


def farthest_metres(drops, sites):
    a, b = np.radians(drops)[:, None], np.radians(sites)[None]
    half = np.sin((a - b) / 2) ** 2
    haversine = half[..., 0] + np.cos(a[..., 0]) * np.cos(b[..., 0]) * half[..., 1]
    return 2 * EARTH_RADIUS_METRES * np.arcsin(np.sqrt(haversine.min(axis=1).max()))


class ClusterTest(unittest.TestCase):
    def setUp(self):
        self.cluster = depot.Cluster([NOBODY_LISTENS, URL])

    def test_an_interrupted_load_counts_once_and_its_plan_has_the_true_radius(self):
        drops = random_drops(700_000, seed=1)

        def interrupt(*_):
            raise KeyboardInterrupt

        with self.assertRaises(KeyboardInterrupt):
            self.cluster.ingest(drops, 1, "large", progress=interrupt)
        frame = pandas.DataFrame({"Longitude": drops[:, 1], "Latitude": drops[:, 0], "note": ""})
        self.assertLess(self.cluster.ingest(frame, 1, "large"), len(drops))
        self.assertEqual(self.cluster.ingest(drops, 1, "large"), 0)

        drafts = []
        plan = self.cluster.plan(np.int64(5), seconds=3, only=[1], progress=drafts.append)
        self.assertEqual(plan.drops, len(drops))
        self.assertAlmostEqual(plan.radius / farthest_metres(drops, plan.sites), 1, places=5)
        self.assertEqual(plan.to_frame()["drops"].sum(), len(drops))
        self.assertTrue(all(draft.radius > 0 for draft in drafts))
        score = self.cluster.plan(score=plan.to_frame(), only=[1], allow_partial=False)
        self.assertAlmostEqual(score.radius / plan.radius, 1, places=5)
        renumbered = plan.to_frame().assign(id=range(70, 75))
        kept = self.cluster.plan(5, seconds=0, only=[1], from_=renumbered, max_moved=0)
        self.assertCountEqual(kept.to_frame()["id"], range(70, 75))
        bays = self.cluster.plan(score=renumbered, only=[1], columns={"fixed": {"bays": [4] * 5}})
        self.assertCountEqual(bays.to_frame()["id"], range(70, 75))
        after_closures = depot.Plan({**kept.json, "nextSiteId": 90})
        grown = self.cluster.plan(6, seconds=0, only=[1], from_=after_closures)
        self.assertGreaterEqual(max(grown.to_frame()["id"]), 90)

    def test_weights_are_saved_as_the_command_line_saves_them(self):
        frame = pandas.DataFrame(random_drops(4, seed=9), columns=["lat", "lon"])
        frame["count"] = [0.1 + 0.2, None, 3e9, float(np.float32(12.3))]
        self.assertEqual(self.cluster.ingest(frame, 0, "weighed", weights="count"), 4)
        with tempfile.TemporaryDirectory() as directory:
            file = pathlib.Path(directory, "0.csv")
            frame.to_csv(file, index=False)
            plan = self.cluster.plan(2, seconds=0, only=[0])
            self.assertAlmostEqual(plan.weight - plan.drops, 3e9 + 13.6 - 4, places=4)
            self.assertAlmostEqual(plan.to_frame()["weight"].sum(), plan.weight, places=4)
            with self.assertRaises(depot.DepotError):
                self.cluster.ingest(frame[["lat", "lon"]], 0, "weighed")
            retract = [*DEPOT, "retract", str(file), "--load=weighed", "--weight-column=count", "--url", URL]
            self.assertIn("Retracted 4 drops", subprocess.check_output(retract, text=True))
        for bad in (0, -1, 0.0005, 1.2345, 524288.0625, 1e12, float("inf")):
            with self.assertRaisesRegex(ValueError, "weight of row 0"):
                self.cluster.ingest([[1.0, 2.0]], 0, weights=[bad])

    def test_dates_are_saved_as_the_command_line_saves_them(self):
        frame = pandas.DataFrame(random_drops(3, seed=10), columns=["lat", "lon"])
        frame["kg"] = [2, 1, 3]
        frame["at"] = pandas.to_datetime(["2026-03-04 23:30", "2026-03-05 00:30", None]).tz_localize("-08:00")
        self.assertEqual(self.cluster.ingest(frame, 0, "dated", weights="kg", dates="at"), 3)
        plan = self.cluster.plan(1, seconds=0, until=frame["at"][0], undated="exclude")
        self.assertEqual((plan.drops, plan.weight), (1, 2))
        with tempfile.TemporaryDirectory() as directory:
            file = pathlib.Path(directory, "0.csv")
            frame.to_csv(file, index=False)
            retract = [*DEPOT, "retract", str(file), "--load=dated", "--weight-column=kg", "--date-column=at", "--url", URL]
            self.assertIn("Retracted 3 drops", subprocess.check_output(retract, text=True))
        for one in ("2026-03-04", np.datetime64("2026-03-04T10:00"), frame["at"][0].date(), ["2026-03-04"] * 2):
            self.assertEqual(list(depot._points.to_days(None, one, 2)), [20516, 20516])
        for bad in ("day", ["03/04/2026"], ["1970-01-01"], [20516], []):
            with self.assertRaises(ValueError):
                self.cluster.ingest([[1.0, 2.0]], 0, dates=bad)

    def test_a_zoned_column_of_arrow_keeps_its_own_day(self):
        late = pandas.Timestamp("2026-03-04 23:30-08:00")

        class ArrowColumn(list):
            """Like pyarrow's, it has its zone in `type`, and gives numpy the times in UTC."""

            type = pandas.DatetimeTZDtype(tz=late.tz)

            def __array__(self, dtype=None, copy=None):
                return np.array([late.to_datetime64()])

        self.assertEqual(list(depot._points.to_days(None, ArrowColumn([late]), 1)), [20516])

    def test_an_expired_date_or_a_taken_period_opens_no_load(self):
        subprocess.check_output([*DEPOT, "expire", "--before=1980-02", "--url", URL])
        drops, dates = random_drops(2, seed=11), ["1980-02-01", "1980-01-31"]
        with self.assertRaisesRegex(depot.DepotError, "1980-01-31.*nothing was sent"):
            self.cluster.ingest(drops, 0, load="refused", dates=dates)
        period = "1980-02-01..1980-02-29"
        with self.assertRaisesRegex(ValueError, "row 1 is outside"):
            self.cluster.ingest(drops, 0, load="refused", dates=dates, period=period)
        self.assertEqual(self.cluster.ingest(drops, 0, "february", dates=dates[0], period=period), 2)
        with self.assertRaisesRegex(depot.DepotError, "overlaps"):
            self.cluster.ingest(drops[:1], 0, load="refused", dates=dates[0], period=period)
        subprocess.check_output([*DEPOT, "expire", "--before=1980-03", "--url", URL])
        self.assertEqual(self.cluster.ingest(drops, 0, "february", dates=dates[0], period=period), 0)
        self.assertNotIn("refused", subprocess.check_output([*DEPOT, "loads", "--all", "--url", URL], text=True))

    def test_a_dated_load_owns_its_days_unless_it_is_late(self):
        drops, days = random_drops(2, seed=12), ["2026-06-01", "2026-06-10"]
        for new in (2, 0):
            self.assertEqual(self.cluster.ingest(drops, 2, "june", dates=days), new)
        with self.assertRaisesRegex(depot.DepotError, "overlaps 2026-06-01..2026-06-10"):
            self.cluster.ingest(drops, 2, "more", dates="2026-06-05")
        self.assertEqual(self.cluster.ingest(drops, 2, "more", dates="2026-06-05", late=True), 2)
        self.assertEqual(self.cluster.ingest(drops, 2, "more", dates="2026-06-05"), 0)
        night = {"period": "2026-06-11..2026-06-11", "late": True}
        with self.assertRaisesRegex(ValueError, "row 1 is outside"):
            self.cluster.ingest(drops, 2, "night", dates=[days[0], "2026-06-12"], **night)
        self.assertEqual(self.cluster.ingest(drops, 2, "night", dates=[days[0], "2026-06-11"], **night), 2)
        with self.assertRaisesRegex(depot.DepotError, "overlaps"):
            self.cluster.ingest(drops, 2, "night again", dates=days, **night)

    def test_a_large_float_weighs_its_shortest_decimal(self):
        for column in (np.float32([1048576.1]), pandas.Series([1048576.1], dtype="float32")):
            self.assertEqual(list(depot._points.to_thousandths(None, column, 1)), [1048576100])

    def test_depots_keep_their_codes_and_a_swapped_one_draws_a_warning(self):
        self.cluster.ingest([[60.0, 10.0], [60.0, 11.0]], 0, load="pair")
        pair = {"type": "Polygon", "coordinates": [[[9.99, 59.99], [11.01, 59.99], [11.01, 60.01], [9.99, 60.01], [9.99, 59.99]]]}
        depots = pandas.DataFrame({"lat": [60.0, 60.0], "lon": [10.0, 11.0]})
        for header in ("id", "Depot ID"):
            plan = self.cluster.plan(score=depots.assign(**{header: ["01", "DEP-7"]}), within=pair)
            for given in (plan, plan.to_frame()):
                again = self.cluster.plan(score=given, within=pair).to_frame()
                self.assertEqual(list(again["code"]), ["01", "DEP-7"])
                self.assertEqual(again["id"][0], 1)
        with self.assertWarnsRegex(UserWarning, r"\[11.0, 60.0\] serves no drop"):
            self.cluster.plan(score=[[60.0, 10.0], [11.0, 60.0]], within=pair)

    def test_a_load_is_the_same_as_a_file_of_its_rows(self):
        drops = np.vstack([random_drops(10, seed=2), [[-0.0, 5]]])
        self.assertEqual(self.cluster.ingest(drops, 2, "both"), len(drops))
        with tempfile.NamedTemporaryFile(suffix=".csv") as file:
            pandas.DataFrame(drops, columns=["lat", "lon"]).to_csv(file.name, index=False)
            command = [*DEPOT, "ingest", file.name, "--load=both", "--partition", "2", "--url", URL]
            self.assertIn("No row was new", subprocess.check_output(command, text=True))

    def test_a_count_is_refused_unless_its_load_is_saved(self):
        frame = pandas.DataFrame({"lat": [1, 3], "lon": [2, 4], "Count": [1, 40]})
        with self.assertRaisesRegex(ValueError, "'Count' would be ignored"):
            self.cluster.ingest(frame, 2, load="counted")
        # Release 0.1.0 took it for these two drops.
        self.assertEqual(self.cluster.ingest(frame.assign(Count=1), 2, load="counted"), 2)
        self.assertEqual(self.cluster.ingest(frame, 2, load="counted"), 0)
        with self.assertRaisesRegex(ValueError, "'Count' would be ignored"):
            self.cluster.ingest(frame.assign(lat=5), 2, load="counted")

    def test_what_would_be_misread_saves_nothing(self):
        frame = pandas.DataFrame({"lat": [3, 1], "lon": [2, 4], "kg": [2, 300], "day": ["2026-01-01", "2026-12-01"]})
        for complaint, drops, options in [
            ("index of weights", frame.sort_values("lat"), {"weights": frame.kg}),
            ("index of dates", frame.sort_values("lat"), {"dates": frame.day}),
            ("'drops' would be ignored", frame.assign(drops=[500, 1]), {}),
            ("'count' would be ignored", frame.assign(count=[500, 1]).set_index("count"), {}),
            ("weight of row 1", frame, {"weights": [1, 100000.0078125]}),
            ("weigh over", frame, {"weights": [3e11, 3e11]}),
            ("over a year from today", frame, {"dates": "2092-06-01"}),
        ]:
            with self.subTest(complaint), self.assertRaisesRegex(ValueError, complaint):
                self.cluster.ingest(drops, 2, load=complaint, **options)

    def test_depots_keep_the_ids_in_their_index(self):
        self.cluster.ingest([[1, 2]], 2, load="a/b")
        depots = pandas.DataFrame({"id": [7, 9], "lat": [1, 3], "lon": [2, 4], " code": [" A", b"B"]})
        plan = self.cluster.plan(score=depots.set_index("id"), only=range(2, 3))
        self.assertEqual(plan.to_frame()[["id", "code"]].values.tolist(), [[7, "A"], [9, "B"]])

    def test_a_road_map_is_added_and_planned_on(self):
        with tempfile.TemporaryDirectory() as directory:
            vertices, arcs, roads = (pathlib.Path(directory, name) for name in ("v.csv", "a.csv", "own.roads"))
            vertices.write_text("id,lat,lon\na,-20,20\nb,-20,20.1\n")
            arcs.write_text("from,to,seconds\na,b,90\nb,a,120\n")
            subprocess.check_output([*DEPOT, "roads", "import", "--vertices", vertices, "--arcs", arcs, "--out", roads])
            with self.assertRaisesRegex(ValueError, "not a road map"):
                self.cluster.add_roads(arcs, "own")
            added = self.cluster.add_roads(roads, "own")
        self.assertEqual([(it["hash"], it["names"]) for it in self.cluster.roads()], [(added, ["own"])])
        self.cluster.ingest([[-20, 20], [-20, 20.1]], 2, "by road")
        plan = self.cluster.plan(score=[[-20, 20]], only=[2], roads="own", direction="to", off_map="skip")
        self.assertEqual((plan.drops, plan.radius), (2, 120))

    def test_refusals_say_why(self):
        with self.assertRaisesRegex(ValueError, "row 1"):
            self.cluster.ingest([[1, 2], [np.nan, 2]], 2)
        frame = pandas.DataFrame({"lat": [1], "lon": [2]})
        for unordered in ({"lon": "lon", "lat": "lat"}, {"lat", "lon"}):
            with self.assertRaisesRegex(ValueError, "a list of the names for lat,lon"):
                self.cluster.ingest(frame, 2, columns=unordered)
        self.cluster.ingest([[1, 2]], 2, load="a/b")
        with self.assertRaises(depot.DepotError) as conflict:
            self.cluster.ingest([[3, 4]], 2, load="a/b")
        self.assertEqual(conflict.exception.status, 409)
        with self.assertRaisesRegex(depot.DepotError, "colour"):
            self.cluster.plan(1, colour="red")
        with self.assertRaisesRegex(depot.DepotError, "did not answer"):
            depot.Cluster(NOBODY_LISTENS, retry_seconds=0).status()
        self.assertIsNone(self.cluster.latest("no such name"))

    def test_the_readme_runs_and_its_plan_is_the_latest(self):
        example = re.search(r"```python\n(.*?)```", README.read_text(), re.S)
        names = {}
        exec(example[1], names)
        self.assertEqual(self.cluster.latest().id, names["plan"].id)
