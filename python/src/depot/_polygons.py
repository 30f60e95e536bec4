"""An area as GeoJSON in a cluster's space."""

from typing import Any, Callable

import numpy as np

# As in Java's ProjectedRing, which explains them.
_EDGE_TOLERANCE_DEGREES = 1e-6
_MAX_HALVINGS = 12
_MAX_STEP_DEGREES = 45
_NOISE_DEGREES = 2e-7

Conversion = Callable[[np.ndarray], np.ndarray]


def to_geojson(area: Any, space: Callable[[], str]) -> "dict[str, Any]":
    """A GeoDataFrame or a GeoSeries is converted for `geo`, and never for a Euclidean space. Only those ask for it."""
    crs = getattr(area, "crs", None)
    if crs is None:
        return dict(getattr(area, "__geo_interface__", area))
    geometry = area.geometry
    if space() != "geo":
        if crs.is_geographic:
            raise ValueError(f"the area is in degrees, but the cluster is of the space {space()}")
        return dict(geometry.__geo_interface__)
    if crs.is_geographic:
        return dict(geometry.to_crs(4326).__geo_interface__)
    return _converted(geometry.__geo_interface__, _conversion_from(crs))


def _conversion_from(crs: Any) -> Conversion:
    import pyproj  # GeoPandas needs it.

    transformer = pyproj.Transformer.from_crs(crs, 4326, always_xy=True)
    return lambda xy: np.column_stack(transformer.transform(xy[:, 0], xy[:, 1]))


def _converted(item: Any, convert: Conversion) -> "dict[str, Any]":
    """Anything but polygons, and collections of them, is left for the cluster to refuse."""
    kind = item["type"]
    if kind == "FeatureCollection":
        parts = [feature["geometry"] for feature in item["features"] if feature["geometry"]]
    elif kind == "GeometryCollection":
        parts = item["geometries"]
    elif kind == "MultiPolygon":
        parts = [{"type": "Polygon", "coordinates": rings} for rings in item["coordinates"]]
    elif kind == "Polygon":
        return {"type": kind, "coordinates": [_ring_in_degrees(ring, convert).tolist() for ring in item["coordinates"]]}
    else:
        return dict(item)
    return {"type": "GeometryCollection", "geometries": [_converted(part, convert) for part in parts]}


def _ring_in_degrees(positions: Any, convert: Conversion) -> np.ndarray:
    """An edge that is straight in a projection is curved in degrees, so it is halved until its pieces follow the curve."""
    ring = np.asarray(positions, dtype=float)[:, :2]
    for halvings in range(_MAX_HALVINGS + 1):
        degrees = convert(ring)
        if not np.isfinite(degrees).all():
            raise ValueError("a vertex of the area is off the map of its reference system")
        middles = (ring[:-1] + ring[1:]) / 2
        coarse = np.flatnonzero(_are_coarse(degrees[:-1], convert(middles), degrees[1:]))
        if halvings == _MAX_HALVINGS or len(coarse) == 0:
            break
        ring = np.insert(ring, coarse + 1, middles[coarse], axis=0)
    return _on_one_side(degrees)


def _are_coarse(starts: np.ndarray, on_curve: np.ndarray, ends: np.ndarray) -> np.ndarray:
    to_start, to_end = ((it[:, 0] - on_curve[:, 0] + 180) % 360 - 180 for it in (starts, ends))
    gaps = np.hypot((to_start + to_end) / 2, on_curve[:, 1] - (starts[:, 1] + ends[:, 1]) / 2)
    long = (_are_on_meridian(starts) | _are_on_meridian(ends)) & (np.abs(to_end) > _MAX_STEP_DEGREES)
    cuts = _are_on_meridian(starts) & _are_on_meridian(ends)
    return np.logical_or(~(gaps <= _EDGE_TOLERANCE_DEGREES) & ~cuts, long)


def _on_one_side(degrees: np.ndarray) -> np.ndarray:
    """A vertex on the 180th meridian takes the side of the one before."""
    on_meridian = _are_on_meridian(degrees)
    others = np.flatnonzero(~on_meridian)
    if len(others):
        before = others[np.searchsorted(others, np.flatnonzero(on_meridian)) - 1]
        degrees[on_meridian, 0] = np.copysign(180, degrees[before, 0])
    if (np.abs(np.diff(degrees[:, 0])) > 180).any():
        raise ValueError("the area crosses the 180th meridian; cut it in two there")
    return degrees


def _are_on_meridian(degrees: np.ndarray) -> np.ndarray:
    return np.less_equal(np.abs(np.abs(degrees[:, 0]) - 180), _NOISE_DEGREES)
