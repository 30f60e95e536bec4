"""A sender for streams, with the same batches and ids as Java's StreamSender, which explains them."""

from __future__ import annotations

import dataclasses
import operator
import re
import threading
from typing import Any

import numpy as np

from depot import _points
from depot._errors import DepotError
from depot._http import Connection
from depot._stream_range import OFFSETS_PER_RANGE, RangeSender, StreamBatches

_MAX_RANGES_IN_FLIGHT = 16
# How long a batch that is not full waits for more rows.
_LINGER_SECONDS = 0.02


@dataclasses.dataclass(eq=False)
class _Range:
    """Its columns hold the rows that are not yet saved: offsets, places, thousandths and days."""

    first_offset: int
    columns: list[np.ndarray]
    sender: RangeSender
    full: threading.Event = dataclasses.field(default_factory=threading.Event)
    sending: bool = False

    @property
    def offsets(self) -> np.ndarray:
        return self.columns[0]


class StreamSender:
    """Saves a stream of drops so that each counts once, however often it is read again.

    `Cluster.stream` makes one. Safe for any number of threads.
    """

    def __init__(self, connection: Connection, space: str, partition: int, name: str, from_offset: int) -> None:
        if not re.fullmatch(r"[\w.-]{1,200}", name, re.ASCII):
            raise ValueError(f"a stream's name is 1 to 200 letters, digits, '_', '.' or '-', not {name!r}")
        from_offset = operator.index(from_offset)
        if from_offset < 0:
            raise ValueError(f"a stream cannot begin at offset {from_offset}")
        self._batches = StreamBatches(connection, operator.index(partition), name)
        self._space = space
        self._name = name
        self._from_offset = self._next_offset = from_offset
        # By offset. Only the last can be open to more rows.
        self._ranges: list[_Range] = []
        self._failure: Exception | None = None
        self._changed = threading.Condition()

    def add(
        self,
        offsets: Any,
        drops: Any,
        columns: list[str] | None = None,
        weights: Any = None,
        dates: Any = None,
        time_zone: str | None = None,
    ) -> None:
        """Takes rows, and sends them in the background. It waits while too many are unconfirmed.

        `offsets` has one for each row, or is that of the first if they follow one another. They must
        rise, and may have gaps. The other arguments are those of `Cluster.ingest`. After a
        `DepotError`, go on with a new sender, from `resume_offset`.
        """
        if len(drops) == 0 and (np.ndim(offsets) == 0 or len(offsets) == 0):
            return
        for name, values in (("offsets", offsets), ("weights", weights), ("dates", dates)):
            if objection := _points.misalignment(drops, name, values):
                raise ValueError(objection)
        drops = _points.with_index_as_columns(drops)
        count = _points.count_column(drops, [*(columns or []), *([weights] if isinstance(weights, str) else [])])
        if count is not None:
            raise ValueError(f"the column {count!r} would be ignored, since each row of a stream is one drop")
        array = _points.to_array(drops, self._space, columns)
        table = [
            _to_offsets(offsets, len(array)),
            array,
            _points.to_thousandths(drops, weights, len(array)),
            _points.to_days(drops, dates, len(array), time_zone),
        ]
        starts = [0, *(np.flatnonzero(np.diff(table[0] // OFFSETS_PER_RANGE)) + 1), len(array)]
        with self._changed:
            for start, end in zip(starts, starts[1:]):
                self._append([column[start:end].copy() for column in table])

    def flush(self) -> int:
        """Waits until every row so far has been answered, and returns `confirmed_offset`.

        It does not wait for the rows that are added meanwhile.
        """
        with self._changed:
            end = self._next_offset
            self._changed.wait_for(
                lambda: self._failure or not any(it.sending and it.offsets[0] < end for it in self._ranges)
            )
            self._require_no_failure()
            return self.confirmed_offset

    @property
    def confirmed_offset(self) -> int:
        """Every row that was added with a lower offset is saved.

        Rows that are being read again are confirmed only once the whole of their earlier batch has been added.
        """
        with self._changed:
            return next((int(it.offsets[0]) for it in self._ranges if len(it.offsets)), self._next_offset)

    @property
    def resume_offset(self) -> int:
        """Where the next run can begin: the offset to store, or to commit. Any earlier value is safe too.

        It is the confirmed offset, except in a range whose batches have named no offsets.
        """
        with self._changed:
            confirmed = self.confirmed_offset
            first = _range_of(confirmed)
            if any(it.first_offset == first and it.sender.has_spans for it in self._ranges):
                return confirmed
            return max(first, self._from_offset)

    def _append(self, columns: list[np.ndarray]) -> None:
        """Takes rows of one range."""
        offset = int(columns[0][0])
        while True:
            self._require_no_failure()
            if offset < self._next_offset:
                raise ValueError(
                    f"stream {self._name} expects offset {self._next_offset} or a later one, not {offset}."
                    " To read it again, make a new sender"
                )
            last = self._ranges[-1] if self._ranges else None
            if last and last.first_offset == _range_of(offset):
                last.columns = [np.concatenate(pair) for pair in zip(last.columns, columns)]
                break
            if last:
                self._next_offset = max(self._next_offset, last.first_offset + OFFSETS_PER_RANGE)
                last.full.set()
                self._advance(last)
            if len(self._ranges) < _MAX_RANGES_IN_FLIGHT:
                first = _range_of(offset)
                last = _Range(first, columns, RangeSender(self._batches, first, self._from_offset > first))
                self._ranges.append(last)
                break
            self._require_no_failure()
            self._changed.wait()
        self._next_offset = int(columns[0][-1]) + 1
        if self._next_offset % OFFSETS_PER_RANGE == 0:
            last.full.set()
        self._advance(last)

    def _advance(self, rows: _Range) -> None:
        """Starts the range's next batch, if it has the rows for one."""
        if rows.sending or self._failure:
            return
        if rows.sender.is_ready(rows.offsets, self._next_offset):
            try:
                threading.Thread(target=self._send_next, args=(rows,), daemon=True).start()
                rows.sending = True
            except RuntimeError as error:
                self._failure = error
        elif rows.full.is_set():
            self._ranges.remove(rows)

    def _send_next(self, rows: _Range) -> None:
        saved = 0
        try:
            rows.full.wait(_LINGER_SECONDS)
            with self._changed:
                columns = rows.columns
            saved = rows.sender.send_next(columns)
        except Exception as error:
            with self._changed:
                self._failure = self._failure or error
        finally:
            with self._changed:
                rows.columns = [column[saved:] for column in rows.columns]
                rows.sending = False
                self._advance(rows)
                self._changed.notify_all()

    def _require_no_failure(self) -> None:
        if cause := self._failure:
            raise DepotError(
                f"stream {self._name} is confirmed only below offset {self.confirmed_offset},"
                f" and can resume at {self.resume_offset}: {cause}",
                getattr(cause, "status", None),
                getattr(cause, "problem", None),
            ) from cause


def _range_of(offset: int) -> int:
    return offset - offset % OFFSETS_PER_RANGE


def _to_offsets(offsets: Any, rows: int) -> np.ndarray:
    given = np.asarray(offsets)
    if given.dtype.kind not in "iu" or given.shape not in ((), (rows,)):
        raise ValueError(f"expected a whole number as the first offset, or one for each of {rows} rows")
    given = given.astype(np.int64) + (np.arange(rows) if given.shape == () else 0)
    if given.min() < 0 or (np.diff(given) <= 0).any():
        raise ValueError("a stream's offsets must rise, from 0 or more")
    return given
