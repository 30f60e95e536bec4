"""A record's events, by cluster and kind, and the verdict on them."""
import csv
import io
import json
from collections import Counter, defaultdict
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import world
from world import Event

NEVER = 1 << 60
CHANGES = ("batch", "retract", "erase", "expire")
Key = tuple[int, str]  # a partition, and the path of a change in it


def read(path: Path) -> list[Event]:
    """The cluster's times come back less the whole hours by which its clocks were wrong."""
    def set_right(holder: Event) -> Event:
        for key in {"issuedAt", "publishedAt", "takenAt"} & set(holder):
            told = datetime.fromisoformat(holder[key])
            holder[key] = (told - timedelta(hours=(told.timestamp() - start["t0"]) // 3600)).isoformat()
        return holder

    with open(path) as lines:
        start = json.loads(next(lines))
        return [start, *(json.loads(line, object_hook=set_right if "clock" in start["options"]["faults"] else None) for line in lines if line.endswith("\n"))]


def table(packed: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(world.unpack(packed).decode())))


def thousandths(number: Any) -> int:
    return round(float(number) * 1000)


class Verdict:
    def __init__(self) -> None:
        self.checks: Counter[str] = Counter()
        self.breaches: dict[str, list[str]] = defaultdict(list)

    def must(self, promise: str, holds: Any, *why: Any) -> bool:
        self.checks[promise] += 1
        if not holds:
            self.breaches[promise].append(" ".join(map(str, why))[:700])
        return bool(holds)


class Era:
    """The events of one cluster: the first, or one into which the last was restored."""

    def __init__(self, events: list[Event], number: int, verdict: Verdict) -> None:
        options = events[0]["options"]
        self.number, self.must = number, verdict.must
        self.places = world.places(options["seed"], options["places"], options["region"])
        self.place_numbers = {tuple(at): n for n, at in enumerate(self.places.tolist())}
        self.events = sorted((event for event in events if event["era"] == number), key=lambda event: event.get("t1", 0))
        self.of: dict[str, list[Event]] = defaultdict(list)
        for event in self.events:
            if "stream" in event.get("spec", {}) and event["code"] in (409, 410):
                event["met"] = event["id"].partition("@")[0] + world.span_suffix(event["reply"])
                if (event["met"], event["reply"].get("drops")) != (event["id"], event["spec"]["n"]):
                    event["kind"] = "portion"  # An earlier sender cut the stream elsewhere.
            self.of[event["kind"]].append(event)
        self.partition_count = 1 + max([world.FIRST_PARTITIONS - 1] + [event["p"] for event in self.events if "p" in event])
        self.first: dict[Key, Event] = {}  # the first acknowledgment of each change; a 410 after a purge is one too
        self._began: dict[Key, float] = {}
        for event in (event for event in self.events if event["kind"] in (*CHANGES, "open", "close", "command") and "id" in event):
            if event["kind"] == "batch" and event["code"] == 429:  # It has saved nothing, so the batch's version must be one of a later time.
                continue
            for p in [event["p"]] if "p" in event else range(self.partition_count):
                for path in [event["id"]] + ([f"loads/{event['load']}/retract"] if "load" in event and event["id"].endswith("/retract") else []):
                    self._began[p, path] = min(self.began(p, path), event["t0"])
            if event.get("code") == 200 or event.get("code") == 410 and "version" in event["reply"]:
                self.first.setdefault((event["p"], event["id"]), event)

    def good(self, *kinds: str) -> list[Event]:
        return sorted((event for kind in kinds for event in self.of[kind] if event["code"] in (200, 201, 204)), key=lambda event: event["t1"])

    def commands(self, *verbs: str) -> list[Event]:
        return [event for event in self.of["command"] if event["words"][0] in verbs]

    def began(self, p: int, path: str) -> float:
        """When the change was first sent. `loads/NAME/retract` stands for the retraction of any of that load's batches."""
        return self._began.get((p, path), NEVER)

    def acknowledged(self, p: int, path: str) -> float:
        return self.first[p, path]["t1"] if (p, path) in self.first else NEVER

    def purge_began(self) -> float:
        return min([NEVER] + [command["t0"] for command in self.commands("purge")])

    def partitions_at(self, time: float) -> int:
        """The fewest that the cluster had then."""
        return max([world.FIRST_PARTITIONS] + [event["reply"]["partitions"] for event in self.good("count") if event["t1"] < time])
