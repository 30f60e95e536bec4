"""The promise of a purge: no disk has a drop that was gone when it began, and no plan that shows one is served."""
from collections.abc import Iterator
from typing import Any

import numpy as np

import world
from world import Array, Event

from .history import Partition
from .record import Era, table

PROMISE = "a purge leaves no trace"
FAULTS_THAT_HIDE_A_DISK = ("old", "allold", "lost", "replace")


def places_gone(era: Era, partitions: list[Partition], start: float, end: float) -> Array:
    """Those that had lost all their drops by `start`, and that no client sent again before `end`."""
    kept, ever = np.zeros(len(era.places), bool), np.zeros(len(era.places), bool)
    for shard in (shard for partition in partitions for shard in partition.shards.values()):
        least = max(shard.base, shard.least(start))
        kept[shard.place[(shard.died > least) & (shard.born <= shard.most(end))]] = ever[shard.place[shard.died <= least]] = True
    for event in era.of["batch"] + era.of["retract"] + era.of["other"] + era.of["portion"]:
        if event["t0"] < end and start < event["t1"]:
            kept[world.rows(event["spec"], len(era.places))[0]] = True
    return ever & ~kept


def check_disks(era: Era, purge: Event, gone: Array) -> None:
    corners = [event["box"][side] for event in era.events if "box" in event for side in (1, 3)]  # A polygon's may equal a place's longitude by chance.
    corners += [vertex[0] for event in era.of["plan"] for key in ("within", "exclude") for ring in event["question"].get(key, {}).get("coordinates", [])
                for vertex in ring]
    longitudes = np.setdiff1d(era.places[gone, 1], np.r_[era.places[~gone, 1], corners])
    searches = [event for event in era.of["search"] if event["purge"] == purge["purge"]]
    era.must("a purge ends", searches, "the search of the disks found no drop at all")
    for event in searches:
        left = np.intersect1d(np.frombuffer(world.unpack(event["packed"])), longitudes)
        era.must(PROMISE, not len(left), event["file"], "has", len(left), "longitudes of removed drops after purge", purge["purge"], left[:3].tolist())


def points_in(value: Any) -> Iterator[tuple[float, ...]]:
    if isinstance(value, list) and len(value) == 2 and all(isinstance(number, float) for number in value):
        yield tuple(value)
    elif isinstance(value, (list, dict)):
        for inner in value.values() if isinstance(value, dict) else value:
            yield from points_in(inner)


def corners_in(file: Event) -> list[tuple[float, ...]]:
    """Its rows, or the two corners of each of its boxes."""
    return [(float(row["lat" + end]), float(row["lon" + end])) for row in table(file["reply"]["packed"]) for end in ("", "Max") if "lat" + end in row]


def check_plans(era: Era, purge: Event, gone: Array) -> None:
    """A box's side shows a drop too."""
    only_gone = [set(era.places[gone, axis]) - set(era.places[~gone, axis]) for axis in (0, 1)]
    for event in (event for event in era.good("read") if event.get("purge") == purge["purge"]):
        removed = [at for at in points_in(event["reply"]) if at in era.place_numbers and gone[era.place_numbers[at]]]
        for file in (file for file in era.good("file") if file["plan"] == event["plan"]):
            removed += [at for at in corners_in(file) if at[0] in only_gone[0] or at[1] in only_gone[1]]
        era.must(PROMISE, not removed, "plan", event["plan"], "still shows", removed[:3], "after purge", purge["purge"])


def check(era: Era, partitions: list[Partition]) -> None:
    for purge in era.commands("purge"):
        if "stage" in purge:
            era.must("a purge ends", purge["exit"] == 0, purge["text"][-500:])
        if purge["exit"] == 0:
            end = max(event["t1"] for event in era.events if event.get("purge") == purge["purge"])
            gone = places_gone(era, partitions, purge["t0"], end)
            check_plans(era, purge, gone)
            if not any(fault["fault"] in FAULTS_THAT_HIDE_A_DISK and fault["t0"] < end and purge["t0"] < fault["t1"] for fault in era.of["fault"]):
                check_disks(era, purge, gone)
