"""Needs no cluster, and no GeoPandas: how an area in a reference system is converted."""

import unittest
from types import SimpleNamespace
from typing import Any
from unittest import mock

import numpy as np

import depot
from depot import _area, _polygons

METRES_PER_DEGREE = 111_000


def frame(*ring: "tuple[float, float]", geographic: bool = False) -> Any:
    features = [{"geometry": None}, {"geometry": {"type": "MultiPolygon", "coordinates": [[[*ring, ring[0]]]]}}]
    geometry = SimpleNamespace(__geo_interface__={"type": "FeatureCollection", "features": features})
    return SimpleNamespace(crs=SimpleNamespace(is_geographic=geographic), geometry=geometry)


def from_polar(xy: np.ndarray) -> np.ndarray:
    """Equidistant about the north pole, so the 180th meridian runs up from the origin."""
    return np.column_stack([np.degrees(np.arctan2(xy[:, 0], -xy[:, 1])), 90 - np.hypot(*xy.T) / METRES_PER_DEGREE])


def erased_of(area: Any, *places: "tuple[float, float]", space: str = "geo") -> "list[bool]":
    """Whether each is in the polygon that `erase` sends."""
    cluster = depot.Cluster("http://127.0.0.1:1")
    cluster.space = space
    with mock.patch.object(_polygons, "_conversion_from", return_value=from_polar), mock.patch("depot._removals.Removal") as removal:
        cluster.erase(area, id="ticket", dry_run=True)
    sent = {"coordinates": [removal.call_args.args[2]["geometries"][0]["geometries"][0]["coordinates"]]}
    return [_area.first_outside(sent, from_polar(np.array([place]))[:, ::-1], "geo") is None for place in places]


class PolygonsTest(unittest.TestCase):
    def test_edges_stay_straight_on_their_own_plane(self) -> None:
        square = frame((0, -4e6), (1e5, -4e6), (1e5, -4.1e6), (0, -4.1e6))
        self.assertEqual(erased_of(square, *((5e4, -north) for north in (4e6 - 1, 4e6 + 1, 4.1e6 - 1, 4.1e6 + 1))), [False, True, True, False])

    def test_an_area_may_be_cut_at_the_meridian_but_not_cross_it(self) -> None:
        for side in (1, -1):
            half = frame((1e-3, 4e6), (side * 1e5, 4e6), (side * 1e5, 4.1e6), (-1e-3, 4.1e6))
            self.assertEqual(erased_of(half, (side, 4.05e6), (-side, 4.05e6), (0, -4.05e6)), [True, False, False])
        with self.assertRaisesRegex(ValueError, "crosses the 180th"):
            erased_of(frame((-1e5, 4e6), (1e5, 4e6), (1e5, 4.1e6)))

    def test_degrees_are_not_taken_for_a_plane(self) -> None:
        with self.assertRaisesRegex(ValueError, "in degrees"):
            erased_of(frame((0, 0), (1, 0), (1, 1), geographic=True), space="euclidean:2")
