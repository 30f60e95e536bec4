"""Whether the catalog really could not answer. A reader on each node asks it for the latest plan often, so an excuse can be held against their record."""
from collections.abc import Iterable
from typing import Any

Event = dict[str, Any]

SLOW_SECONDS = 1.0  # A node waits 1.85 s for the catalog, and a reader may have begun to wait later.
MARGIN_SECONDS = 1.0  # A refusal that comes at once can fall between two reads.


def blames_catalog(reply: Event) -> bool:
    return reply["status"] == 503 and isinstance(reply["body"], dict) and "catalog" in reply["body"].get("detail", "")


def met_silence(read: Event) -> bool:
    """A dead node's refused connection shows nothing, and nor does a 503 with another cause."""
    return blames_catalog(read) or read["status"] != 503 and read["end"] - read["start"] > SLOW_SECONDS


def was_silent(reads: Iterable[Event], during: Event) -> bool:
    return any(met_silence(read) for read in reads if read["start"] - MARGIN_SECONDS < during["end"] and during["start"] < read["end"] + MARGIN_SECONDS)
