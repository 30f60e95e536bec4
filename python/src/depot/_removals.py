"""An erasure or an expiry in every partition."""

from __future__ import annotations

import dataclasses
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import urlencode

from depot._errors import DepotError
from depot._http import CONDITIONAL, Connection

_PARTITIONS_AT_ONCE = 16
_TIMEOUT_SECONDS = 30.0
_TOLERANCE_PERCENT = 1
_NEW_ID_PREFIX_CHARS = 8
_GUARDED_LEVEL = 7
_LEVEL_WITH_LIMITS = 8
_MAX_UNCONFIRMED_DROPS = 1_000
_MAX_UNCONFIRMED_PERCENT = 1


@dataclasses.dataclass(frozen=True)
class Removal:
    """Its `path` follows that of a partition."""

    connection: Connection
    path: str
    body: dict[str, Any] | None = None

    def run(self, expect: int | None, dry_run: bool) -> list[dict[str, Any]]:
        """Each partition's answer. All are counted first, so a mistyped request changes none."""
        counts: list[dict[str, Any]] = []
        answers: list[dict[str, Any]] = []
        # A node of release 0.3.0 names no level, and neither asks for a count nor takes one.
        level = self.connection.json("GET", "/v1/partitions").get("formatLevel", 0)
        takes_limits = level >= _LEVEL_WITH_LIMITS
        # With any limit, a partition counts only itself, and says what it holds.
        counting = {"dryRun": "true", "atMost": 0} if takes_limits else {"dryRun": "true"}
        with ThreadPoolExecutor(_PARTITIONS_AT_ONCE) as pool:
            while len(counts) < (partitions := self._partitions()):
                counts += pool.map(lambda it: self._send(it, counting), range(len(counts), partitions))
                if not dry_run:
                    if level < _GUARDED_LEVEL:
                        self._require_harmless(counts)
                    _require_confirmed(counts, expect)
                    conditions = _conditions(counts, expect, takes_limits)
                    answers += pool.map(self._send, range(len(answers), partitions), conditions[len(answers):])
        return counts if dry_run else answers

    def _require_harmless(self, counts: list[dict[str, Any]]) -> None:
        if not self.body:
            reason = "an expiry by hand would also take its drops from the existing backups"
        elif any(it["removed"] > _MAX_UNCONFIRMED_DROPS for it in counts):
            reason = f"an erasure may take {_MAX_UNCONFIRMED_DROPS:,} drops of each partition, and this would take {total(counts):,} in all"
        else:
            return
        detail = f"until every node has release 0.4.0, {reason}. Finish the upgrade first"
        raise DepotError(detail, 409, {"detail": detail})

    def _partitions(self) -> int:
        shape = self.connection.json("GET", "/v1/partitions?confirmed=true", expect={"partitions": int})
        # An expiry also goes to those that are being added.
        return int(shape["partitions"] if self.body else shape.get("planned", shape["partitions"]))

    def _send(self, partition: int, query: dict[str, Any]) -> dict[str, Any]:
        path = f"/v1/partitions/{partition}/{self.path}" + (f"?{urlencode(query)}" if query else "")
        members = {"partition": partition, "removed": int}
        answer, headers = self.connection.json_and_headers("PUT", path, self.body, CONDITIONAL, _TIMEOUT_SECONDS, members)
        return {**answer, "remaining": int(headers.get("Depot-Remaining", 0))}


def total(answers: list[dict[str, Any]]) -> int:
    return sum(it["removed"] + it.get("removedBefore", 0) for it in answers)


def _unconfirmed_limit(counts: list[dict[str, Any]]) -> int:
    held = sum(it.get("held", 0) + it.get("removedBefore", 0) for it in counts)
    return max(_MAX_UNCONFIRMED_DROPS, held * _MAX_UNCONFIRMED_PERCENT // 100)


def _conditions(counts: list[dict[str, Any]], expect: int | None, takes_limits: bool) -> list[dict[str, int]]:
    """Each partition may exceed its count by a share, in proportion, of what the total may still grow by."""
    limit = max(_unconfirmed_limit(counts), int(expect or 0) * 100 // (100 - _TOLERANCE_PERCENT))
    room, shares = max(0, limit - total(counts)), total(counts) + len(counts)
    conditions = []
    for count in counts:
        drops = total([count])
        condition = {"expect": drops} if count.get("needsExpect") else {}
        conditions.append({**condition, "atMost": drops + room * (drops + 1) // shares} if takes_limits else condition)
    return conditions


def _require_confirmed(counts: list[dict[str, Any]], expect: int | None) -> None:
    drops = total(counts)
    if expect is None:
        refused = any(it.get("needsExpect") for it in counts) or drops > _unconfirmed_limit(counts)
    else:
        refused = abs(drops - expect) > drops * _TOLERANCE_PERCENT // 100
    if refused and any(it["removed"] for it in counts):
        doubt = "which is over 1% of some partition or of all" if expect is None else f"not {expect:,}"
        detail = f"this would take {drops:,} drops, {doubt}. Check it with dry_run=True, and then give that total as expect="
        raise DepotError(detail, 409, {"detail": detail})


def new_erasure_id(connection: Connection) -> str:
    """One that a cluster knows to be none from before a restore."""
    _, headers = connection.json_and_headers("GET", "/v1/partitions")
    return f"{headers['Depot-Identity'][-_NEW_ID_PREFIX_CHARS:]}-{uuid.uuid4()}"


def store_in_backups(connection: Connection) -> None:
    """Returns once no backup in the cluster's store, if it has one, can bring erased drops back."""
    path = f"/v1/admin/backup-jobs/{uuid.uuid4()}"
    job = {"kind": "removals", "partitions": []}
    try:
        while not connection.json("PUT", path, job, CONDITIONAL, _TIMEOUT_SECONDS, {"done": bool})["done"]:
            pass
    except DepotError as error:
        if error.status != 404 or not str(error).startswith("this cluster keeps no backups"):
            detail = f"the drops are gone from the cluster, but a restore could still bring them back: {error}"
            raise DepotError(detail, error.status, {**error.problem, "detail": detail}) from None


def require_none_remain(answers: list[dict[str, Any]], erasure_id: str) -> None:
    if remaining := sum(it["remaining"] for it in answers):
        detail = (
            f"the area still has {remaining:,} drops, which came after erasure {erasure_id!r} was first made."
            " A new call, without id=, takes them"
        )
        raise DepotError(detail, 409, {"detail": detail, "remaining": remaining})
