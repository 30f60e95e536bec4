"""What a cluster answers."""

from dataclasses import dataclass
from typing import Optional

import numpy as np

from depot._points import axis_names


@dataclass(frozen=True)
class Progress:
    """The best draft so far. Only a question with `k` has a bound and a factor."""

    seconds: float
    radius: float
    lower_bound: Optional[float]
    factor: Optional[float]


class Plan:
    """A published plan. Lengths are metres in the space `geo`. `json` has all of its fields."""

    def __init__(self, json):
        self.json = json
        self.id = json["id"]
        self.radius = json["radius"]
        self.lower_bound = json.get("lowerBound")
        self.factor = json.get("factor")
        self.drops = json["drops"]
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
        return frame.join(pandas.DataFrame(self.json["sites"]).drop(columns="at"))

    def __repr__(self):
        partial = "" if self.complete else f", PARTIAL: without the partitions {self.missing}"
        return (
            f"<Plan {self.id}: {len(self.json['sites'])} sites for {self.drops} drops,"
            f" radius {self.radius:.6g}, factor {self.factor}{partial}>"
        )
