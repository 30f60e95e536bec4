"""Reads streams with depot's Python sender, which crashes, rewinds, and runs twice at once. Its requests go through the record."""
import random
import threading
import time
from random import Random
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import numpy as np
from depot import DepotError, StreamSender
from depot._stream_range import StreamBatches

import world
from world import Event

from .session import Session, Stream, is_settled


class RecordedBatches(StreamBatches):
    """Stands in for the sender's requests. Once `crashed` is set it sends nothing more, so a batch may stay unanswered."""

    def __init__(self, session: Session, stream: Stream, crashed: threading.Event) -> None:
        connection: Any = self
        super().__init__(connection, stream.p, f"s{stream.seed}")
        self.session, self.stream, self.crashed, self.sending = session, stream, crashed, threading.local()

    def send(self, batch: str, columns: list[Any], count: int, query: str = "") -> Any:
        self.sending.spec = dict(stream=self.stream.seed, last=int(columns[0][count - 1]), n=count)
        return super().send(batch, columns, count, query)

    def json(self, method: str, path: str, body: bytes = b"", headers: Event | None = None, expect: Event | None = None) -> Event:
        if method == "GET":
            return dict(self.session.get(dict(kind="level"), path, 5)["reply"])
        asked = dict(parse_qsl(urlsplit(path).query))
        name = path.split("?")[0].split("/", 4)[4] + world.span_suffix(asked)
        batch = dict(kind="portion" if "onlyIfSaved" in asked else "batch", p=self.stream.p, id=name, spec=self.sending.spec)
        while not self.crashed.is_set():
            event = self.session.send(batch, method, path, body, headers, timeout=random.choice([0.02, 0.5, 3, 3, 10]))
            if event["code"] == 200:
                return event
            if is_settled(event["code"]):
                raise DepotError(event["reply"]["detail"], event["code"], event["reply"])
            self.crashed.wait(0.2)
        raise DepotError("crashed")


def consume(session: Session, stream: Stream, r: Random, end: int, seconds: float) -> bool:
    """One life of a consumer, which reads the offsets below `end`, and crashes after `seconds`. Returns whether all those were confirmed."""
    crashed, back = threading.Event(), r.choice([0, 0, 0, 500, 1500])
    start = max(0, stream.stored - back) // 500 * 500 if back else stream.stored
    connection: Any = RecordedBatches(session, stream, crashed)
    sender, offsets = StreamSender(connection, "geo", stream.p, f"s{stream.seed}", start), world.stream_offsets(stream.seed)
    sender._batches = connection
    unread, failure = offsets[(start <= offsets) & (offsets < end)], None
    (crash := threading.Timer(seconds, crashed.set)).start()
    try:
        while len(unread):
            poll, unread = np.split(unread, [r.choice([3, 40, 40, 300])])
            place, weight, days = world.rows(dict(stream=stream.seed, last=poll[-1], n=len(poll)), len(session.places))
            sender.add(poll, session.places[place], weights=weight / 1000, dates=np.where(days, days.astype("datetime64[D]"), np.datetime64("NaT")))
            crashed.wait(r.choice([0, 0.03, 0.1]))
        sender.flush()
    except DepotError as error:
        failure = None if error.status is None else str(error)
    crash.cancel()
    stream.stored = sender.resume_offset
    session.note(kind="consumed", p=stream.p, stream=stream.seed, confirmed=sender.confirmed_offset, failure=failure, t1=time.time())
    return not ((sender.confirmed_offset <= offsets) & (offsets < end)).any()


def stream(session: Session, r: Random) -> None:
    one = r.choice(session.streams)
    one.end = min(world.STREAM_OFFSETS, one.end + r.choice([20, 100, 400]))
    consumers = [Random(r.random()) for _ in range(r.choice([1, 1, 2]))]
    session.each(lambda own: consume(session, one, own, one.end, own.choice([0.1, 0.5, 5])), consumers)
    session.rest(0.7)


def finish(session: Session, r: Random) -> None:
    """Reads each to its end, which settles the batches that crashes left unanswered."""
    session.each(lambda one: session.note(kind="drained", p=one.p, stream=one.seed, whole=consume(session, one, r, one.end, 120)), session.streams)
