"""Which drops a question is about."""
import numpy as np

import world
from world import Array, Event

from . import roads


def in_window(question: Event, days: Array) -> Array:
    last = world.day(question.get("until", "2100-01-01"))
    first = last + 1 - int(question["last"][:-1]) if "last" in question else world.day(question.get("since", "1970-01-01"))
    keep = (days >= first) & (days <= last)
    if "months" in question:
        keep &= np.isin(days.astype("datetime64[D]").astype("datetime64[M]").astype(int) % 12 + 1, question["months"])
    return np.where(days == 0, question.get("undated") != "exclude", keep)


def in_area(question: Event, at: Array) -> Array:
    """The recorder's polygons are boxes, and it skips what is off the map."""
    allowed = roads.on_map(at) if "roads" in question and len(at) else np.ones(len(at), bool)
    for key in {"within", "exclude"} & set(question):
        ring = np.array(question[key]["coordinates"]).reshape(-1, 2)[:, ::-1]
        allowed &= world.inside(at, [*ring.min(0), *ring.max(0)]) == (key == "within")
    return allowed


def in_scope(question: Event, at: Array, days: Array) -> Array:
    return in_area(question, at) & in_window(question, days)
