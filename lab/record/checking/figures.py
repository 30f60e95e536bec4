"""Recomputes a plan's figures from the drops that it covers, and tests its assignment and its certificate."""
import math
from collections import Counter, defaultdict
from fractions import Fraction
from typing import Any

import numpy as np
from scipy.spatial import cKDTree

from world import Array, Event

from .record import Era, table, thousandths
from .sphere import chord_within, heaviest_ball, is_rounded_up, likely_centres, metres, unit

Table = list[dict[str, str]]
BOX = ("lat", "lon", "latMax", "lonMax")
MAX_DROPS_UNSAMPLED = 16384


def weight_of(holder: Event) -> int:
    return thousandths(holder.get("weight", holder["drops"]))


class Figures:
    """`drops` and `weights` are by place. `asked` is the question as it was sent, if that is known."""

    def __init__(self, era: Era, plan: Event, asked: Event, drops: Array, weights: Array) -> None:
        self.era, self.plan, self.question, self.asked, self.drops_by_place = era, plan, plan["question"], asked, drops
        self.here = np.flatnonzero(drops)
        self.at, self.weights, self.drops, self.total = era.places[self.here], weights[self.here], drops[self.here], int(weights.sum())
        self.points, self.sites = unit(self.at), unit([site["at"] for site in plan["sites"]])
        self.new_sites = [site for site in plan["sites"] if not site.get("fixed")]
        chords, nearest = cKDTree(self.sites).query(self.points, 2)
        self.far, self.owner, self.has_ties = metres(chords[:, 0]), nearest[:, 0], (chords[:, 1] - chords[:, 0] < 1e-12).any()
        self.k = plan["k"]
        cover = self.question.get("cover")
        self.spare = int((1 - Fraction(str(cover))) * self.total) if cover else thousandths(self.question.get("leaveOut", 0))
        self.by_latitude = np.argsort(self.at[:, 0])
        self.latitudes = self.at[self.by_latitude, 0]

    def must(self, promise: str, holds: Any, *why: Any) -> None:
        self.era.must(promise, holds, "plan", self.plan["id"], *why, self.question)

    def is_covered(self, at: Any) -> bool:
        return tuple(at) in self.era.place_numbers and self.drops_by_place[self.era.place_numbers[tuple(at)]] > 0

    def within(self, row: dict[str, str]) -> Array:
        south, west, north, east = (float(row[key]) for key in BOX)
        strip = self.by_latitude[int(np.searchsorted(self.latitudes, south)):int(np.searchsorted(self.latitudes, north, "right"))]
        return strip[(self.at[strip, 1] >= west) & (self.at[strip, 1] <= east)]

    def check_sites(self) -> None:
        plan, promise = self.plan, "a plan answers its question"
        if plan["kind"] == "score":
            return
        self.must(promise, len(self.new_sites) <= plan["k"], "has too many sites")
        if "capacity" not in plan and plan["exact"]:
            distinct = len({tuple(site["at"]) for site in plan["sites"]}) == len(plan["sites"])
            self.must(promise, distinct and all(site["drops"] for site in self.new_sites), "has a site twice, or one that serves nothing")
        if plan["kind"] == "fewest":
            self.must(promise, plan["radius"] <= self.question["radius"] * 1.000002 and plan["leastSites"] <= plan["k"], "has the radius", plan["radius"])
        on_drops = [site["at"] for site in self.new_sites if self.question["sites"] == "drops" or tuple(site["at"]) in self.era.place_numbers]
        on_drops = [at for at in on_drops if self.question["sites"] == "drops" or at not in self.question.get("from", [])]
        self.must("no site outlives its drop", all(map(self.is_covered, on_drops)), "has a site on no covered drop")
        if "fixed" in self.asked:
            self.must(promise, [site["at"] for site in plan["sites"][:2]] == self.asked["fixed"], "lacks its fixed depots")
        if isinstance(self.asked.get("sites"), list):
            self.must(promise, all(site["at"] in self.asked["sites"] for site in self.new_sites), "has a site that is no candidate")
        if plan.get("lowerBound") and plan["radius"]:
            promised = 2.1001 + (self.question["sites"] == "candidates") if plan.get("factorGuaranteed", not {"cover", "capacity"} & set(plan)) else math.inf
            self.must("within the factor", 1 <= plan["radius"] / plan["lowerBound"] <= plan["factor"] + 1e-9 <= promised, "has the factor", plan["factor"])

    def check_statistics(self) -> None:
        plan, served = self.plan, [site.get("drops") for site in self.plan["sites"]]
        if "demand" in plan:
            self.must("statistics are true", (plan["demand"]["least"], plan["demand"]["greatest"]) == (min(served), max(served)), plan["demand"])
        if "distances" in plan:
            each, told = np.sort(np.repeat(self.far, self.drops)), plan["distances"]
            ranges = {"mean": (each.mean(), each.mean())}
            for key, share in {"median": 0.5, "p90": 0.9, "p99": 0.99}.items():
                ranges[key] = each[max(0, math.ceil(share * len(each) - 1e-9) - 1)], each[min(len(each) - 1, int(share * len(each) + 1e-9))]
            near = all(low - told[key]["error"] - 1 <= told[key]["value"] <= high + told[key]["error"] + 1 for key, (low, high) in ranges.items())
            self.must("statistics are true", near and (len(each) >= MAX_DROPS_UNSAMPLED or not told["mean"]["error"]), told, "should be", ranges)

    def check_nearest(self) -> None:
        plan, far, weights = self.plan, self.far, self.weights
        if "cover" in plan:
            rank = np.argsort(-far)
            true = far[rank[min(len(rank) - 1, int(np.searchsorted(np.cumsum(weights[rank]), self.spare, "right")))]]
            out, beyond = far > plan["radius"] + 1e-6, plan["cover"]["beyond"]
            if not plan["radius"]:  # A site may be a nanometre from a drop.
                out = ~(self.at[:, None] == [site["at"] for site in plan["sites"]]).all(2).any(1)
            holds = is_rounded_up(plan["radius"], true) and (beyond["drops"], weight_of(beyond)) == (self.drops[out].sum(), weights[out].sum())
            self.must("a cover is exact", holds, plan["radius"], plan["cover"], "should be", true, self.drops[out].sum(), weights[out].sum())
        else:
            self.must("the radius is exact", is_rounded_up(plan["radius"], far.max()), plan["radius"], "should be", far.max())
        if "farthestDrop" in plan:
            distance = far[self.here == self.era.place_numbers.get(tuple(plan["farthestDrop"]["at"]), -1)].max(initial=-1)
            self.must("the radius is exact", distance >= far.max() * (1 - 1e-6) - 1e-3, "has a false farthest drop")
        for number, site in enumerate([] if self.has_ties else plan["sites"]):
            own = self.owner == number
            holds = (site["drops"], weight_of(site)) == (self.drops[own].sum(), weights[own].sum()) and is_rounded_up(site["radius"], far[own].max(initial=0))
            self.must("statistics are true", holds, "has false figures for", site)

    def check_capacity(self, assignment: Table) -> None:
        plan, promise = self.plan, "capacities hold"
        self.must(promise, all(weight_of(site) <= thousandths(plan["capacity"]) for site in plan["sites"]), "has a depot over its capacity")
        if not assignment:
            return
        numbers, boxes = {site["id"]: number for number, site in enumerate(plan["sites"])}, defaultdict(list)
        for row in assignment:
            boxes[tuple(row[key] for key in BOX)].append(row)
        uses, longest = np.zeros(len(self.here), int), 0.0
        served: Counter[int] = Counter()
        for rows in boxes.values():
            held, given = self.within(rows[0]), sum(thousandths(row["weight"]) for row in rows)
            uses[held] += 1
            self.must(promise, given == self.weights[held].sum() or given < self.weights[held].sum() and "cover" in plan, "gives a box another weight:", rows)
            for row in rows:
                served[number := numbers[int(row["site"])]] += thousandths(row["weight"])
                longest = max(longest, np.linalg.norm(self.points[held] - self.sites[number], axis=1).max(initial=0))
        unserved = self.total - served.total()
        self.must(promise, uses.max() <= 1 and unserved <= self.spare, "serves a place twice, or leaves out", unserved)
        self.must(promise, all(served[number] == weight_of(site) for number, site in enumerate(plan["sites"])), "states other weights than its assignment")
        self.must("the radius is exact", is_rounded_up(plan["radius"], metres(longest)), plan["radius"], "should be", metres(longest))
        if "cover" in plan:
            self.must("a cover is exact", weight_of(plan["cover"]["beyond"]) == unserved, plan["cover"], "should leave out", unserved)

    def check_boxes(self, rows: Table) -> None:
        """The certificate of a cover or a capacity. Of the latter's, only the demands are tested."""
        plan, short = self.plan, [row for row in rows if self.weights[self.within(row)].sum() < thousandths(row["demand"])]
        self.must("the bound is proved", not short, "has boxes without their demand:", short[:2])
        if "capacity" in plan or plan["kind"] != "plan" or self.question["sites"] == "candidates" or not plan["lowerBound"] or not self.k:
            return
        corners = np.array([[float(row[key]) for key in BOX] for row in rows])
        mass, demand = np.array([float(row["weight"]) for row in rows]), np.array([thousandths(row["demand"]) for row in rows])
        small = np.flatnonzero(demand <= self.spare)
        small = small[np.argsort(-mass[small] / demand[small])]
        step = np.gcd.reduce(demand[small]) if len(small) else 1
        omitted = np.interp(self.spare // step * step, np.r_[0, np.cumsum(demand[small])], np.r_[0, np.cumsum(mass[small])])
        middles, chord = unit((corners[:, :2] + corners[:, 2:]) / 2), chord_within(plan["lowerBound"])
        heaviest = heaviest_ball(np.r_[self.sites, likely_centres(middles, chord)], middles, mass, chord)
        self.must("the bound is proved", heaviest < (mass.sum() - omitted) / self.k * (1 + 1e-9), "has a heavy ball")

    def check_certificate(self, rows: Table) -> None:
        plan, at, mass = self.plan, [(float(row["lat"]), float(row["lon"])) for row in rows], np.array([float(row["weight"]) for row in rows])
        self.must("the bound is proved", all(map(self.is_covered, at)), "has a certificate's row that is no covered drop")
        self.must("the bound is proved", plan["certificate"]["centres"] != "drops" or self.question["sites"] == "drops", "counts only centres at drops")
        bound, k = (self.question["radius"], plan["leastSites"] - 1) if plan["kind"] == "fewest" else (plan["lowerBound"], self.k)
        if not bound or k <= 0 or plan["certificate"]["discs"] or self.question["sites"] == "candidates" and not self.asked:
            return
        chord, points = chord_within(bound), unit(at)
        if self.question["sites"] == "candidates":
            centres = unit(self.asked["sites"])
        else:
            centres = self.points if plan["certificate"]["centres"] == "drops" else np.r_[self.sites, likely_centres(points, chord)]
        self.must("the bound is proved", heaviest_ball(centres, points, mass, chord) < mass.sum() / k * (1 - 1e-15), "has a heavy ball")
        if fixed := [site["at"] for site in plan["sites"] if site.get("fixed")]:
            self.must("the bound is proved", cKDTree(unit(fixed)).query(points)[0].min() >= chord, "has a row near a fixed depot")

    def check(self, files: dict[str, str]) -> None:
        self.check_sites()
        self.check_statistics()
        if not self.plan["exact"]:
            self.must("the radius is exact", self.plan["radius"] >= self.far.max() - 1e-3, self.plan["radius"], "is below", self.far.max())
        elif "capacity" in self.plan:
            self.check_capacity(table(files["assignment.csv"]) if "assignment.csv" in files else [])
        else:
            self.check_nearest()
        if "certificate.csv" in files and (rows := table(files["certificate.csv"])):
            (self.check_boxes if "demand" in rows[0] else self.check_certificate)(rows)
