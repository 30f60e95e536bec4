"""The requests for one range of a stream, as in Java's RangeSender, which explains spans and links."""

from __future__ import annotations

import dataclasses
import hashlib
import itertools
import math
import threading
from typing import Union
from urllib.parse import quote

import numpy as np

from depot import _points
from depot._errors import DepotError
from depot._http import Connection

# These two are part of every batch's id, so they can never change.
OFFSETS_PER_RANGE = 500
_PATH_BITS = 13

_LEVEL_OF_SPANS = 8


@dataclasses.dataclass(frozen=True)
class _Span:
    """A saved batch that accounts for these offsets."""

    first: int
    last: int
    rows: float
    forgotten: bool


@dataclasses.dataclass(frozen=True)
class _Link:
    """A saved batch that named no offsets."""

    rows: int
    forgotten: bool


# True if the very rows that were sent are saved, and False if the answer names no batch.
_Answer = Union[bool, _Span, _Link]


class StreamBatches:
    """The requests of one stream. Safe for any number of threads."""

    def __init__(self, connection: Connection, partition: int, name: str) -> None:
        self.partition = partition
        self.name = name
        self._connection = connection
        self._takes_offsets = False
        self._asking = threading.Lock()

    def takes_offsets(self) -> bool:
        """Whether the cluster has reached the format level at which batches name their offsets."""
        with self._asking:
            if not self._takes_offsets:
                shape = self._connection.json("GET", "/v1/partitions", expect={"space": str})
                if shape.get("formatLevel", 0) >= _LEVEL_OF_SPANS:
                    self._takes_offsets = True
            return self._takes_offsets

    def send(self, batch: str, columns: list[np.ndarray], count: int, query: str = "") -> _Answer:
        """Sends the first rows of the columns, which are offsets, places, thousandths and days."""
        try:
            self._connection.json(
                "PUT",
                f"/v1/partitions/{self.partition}/batches/{quote(batch, safe='')}{query}",
                _points.encode(*(column[:count] for column in columns[1:])),
                {"Content-Type": _points.MEDIA_TYPE},
                expect={"partition": self.partition, "version": int, "drops": count},
            )
        except DepotError as error:
            saved, forgotten = error.problem.get("drops"), error.status == 410
            if error.status == 404 and "onlyIfSaved" in query:
                return False
            if error.status == 409 and not query and "needsOffsets" in error.problem:
                self._takes_offsets = True
                return False
            if error.status not in (409, 410) or not isinstance(saved, int) or saved < 1:
                raise
            if "firstOffset" in error.problem:
                return _Span(error.problem["firstOffset"], error.problem["lastOffset"], saved, forgotten)
            return _Link(saved, forgotten)
        return True


class RangeSender:
    """For one thread at a time, apart from `has_spans`."""

    def __init__(self, batches: StreamBatches, first_offset: int, starts_late: bool) -> None:
        # Whether a later sender is known to need none of the rows that have been confirmed.
        self.has_spans = False
        self._batches = batches
        self._first_offset = first_offset
        # Whether the caller has left out the first offsets, so that no link can be matched.
        self._starts_late = starts_late
        self._links = 0
        self._linked_rows = 0
        self._id = batch_id(batches.name, first_offset, 0)
        # The rows of the link that has the present id; 0 if none is known.
        self._rows_of_link = 0
        self._sought_end_of_chain = False
        # One that has some of the offsets that are still to be confirmed.
        self._overlap: _Span | None = None

    def is_ready(self, offsets: np.ndarray, next_offset: int) -> bool:
        """Whether `send_next` has all the rows that it needs, if none below `next_offset` is still to come."""
        if not len(offsets):
            return False
        if self._rows_of_link:
            return (
                len(offsets) >= self._rows_of_link
                or next_offset - self._first_offset >= OFFSETS_PER_RANGE
                or (not self._sought_end_of_chain and self._has_gap(offsets))
            )
        return not self._overlap or offsets[0] < self._overlap.first or next_offset > self._overlap.last

    def send_next(self, columns: list[np.ndarray]) -> int:
        """Returns how many of the rows, from the first, are now known to be saved."""
        offsets = columns[0]
        if self._rows_of_link:
            if not self._sought_end_of_chain and self._has_gap(offsets):
                return self._seek_end_of_chain(columns)
            return self._match_link(columns)
        if self._overlap and offsets[0] >= self._overlap.first:
            return self._pass_over(self._overlap, columns)
        if not self._batches.takes_offsets():
            return self._save_link(columns)
        count = int(np.searchsorted(offsets, self._overlap.first)) if self._overlap else len(offsets)
        first = self._first_offset if self._links and not self.has_spans else int(offsets[0])
        answer = self._batches.send(self._id, columns, count, _span_query(first, int(offsets[count - 1])))
        if answer is True:
            self.has_spans = True
            return count
        return self._note(answer)

    def _note(self, refusal: _Answer) -> int:
        if isinstance(refusal, _Span):
            self._overlap = refusal
        elif isinstance(refusal, _Link):
            if self.has_spans or refusal.rows > OFFSETS_PER_RANGE:
                raise self._other_rows()
            self._rows_of_link = refusal.rows
        return 0

    def _pass_over(self, saved: _Span, columns: list[np.ndarray]) -> int:
        """With fewer rows than the span has, some have left the source, and nothing can be compared."""
        count = int(np.searchsorted(columns[0], saved.last, "right"))
        if count > saved.rows:
            raise self._other_rows()
        if count == saved.rows:
            answer = self._batches.send(self._id, columns, count, _span_query(saved.first, saved.last))
            if answer not in (True, _Span(saved.first, saved.last, count, True)):
                raise self._other_rows()
        self._overlap = None
        self.has_spans = True
        return count

    def _save_link(self, columns: list[np.ndarray]) -> int:
        if self._starts_late:
            raise self._cannot_match("below format level 8 a stream resumes only at a multiple of 500")
        answer = self._batches.send(self._id, columns, len(columns[0]))
        return self._past_link(len(columns[0])) if answer is True else self._note(answer)

    def _match_link(self, columns: list[np.ndarray]) -> int:
        """Where no offset is missing so far, the link's count gives its offsets."""
        if self._starts_late:
            raise self._cannot_match("this sender began after the first of them")
        if len(columns[0]) < self._rows_of_link:
            raise self._cannot_match("some of those rows have left the source")
        answer = self._batches.send(self._id, columns, self._rows_of_link)
        forgotten, has_gap = answer == _Link(self._rows_of_link, True), self._has_gap(columns[0])
        if answer is True or (forgotten and not has_gap):
            return self._past_link(self._rows_of_link)
        if not has_gap:
            raise self._other_rows()
        raise self._cannot_match(
            "a purge has forgotten those rows, of which some may have left the source"
            if forgotten
            else "some of those rows have changed or left the source"
        )

    def _past_link(self, rows: int) -> int:
        self._links += 1
        self._linked_rows += rows
        self._rows_of_link = 0
        self._id = batch_id(self._batches.name, self._first_offset, self._links)
        return rows

    def _has_gap(self, offsets: np.ndarray) -> bool:
        """Whether an offset is missing, from the start of the range to the last row of the known link."""
        last = min(self._rows_of_link, len(offsets)) - 1
        return int(offsets[last]) != self._first_offset + self._linked_rows + last

    def _seek_end_of_chain(self, columns: list[np.ndarray]) -> int:
        """If a span has ended the chain, no link need be matched."""
        self._sought_end_of_chain = True
        query = _span_query(self._first_offset, self._first_offset) + "&onlyIfSaved=true"
        for links in range(self._links + 1, OFFSETS_PER_RANGE if self._batches.takes_offsets() else 0):
            batch = batch_id(self._batches.name, self._first_offset, links)
            answer = self._batches.send(batch, columns, 1, query)
            if isinstance(answer, _Span):
                self._links, self._id, self._rows_of_link = links, batch, 0
                # Its own count leaves out the rows of the chain.
                self._overlap = dataclasses.replace(answer, rows=math.inf)
            if not isinstance(answer, _Link):
                break
        return 0

    def _other_rows(self) -> DepotError:
        return _conflict(
            f"partition {self._batches.partition} has other rows for its offsets {self._offsets()}."
            " Send the same rows as before, or give another stream a name of its own"
        )

    def _cannot_match(self, reason: str) -> DepotError:
        return _conflict(
            f"partition {self._batches.partition} cannot tell which of the offsets {self._offsets()} it saved in the"
            f" format of depot 0.4: {reason}. Read all the rows from {self._first_offset}; or resume at"
            f" {self._first_offset + OFFSETS_PER_RANGE}, and send only those of these rows that you know to be unsaved,"
            " under another name"
        )

    def _offsets(self) -> str:
        return f"{self._first_offset} to {self._first_offset + OFFSETS_PER_RANGE - 1}"


def batch_id(name: str, first_offset: int, links: int) -> str:
    """Its last number is the least that takes it down the same path of shards as its range's first id."""
    prefix = f"stream:{name}:{first_offset}:"
    path = _path_of(prefix + "0:0")
    return next(it for salt in itertools.count() if _path_of(it := f"{prefix}{links}:{salt}") == path)


def _path_of(batch: str) -> int:
    return int.from_bytes(hashlib.sha256(batch.encode()).digest()[:8], "big") >> (64 - _PATH_BITS)


def _span_query(first: int, last: int) -> str:
    return f"?firstOffset={first}&lastOffset={last}"


def _conflict(detail: str) -> DepotError:
    return DepotError(detail, 409, {"detail": detail})
