"""Which drops a question is about, by its polygons and its window."""
from typing import Any

import numpy as np

from area import in_polygon
from ledgers import UNDATED, Event, Ledger, day_of


def polygons_of(area: Event) -> list[Any]:
    return area["coordinates"] if area["type"] == "MultiPolygon" else [area["coordinates"]]


def in_area(points: np.ndarray, area: Event) -> np.ndarray:
    """Counts crossings in floating point. A point that is nearly on an edge's line goes to the exact test."""
    found, (x, y) = np.zeros(len(points), bool), points.T
    for rings in polygons_of(area):
        crossed, doubtful = np.zeros((2, len(points)), bool)
        for (ax, ay), (bx, by) in (edge for ring in rings for edge in zip(ring, ring[1:]) if edge[0] != edge[1]):
            left, right = (bx - ax) * (y - ay), (by - ay) * (x - ax)
            crossed ^= ((ay > y) != (by > y)) & ((left > right) == (by > ay))
            doubtful |= abs(left - right) <= 1e-9 * (abs(left) + abs(right))
        crossed[doubtful] = [in_polygon(rings, point) for point in points[doubtful].tolist()]
        found |= crossed
    return found


def in_window(days: np.ndarray, q: Event) -> np.ndarray:
    """Our questions give `last` only in days, and with `until`."""
    until = day_of(q.get("until", "2099-12-31"))
    since = until + 1 - int(q["last"].removesuffix("d")) if "last" in q else day_of(q.get("since", ""))
    months = days.astype("datetime64[D]").astype("datetime64[M]").astype(int) % 12 + 1
    return np.where(days == UNDATED, q["undated"] == "include", (since <= days) & (days <= until) & np.isin(months, q.get("months", range(13))))


def in_scope(ledger: Ledger, held: np.ndarray, q: Event, geo: bool) -> np.ndarray:
    """The indices of those of the held drops that the polygons and the window keep."""
    kept = np.flatnonzero(held)
    for field in {"within", "exclude"} & set(q):
        kept = kept[in_area(ledger.rows[kept][:, [1, 0] if geo else [0, 1]], q[field]) == (field == "within")]
    return kept[in_window(ledger.days[kept], q)] if "undated" in q else kept
