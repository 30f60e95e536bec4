"""Which of a plan's sites serves each of some places."""

from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode

import numpy as np

from depot import _points
from depot._http import Connection

_ROWS_PER_REQUEST = 1 << 17
_TIMEOUT_SECONDS = 15.0


@dataclass(frozen=True, eq=False)
class Lookup:
    """`sites` has the id of each place's site, and is masked where none serves it. `distances` is NaN there."""

    plan: int
    sites: "np.ma.MaskedArray[Any, Any]"
    distances: np.ndarray
    index: Any = None

    def to_frame(self) -> Any:
        """A pandas data frame of `site` and `distance`, with the index of the places if they had one."""
        import pandas

        sites = pandas.arrays.IntegerArray(self.sites.data, np.ma.getmaskarray(self.sites))
        return pandas.DataFrame({"site": sites, "distance": self.distances}, index=self.index)


def assign(connection: Connection, space: str, places: Any, plan: "int | str | None", columns: Any) -> Lookup:
    array = _points.to_array(_points.with_index_as_columns(places), space, columns)
    if isinstance(plan, str):
        path = "latest/assign?" + urlencode({"name": plan})
    else:
        path = "latest/assign" if plan is None else f"{plan:d}/assign"
    sites, distances = [], []
    for start in range(0, len(array), _ROWS_PER_REQUEST):
        rows = array[start:][:_ROWS_PER_REQUEST]
        body = _points.encode(rows, _points.to_thousandths(rows, None, len(rows)), np.zeros(0))
        expect = {"plan": int, "sites": list, "distances": list}
        headers = {"Content-Type": _points.MEDIA_TYPE}
        reply = connection.json("POST", "/v1/plans/" + path, body, headers, _TIMEOUT_SECONDS, expect)
        # The latest may change meanwhile.
        path = f"{reply['plan']:d}/assign"
        sites.append(np.array([-1 if it is None else it for it in reply["sites"]], dtype=np.int64))
        distances.append(np.array(reply["distances"], dtype=float))
    ids = np.concatenate(sites)
    index = getattr(places, "index", None)
    return Lookup(
        reply["plan"], np.ma.array(ids, mask=ids < 0), np.concatenate(distances), None if callable(index) else index
    )
