"""Recomputes a plan in plain Python, which keeps its digits at any scale. Checks yield (promise, complaint)."""
import math
from collections import Counter
from itertools import repeat
from typing import Any

import numpy as np

import certificate
import discs
import prover
from geometry import geometry_of


def exact_search(plan: dict, question: dict, rows: np.ndarray, solid: Any, drops: np.ndarray) -> tuple[str, str]:
    """Whether k open balls of the bound's radius, with the fixed depots', must miss a drop, and if not why. It allows one part in 10^9, and limits its work."""
    space, k, bound, fixed = plan["space"], plan["k"], plan["lowerBound"], list(map(tuple, question.get("fixed", [])))
    candidates, geometry = question["sites"] if isinstance(question.get("sites"), list) else [], geometry_of(space)
    weights: Counter = Counter()
    for *place, weight in rows.tolist():
        if weight < 1 or weight != int(weight):
            return certificate.BROKEN, f"the row {place} has no whole weight"
        weights[tuple(place)] += int(weight)

    def weight_about(centre: Any) -> int:
        return sum(weight for row, weight in weights.items() if geometry.distance(row, centre) < bound)

    at_drops, too_heavy = plan.get("certificate", {}).get("centres") == "drops", "a ball of the bound's radius holds W/k or more"
    if any(map(weight_about, fixed)) or at_drops and question.get("sites") != "drops":
        return certificate.BROKEN, "a fixed depot reaches a row, or it counts too few centres"
    if solid is not None:
        return discs.judge(space, weights, list(map(tuple, solid.tolist())), k, bound, fixed, Counter(map(tuple, drops.tolist())))
    if not weights:
        return certificate.BROKEN, "it has no row"
    if candidates or k == 0:
        return certificate.HOLDS if max(map(weight_about, candidates), default=0) * k < weights.total() else certificate.BROKEN, too_heavy
    return certificate.judge_at(space, weights, k, bound, set(map(tuple, drops.tolist()))) if at_drops else certificate.judge(space, weights, k, bound), too_heavy


class Recomputation:
    """`held` has each partition's places with their counts. `rows` and `solid` are those of certificate.csv and discs.csv."""

    def __init__(self, plan, question, held, rows, solid):
        self.plan, self.question, self.held, self.rows, self.solid = plan, question, held, rows, solid
        self.geometry, self.covered = geometry_of(plan["space"]), sum(held.values(), Counter())
        self.sites = [self.geometry.vector(site["at"]) for site in plan["sites"]]
        self.fixed, self.candidates = question.get("fixed", []), question["sites"] if isinstance(question["sites"], list) else None

    def complaints(self):
        return [complaint for check in (self.counts, self.radii, self.factor, self.bound) for complaint in check()]

    def counts(self):
        for entry in self.plan["partitions"]:
            if entry["drops"] != (true := self.held[entry["partition"]].total()):
                yield 30, f"{entry} should have {true} drops"
        if self.plan["drops"] != self.covered.total():
            yield 30, f"it counts {self.plan['drops']} drops, not {self.covered.total()}"

    def assign(self):
        """For each site, (count, radius) of the drops that are surely its own, and of those that may be."""
        surely, maybe = [[0, 0] for _ in self.sites], [[0, 0] for _ in self.sites]
        for place, count in self.covered.items():
            at = self.geometry.vector(place)
            chords = list(map(math.dist, self.sites, repeat(at)))
            least, second = sorted(chords + [math.inf])[:2]
            nearest, tie = chords.index(least), least * (1 + 1e-9) + self.geometry.chord_noise
            distance = self.geometry.distance(place, self.plan["sites"][nearest]["at"])
            totals = ([surely[nearest], maybe[nearest]] if second > tie
                       else [total for total, chord in zip(maybe, chords) if chord <= tie])
            for total in totals:
                total[:] = total[0] + count, max(total[1], distance)
        return surely, maybe

    def rounded_up(self, stated, least, most):
        return least - self.geometry.noise <= stated <= most * (1 + 1e-6) + self.geometry.noise

    def radii(self):
        plan, (surely, maybe) = self.plan, self.assign()
        radius = max(radius for _, radius in maybe)
        if not self.rounded_up(plan["radius"], radius, radius if plan["exact"] else math.inf):
            yield 31, f"its radius is {plan['radius']}, but the farthest drop is at {radius}"
        sites, kept = [tuple(site["at"]) for site in plan["sites"]], len(self.fixed)
        allowed = self.covered if self.question.get("sites") == "drops" else self.candidates
        if sites[:kept] != self.fixed or len(sites) > kept + plan["k"]:
            yield 38, "the sites are not the fixed depots and at most k more"
        if allowed and any(site not in allowed for site in sites[kept:]):
            yield 38, "a site stands where none may"
        if not plan["exact"]:
            labels = {"id", "town", "townDistance"}
            if plan.keys() & {"farthestDrop", "demand", "distances"} or any(set(site) - labels != {"at"} for site in plan["sites"]):
                yield 37, "a one-round plan has figures that only an audit gives"
            return
        if sum(site["drops"] for site in plan["sites"]) != plan["drops"]:
            yield 32, "the sites' drops do not add up"
        for site, least, most in zip(plan["sites"], surely, maybe):
            if not (least[0] <= site["drops"] <= most[0] and self.rounded_up(site["radius"], least[1], most[1])):
                yield 32, f"{site} should have drops and radius from {least} to {most}"
        farthest = plan["farthestDrop"]
        distance = min(self.geometry.distance(farthest["at"], site["at"]) for site in plan["sites"])
        if tuple(farthest["at"]) not in self.held.get(farthest["partition"], ()) or distance < radius * (1 - 1e-9):
            yield 31, f"{farthest} is not the farthest drop"

    def factor(self):
        radius, bound, factor = (self.plan[field] for field in ("radius", "lowerBound", "factor"))
        if radius == 0 or not self.candidates and len(self.covered.keys() - set(self.fixed)) <= self.plan["k"]:
            if (radius, bound, factor) != (0, 0, 1):
                yield 33, f"with no more than k places it says {radius}, {bound} and {factor}"
        elif not (0 < bound <= radius and radius / bound <= factor <= radius / bound * (1 + 1e-4)
                  and factor <= (3 if self.candidates else 2) + self.question["epsilon"]):
            yield 33, f"radius {radius}, bound {bound}, factor {factor}, epsilon {self.question['epsilon']}"

    def bound(self):
        """What the exact search leaves open goes to prover.py. That has no limit, but allows one part in 10,000."""
        if self.plan["lowerBound"] == 0:
            return
        if any(tuple(place) not in self.covered for *place, _ in self.rows.tolist()):
            yield 34, "a row of the certificate is not a covered drop"
        drops = np.array(list(self.covered))
        verdict, wrong = exact_search(self.plan, self.question, self.rows, self.solid and self.solid.rows, drops)
        if verdict == certificate.UNDECIDED:
            wrong = prover.false_bound(self.plan, self.rows, self.solid, iter([prover.embed(drops, self.plan["space"] == "geo")]),
                                       "drops" if self.question["sites"] == "drops" else "anywhere", self.fixed)
        if verdict != certificate.HOLDS and wrong:
            yield 34, wrong
