"""A sender for streams, with the same batches and ids as Java's StreamSender, which explains them."""

from __future__ import annotations

import dataclasses
import hashlib
import itertools
import operator
import re
import threading
from typing import Any
from urllib.parse import quote

import numpy as np

from depot import _points
from depot._errors import DepotError
from depot._http import Connection

# These two are part of every batch's id, so they can never change.
OFFSETS_PER_RANGE = 500
_PATH_BITS = 13

_MAX_RANGES_IN_FLIGHT = 16
# How long a batch that is not full waits for more rows.
_LINGER_SECONDS = 0.02


@dataclasses.dataclass(eq=False)
class _Range:
    """Its columns hold the rows that are not yet saved: offsets, places, thousandths and days."""

    first_offset: int
    columns: list[np.ndarray]
    full: threading.Event = dataclasses.field(default_factory=threading.Event)
    saved_batches: int = 0
    last_saved_id: str | None = None
    # Those that an earlier sender saved as the next batch; 0 if none is known.
    earlier_rows: int = 0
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
        if from_offset < 0 or from_offset % OFFSETS_PER_RANGE:
            raise ValueError(
                f"a stream cannot resume at offset {from_offset}: read it from {_range_of(max(from_offset, 0))},"
                " and store resume_offset in future"
            )
        self._connection = connection
        self._space = space
        self._partition = operator.index(partition)
        self._name = name
        self._next_offset = from_offset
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
        """Waits until every row so far has been answered, and returns `confirmed_offset`."""
        with self._changed:
            self._changed.wait_for(lambda: self._failure or not any(it.sending for it in self._ranges))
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
        """Where the next run can begin: the offset to store, or to commit. Any earlier value is safe too."""
        return _range_of(self.confirmed_offset)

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
                last = _Range(_range_of(offset), columns)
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
        if len(rows.offsets) >= max(1, rows.earlier_rows):
            rows.sending = True
            threading.Thread(target=self._send_next, args=(rows,), daemon=True).start()
        elif rows.full.is_set() and rows.earlier_rows:
            self._failure = self._other_rows(rows)
        elif rows.full.is_set():
            self._ranges.remove(rows)

    def _send_next(self, rows: _Range) -> None:
        try:
            rows.full.wait(_LINGER_SECONDS)
            with self._changed:
                count = rows.earlier_rows or len(rows.offsets)
                body = _points.encode(*(column[:count] for column in rows.columns[1:]))
                last_offset = int(rows.offsets[count - 1])
            batch = batch_id(self._name, rows.first_offset, rows.saved_batches)
            under_its_id = self._save(rows, batch, body, count, last_offset)
            with self._changed:
                if under_its_id == count:
                    rows.columns = [column[count:] for column in rows.columns]
                    rows.saved_batches += 1
                    rows.last_saved_id = batch
                    rows.earlier_rows = 0
                else:
                    rows.earlier_rows = under_its_id
        except Exception as error:
            with self._changed:
                self._failure = self._failure or error
        finally:
            with self._changed:
                rows.sending = False
                self._advance(rows)
                self._changed.notify_all()

    def _save(self, rows: _Range, batch: str, body: bytes, count: int, last_offset: int) -> int:
        """Returns how many rows the batch's id has now. If as many as were sent, they are those."""
        follows = f"&follows={quote(rows.last_saved_id, safe='')}" if rows.last_saved_id else ""
        try:
            self._connection.json(
                "PUT",
                f"/v1/partitions/{self._partition}/batches/{quote(batch, safe='')}?lastOffset={last_offset}{follows}",
                body,
                {"Content-Type": _points.MEDIA_TYPE},
                expect={"partition": self._partition, "version": int, "drops": count},
            )
        except DepotError as error:
            saved = error.problem.get("drops")
            if error.status not in (409, 410) or not isinstance(saved, int) or saved < 1:
                raise
            if saved > OFFSETS_PER_RANGE or (saved == count and error.status == 409):
                raise self._other_rows(rows) from None
            # With 410, a purge has left only their number and their last offset to compare.
            return saved
        return count

    def _other_rows(self, rows: _Range) -> DepotError:
        detail = (
            f"partition {self._partition} has other rows for its offsets {rows.first_offset} to"
            f" {rows.first_offset + OFFSETS_PER_RANGE - 1}. Send the same rows as before, or give another"
            " stream a name of its own"
        )
        return DepotError(detail, 409, {"detail": detail})

    def _require_no_failure(self) -> None:
        if cause := self._failure:
            raise DepotError(
                f"stream {self._name} is confirmed only below offset {self.confirmed_offset},"
                f" and can resume at {self.resume_offset}: {cause}",
                getattr(cause, "status", None),
                getattr(cause, "problem", None),
            ) from cause


def batch_id(name: str, first_offset: int, index: int) -> str:
    """Its last number is the least that takes it down the same path of shards as its range's first batch."""
    prefix = f"stream:{name}:{first_offset}:"
    path = _path_of(prefix + "0:0")
    return next(it for salt in itertools.count() if _path_of(it := f"{prefix}{index}:{salt}") == path)


def _path_of(batch: str) -> int:
    return int.from_bytes(hashlib.sha256(batch.encode()).digest()[:8], "big") >> (64 - _PATH_BITS)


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
