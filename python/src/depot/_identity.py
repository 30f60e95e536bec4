"""Which cluster a list of URLs means, by the same rule as in the Java client."""

import collections
import json
import queue
import socket
import threading
import time
import uuid
import warnings
from collections.abc import Callable
from typing import Optional, Union
from urllib.parse import urlsplit

from depot._errors import DepotError, NoReply

HEADER = "Depot-Identity"

# Every token may read it, and a node that has not found its cluster yet says so.
_BALLOT_PATH = "/v1/partitions"
# The list of nodes is costly, so it is fetched only if the URLs have not decided by then.
_NODE_LIST_DELAY_SECONDS = 0.3
# For this long, a silent URL may be a slow node of another cluster than the one that lists it.
_SILENCE_GRACE_SECONDS = 3.0

# The identity that a URL states, or why it has stated none.
_Ballot = Union[str, DepotError]


def parse(identity: str) -> str:
    try:
        return str(uuid.UUID(str(identity).strip()))
    except ValueError:
        raise ValueError(
            f"{identity!r} is not a cluster's identity, the UUID that 'depot status' shows"
        ) from None


def vote(urls: list[str], get: Callable[[str, str], tuple[str, bytes]]) -> tuple[str, str]:
    """The identity of the cluster that wins, and the first URL that stated it.

    A cluster wins with more than half of the URLs, or with half if the others are dead or its nodes.
    A URL that is dead, or stays silent, counts for the cluster that most others state, if that lists
    it as a node. One that is starting does not: a new cluster may have taken it over.
    `get` requests a path from a URL, and returns the reply's identity and body.
    """
    ballots: dict[str, _Ballot] = {url: NoReply(f"{url} did not answer") for url in urls}
    listed: dict[str, set[str]] = {}
    replies: queue.SimpleQueue[tuple[str, str, _Ballot, bytes]] = queue.SimpleQueue()

    def ask(url: str, path: str) -> None:
        reply: tuple[_Ballot, bytes] = NoReply(f"{url} could not be asked"), b""
        try:
            reply = get(url, path)
        except DepotError as error:
            reply = error, b""
        finally:
            replies.put((url, path, *reply))

    def start(url: str, path: str) -> None:
        threading.Thread(target=ask, args=(url, path), daemon=True).start()

    for url in urls:
        start(url, _BALLOT_PATH)
    awaited = len(urls)
    list_at = time.monotonic() + _NODE_LIST_DELAY_SECONDS
    grace_ends = time.monotonic() + _SILENCE_GRACE_SECONDS
    while True:
        early = list_at - time.monotonic() if awaited else 0
        grace = grace_ends - time.monotonic() if awaited else 0
        leading = _leading(ballots)
        if leading:
            source = next(url for url in urls if ballots[url] == leading)
            if _wins(leading, ballots, listed.get(leading, set()), grace <= 0 and replies.empty()):
                for url, ballot in ballots.items():
                    if isinstance(ballot, str) and ballot != leading:
                        warnings.warn(f"{url} leads to another cluster, and is not used", stacklevel=2)
                return leading, source
            if early <= 0 and leading not in listed:
                listed[leading] = set()
                start(source, "/v1/status")
                awaited += 1
        if not awaited:
            raise _undecided(ballots)
        try:
            url, path, ballot, body = replies.get(timeout=min((it for it in (early, grace) if it > 0), default=None))
        except queue.Empty:
            continue
        awaited -= 1
        if path == _BALLOT_PATH:
            ballots[url] = ballot
        elif isinstance(ballot, str):
            listed[ballot] = _listed_in(body, urls)


def _leading(ballots: dict[str, _Ballot]) -> Optional[str]:
    """The identity that more URLs state than any other."""
    best = collections.Counter(it for it in ballots.values() if isinstance(it, str)).most_common(2)
    return best[0][0] if best and (len(best) == 1 or best[0][1] > best[1][1]) else None


def _wins(identity: str, ballots: dict[str, _Ballot], nodes: set[str], grace_over: bool) -> bool:
    votes, contested = 0, False
    for url, ballot in ballots.items():
        if isinstance(ballot, str):
            votes += ballot == identity
            contested |= ballot != identity
        elif url in nodes:
            votes += _is_dead(ballot) or (grace_over and isinstance(ballot, NoReply))
        else:
            contested |= not _is_dead(ballot)
    return 2 * votes > len(ballots) or (2 * votes == len(ballots) and not contested)


def _is_dead(ballot: _Ballot) -> bool:
    # With these two, a proxy says that nothing listens behind it.
    by_proxy = isinstance(ballot, DepotError) and ballot.status in (502, 504)
    return by_proxy or (isinstance(ballot, NoReply) and ballot.dead)


def _listed_in(status: bytes, urls: list[str]) -> set[str]:
    try:
        addresses = {node["url"] for node in json.loads(status)["nodes"]}
    except (ValueError, KeyError, TypeError):  # A refusal.
        return set()
    return {url for url in urls if url in addresses or _by_number(url) in addresses}


def _by_number(url: str) -> str:
    """The URL with its host's address, as 127.0.0.1 for localhost."""
    parts = urlsplit(url)
    try:
        return f"{parts.scheme}://{socket.gethostbyname(parts.hostname or '')}:{parts.port}"
    except (OSError, ValueError):
        return url


def _undecided(ballots: dict[str, _Ballot]) -> DepotError:
    blanks = [ballot for ballot in ballots.values() if isinstance(ballot, DepotError)]
    if len(blanks) == len(ballots):
        # The first says most about a cluster that may yet serve.
        return min(blanks, key=lambda error: (error.status is None, not error.is_transient))
    answers = ", ".join(
        f"{url} is of cluster {ballot}"
        if isinstance(ballot, str)
        else f"{url} {'is down' if _is_dead(ballot) else 'has named no cluster'}"
        for url, ballot in ballots.items()
    )
    detail = (
        f"no one cluster answers at most of the URLs, so nothing was done: {answers}."
        " Correct the URLs, or name the cluster with identity="
    )
    return DepotError(detail, 503 if blanks else 421, {"detail": detail})
