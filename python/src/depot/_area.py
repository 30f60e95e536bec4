"""A cluster's allowed area, tested as the cluster tests it."""

from fractions import Fraction
from typing import Any, Optional

import numpy as np

# Far above the relative rounding error of a cross product of doubles.
_ROUNDING_ERROR = 1e-14


def first_outside(area: dict[str, Any], points: np.ndarray, space: str) -> Optional[int]:
    """The first row that is not in a GeoJSON MultiPolygon. A point on an edge is inside."""
    xy = points[:, [1, 0] if space == "geo" else [0, 1]]
    order = np.argsort(xy[:, 1])
    x, y = xy[order, 0], xy[order, 1]
    inside = np.zeros(len(points), dtype=bool)
    for rings in area["coordinates"]:
        inside |= _in_polygon(rings, x, y)
    return None if inside.all() else int(order[~inside].min())


def _in_polygon(rings: list[list[list[float]]], x: np.ndarray, y: np.ndarray) -> np.ndarray:
    """The even-odd rule, for points in the order of y."""
    odd = np.zeros(len(x), dtype=bool)
    on_edge = np.zeros(len(x), dtype=bool)
    for ring in rings:
        for ends in zip(ring, ring[1:]):
            low, high = sorted(ends, key=lambda end: end[1])
            beside = slice(np.searchsorted(y, low[1]), np.searchsorted(y, high[1], "right"))
            side = _side(low, high, x[beside], y[beside])
            odd[beside] ^= (side > 0) & (y[beside] < high[1])
            between = (min(low[0], high[0]) <= x[beside]) & (x[beside] <= max(low[0], high[0]))
            on_edge[beside] |= (side == 0) & between
    return odd | on_edge


def _side(start: list[float], end: list[float], x: np.ndarray, y: np.ndarray) -> np.ndarray:
    """Exactly: 1 for each point to the left of a line, -1 to its right, and 0 on it."""
    first, second = (end[0] - start[0]) * (y - start[1]), (end[1] - start[1]) * (x - start[0])
    side: np.ndarray = np.sign(first - second)
    for row in np.flatnonzero(np.abs(first - second) < _ROUNDING_ERROR * np.abs(first)):
        x0, y0, x1, y1, px, py = map(Fraction, (*start, *end, x[row], y[row]))
        cross = (x1 - x0) * (py - y0) - (y1 - y0) * (px - x0)
        side[row] = (cross > 0) - (cross < 0)
    return side
