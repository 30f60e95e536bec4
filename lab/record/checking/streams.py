"""The promise of a stream: each row counts once, and is saved by the time that it is confirmed."""
import numpy as np

import world

from .history import Partition
from .record import NEVER, Era

PROMISE = "a stream's row counts once"


def check(era: Era, partitions: list[Partition]) -> None:
    for drained in era.of["drained"]:
        seed, partition = drained["stream"], partitions[drained["p"]]
        offsets = world.stream_offsets(seed)
        copies, saved_at = np.zeros(len(offsets), int), np.full(len(offsets), float(NEVER))
        batches = {path: event for (p, path), event in era.first.items() if p == partition.p} | partition.inherited
        for path, batch in ((path, batch) for path, batch in batches.items() if batch.get("spec", {}).get("stream") == seed):
            rows = world.stream_rows(batch["spec"])
            copies[rows] += 1
            saved_at[rows] = 0 if path in partition.inherited else batch["t1"]
        era.must(PROMISE, copies.max() <= 1, "stream", seed, "has twice the offsets", offsets[copies > 1][:5])
        era.must(PROMISE, drained["whole"], "stream", seed, "could not be read to its end")
        for life in (life for life in era.of["consumed"] if life["stream"] == seed):
            unsaved = offsets[(offsets < life["confirmed"]) & (saved_at > life["t1"])]
            era.must(PROMISE, not len(unsaved), "stream", seed, "confirmed", life["confirmed"], "without", unsaved[:5])
            era.must(PROMISE, not life["failure"], life["failure"])
    for event in (event for event in era.of["portion"] if "drops" in event["reply"]):
        saved = partitions[event["p"]].inherited.get(event["met"]) or era.first.get((event["p"], event["met"]))
        era.must("the same answer", saved and saved["spec"]["n"] == event["reply"]["drops"], event["path"], event["reply"])
