"""Which rows of a data frame `depot ingest` may have saved, given other columns of their file.

A load of release 0.2.0 has only a hash of those rows, so they must be found exactly.
"""

import datetime
import itertools
import re
from collections.abc import Iterator
from typing import Any, Optional

import numpy as np

from . import _points

_MONTH = re.compile("(jan)|(feb)|(mar)|(apr)|(may)|(jun)|(jul)|(aug)|(sep)|(oct)|(nov)|(dec)", re.IGNORECASE)
_TIME_OF_DAY = re.compile(r"\d\d?(:\d\d)+(\.\d+)?")
_FIELD_ORDERS = ("ymd", "dmy", "mdy")
_SAMPLED_VALUES = 100
_FEW_REJECTS = 10
_GAP = -1
_MAX_DECIMALS = 14


def repeats(frame: Any, rows: int, periods: "set[Optional[str]]", sizes: "set[int]") -> Iterator[np.ndarray]:
    """How many drops each row gives, under each choice of counts, weights, dates and period that has one of the sizes."""
    counts = [np.ones(rows, np.int64)]
    weighed, dated = [np.ones(rows, bool)], [np.ones(rows, bool)]
    columns = [column for column in _columns(frame) if column.shape == (rows,)]
    for numbers in filter(np.size, map(_numbers, columns)):
        gaps = np.isnan(numbers)
        whole, weights = (numbers >= 0) & (numbers == np.rint(numbers)), _points.are_weights(numbers)
        # A frame's gap may have been a blank, which is allowed, or a word such as NULL.
        for allowed in (gaps, np.zeros(rows, bool)):
            if _is_most(whole, gaps):
                counts.append(np.where(whole, numbers, allowed).astype(np.int64))
            if _is_most(weights, gaps):
                weighed.append(weights | allowed)
    counts = [count for count in counts if _may_leave(int(count.sum()), sizes)]
    for column in columns if counts else ():
        for days in _days(column):
            for period in periods:
                within = _points.are_in_period(days, period)
                dated += [within, within | (days == _GAP)]
    bad_weights, bad_dates = ([np.flatnonzero(~good) for good in _distinct(masks)] for masks in (weighed, dated))
    totals = [(count, count.sum()) for count in _distinct(counts)]
    for rejects in itertools.starmap(np.union1d, itertools.product(bad_weights, bad_dates)):
        for count, total in totals:
            if total - count[rejects].sum() in sizes:
                kept = count.copy()
                kept[rejects] = 0
                yield kept


def sampled_places(array: np.ndarray, limit: int) -> np.ndarray:
    """The places with the most decimals, which parsers and roundings change most, and then as many of any, since those may have been erased."""
    decimals = np.zeros(len(array), np.int8)
    for kept in range(_MAX_DECIMALS):
        decimals += (array.round(kept) != array).any(axis=1)
    shuffled = np.random.default_rng(0).permutation(len(array))
    orders = (shuffled[np.argsort(-decimals[shuffled], kind="stable")], shuffled[::-1])
    firsts = (array[order[: limit * limit]] for order in orders)
    return np.concatenate([it[np.sort(np.unique(it, axis=0, return_index=True)[1])[: limit // 2]] for it in firsts])


def _columns(frame: Any) -> Iterator[np.ndarray]:
    """But for those that share a name, or have no form in NumPy: the command took no counts, weights or dates from such."""
    for name in _points.column_names(frame):
        try:
            yield np.asarray(_points.decoded(frame[name]))
        except (KeyError, NotImplementedError, TypeError, ValueError):
            continue


def _may_leave(drops: int, sizes: "set[int]") -> bool:
    """As in the command, at most about half are taken to have been set aside."""
    return any(drops // 2 - _FEW_REJECTS <= size <= drops for size in sizes)


def _first_values(column: np.ndarray) -> "list[str]":
    texts = (str(value).strip() for value in column)
    return list(itertools.islice((text for text in texts if text not in _points.GAPS), _SAMPLED_VALUES))


def _numbers(column: np.ndarray) -> np.ndarray:
    """NaN for a gap, and -1 for what is neither a count nor a weight. Empty unless most values are numbers."""
    sample = _first_values(column)
    if 2 * sum(_number(text) >= 0 for text in sample) <= len(sample):
        return np.empty(0)
    numbers = column.astype(float) if column.dtype.kind in "fiu" else np.array([_number(str(it).strip()) for it in column])
    return np.where(np.abs(numbers) >= 1e12, -1.0, numbers)


def _distinct(arrays: "list[np.ndarray]") -> "list[np.ndarray]":
    return list({array.tobytes(): array for array in arrays}.values())


def _is_most(good: np.ndarray, gaps: np.ndarray) -> bool:
    return bool(2 * good.sum() > (~gaps).sum())


def _number(text: str) -> float:
    try:
        return float("nan" if text in _points.GAPS else text)
    except ValueError:
        return -1.0


def _days(column: np.ndarray) -> Iterator[np.ndarray]:
    """Each row's day, or 0 if it is bad, for each order of the fields under which most rows have one."""
    if column.dtype.kind == "M":
        yield np.where(np.isnat(column), _GAP, column.astype("datetime64[D]").astype(np.int64).clip(0))
        return
    sample = _first_values(column)
    for order in _FIELD_ORDERS:
        if 2 * sum(_day(text, order) > 0 for text in sample) > len(sample):
            texts = [_TIME_OF_DAY.sub(" ", str(value).strip()) for value in column]
            days = {text: _GAP if text in _points.GAPS else _day(text, order) for text in set(texts)}
            yield np.array([days[text] for text in texts])


def _day(text: str, order: str) -> int:
    numbers = re.findall(r"\d+", _TIME_OF_DAY.sub(" ", text))
    if month := _MONTH.search(text):
        numbers.insert(order.index("m"), str(month.lastindex))
    elif numbers and len(numbers[0]) >= 6:
        widths = [4 if field == "y" and len(numbers[0]) > 6 else 2 for field in order]
        numbers = [numbers[0][end - width:end] for width, end in zip(widths, itertools.accumulate(widths))]
    try:
        year, month_number, day = (int(numbers[order.index(field)]) for field in "ymd")
        date = datetime.date(year + 2000 if year < 100 else year, month_number, day)
    except (IndexError, OverflowError, ValueError):
        return 0
    return (date - datetime.date(1970, 1, 1)).days
