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


def repeats(frame: Any, rows: int, periods: "set[Optional[str]]") -> Iterator[np.ndarray]:
    """How many drops each row gives, under each choice of counts, weights, dates and period."""
    counts = [np.ones(rows, np.int64)]
    weighed, dated = [np.ones(rows, bool)], [np.ones(rows, bool)]
    for name in _points.column_names(frame):
        column = _points.to_objects(frame[name])
        if column.shape != (rows,):
            continue
        distinct: dict[str, int] = {}
        of_row = np.array([distinct.setdefault(str(value).strip(), len(distinct)) for value in column])
        texts = list(distinct)
        gaps = np.array([text in _points.GAPS for text in texts])[of_row]
        numbers = np.array([_number(text) for text in texts])[of_row]
        whole = (numbers >= 0) & (numbers % 1 == 0)
        # A frame's gap may have been a blank, which is allowed, or a word such as NULL.
        for allowed in (gaps, np.zeros(rows, bool)):
            if _is_most(whole, gaps):
                counts.append(np.where(whole, numbers, allowed).astype(np.int64))
            if _is_most(weights := _points.are_weights(numbers), gaps):
                weighed.append(weights | allowed)
        for days in _days(texts, of_row, gaps):
            for period in periods:
                within = _points.are_in_period(days, period)
                dated += [within, within | gaps]
    for count in _distinct(counts):
        for has_weight in _distinct(weighed):
            yield from (count * (has_weight & has_date) for has_date in _distinct(dated))


def _distinct(arrays: "list[np.ndarray]") -> "list[np.ndarray]":
    return list({array.tobytes(): array for array in arrays}.values())


def _is_most(good: np.ndarray, gaps: np.ndarray) -> bool:
    return bool(2 * good.sum() > (~gaps).sum())


def _number(text: str) -> float:
    """-1 for what is neither a count nor a weight."""
    try:
        return float(text) if 0 <= float(text) < 1e12 else -1.0
    except ValueError:
        return -1.0


def _days(texts: "list[str]", of_row: np.ndarray, gaps: np.ndarray) -> Iterator[np.ndarray]:
    """Each row's day, or 0, for each order of the fields under which most rows have one."""
    sample = [texts[index] for index in of_row[~gaps][:_SAMPLED_VALUES]]
    for order in _FIELD_ORDERS:
        if 2 * sum(_day(text, order) > 0 for text in sample) > len(sample):
            yield np.array([_day(text, order) for text in texts])[of_row]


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
