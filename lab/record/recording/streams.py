"""Reads streams with depot's Python sender, which crashes, rewinds, and runs twice at once. Its requests go through the record."""
import random
import threading
import time
from dataclasses import dataclass
from random import Random
from typing import Any
from urllib.parse import parse_qs, urlsplit

import numpy as np
from depot import DepotError, StreamSender

import world
from world import Event

from .session import Session, Stream, is_settled


@dataclass
class RecordedConnection:
    """Stands in for the client's connection. Once `crashed` is set it sends nothing more, so a batch may stay unanswered."""
    session: Session
    stream: Stream
    crashed: threading.Event

    def json(self, method: str, path: str, body: bytes, headers: Event, expect: Event) -> None:
        spec = dict(stream=self.stream.seed, last=int(parse_qs(urlsplit(path).query)["lastOffset"][0]), n=expect["drops"])
        batch = dict(kind="batch", p=self.stream.p, id=path.split("?")[0].split("/", 4)[4], spec=spec)
        while not self.crashed.is_set():
            event = self.session.send(batch, method, path, body, headers, timeout=random.choice([0.02, 0.5, 3, 3, 10]))
            if event["code"] == 200:
                return
            if is_settled(event["code"]):
                raise DepotError(event["reply"]["detail"], event["code"], event["reply"])
            self.crashed.wait(0.2)
        raise DepotError("crashed")


def consume(session: Session, stream: Stream, r: Random, end: int, seconds: float) -> bool:
    """One life of a consumer, which reads the offsets below `end`, and crashes after `seconds`. Returns whether all those were confirmed."""
    crashed, start = threading.Event(), max(0, stream.stored - r.choice([0, 0, 0, 500, 1500]))
    connection: Any = RecordedConnection(session, stream, crashed)
    sender, offsets = StreamSender(connection, "geo", stream.p, f"s{stream.seed}", start), world.stream_offsets(stream.seed)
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
