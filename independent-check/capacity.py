#!/usr/bin/env python3
"""Checks a plan under `capacity`, with its assignment and its certificate, by docs/guide/capacities.md."""
import datetime
import itertools
import math
import sys
from dataclasses import dataclass
from fractions import Fraction
from typing import Any, Iterator

import numpy as np

from cover import CoverCase, from_command_line, most_left_out, places_in, rows_of, thousandths


@dataclass
class CapacityCase(CoverCase):
    """Also the text of the plan's assignment.csv, and its `capacityMeanOf` in thousandths, and its `perCandidate` or 0."""
    assignment: str
    mean_of: int
    per_candidate: int

    def __post_init__(self) -> None:
        super().__post_init__()
        asked, self.fixed, self.days = str(self.question["capacity"]), self.question.get("fixed", []), 1
        if asked.endswith("x"):
            step = 1000 if self.weights.sum() == 1000 * len(self.weights) else 1
            self.usual = step * math.ceil(Fraction(asked[:-1]) * self.mean_of / (step * (self.question.get("k", 0) + len(self.fixed))))
        else:
            self.days = days_of(self.question) if asked.endswith("/day") else 1
            self.usual = 0 if asked == "column" else thousandths(asked.removesuffix("/day")) * self.days
        self.of_fixed = self.capacities(self.fixed, "fixedCapacities")
        self.candidates = self.question["sites"] if isinstance(self.question.get("sites"), list) else []
        self.of_candidates = self.capacities(self.candidates, "candidateCapacities")

    def capacities(self, sites: list[list[float]], field: str) -> list[int]:
        return [thousandths(own) * self.days if own else self.usual for own in self.question.get(field) or [None] * len(sites)]

    def room(self) -> dict[tuple[float, ...], list[int]]:
        """At each place, the capacities of the new sites that its candidates take, the greatest first."""
        room: dict[tuple[float, ...], list[int]] = {}
        for place, capacity in sorted(zip(self.candidates, self.of_candidates), reverse=True):
            room.setdefault(tuple(place), []).extend([capacity] * self.per_candidate)
        for place, capacity in zip(self.fixed, self.of_fixed):
            if there := room.get(tuple(place)):
                there.remove(capacity if capacity in there else there[0])
        return room

    def breaches_of_radius(self, plan: dict[str, Any]) -> Iterator[str]:
        total, sites = int(self.weights.sum()), plan["sites"]
        if plan["drops"] != len(self.weights) or thousandths(plan.get("capacity", 0)) != self.usual or plan["factorGuaranteed"]:
            yield "the drops, the capacity or the guarantee are misstated"
        if self.mean_of and not total // 2 <= self.mean_of <= total:
            yield "the mean is of another weight"
        if [site["at"] for site in sites[:len(self.fixed)]] != self.fixed:
            yield "the fixed depots do not come first"
        places = {site["id"]: site["at"] for site in sites}
        loads, trips, times = dict.fromkeys(places, 0), dict.fromkeys(places, 0.0), np.zeros(len(self.weights))
        for inside, rows in self.boxes():
            times[inside] += 1
            if sum(thousandths(row["weight"]) for row in rows) > self.weights[inside].sum() or min(float(row["weight"]) for row in rows) <= 0:
                yield "a box gives out what it does not hold"
            for row in rows:
                site = int(row["site"])
                loads[site] += thousandths(row["weight"])
                trips[site] = max([trips[site], *(self.geometry.distance(place, places[site]) for place in self.places[inside].tolist())])
        unserved = total - sum(loads.values())
        if times.max() > 1 or unserved > self.allowed or ("cover" in plan and thousandths(plan["cover"]["beyond"]["weight"]) != unserved):
            yield f"boxes share a drop, or {unserved} thousandths have no depot"
        at_candidate = dict(zip(map(tuple, self.candidates), self.of_candidates))
        of_new = [at_candidate.get(tuple(site["at"]), -1) if self.candidates else self.usual for site in sites[len(self.fixed):]]
        if self.per_candidate:
            room = {place: iter(there) for place, there in self.room().items()}
            of_new = [next(room.get(tuple(site["at"]), iter(())), -1) for site in sites[len(self.fixed):]]
        if (self.per_candidate or 1) != self.question.get("perCandidate", 1):
            yield "the limit on a candidate's depots is misstated"
        for stated, capacity in zip(sites, self.of_fixed + of_new):
            weight = thousandths(stated.get("weight", stated["drops"]))
            if not weight == loads[stated["id"]] <= capacity or not self.is_rounded_up(stated["radius"], trips[stated["id"]]):
                yield f"site {stated['id']} is over its capacity, or its figures are wrong"
        if not self.is_rounded_up(plan["radius"], max(trips.values())):
            yield f"the radius is {max(trips.values())}, not {plan['radius']}"

    def boxes(self) -> Iterator[tuple[np.ndarray, list[dict[str, str]]]]:
        """The drops and the rows of each box of the assignment."""
        rows, order = rows_of(self.assignment), np.argsort(self.places[:, 0])
        first = self.places[order, 0]
        corners = zip(places_in(rows, self.space).tolist(), places_in(rows, self.space, "Max").tolist())
        for (low, high), group in itertools.groupby(zip(corners, rows), lambda pair: pair[0]):
            strip = order[np.searchsorted(first, low[0], "left"):np.searchsorted(first, high[0], "right")]
            yield strip[(low[1] <= self.places[strip, 1]) & (self.places[strip, 1] <= high[1])], [row for _, row in group]

    def is_rounded_up(self, stated: float, measured: float) -> bool:
        noise = self.geometry.noise + 1e-14 * measured
        return measured - noise <= stated <= measured * (1 + 1e-6) + noise

    def breaches_of_proof(self, rows: list[dict[str, str]], bound: float, k: int) -> Iterator[str]:
        rows = sorted(rows, key=lambda row: -float(row.get("price", 0)))
        lows, highs = places_in(rows, self.space), places_in(rows, self.space, "Max")
        weights, demands = np.array([int(row["weight"]) for row in rows]), np.array([thousandths(row["demand"]) for row in rows])
        prices = np.array([float(row.get("price", 0)) / 1000 for row in rows])
        if not rows or min(weights.min(), prices.min(), demands.min()) < 0 or not all(
                self.holds(lows[kind], highs[kind], demands[kind].tolist()) for kind in (weights > 0, prices > 0)):
            yield "there is no box, or one lacks its demand"
            return
        if not prices.any() and self.holds_as_places(lows, highs, weights.tolist(), demands.tolist(), bound, k):
            return
        middles, ranges = self.surroundings(lows, highs, bound)
        greatest = max(self.of_candidates, default=self.usual)

        def touched(centre: np.ndarray) -> np.ndarray:
            return np.flatnonzero(np.linalg.norm(middles - centre, axis=1) < ranges)

        def earnings(boxes: np.ndarray, capacity: int) -> float:
            return prices[boxes] @ np.diff(np.minimum(np.cumsum(demands[boxes]), capacity), prepend=0)

        def worth(boxes: np.ndarray, capacity: int = greatest) -> float:
            return weights[boxes].sum() + earnings(boxes, capacity)

        owed, rest = prices @ demands - earnings(np.arange(len(rows)), self.allowed), demands * (weights > 0)
        for depot, capacity in zip(self.vectors(self.fixed), self.of_fixed):
            owed -= earnings(touched(depot), capacity)
            rest[touched(depot)] -= capacity

        def breach(sizes: list[int]) -> str | None:
            pieces = [(int(weight), min(size, int(demand) - start))
                      for weight, demand, size in zip(weights, rest, sizes) for start in range(0, demand, size)]
            of_pieces = [weight for weight, _ in pieces]
            total = owed + math.ceil(sum(of_pieces) - most_left_out(of_pieces, [demand for _, demand in pieces], self.allowed))
            limit = math.nextafter(total / max(k, 1), 0)
            if total <= 0:
                return "the new sites need earn nothing"
            if self.per_candidate:
                room = self.room()
                centres = self.vectors([list(place) for place in room])
                worths = [worth(touched(centre), capacity) for centre, there in zip(centres, room.values()) for capacity in there]
                return f"{k} sites are worth {total}" if sum(sorted(worths, reverse=True)[:k]) >= total else None
            if k > 0 and (any(worth(touched(centre), capacity) > limit for centre, capacity in zip(self.vectors(self.candidates), self.of_candidates))
                          if self.candidates else self.some_ball_exceeds(limit, middles, ranges, worth)):
                return f"a ball is worth at least {total} / {k}"
            return None

        found = breach([greatest] * len(rows))
        if found and self.candidates:
            in_reach = np.full(len(rows), min(self.of_candidates))
            for centre, capacity in zip(self.vectors(self.candidates), self.of_candidates):
                in_reach[touched(centre)] = np.maximum(in_reach[touched(centre)], capacity)
            found = breach(in_reach.tolist())
        if found:
            yield found


def days_of(question: dict[str, Any]) -> int:
    first, last = (datetime.date.fromisoformat(question[end]).toordinal() for end in ("since", "until"))
    return sum(datetime.date.fromordinal(day).month in question.get("months", range(13)) for day in range(first, last + 1))


def main() -> None:
    directory, given, plan, certificate = from_command_line(__doc__)
    question = given.question | {"fixed": given.question.get("score") or given.question.get("fixed", [])}
    assignment, mean_of = (directory / "assignment.csv").read_text(), thousandths(plan.get("capacityMeanOf", 0))
    case = CapacityCase(given.space, question, given.places, given.weights, assignment, mean_of, plan.get("perCandidate", 0))
    sys.exit("\n".join(case.breaches(plan, certificate)) or 0)


if __name__ == "__main__":
    main()
