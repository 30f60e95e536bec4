"""Arrays and data frames as points of a space."""

import datetime
import hashlib
import re
import struct
from collections.abc import Mapping, Sequence
from typing import Any, Optional

import numpy as np

from depot import _zones

from . import _geometry

_SPELLINGS = {"latitude": "lat", "longitude": "lon", "long": "lon", "lng": "lon"}
_COUNT_NAMES = {"count", "counts", "dropcount", "drops"}
_MAX_DEGREES = (90, 180)
_MIN_MAGNITUDE = 1e-100
_MAX_MAGNITUDE = 1e18

# Weights are whole thousandths.
_UNIT = 1000
_MAX_THOUSANDTHS = 400_000_000_000 * _UNIT
_WEIGHT_ROUNDING_ERROR = 1e-6
_MAX_WRITTEN_BINARY_PLACES = 6
# As in depot's files: a double with no more binary places may be meant as it stands.
_MAX_MEANT_BINARY_PLACES = 8
_AMBIGUOUS_NUMBER = re.compile(r"[1-9]\d{0,2}[,.]\d{3}")
_PLACES_HEX_DIGITS = 32

# Days count from 1970-01-01, which stands for none.
_EPOCH = datetime.date(1970, 1, 1)
_FIRST_DAY = (datetime.date(1971, 1, 1) - _EPOCH).days
_LAST_DAY = (datetime.date(2099, 12, 31) - _EPOCH).days
_MAX_DAYS_AHEAD = 366
_ISO_DATE = re.compile(r"(\d{4}-\d\d-\d\d)([T ]\d\d.*)?")
_GAPS = {"", "None", "nan", "NaT", "<NA>", "--"}

MEDIA_TYPE = "application/vnd.depot.drops"


def axis_names(space):
    return ["lat", "lon"] if space == "geo" else list("xyzw"[: int(space.rpartition(":")[2])])


def _refuse(reason: str) -> None:
    raise ValueError(reason)


def column_names(frame: Any) -> list:
    """Those of a data frame or an Arrow table; none of anything else."""
    return list(getattr(frame, "column_names", getattr(frame, "columns", [])))


def decoded(column: Any) -> Any:
    """NumPy would give the nulls of an Arrow dictionary column one of its values."""
    kind = getattr(column, "type", None)
    return column.cast(kind.value_type) if kind is not None and hasattr(kind, "index_type") else column


def to_objects(column: Any) -> np.ndarray:
    """A column's values as they are. NumPy would take Arrow's integers beside a null for floats."""
    return np.asarray(column.to_pylist() if hasattr(column, "to_pylist") else column, dtype=object)


def with_index_as_columns(frame: Any) -> Any:
    """A data frame's named index, as `index_col=` or `groupby` make it, counts as its columns."""
    if not hasattr(frame, "assign"):
        return frame
    names = [it for it in frame.index.names if isinstance(it, str) and it not in frame.columns]
    return frame.assign(**{it: frame.index.get_level_values(it) for it in names}) if names else frame


def misalignment(frame: Any, name: str, values: Any) -> Optional[str]:
    """Why a Series cannot be paired with a frame's rows: its index and its order disagree."""
    indexes = [getattr(it, "index", None) for it in (frame, values)]
    if not all(hasattr(it, "equals") for it in indexes) or indexes[0].equals(indexes[1]):
        return None
    return (
        f"the index of {name} is not that of the frame. To pair them by index, pass"
        f" {name}.loc[frame.index]; by position, {name}.to_list()"
    )


def to_array(points, space, columns=None, on_objection=_refuse):
    """One row of doubles for each point, latitude first.

    Raises ValueError for the first row that is no point of the space. `on_objection` is told if a
    frame's columns contradict its geometry.
    """
    axes = axis_names(space)
    if isinstance(columns, (Mapping, set, frozenset)):
        raise ValueError(f"columns must be a list of the names for {','.join(axes)}, in that order")
    if hasattr(getattr(points, "dtype", None), "fields") and hasattr(points, "struct"):
        points = points.struct.unnest()  # A column of structs in Polars, which NumPy would read by position.
    frame, geometry = points, _geometry.of(points)
    usual = {_meaning(name) for name in column_names(points)}
    from_geometry = geometry is not None and not columns and not usual.issuperset(axes)
    if from_geometry:
        points = _geometry.to_array(geometry, space)
    elif hasattr(points, "columns"):
        names = columns or [_column_for(axis, column_names(points)) for axis in axes]
        if not columns and space != "geo":
            _refuse_further_axis(space, column_names(points))
        points = np.column_stack([_floats(points[name]) for name in names])
    elif columns:
        raise ValueError("only a data frame has named columns")
    elif disorder := _disorder_of_named_rows(points, axes):
        on_objection(disorder)
    # Adding zero turns -0.0 into 0.0, as the hash of a load requires.
    array = _floats(points) + 0.0
    if array.ndim != 2 or array.shape[1] != len(axes) or len(array) == 0:
        raise ValueError(f"expected rows of {','.join(axes)}, not the shape {array.shape}")
    size = np.abs(array)
    allowed = size <= (_MAX_DEGREES if space == "geo" else _MAX_MAGNITUDE)
    allowed &= (size == 0) | (size >= _MIN_MAGNITUDE)
    if not allowed.all():
        row = int(np.argmin(allowed.all(axis=1)))
        raise ValueError(f"row {row}, {array[row].tolist()}, is not a point of the space {space}")
    if not columns and not from_geometry and (conflict := _geometry.disagreement(frame, array, space)):
        on_objection(conflict)
    return array


def _disorder_of_named_rows(rows: Any, axes: "list[str]") -> Optional[str]:
    """Rows are read by position, though named tuples and Series may say otherwise."""
    first = rows[0] if isinstance(rows, Sequence) and rows else None
    names = list(first.keys() if hasattr(first, "keys") else getattr(first, "_fields", getattr(first, "__fields__", ())))
    if all(_meaning(name) == axis or _meaning(name) not in axes for name, axis in zip(names, axes)):
        return None
    return f"the rows are in the order {','.join(map(str, names))}; give {','.join(axes)}, or a data frame"


def count_column(drops: Any, columns: Optional[list]) -> Optional[str]:
    """The column of a data frame which says that a row stands for another number of drops than 1."""
    for name in column_names(drops):
        is_count = re.sub(r"[\s_-]", "", str(name).lower()) in _COUNT_NAMES
        if is_count and name not in list(columns or []):
            if any(str(value) not in ("1", "1.0") for value in to_objects(drops[name])):
                return name
    return None


def _floats(values):
    """A masked value becomes NaN, and so is refused. What lies under the mask is no coordinate."""
    masked = isinstance(values, (list, tuple)) and any(map(np.ma.isMaskedArray, values))
    if masked or np.ma.isMaskedArray(values):
        return np.ma.array(values, dtype=float).filled(np.nan)
    return np.asarray(decoded(values), dtype=float)


def _refuse_further_axis(space, names):
    further = "xyzw"[len(axis_names(space)) :][:1]
    if further and further in (str(name).lower() for name in names):
        raise ValueError(f"the space {space} has no axis {further}; to ignore it, give columns=")


def _meaning(name: Any) -> str:
    return _SPELLINGS.get(str(name).lower(), str(name).lower())


def _column_for(axis, names):
    found = [n for n in names if _meaning(n) == axis]
    if len(found) != 1:
        raise ValueError(f"{len(found)} of the columns {list(names)} mean {axis}; give columns=")
    return found[0]


def to_thousandths(drops: Any, weights: Any, rows: int, on_objection=_refuse) -> np.ndarray:
    """Each drop's weight, from a frame's column of that name or from a sequence. A gap weighs 1."""
    if weights is None:
        return np.broadcast_to(np.int64(_UNIT), rows)
    if isinstance(weights, str):
        if weights not in column_names(drops):
            raise ValueError(f"the drops have no column {weights!r}")
        weights = drops[weights]
    given = _floats(weights.astype(float) if hasattr(weights, "isna") else weights)
    if given.shape != (rows,):
        raise ValueError(f"expected a weight for each of {rows} rows, not the shape {given.shape}")
    if np.asarray(weights).dtype.kind in "OUST" and (ambiguity := ambiguity_of_text(weights, "weight")):
        on_objection(ambiguity)
    given = np.clip(np.where(np.isnan(given), 1.0, given), 0, _MAX_THOUSANDTHS)
    # As in depot's files, a float stands for its shortest decimal.
    widened = ~_is_whole(given * _UNIT) & (given * 2**_MAX_WRITTEN_BINARY_PLACES % 1 != 0)
    declared = np.asarray(weights).dtype == np.float32
    single = (declared | widened) & (given.astype(np.float32) == given)
    exact = given.copy()
    given[single] = given[single].astype(np.float32).astype(str).astype(float)
    meant = (exact * 2**_MAX_MEANT_BINARY_PLACES % 1 == 0) | (np.abs(given - exact) * _UNIT >= 0.5)
    rounded = single & meant & (not declared)
    scaled = np.rint(given * _UNIT)
    allowed = _are_weights(given)
    rule = "is not a number from 0.001 to 400,000,000,000 with at most three decimals"
    if not allowed.all():
        raise ValueError(f"the weight of row {int(np.argmin(allowed))} {rule}")
    if rounded.any():
        on_objection(f"the weight of row {int(np.argmax(rounded))} {rule}")
    if scaled.sum() > _MAX_THOUSANDTHS:
        raise ValueError(
            "the drops weigh over 400,000,000,000, the most that a partition holds, so nothing was"
            " sent. Give weights in a larger unit, or use more partitions"
        )
    return scaled.astype(np.int64)


def may_group_thousands(value: Any) -> bool:
    """Whether it is a text such as `12.000`, which is twelve in some countries and twelve thousand in others."""
    text = value.decode("latin-1") if isinstance(value, bytes) else value
    return isinstance(text, str) and bool(_AMBIGUOUS_NUMBER.fullmatch(text.strip()))


def ambiguity_of_text(column: Any, what: str) -> Optional[str]:
    """Why a column of amounts cannot be read, as in depot's files."""
    for row, value in enumerate(to_objects(column)):
        if may_group_thousands(value):
            return f"the {what} of row {row} is the text {value!r}, which may have three decimals or a thousands separator; give numbers"
    return None


def _are_weights(numbers: np.ndarray) -> np.ndarray:
    scaled = np.rint(numbers * _UNIT)
    return np.logical_and(_is_whole(numbers * _UNIT), (scaled > 0) & (scaled <= _MAX_THOUSANDTHS))


def _is_whole(values: np.ndarray) -> np.ndarray:
    error = np.maximum(_WEIGHT_ROUNDING_ERROR, 2 * np.spacing(values))
    return np.less_equal(np.abs(values - np.rint(values)), error)


def to_days(drops: Any, dates: Any, rows: int, time_zone: Optional[str] = None) -> np.ndarray:
    """Each drop's day, from a frame's column of that name, a sequence or one date. A gap gives 0."""
    if dates is None:
        return np.broadcast_to(np.int64(0), rows)
    if isinstance(dates, str) and dates in column_names(drops):
        dates = drops[dates]
    elif isinstance(dates, str) and not _ISO_DATE.fullmatch(dates):
        raise ValueError(f"the drops have no column {dates!r}")
    elif np.ndim(dates) == 0:
        return np.broadcast_to(to_days(drops, [dates], 1, time_zone), rows)
    # A day is that of the timestamp's own zone, and numpy would take the day in UTC.
    dtype = getattr(dates, "dtype", getattr(dates, "type", None))
    for inner in ("pyarrow_dtype", "value_type"):
        dtype = getattr(dtype, inner, dtype)
    zoned = getattr(dtype, "tz", None) or getattr(dtype, "time_zone", None)
    given = np.asarray(list(dates), dtype=object) if zoned or np.ma.isMaskedArray(dates) else np.asarray(decoded(dates))
    if given.shape != (rows,):
        raise ValueError(f"expected a date for each of {rows} rows, not the shape {given.shape}")
    zone = None if time_zone is None else _zones.named(str(time_zone))
    if given.dtype.kind != "M":
        given = np.array([_date_text(value, zone) for value in given])
    given = given.astype("datetime64[D]")
    days = np.where(np.isnat(given), 0, given.astype(np.int64))
    allowed = np.isnat(given) | ((days >= _FIRST_DAY) & (days <= _LAST_DAY))
    if not allowed.all():
        row = int(np.argmin(allowed))
        raise ValueError(f"the date of row {row}, {given[row]}, is not from 1971 to 2099")
    return days


def first_date(days: np.ndarray) -> str:
    return (_EPOCH + datetime.timedelta(days=int(days[days != 0].min()))).isoformat()


def far_future(days: np.ndarray) -> Optional[str]:
    """Why a date is taken for a mistyped one, if any is."""
    ahead = days > (datetime.datetime.now(datetime.timezone.utc).date() - _EPOCH).days + _MAX_DAYS_AHEAD
    if not ahead.any():
        return None
    row = int(np.argmax(ahead))
    return f"the date of row {row}, {first_date(days[row : row + 1])}, is over a year from today"


def period_of(days: np.ndarray) -> str:
    """From the first of the days to the last."""
    return f"{first_date(days)}..{first_date(days.max(keepdims=True))}"


def require_in_period(days: np.ndarray, period: str, late: bool) -> None:
    first, last = to_days(None, str(period).partition("..")[::2], 2)
    outside = (days > last) | ((days != 0) & (days < first) & (not late))
    if outside.any():
        raise ValueError(f"the date of row {int(np.argmax(outside))} is outside the period {period}")


def _date_text(value: Any, zone: Optional[datetime.tzinfo]) -> str:
    text = str(value).strip()
    if text in _GAPS:
        return "NaT"
    if not (match := _ISO_DATE.fullmatch(text)):
        raise ValueError(f"{text!r} is not a date such as 2026-12-31; convert it, as with pandas.to_datetime")
    return _zones.date_in(zone, match[1], match[2]) if zone and match[2] else match[1]


def is_weighted(thousandths: np.ndarray) -> bool:
    return bool((thousandths != _UNIT).any())


def hash_rows(array: np.ndarray, thousandths: np.ndarray, days: np.ndarray) -> str:
    """The hash of a load, whose first half depends on the places alone."""
    places = _hash_places(array)
    rows, kinds = np.nonzero(np.column_stack([thousandths != _UNIT, days != 0]))
    if len(rows) == 0:
        return places
    values = np.where(kinds == 0, thousandths[rows], -days[rows])
    pairs = np.column_stack([rows, values]).astype(">i8", order="C")
    columns = hashlib.sha256(pairs.data).hexdigest()
    return places[:_PLACES_HEX_DIGITS] + columns[:_PLACES_HEX_DIGITS]


def _hash_places(array: np.ndarray) -> str:
    return hashlib.sha256(array.astype(">f8", order="C").data).hexdigest()


def encode(array: np.ndarray, thousandths: np.ndarray, days: np.ndarray) -> bytes:
    """The binary form of a batch."""
    column = b"W\x08" + thousandths.astype("<i8").tobytes() if is_weighted(thousandths) else b""
    column += b"D\x02" + days.astype("<u2").tobytes() if days.any() else b""
    header = struct.pack("<3sBBBI", b"DRP", 2 if column else 1, array.shape[1], 8, len(array))
    return header + array.astype("<f8").tobytes() + column
