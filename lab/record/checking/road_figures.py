"""Recomputes the figures of a plan by road."""
import numpy as np

import world

from . import roads
from .figures import Figures, Table
from .record import table


class RoadFigures(Figures):
    def check_times(self) -> None:
        plan, times = self.plan, roads.times(self.question, [site["at"] for site in self.plan["sites"]], self.at)
        far = times.min(0)
        true = far.max()
        self.must("drive times are exact", abs(plan["radius"] - true) < roads.SLACK_SECONDS, plan["radius"], "should be", true)
        nearest = times < far + roads.SLACK_SECONDS
        for site, own in zip(plan["sites"], nearest):
            least, most = self.drops[own & (nearest.sum(0) == 1)].sum(), self.drops[own].sum()
            self.must("statistics are true", least <= site["drops"] <= most, site, "should have", least, "to", most, "drops")

    def check_certificate(self, rows: Table) -> None:
        plan, at, mass = self.plan, [(float(row["lat"]), float(row["lon"])) for row in rows], np.array([float(row["weight"]) for row in rows])
        self.must("the bound is proved", all(map(self.is_covered, at)), "has a certificate's row that is no covered drop")
        bound, k = (self.question["radius"], plan["leastSites"] - 1) if plan["kind"] == "fewest" else (plan["lowerBound"], plan["k"])
        if not bound or k <= 0:
            return
        centres = np.array(self.asked["sites"]) if self.question["sites"] == "candidates" else world.roads()[0]
        heaviest = ((roads.times(self.question, centres[roads.on_map(centres)], at) < bound - roads.SLACK_SECONDS) @ mass).max()
        self.must("the bound is proved", heaviest < mass.sum() / k, "has a site that reaches", heaviest, "of", mass.sum())
        if fixed := [site["at"] for site in plan["sites"] if site.get("fixed")]:
            self.must("the bound is proved", roads.times(self.question, fixed, at).min() > bound - roads.SLACK_SECONDS, "has a row near a fixed depot")

    def check(self, files: dict[str, str]) -> None:
        self.check_sites()
        self.check_times()
        if "certificate.csv" in files and (rows := table(files["certificate.csv"])):
            self.check_certificate(rows)
