"""Purges the cluster, and searches its disks for the drops that are gone."""
import os
import time
from pathlib import Path
from random import Random

import numpy as np

import world
from world import Array, Event

from .session import Session


def purge(session: Session, r: Random) -> None:
    session.rest(r.uniform(10, 30))
    if session.removing and not session.over:
        purge_and_search(session, {}, 90)


def longitudes_in(file: Path, longitudes: Array) -> list[float]:
    """Those that it has as doubles, in either byte order and at any offset. Packed drops are not seen, but their bounding boxes are."""
    try:
        data = np.fromfile(file, np.uint8)
    except OSError:  # The node has just deleted it.
        return []
    is_first_byte, found = np.isin(np.arange(256), longitudes.astype(">f8").view(np.uint8)[::8]), []
    for ordered in (data, data[::-1]):
        starts = np.flatnonzero(is_first_byte[ordered[:-7]])
        found += longitudes[np.isin(longitudes, ordered[starts[:, None] + np.arange(8)].view(">f8").astype(float))].tolist()
    return found


def purge_and_search(session: Session, what: Event, seconds: int) -> None:
    """The record gets every longitude of a place that is on a disk; the checker knows which are gone."""
    number = next(session.numbers)
    if session.command(dict(what, purge=number), "purge", "--wait", seconds) == 0:
        folders = [node.dir for node in session.nodes] + [session.options.dir / "store"] * (not session.cluster.s3)
        longitudes = np.unique(session.places[:, 1])
        for file in (Path(parent, name) for folder in folders for parent, _, names in os.walk(folder) for name in names):
            if found := longitudes_in(file, longitudes):
                packed = world.pack(np.array(found).tobytes())
                session.note(kind="search", purge=number, file=str(file.relative_to(session.options.dir)), packed=packed, t1=time.time())
        for plan in list(session.plans):
            session.get(dict(kind="read", plan=plan["id"], purge=number), f"/v1/plans/{plan['id']}", 10)
