"""The drops that a recipe stands for, and a partition as its acknowledged operations make it."""
import datetime
from collections.abc import Collection
from typing import Any

import numpy as np

Event = dict[str, Any]
NEVER = float("inf")
UNIT_WEIGHT, UNDATED = 1000, 0  # Weights are in thousandths, and dates in days since 1970.


def day_of(text: str) -> int:
    return int(np.datetime64(text, "D").astype(int)) if text else UNDATED


def date_of(day: int) -> str:
    return str(datetime.date(1970, 1, 1) + datetime.timedelta(int(day))) if day else ""


def rows_of(spec: Event) -> np.ndarray:
    """Rows are on a lattice, so that batches share places and polygons pass through drops. Marked ones are unique. A few are given as they are."""
    if "places" in spec:
        rows = np.array(spec["places"], float)
    else:
        more, (a, b, c, d) = spec["axes"] - 2, spec["box"]
        rows = np.random.default_rng(spec["seed"]).uniform([a, b] + [0] * more, [c, d] + [0.3] * more, (spec["count"], spec["axes"]))
        rows = rows if spec["marked"] else np.round(rows, 4)
    return rows[slice(*spec.get("slice", [None]))]


def weights_of(spec: Event, count: int) -> np.ndarray:
    return np.random.default_rng([spec["seed"], 1]).choice([1, 333, 1000, 1000, 2500, 40_001], count) if spec.get("weighted") else np.full(count, UNIT_WEIGHT)


def days_of(spec: Event, count: int) -> np.ndarray:
    """`days` has ranges, from one of which each row draws."""
    if "days" not in spec:
        return np.full(count, UNDATED)
    rng = np.random.default_rng([spec["seed"], 2])
    first, last = rng.choice(spec["days"], count).T
    return rng.integers(first, last + 1)


def table(text: str) -> np.ndarray:
    header, *lines = text.splitlines()
    dates: Any = {column: day_of for column, name in enumerate(header.split(",")) if name == "date"}
    return np.loadtxt(lines, delimiter=",", ndmin=2, converters=dates, encoding="utf-8") if lines else np.empty((0, header.count(",") + 1))


def hashes(rows: Any) -> np.ndarray:
    mixed = np.zeros(len(rows), np.uint64)
    for column in (np.asarray(rows, float) + 0.0).T:
        mixed = (mixed ^ column.copy().view(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
        mixed ^= mixed >> np.uint64(29)
    return mixed


def fingerprint(rows: np.ndarray, weights: Any = UNIT_WEIGHT, days: Any = UNDATED, counts: Any = 1) -> list[int]:
    """Of a multiset of drops. It is a sum, so it does not matter how the drops of a place and a day are split into rows."""
    weights, days, counts = (np.broadcast_to(column, len(rows)).astype(np.uint64) for column in (weights, days, counts))
    return [int(counts.sum()), int((hashes(np.column_stack([rows, days])) * (counts + weights * np.uint64(0xC2B2AE3D27D4EB4E))).sum())]


def added(prints: Collection[list[int]]) -> list[int]:
    return [sum(each[0] for each in prints), sum(each[1] for each in prints) % 2 ** 64]


def fingerprint_of_csv(text: str) -> list[int]:
    """Of a page of an export, or a file of a backup."""
    columns = dict(zip(text.partition("\n")[0].strip().split(","), table(text).T))
    counts, days = columns.pop("drops", 1), columns.pop("date", UNDATED)
    weights = np.rint(columns.pop("weight", counts) * UNIT_WEIGHT)
    return fingerprint(np.column_stack(list(columns.values())), weights, days, counts)


def inside(rows: np.ndarray, box: Any) -> np.ndarray:
    return (rows[:, 0] >= box[0]) & (rows[:, 1] >= box[1]) & (rows[:, 0] <= box[2]) & (rows[:, 1] <= box[3])


class Ledger:
    """One partition, recomputed: each drop with the version that saved it and the one that removed it."""

    def __init__(self, p: int, order: list[Event], axes: int, skipped: Collection[str] = ()) -> None:
        self.p, self.order = p, order
        self.removed: dict[str, int] = {}
        self.unsure: list[tuple[int, int]] = []
        saves = [(version, op["rows"], rows_of(op["rows"])) for version, op in enumerate(order, 1) if op["does"] == "save"]
        self.rows = np.vstack([np.empty((0, axes)), *(rows for _, _, rows in saves)])
        self.weights, self.days = (np.concatenate([np.empty(0, int), *(of(spec, len(rows)) for _, spec, rows in saves)]) for of in (weights_of, days_of))
        self.born = np.repeat([version for version, _, _ in saves], [len(rows) for _, _, rows in saves])
        self.died, self.version = np.full(len(self.rows), NEVER), {op["key"]: version for version, op in enumerate(order, 1)}
        for version, op in enumerate(order, 1):
            if op["does"] != "save" and op["key"] not in skipped:
                hit = self.aimed_at(op) & self.alive(version - 1)
                self.died[hit], self.removed[op["key"]] = version, int(hit.sum())

    def aimed_at(self, removal: Event) -> np.ndarray:
        if removal["does"] == "expire":
            return (self.days != UNDATED) & (self.days < removal["before"])
        return inside(self.rows, removal["box"]) if removal["does"] == "erase" else self.born == self.version.get(removal["of"])

    def alive(self, version: int) -> np.ndarray:
        return (self.born <= version) & (self.died > version)

    def at(self, version: int) -> np.ndarray:
        return self.rows[self.alive(version)]

    def fingerprint(self, version: int) -> list[int]:
        alive = self.alive(version)
        return fingerprint(self.rows[alive], self.weights[alive], self.days[alive])

    def sure(self, version: int) -> bool:
        return version <= len(self.order) and not any(low <= version < high for low, high in self.unsure)
