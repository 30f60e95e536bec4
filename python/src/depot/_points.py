"""Arrays and data frames as points of a space."""

import struct

import numpy as np

_SPELLINGS = {"latitude": "lat", "longitude": "lon", "long": "lon", "lng": "lon"}
_MAX_DEGREES = (90, 180)

MEDIA_TYPE = "application/vnd.depot.drops"


def axis_names(space):
    return ["lat", "lon"] if space == "geo" else list("xyzw"[: int(space.rpartition(":")[2])])


def to_array(points, space, columns=None):
    """One row of doubles for each point, latitude first.

    Raises ValueError for the first row that is no point of the space.
    """
    axes = axis_names(space)
    if hasattr(points, "columns"):
        names = columns or [_column_for(axis, points.columns) for axis in axes]
        points = np.column_stack([np.asarray(points[name], dtype=float) for name in names])
    elif columns:
        raise ValueError("only a data frame has named columns")
    # Adding zero turns -0.0 into 0.0, as the hash of a load requires.
    array = np.asarray(points, dtype=float) + 0.0
    if array.ndim != 2 or array.shape[1] != len(axes) or len(array) == 0:
        raise ValueError(f"expected rows of {','.join(axes)}, not the shape {array.shape}")
    allowed = np.abs(array) <= _MAX_DEGREES if space == "geo" else np.isfinite(array)
    if not allowed.all():
        row = int(np.argmin(allowed.all(axis=1)))
        raise ValueError(f"row {row}, {array[row].tolist()}, is not a point of the space {space}")
    return array


def _column_for(axis, names):
    found = [n for n in names if _SPELLINGS.get(str(n).lower(), str(n).lower()) == axis]
    if len(found) != 1:
        raise ValueError(f"{len(found)} of the columns {list(names)} mean {axis}; give columns=")
    return found[0]


def encode(array):
    """The binary form of a batch."""
    header = struct.pack("<3sBBBI", b"DRP", 1, array.shape[1], 8, len(array))
    return header + array.astype("<f8").tobytes()
