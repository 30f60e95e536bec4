"""What a cluster answers."""

import warnings
from dataclasses import dataclass
from typing import Any, Optional

import numpy as np

from depot._points import axis_names, may_group_thousands


@dataclass(frozen=True)
class Progress:
    """The best draft so far. Only a question with `k` has a bound and a factor."""

    seconds: float
    radius: float
    lower_bound: Optional[float]
    factor: Optional[float]


class Plan:
    """A published plan. Lengths are metres in the space `geo`, or seconds by road. `json` has all of its fields."""

    def __init__(self, json):
        self.json = json
        self.id = json["id"]
        self.radius = json["radius"]
        self.lower_bound = json.get("lowerBound")
        self.factor = json.get("factor")
        self.drops = json["drops"]
        self.weight = json.get("weight")
        self.complete = json["complete"]
        self.missing = json["missing"]

    @property
    def sites(self):
        """An array with a row for each site, latitude first."""
        return np.array([site["at"] for site in self.json["sites"]])

    def to_frame(self):
        """The sites as a pandas data frame, with all that the plan says of each."""
        import pandas

        frame = pandas.DataFrame(self.sites, columns=axis_names(self.json["space"]))
        records = site_records(self)
        for site in records:
            # A fourth decimal shows that the point is a decimal one, if the frame is given back.
            if may_group_thousands(site.get("capacity")) and "." in site["capacity"]:
                site["capacity"] = site["capacity"].strip() + "0"
        return frame.join(pandas.DataFrame(records).drop(columns="at"))

    def __repr__(self):
        partial = "" if self.complete else f", PARTIAL: without the partitions {self.missing}"
        return (
            f"<Plan {self.id}: {len(self.json['sites'])} sites for {self.drops} drops,"
            f" radius {self.radius:.6g}, factor {self.factor}{partial}>"
        )


def site_records(plan: Plan) -> "list[dict[str, Any]]":
    """The plan's sites, each with any `code` and `capacity` of the user's beside its `id`."""

    def lifted(columns: "dict[str, str]") -> "dict[str, str]":
        return {name.lower(): it for name, it in columns.items() if name == "code" or name.lower() == "capacity"}

    return [{**site, **lifted(site.get("columns", {}))} for site in plan.json["sites"]]


def warn_of_misplaced_depots(plan: Plan) -> None:
    """Warns the caller of `Cluster.plan` if the plan lists any."""
    if misplaced := plan.json.get("misplaced"):
        first = misplaced[0]
        warnings.warn(
            f"the given depot at {plan.json['sites'][first['site']]['at']} serves no drop, but"
            f" {first['likelyAt']} is near them. Are its coordinates swapped, or is a sign wrong?"
            f" `plan.json['misplaced']` lists {len(misplaced)} such",
            stacklevel=3,
        )
