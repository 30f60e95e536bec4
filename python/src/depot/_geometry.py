"""The active geometry of a GeoDataFrame, or a GeoSeries, as points of a space."""

from typing import Any, Optional

import numpy as np

# As in depot's files: about 11 m, and the rounding of columns with three decimals.
_SAME_PLACE_DEGREES = 1e-4
_COARSE_STEP_DEGREES = 1e-3
_CONVERTED_DECIMALS = 7
_SAME_PLACE_UNITS = 1


def of(points: Any) -> Optional[Any]:
    """Its GeoSeries, if it has one."""
    geometry = getattr(points, "geometry", None)
    return geometry if hasattr(geometry, "geom_type") else None


def to_array(geometry: Any, space: str) -> np.ndarray:
    """Latitude first in `geo`; in a Euclidean space, the geometry's own units."""
    kinds = {str(kind) for kind in geometry.geom_type} - {"Point"}
    if kinds:
        raise ValueError(f"the geometry holds {sorted(kinds)}, not only points")
    if space == "geo":
        if geometry.crs is None:
            raise ValueError("the geometry has no reference system; give it one with set_crs()")
        return _lat_lon(geometry)
    if geometry.crs is not None and geometry.crs.is_geographic:
        raise ValueError(f"the geometry is in degrees, but the cluster is of the space {space}")
    axes = [geometry.x, geometry.y] + ([geometry.z] if space == "euclidean:3" else [])
    return np.column_stack(axes)


def disagreement(points: Any, array: np.ndarray, space: str) -> Optional[str]:
    """Why the coordinates that were read from a frame and its geometry cannot both be right."""
    geometry = of(points)
    if geometry is None:
        return None
    rows = np.flatnonzero(np.asarray(geometry.geom_type == "Point"))
    columns = array[rows]
    compare = _compare_degrees if space == "geo" else _compare_on_plane
    exact, differs = compare(geometry.iloc[rows], columns)
    if not differs.any():
        return None
    first = int(np.argmax(differs))
    return (
        f"in row {rows[first]} the columns say {columns[first].tolist()} but the geometry says"
        f" {exact[first].tolist()}; pass frame.geometry, or only the columns"
    )


def _compare_degrees(geometry: Any, columns: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The geometry's points, and whether each differs from the columns' own."""
    exact = _lat_lon(geometry)
    steps = columns / _COARSE_STEP_DEGREES
    rounding = np.where(np.abs(steps - np.rint(steps)) < 1e-6, _COARSE_STEP_DEGREES / 2, 0)
    gap = np.abs((columns - exact + 180) % 360 - 180) - rounding
    gap[:, 1] *= np.cos(np.radians(columns[:, 0]))
    # A geometry of no declared system may be in metres.
    return exact, (gap > _SAME_PLACE_DEGREES).any(axis=1) & (np.abs(exact) <= 180).all(axis=1)


def _compare_on_plane(geometry: Any, columns: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The same in a Euclidean space, where the columns may be a projection of degrees."""
    exact = np.column_stack([geometry.x, geometry.y])
    projects = (np.abs(exact) <= (180, 90)).all(axis=1) & (np.abs(columns[:, :2]) > (180, 90)).any(axis=1)
    return exact, (np.linalg.norm(columns[:, :2] - exact, axis=1) > _SAME_PLACE_UNITS) & ~projects


def _lat_lon(geometry: Any) -> np.ndarray:
    given = np.column_stack([geometry.y, geometry.x])
    if geometry.crs is None:
        return given
    degrees = geometry.to_crs(4326)
    converted = np.column_stack([degrees.y, degrees.x])
    return np.where(converted == given, given, converted.round(_CONVERTED_DECIMALS))
