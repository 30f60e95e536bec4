"""Recomputes one plan from exactly the batches that its versions name. Checks yield (promise, complaint)."""
import math
from collections import Counter
from itertools import repeat

import certificate
from geometry import geometry_of
from record import table


class Recomputation:
    def __init__(self, history, plan):
        self.plan, self.space, self.geometry = plan, history.space, geometry_of(history.space)
        self.question = history.question_of(plan) or plan["question"]
        self.certificate = history.file(plan["id"], "/certificate.csv")
        self.held = {entry["partition"]: history.places(entry["partition"], entry["version"])
                     for entry in plan["partitions"]}
        self.covered = Counter()
        for places in self.held.values():
            self.covered.update(places)
        self.sites = [self.geometry.vector(site["at"]) for site in plan["sites"]]
        self.fixed = self.question.get("fixed", [])
        self.candidates = self.question["sites"] if isinstance(self.question.get("sites"), list) else None
        self.proof = "absent"

    def complaints(self):
        return [*self.counts(), *self.radii(), *self.factor(), *self.bound()]

    def counts(self):
        for entry in self.plan["partitions"]:
            if entry["drops"] != (true := self.held[entry["partition"]].total()):
                yield "P3", f"{entry} should have {true} drops"
        if self.plan["drops"] != self.covered.total():
            yield "P3", f"it counts {self.plan['drops']} drops, not {self.covered.total()}"

    def assign(self):
        """For each site, (count, radius) of the drops that are surely its own, and of those that may be."""
        surely, maybe = [[0, 0] for _ in self.sites], [[0, 0] for _ in self.sites]
        for place, count in self.covered.items():
            at = self.geometry.vector(place)
            chords = list(map(math.dist, self.sites, repeat(at)))
            least, second = sorted(chords + [math.inf])[:2]
            nearest, tie = chords.index(least), least * (1 + 1e-9) + self.geometry.chord_noise
            distance = self.geometry.distance(place, self.plan["sites"][nearest]["at"])
            tallies = ([surely[nearest], maybe[nearest]] if second > tie
                       else [tally for tally, chord in zip(maybe, chords) if chord <= tie])
            for tally in tallies:
                tally[:] = tally[0] + count, max(tally[1], distance)
        return surely, maybe

    def rounded_up(self, stated, least, most):
        return least - self.geometry.noise <= stated <= most * (1 + 1e-6) + self.geometry.noise

    def radii(self):
        plan, (surely, maybe) = self.plan, self.assign()
        radius = max(radius for _, radius in maybe)
        if not self.rounded_up(plan["radius"], radius, radius if plan["exact"] else math.inf):
            yield "P4", f"its radius is {plan['radius']}, but the farthest drop is at {radius}"
        sites, kept = [tuple(site["at"]) for site in plan["sites"]], len(self.fixed)
        allowed = self.covered if self.question.get("sites") == "drops" else self.candidates
        if sites[:kept] != self.fixed or len(sites) > kept + plan["k"]:
            yield "P9", "the sites are not the fixed depots and at most k more"
        if allowed and any(site not in allowed for site in sites[kept:]):
            yield "P9", "a site stands where none may"
        if not plan["exact"]:
            if "farthestDrop" in plan or any(set(site) != {"at"} for site in plan["sites"]):
                yield "P9", "a one-round plan has figures that only an audit gives"
            return
        if sum(site["drops"] for site in plan["sites"]) != plan["drops"]:
            yield "P5", "the sites' drops do not add up"
        for site, least, most in zip(plan["sites"], surely, maybe):
            if not (least[0] <= site["drops"] <= most[0] and self.rounded_up(site["radius"], least[1], most[1])):
                yield "P5", f"{site} should have drops and radius from {least} to {most}"
        farthest = plan["farthestDrop"]
        distance = min(self.geometry.distance(farthest["at"], site["at"]) for site in plan["sites"])
        if tuple(farthest["at"]) not in self.held.get(farthest["partition"], ()) or distance < radius * (1 - 1e-9):
            yield "P4", f"{farthest} is not the farthest drop"

    def factor(self):
        radius, bound, factor = (self.plan[field] for field in ("radius", "lowerBound", "factor"))
        if radius == 0 or not self.candidates and len(self.covered.keys() - set(self.fixed)) <= self.plan["k"]:
            if (radius, bound, factor) != (0, 0, 1):
                yield "P6", f"with no more than k places it says {radius}, {bound} and {factor}"
        elif not (0 < bound <= radius and radius / bound <= factor <= radius / bound * (1 + 1e-4)
                  and factor <= (3 if self.candidates else 2) + self.question["epsilon"]):
            yield "P6", f"radius {radius}, bound {bound}, factor {factor}, epsilon {self.question['epsilon']}"

    def within_bound(self, row, centre):
        return self.geometry.distance(row, centre) < self.plan["lowerBound"]

    def bound(self):
        if self.certificate is None or self.plan["lowerBound"] == 0:
            return
        weights = Counter()
        for *place, weight in table(self.certificate):
            if tuple(place) not in self.covered or weight < 1 or weight != int(weight):
                yield "P7", f"the certificate's row {place}, {weight} is not a covered drop with a whole weight"
                return
            weights[tuple(place)] += int(weight)
        k, bound = self.plan["k"], self.plan["lowerBound"]
        if not weights or any(self.within_bound(row, depot) for row in weights for depot in self.fixed):
            self.proof = certificate.BROKEN
        elif self.candidates:
            heaviest = max(sum(weight for row, weight in weights.items() if self.within_bound(row, candidate))
                           for candidate in self.candidates)
            self.proof = certificate.HOLDS if heaviest * k < weights.total() else certificate.BROKEN
        else:
            self.proof = certificate.judge(self.space, weights, k, bound)
        if self.proof == certificate.BROKEN:
            yield "P7", "a ball of the bound's radius holds W/k or more"
