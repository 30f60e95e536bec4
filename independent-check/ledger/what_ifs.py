"""Questions with awkward polygons, depots, candidates and units, and readers of the archive's other routes."""
import base64
import math
import random
from typing import Any

import numpy as np

from area import position
from exchanges import COUNTER, PLANS, STOP, call, insist, note
from ledgers import Event
from nodes import ARGS, SETUP
from planners import keep_plan

METRES = {"km": 1000, "mi": 1609.344}


class WhatIfs:
    """Their parts come from small pools, so that many plans start warm."""

    def __init__(self, rng: random.Random) -> None:
        self.depots = [self.places(rng, count) for count in (1, 4, 30)]
        self.candidates = [self.places(rng, count) for count in (6, 60, 500)]  # The last is over 8 KiB.
        self.areas = [self.area(rng) for _ in range(4)]
        self.regions = [sorted(rng.sample(range(ARGS.partitions), count)) for count in (1, 3, ARGS.partitions - 1)]
        self.asked: list[Event] = []

    @staticmethod
    def places(rng: random.Random, count: int) -> list[list[float]]:
        """At drops, beside them and far from all."""
        towns = SETUP.towns
        drawn = (rng.choice([rng.choice(towns.addresses), towns.in_town(rng), towns.far(rng)]) for _ in range(count))
        return [list(place) for place in dict.fromkeys(drawn)]

    @staticmethod
    def area(rng: random.Random) -> Event:
        """A box with a hole and a star, which may overlap and wind either way. Their edges and corners pass through drops."""
        def ring(corners: list[Any]) -> list[Any]:
            return (corners + corners[:1])[::rng.choice([1, -1])]
        corners = [position(ARGS.space, place) for place in rng.sample(SETUP.towns.addresses, 9)]
        xs, ys = (sorted(axis) for axis in zip(*corners[:4]))
        box = [ring([[xs[a], ys[a]], [xs[b], ys[a]], [xs[b], ys[b]], [xs[a], ys[b]]]) for a, b in ((0, 3), (1, 2))]
        x, y = (sum(axis) / 5 for axis in zip(*corners[4:]))
        return {"type": "MultiPolygon", "coordinates": [box, [ring(sorted(corners[4:], key=lambda corner: math.atan2(corner[1] - y, corner[0] - x)))]]}

    def new_fields(self, rng: random.Random) -> Event:
        radius = rng.choice([3, 8, 25, 70]) * (rng.choice([100 * METRES["km"], 60 * METRES["mi"]]) if ARGS.space == "geo" else 1)
        aims: list[Event] = [{"k": rng.choice([1, 2, 3, 12, 40, 120])}, {"radius": radius}, {"score": rng.choice(self.depots)}]
        fields = rng.choices(aims, [3, 2, 1])[0]
        pools: dict[str, list[Any]] = {"only": self.regions, "within": self.areas, "exclude": self.areas}
        fields |= {field: rng.choice(pool) for field, pool in pools.items() if rng.random() < 0.3}
        if "k" in fields and rng.random() < 0.1:
            return fields | {"oneRound": True}
        if "score" not in fields:
            fields["sites"] = rng.choice(["anywhere", "anywhere", "drops", *rng.choices(self.candidates, k=2)])
            fields |= {"fixed": rng.choice(self.depots)} if rng.random() < 0.6 else {}
            fields |= {"factor": 1.3} if rng.random() < 0.3 else {}
        return fields | ({"name": rng.choice("ab")} if rng.random() < 0.5 else {})

    def question(self, rng: random.Random) -> Event:
        if len(self.asked) < 3 or rng.random() < 0.6:
            self.asked.append(self.new_fields(rng))
        return rng.choice(self.asked[-3:]) | {"seconds": rng.choice([0, 0.3, 1, 2]), "threads": 2, "allowPartial": rng.random() < 0.5,
                                              "epsilon": round(rng.choice([0.001, 0.1, 0.1, 1]) + next(COUNTER) * 1e-7, 7)}


def respelt(rng: random.Random, q: Event) -> Event:
    """The same question, perhaps with a unit or with packed candidates."""
    if "radius" in q and ARGS.space == "geo" and (unit := rng.choice(["", *METRES])):
        q = q | {"radius": f"{q['radius'] / METRES[unit]}{unit}"}
    if isinstance(q.get("sites"), list) and rng.random() < 0.5:
        q = q | {"sites": {"base64": base64.b64encode(np.array(q["sites"], "<f8").tobytes()).decode()}}
    return q


def read_site_files(number: int, how: Any = call) -> None:
    names = ["sites.csv"] + ["sites.geojson"] * (ARGS.space == "geo") + ["candidate-sites.csv"] * (PLANS[number]["question"]["sites"] == "candidates")
    for name in names:
        how("site file", "GET", f"/v1/plans/{number}/{name}", timeout=5, id=number, file=name)


def browser(rng: random.Random) -> None:
    if not STOP.wait(0.5) and PLANS:
        name, least = rng.choice([None, "a"]), max(PLANS)
        call("at least", "GET", f"/v1/plans/latest?atLeast={least}" + f"&name={name}" * bool(name), keep=keep_plan, timeout=12, name=name, least=least)
        read_site_files(rng.choice(list(PLANS)[-4:]))


def read_archive_in_pages() -> None:
    path, listed = "/v1/plans?limit=7", []
    while path and (page := insist("read", "GET", path, keep=len, seconds=20))[0]["status"] == 200:
        listed += [plan["id"] for plan in page[1]["plans"]]
        path = page[1].get("next")
    note("pages", ids=listed)
    for number in set(listed) & set(PLANS):
        read_site_files(number, insist)
