#!/usr/bin/env python3
"""Checks a plan under `cover` or `leaveOut` and its certificate of boxes, by docs/guide/cover.md."""
import argparse
import csv
import io
import itertools
import json
import math
import sys
from dataclasses import dataclass
from fractions import Fraction
from pathlib import Path
from typing import Any, Callable, Iterator

import numpy as np
from scipy.spatial import cKDTree

from certificate import HOLDS, judge
from drops import axes
from geometry import geometry_of


@dataclass
class CoverCase:
    """The question as it was sent, and the drops in its scope with their weights in thousandths."""
    space: str
    question: dict[str, Any]
    places: np.ndarray
    weights: np.ndarray

    def __post_init__(self) -> None:
        self.geometry = geometry_of(self.space)
        share = Fraction(str(self.question.get("cover", 1)))
        self.allowed = int((1 - share) * int(self.weights.sum())) + thousandths(self.question.get("leaveOut", 0))

    def vectors(self, places: Any) -> np.ndarray:
        return np.array([self.geometry.vector(place) for place in places])

    def breaches(self, plan: dict[str, Any], certificate: str) -> Iterator[str]:
        yield from self.breaches_of_radius(plan)
        new_sites = len(plan["sites"]) - len(self.question.get("fixed", []))
        rows = rows_of(certificate)
        if "k" in self.question:
            if new_sites > self.question["k"] or plan["factor"] * plan["lowerBound"] < plan["radius"] * (1 - 1e-12):
                yield "too many sites, or too low a factor"
            if plan["lowerBound"] > 0:
                yield from self.breaches_of_proof(rows, plan["lowerBound"], self.question["k"])
        elif "radius" in self.question:
            if plan["radius"] > self.question["radius"] * (1 + 1e-6) or not plan["leastSites"] <= plan["k"] == new_sites:
                yield "the radius is missed, or the sites are miscounted"
            if plan["leastSites"] > 0:
                yield from self.breaches_of_proof(rows, self.question["radius"] * (1 + 1e-12), plan["leastSites"] - 1)

    def breaches_of_radius(self, plan: dict[str, Any]) -> Iterator[str]:
        sites = [site["at"] for site in plan["sites"]]
        nearest = cKDTree(self.vectors(sites)).query(self.vectors(self.places))[1]
        distances = np.array([self.geometry.distance(place, sites[site]) for place, site in zip(self.places, nearest)])
        order = np.argsort(-distances)
        least = distances[order[np.searchsorted(np.cumsum(self.weights[order]), self.allowed, "right")]]
        radius, beyond = plan["radius"], plan["cover"]["beyond"]
        noise = self.geometry.noise + 1e-14 * least
        if not least - noise <= radius <= least * (1 + 1e-6) + noise:
            yield f"the radius is {least}, not {radius}"
        surely, possibly = distances > radius + noise, distances > radius - noise
        if plan["drops"] != len(distances) or not surely.sum() <= beyond["drops"] <= possibly.sum():
            yield f"{surely.sum()} of {len(distances)} drops are beyond the radius"
        if not self.weights[surely].sum() <= thousandths(beyond["weight"]) <= min(self.allowed, self.weights[possibly].sum()):
            yield "the weight beyond the radius is wrong, or more than is allowed"
        if any(sum(thousandths(near[name]) for near in beyond["sites"]) != thousandths(beyond[name]) for name in ("drops", "weight")):
            yield "what is beyond the radius does not add up over the sites"

    def breaches_of_proof(self, rows: list[dict[str, str]], bound: float, k: int) -> Iterator[str]:
        lows, highs = places_in(rows, self.space), places_in(rows, self.space, "Max")
        weights, demands = [int(row["weight"]) for row in rows], [thousandths(row["demand"]) for row in rows]
        if not rows or min(weights + demands) <= 0 or not self.holds(lows, highs, demands):
            yield "there is no box, or one lacks its demand"
            return
        if self.holds_as_places(lows, highs, weights, demands, bound, k):
            return
        kept = math.ceil(sum(weights) - most_left_out(weights, demands, self.allowed))
        middles, ranges = self.surroundings(lows, highs, bound)

        def heaviest(centres: Any) -> int:
            return max((np.dot(weights, np.linalg.norm(middles - centre, axis=1) < ranges) for centre in self.vectors(centres)), default=0)

        candidates, by_box = self.question.get("sites"), np.array(weights)
        if kept <= 0 or heaviest(self.question.get("fixed", [])) > 0:
            yield "every box may be left out, or a fixed depot touches one"
        elif k > 0 and (heaviest(candidates) > (kept - 1) // k if isinstance(candidates, list)
                        else self.some_ball_exceeds((kept - 1) // k, middles, ranges, lambda boxes: by_box[boxes].sum())):
            yield f"a ball touches at least {kept} / {k}"

    def holds_as_places(self, lows: np.ndarray, highs: np.ndarray, weights: list[int], demands: list[int], bound: float, k: int) -> bool:
        """Single places may be a plain certificate for one more site for each that can be left out. Distances keep their last bits here."""
        sites = k + sum(total <= self.allowed for total in itertools.accumulate(sorted(demands)))
        if k == 0 or (lows != highs).any() or sum(weights) == 0:
            return False
        most, places, tree = (sum(weights) - 1) // sites, lows.tolist(), cKDTree(self.vectors(lows))

        def heaviest(centres: list[list[float]], radius: float) -> int:
            reach = self.geometry.chord(radius) + 2 * self.geometry.chord_noise
            return max((sum(weights[row] for row in tree.query_ball_point(self.geometry.vector(centre), reach)
                            if self.geometry.distance(centre, places[row]) < radius * (1 - 1e-14)) for centre in centres), default=0)

        if heaviest(self.question.get("fixed", []), bound) > 0 or sites > k and max(weights) > most:
            return False
        if isinstance(candidates := self.question.get("sites"), list):
            return heaviest(candidates, bound) <= most
        by_place = dict(zip(map(tuple, places), weights))
        vectors_suffice = self.geometry.chord(bound) > 1e9 * self.geometry.chord_noise
        whole = bound * (1 - 1e-14) / (1 - 1e-9)  # `judge` takes a billionth off, and `--radius` needs closed balls.
        return heaviest(places, 2 * bound) <= most or vectors_suffice and judge(self.space, by_place, sites, whole) == HOLDS

    def surroundings(self, lows: np.ndarray, highs: np.ndarray, bound: float) -> tuple[np.ndarray, np.ndarray]:
        """Each box's middle, and the chord from it within which a centre's ball touches the box."""
        middles = self.vectors((lows + highs) / 2)
        corners = [self.vectors(zip(a[:, 0], b[:, 1])) for a in (lows, highs) for b in (lows, highs)]
        ranges = self.geometry.chord(bound) + np.max([np.linalg.norm(corner - middles, axis=1) for corner in corners], axis=0)
        if self.space == "geo":
            ranges[highs[:, 1] - lows[:, 1] > 180] = 3
        noise = self.geometry.chord_noise  # It is the plan's to gain, unless that would excuse most of the bound.
        return middles, ranges * (1 - 1e-14) + (-noise if self.geometry.chord(bound) > 100 * noise else noise)

    def holds(self, lows: np.ndarray, highs: np.ndarray, demands: list[int]) -> bool:
        order = np.argsort(self.places[:, 0])
        first, second, unused = self.places[order, 0], self.places[order, 1], self.weights[order]
        for low, high, demand in zip(lows, highs, demands):
            strip = slice(np.searchsorted(first, low[0], "left"), np.searchsorted(first, high[0], "right"))
            inside = (low[1] <= second[strip]) & (second[strip] <= high[1])
            if unused[strip][inside].sum() < demand:
                return False
            unused[strip][inside] = 0
        return True

    def some_ball_exceeds(self, limit: float, middles: np.ndarray, ranges: np.ndarray, worth: Callable[[np.ndarray], float]) -> bool:
        """Halves rectangles of centres. One that stays in doubt until it is tiny counts against the plan."""
        geo = self.space == "geo"
        whole = (np.array([-90.0, -180]), np.array([90.0, 180])) if geo else (middles.min(0), middles.max(0))
        pending = [(*whole, np.arange(len(ranges)))]
        while pending:
            low, high, boxes = pending.pop()
            middle, half = (low + high) / 2, (high - low) / 2
            if geo:
                half = np.radians(half) * (1, math.cos(math.radians(min(max(0, low[0]), high[0]))))
            spread = math.hypot(*half)
            gaps = np.linalg.norm(middles[boxes] - self.geometry.vector(middle), axis=1) - ranges[boxes]
            near = boxes[gaps < spread]
            if worth(near) <= limit:
                continue
            longer = np.arange(2) == half.argmax()
            if worth(boxes[gaps < 0]) > limit or spread < 1e-11 * ranges[near[0]] or not low[longer] < middle[longer] < high[longer]:
                return True
            pending += [(low, np.where(longer, middle, high), near), (np.where(longer, middle, low), high, near)]
        return False


def rows_of(text: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(text)))


def places_in(rows: list[dict[str, str]], space: str, suffix: str = "") -> np.ndarray:
    return np.array([[float(row[axis + suffix]) for axis in axes(space)] for row in rows])


def thousandths(weight: object) -> int:
    return int(1000 * Fraction(str(weight)))


def most_left_out(weights: list[int], demands: list[int], allowed: int) -> Fraction:
    small = sorted(((Fraction(weight, demand), demand) for weight, demand in zip(weights, demands) if demand <= allowed), reverse=True)
    room = allowed - allowed % (math.gcd(*(demand for _, demand in small)) or 1)
    lost = Fraction(0)
    for price, demand in small:
        lost += price * min(demand, room)
        room -= min(demand, room)
    return lost


def from_command_line(description: str) -> tuple[Path, CoverCase, dict[str, Any], str]:
    """The plan's directory, its case, the plan and its certificate."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("directory", type=Path)
    parser.add_argument("files", type=Path, nargs="+", help="plain CSV, with only the drops in the question's scope")
    parser.add_argument("--weight-column")
    options = parser.parse_args()
    plan = json.loads((options.directory / "plan.json").read_text())
    space, question = plan["space"], plan["question"]
    if question.get("sites") == "candidates":
        question["sites"] = places_in(rows_of((options.directory / "candidate-sites.csv").read_text()), space).tolist()
    rows = [row for file in options.files for row in rows_of(file.read_text())]
    weights = np.array([thousandths(row[options.weight_column] if options.weight_column else 1) for row in rows])
    certificate = "" if plan["kind"] == "score" else (options.directory / "certificate.csv").read_text()
    return options.directory, CoverCase(space, question, places_in(rows, space), weights), plan, certificate


def main() -> None:
    _, case, plan, certificate = from_command_line(__doc__)
    sys.exit("\n".join(case.breaches(plan, certificate)) or 0)


if __name__ == "__main__":
    main()
