"""Saving drops and asking for plans."""

import contextlib
import datetime
import functools
import hashlib
import os
import re
import threading
import time
import uuid
import warnings
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import quote, urlencode

import numpy as np

from depot import _area, _points, _polygons, _removals
from depot._errors import DepotError
from depot._http import CONDITIONAL, Connection
from depot._plan import Plan, Progress, site_records, warn_of_misplaced_depots
from depot._stream import StreamSender

# The other names that a cluster knows for a column of depots' codes.
_CODE_HEADER = re.compile(
    r"(?i)(depot|site|warehouse|facility|hub|dc|branch|store|location)"
    r"[ _.-]*(id|code|no\.?|nr\.?|number|#)"
)
_BATCH_ROWS = 65_536
_BATCHES_IN_FLIGHT = 8
_UNNAMED = "unnamed"
_LEVEL_OF_UNNAMED = 7
_HASH_ID_HEX_DIGITS = 32
_ROAD_BLOCK_BYTES = 4 << 20
_BULK_TIMEOUT_SECONDS = 60.0
# A node answers a poll within a quarter of a second, unless it is paused.
_POLL_TIMEOUT_SECONDS = 3.0
# The same limit as a node has for a client that waits in a plain POST.
_MAX_CUT_AGE_SECONDS = 10
# Each further read of the latest plan means that another thread got a newer one meanwhile.
_MAX_ATTEMPTS_WHILE_OVERTAKEN = 20
# What a cluster takes of the sites' ids and names, in all.
_MAX_COLUMN_VALUES = 300_000
_FIELDS_OF_POINTS = {"fixed", "from", "score", "sites"}


class Cluster:
    """A running cluster. Safe for any number of threads.

    `urls` is one node's URL or a list of them. A request that fails goes to the next, for up to
    `retry_seconds`. `token` and `ca_file` default to $DEPOT_TOKEN and $DEPOT_CA_FILE.

    The object belongs to one cluster for life: that of `identity` or $DEPOT_IDENTITY, or else the
    one that most of the URLs lead to. After a restore into a new cluster, make a new one.
    """

    def __init__(self, urls, token=None, ca_file=None, retry_seconds=120.0, identity=None):
        urls = urls.split(",") if isinstance(urls, str) else list(urls)
        # Refused before the token is sent unencrypted.
        if ca_file and not all(url.startswith("https://") for url in urls):
            raise ValueError(f"ca_file needs https:// in each of {urls}")
        self._connection = Connection(
            urls,
            token or os.environ.get("DEPOT_TOKEN"),
            ca_file or os.environ.get("DEPOT_CA_FILE"),
            retry_seconds,
            identity or os.environ.get("DEPOT_IDENTITY"),
        )
        self._newest_seen = 0
        self._newest_versions: dict[int, int] = {}
        self._lock = threading.Lock()

    @functools.cached_property
    def space(self):
        """`geo`, or `euclidean:2` to `euclidean:4`."""
        return self._connection.json("GET", "/v1/partitions", expect={"space": str})["space"]

    def status(self):
        return self._connection.json("GET", "/v1/status")

    def ingest(
        self,
        drops,
        partition,
        load=None,
        columns=None,
        progress=None,
        weights=None,
        dates=None,
        period=None,
        late=False,
        time_zone=None,
    ):
        """Saves drops as one load of a partition, and returns how many rows were new.

        A load counts once, so after any failure call this again. `load` is its id. Only a
        partition's first load needs none, and that is refused once it is complete. `columns` names a data
        frame's coordinates, latitude first. `progress` gets the rows saved and the rows in all.
        `weights` names a frame's column of weights, or has one for each row. So does `dates`, which
        may also be one date for all. The load owns the days of `period`, such as
        "2026-12-01..2026-12-31", or else those from its first date to its last, and is refused if
        another load owns one. `late` admits rows from before `period`; with none, it owns no days.
        A timestamp has the day of its own zone, or of `time_zone`, such as "America/Chicago".
        """
        objections = [_points.misalignment(drops, *it) for it in (("weights", weights), ("dates", dates))]
        drops = _points.with_index_as_columns(drops)
        array = _points.to_array(drops, self.space, columns, objections.append)
        thousandths = _points.to_thousandths(drops, weights, len(array), objections.append)
        days = _points.to_days(drops, dates, len(array), time_zone)
        sha256 = _points.hash_rows(array, thousandths, days)
        unnamed = load is None
        if unnamed:
            # Releases before 0.4.0 named a load by its hash.
            hash_id = sha256[:_HASH_ID_HEX_DIGITS]
            load = hash_id if self._loads(partition, id=hash_id) else _UNNAMED
        path = f"/v1/partitions/{partition:d}/loads/{quote(load, safe='')}"
        manifest = {"rows": len(array), "batchRows": _BATCH_ROWS, "sha256": sha256}
        named = [*(columns or []), *([weights] if isinstance(weights, str) else [])]
        count = _points.count_column(drops, named)
        if count is not None:
            objections.append(
                f"the column {count!r} would be ignored, since each row is one drop. Repeat the rows,"
                f" as by frame.loc[frame.index.repeat(frame[{count!r}])], and leave that column out"
            )
        objections.append(_points.far_future(days))
        if any(objections) and not self._has_load(partition, load, sha256):
            raise ValueError(next(filter(None, objections)))
        if period is not None:
            _points.require_in_period(days, period, late)
            manifest.update({"period": period, "late": True} if late else {"period": period})
        # A load that is resumed keeps the days that it owns.
        elif days.any() and not late and not self._loads(partition, id=load):
            manifest["period"] = _points.period_of(days)
        shape = self._connection.json("GET", "/v1/partitions", expect={"space": str})
        if "allowedArea" in shape:
            self._require_in_area(partition, load, array, shape["allowedArea"])
        if load == _UNNAMED and shape.get("formatLevel", _LEVEL_OF_UNNAMED) < _LEVEL_OF_UNNAMED:
            # Through a node of 0.3.0, its own clients would save the same rows again, under their hash.
            detail = (
                "until every node has release 0.4.0, a partition's first load needs a name too."
                " If these rows are in none of its loads, give an id as load="
            )
            raise DepotError(detail, 409, {"detail": detail})
        if days.any():
            self._require_unexpired(partition, load, sha256, _points.first_date(days))
        own = {"partition": partition, "id": load, "rows": len(array), "savedRows": int}
        opening = {**manifest, "thousandths": int(thousandths.sum())}
        opened = self._connection.json("PUT", path, opening, CONDITIONAL, expect=own)
        if opened["savedRows"] == len(array):
            if unnamed:
                detail = (
                    f"load {load!r} of partition {partition} has saved these rows already, so nothing was sent."
                    " If they are new deliveries to the same places, give a new id as load="
                )
                raise DepotError(detail, 409, {"detail": detail})
            return 0
        batch_rows = opened["batchRows"]
        sender = uuid.uuid4().hex

        def save(start):
            batch = slice(start, start + batch_rows)
            rows = array[batch]
            try:
                self._connection.json(
                    "PUT",
                    f"{path}/batches/{start // batch_rows}?sender={sender}",
                    _points.encode(rows, thousandths[batch], days[batch]),
                    {"Content-Type": _points.MEDIA_TYPE},
                    _BULK_TIMEOUT_SECONDS,
                    expect={"partition": partition, "version": int, "drops": len(rows)},
                )
            except DepotError as error:
                # It was saved, and a purge has forgotten its hash. The load's hash has shown these to be its rows.
                if error.status != 410 or error.problem.get("drops") != len(rows):
                    raise
            return start + len(rows)

        pool = ThreadPoolExecutor(_BATCHES_IN_FLIGHT)
        try:
            for saved in pool.map(save, range(0, len(array), batch_rows)):
                if progress:
                    progress(saved, len(array))
        except DepotError as error:
            if error.status not in (400, 409):
                raise
            pool.shutdown(cancel_futures=True)
            raise self._refused_midway(error, partition, load) from None
        finally:
            pool.shutdown(cancel_futures=True)
        saved = self._connection.json("PUT", path, manifest, CONDITIONAL, expect=own)
        if saved["savedRows"] != len(array):
            detail = (
                f"every batch was acknowledged, but load {load!r} of partition {partition} has"
                f" saved {saved['savedRows']} of {len(array)} rows; see 'depot loads --all'"
            )
            raise DepotError(detail, 409, {"detail": detail})
        return saved["rowsBySender"].get(sender, 0)

    def stream(self, partition: int, name: str, from_offset: int = 0) -> StreamSender:
        """A sender for rows that have offsets, such as those of one partition of a Kafka topic.

        `partition` and `name` must be the same in every run. `from_offset` is where the caller begins
        to read: a `resume_offset` of an earlier run, if there was one.
        """
        return StreamSender(self._connection, self.space, partition, name, from_offset)

    def _loads(self, partition: int, **filters: str) -> "list[dict[str, Any]]":
        """One page of a partition's loads."""
        query = urlencode({"partition": partition, **filters})
        return self._connection.json("GET", "/v1/loads?" + query, expect={"loads": list})["loads"]

    def _require_in_area(self, partition: int, load: str, array: np.ndarray, area: "dict[str, Any]") -> None:
        """Otherwise the batches inside the area would be saved, and the load never finish."""
        row = _area.first_outside(area, array, self.space)
        if row is not None and not any(it["savedRows"] == it["rows"] for it in self._loads(partition, id=load)):
            detail = f"row {row}, {array[row].tolist()}, is outside the cluster's allowed area; nothing was sent"
            raise DepotError(detail, 400, {"detail": detail, "row": row})

    def _refused_midway(self, error: DepotError, partition: int, load: str) -> DepotError:
        """The refusal of one batch, with what the others have saved."""
        saved = sum(it["savedRows"] for it in self._loads(partition, id=load))
        detail = f"load {load!r} of partition {partition} has saved {saved} rows, but a batch was refused: {error}"
        return DepotError(detail, error.status, {**error.problem, "detail": detail, "savedRows": saved})

    def _require_unexpired(self, partition: int, load: str, sha256: str, first_date: str) -> None:
        """Otherwise the batches with no expired date would be saved, and the load never finish."""
        expiry = self._connection.json("GET", f"/v1/partitions/{partition:d}/expiry", expect={"partition": partition})
        if first_date < expiry.get("before", "") and not self._has_load(partition, load, sha256):
            detail = (
                f"a row is of {first_date}, and the drops of partition {partition} before {expiry['before']}"
                " have expired; nothing was sent. Leave those rows out"
            )
            raise DepotError(detail, 409, {"detail": detail})

    def _has_load(self, partition: int, load: str, sha256: str) -> bool:
        """A load that the cluster has taken keeps its answer, whatever is refused of new ones."""
        return bool(self._loads(partition, id=load, sha256=sha256))

    def add_roads(self, file: "str | os.PathLike[str]", name: str) -> str:
        """Stores a map from `depot roads import`, for `plan(roads=name)`, and returns its hash.

        It needs an administrator's token. After any failure, call this again.
        """
        blocks = []
        with open(file, "rb") as source:
            while block := source.read(_ROAD_BLOCK_BYTES):
                if not blocks and not block.startswith(b"DEPOTMAP"):
                    break
                blocks.append(hashlib.sha256(block).hexdigest())
                self._connection.json(
                    "PUT",
                    "/v1/road-blocks/" + blocks[-1],
                    block,
                    {"Content-Type": "application/octet-stream"},
                    _BULK_TIMEOUT_SECONDS,
                    expect={"block": blocks[-1]},
                )
        if not blocks:
            raise ValueError(f"{file} is not a road map of depot's. Make one with 'depot roads import'")
        path = "/v1/roads/" + quote(name, safe="")
        body = {"blocks": blocks}
        while (added := self._connection.json("PUT", path, body, CONDITIONAL)).get("state") == "working":
            pass
        return str(added["hash"])

    def roads(self) -> "list[dict[str, Any]]":
        """The cluster's road maps, each with its `hash` and `names`."""
        return list(self._connection.json("GET", "/v1/roads", expect={"maps": list})["maps"])

    def erase(self, within: Any, expect: "int | None" = None, id: "str | None" = None, dry_run: bool = False) -> int:
        """Removes the drops in some polygons, as `depot erase` does, and returns how many.

        `within` is GeoJSON as a dict, or has a `__geo_interface__`; a GeoDataFrame may be in any
        reference system. A large erasure is refused unless `expect` is what a `dry_run` returned.
        Under an `id` that was used before it takes nothing more, and fails if the area has drops.
        It needs an administrator's token.
        """
        if id in ("", ".", ".."):
            raise ValueError(f"an erasure's id cannot be {id!r}")
        path = "erasures/" + quote(id or _removals.new_erasure_id(self._connection), safe="")
        area = _polygons.to_geojson(within, lambda: self.space)
        answers = _removals.Removal(self._connection, path, area).run(expect, dry_run)
        if not dry_run:
            _removals.store_in_backups(self._connection)
            if id is not None:
                _removals.require_none_remain(answers, id)
        return _removals.total(answers)

    def expire(self, before: str, expect: "int | None" = None, dry_run: bool = False) -> int:
        """The same for the drops dated before a month such as "2026-01". Existing backups keep them."""
        path = "expiries/" + quote(before, safe="")
        return _removals.total(_removals.Removal(self._connection, path).run(expect, dry_run))

    def plan(self, k=None, progress=None, **question):
        """Asks for a plan, and waits for it. Retries make no second plan.

        The other arguments are the fields of `POST /v1/plans`, in Python's spelling: `seconds`,
        `radius`, `allow_partial`, `from_` and so on. `fixed`, `sites`, `score` and `from_` take
        arrays, data frames or plans, whose sites keep their `id`, `name`, code and `capacity`,
        which limits them only if the question has one too. `progress` gets a
        `Progress` a few times a second. An interrupt cancels the request. A plan whose cut grew
        over 10 s old during the wait is not returned: the error's `problem` names that `plan`.
        If another thread has got a plan of newer drops meanwhile, the question is asked anew.
        """
        fields = {_field_name(name): value for name, value in {"k": k, **question}.items()}
        body = {name: self._to_json(name, it) for name, it in fields.items() if it is not None}
        if "capacity" in body:
            body = {**_own_capacities(fields), **body}
        columns = _columns_of_sites(fields)
        for kind, table in body.get("columns", {}).items():
            columns[kind] = {**columns.get(kind, {}), **table}
        if columns:
            body["columns"] = columns
        for _ in range(_MAX_ATTEMPTS_WHILE_OVERTAKEN):
            plan = self._answer(body, progress)
            if all(it["version"] >= self._newest_versions[it["partition"]] for it in plan.json.get("partitions", ())):
                warn_of_misplaced_depots(plan)
                return plan
        raise self._overtaken()

    def _answer(self, body: "dict[str, Any]", progress: "Callable[[Progress], object] | None") -> Plan:
        headers = {"Prefer": "respond-async", "Idempotency-Key": str(uuid.uuid4()), **CONDITIONAL}

        def ask() -> str:
            accepted = self._connection.json("POST", "/v1/plans", body, headers, expect={"request": str})
            return "/v1/requests/" + quote(accepted["request"], safe="")

        start = time.monotonic()
        path = None
        try:
            path = ask()
            return self._wait(path, progress, start)
        except DepotError:
            raise
        except BaseException:
            # An interrupted question may have been taken. Its key finds it.
            with contextlib.suppress(DepotError):
                self._connection.json("DELETE", path or ask())
            raise

    def _to_json(self, name, value):
        if name in _FIELDS_OF_POINTS and not isinstance(value, str):
            value = _points.to_array(value.sites if isinstance(value, Plan) else value, self.space)
        if isinstance(value, (datetime.date, np.datetime64)):
            return str(value)[: len("2026-12-31")]
        if isinstance(value, (range, set, frozenset)):
            value = np.array(sorted(value))
        return value.tolist() if hasattr(value, "tolist") else value

    def _wait(self, path, progress, start):
        while True:
            state, headers = self._connection.json_and_headers(
                "GET", path, timeout=_POLL_TIMEOUT_SECONDS, expect={"state": str}
            )
            if "plan" in state:
                # A plan of unknown age may be as old as the wait.
                age = headers.get("Depot-Cut-Age", "0")
                cut_began = start if age == "unknown" else time.monotonic() - float(age)
                _require_current(state["plan"], cut_began)
                plan = self.get(state["plan"])
                _require_current(plan.id, cut_began)
                return plan
            if progress and "radius" in state:
                figures = ("seconds", "radius", "lowerBound", "factor")
                progress(Progress(*map(state.get, figures)))

    def get(self, plan_id):
        """Any plan of the archive."""
        return self._read(f"/v1/plans/{plan_id:d}")

    def latest(self, name=None):
        """The newest complete plan, of that name if one is given, or None.

        It is never older than a plan that this object has returned: that is refused, with 409.
        """
        for _ in range(_MAX_ATTEMPTS_WHILE_OVERTAKEN):
            at_least = self._newest_seen
            plan = self._read_latest(name, at_least)
            if (at_least if plan is None else plan.id) >= self._newest_seen:
                return plan
        raise self._overtaken()

    def _overtaken(self) -> DepotError:
        detail = f"no reply was as new as plan {self._newest_seen}, which this client has seen. Ask again"
        return DepotError(detail, 409, {"detail": detail})

    def _read_latest(self, name: "str | None", at_least: int) -> "Plan | None":
        query = {"atLeast": at_least, **({} if name is None else {"name": name})}
        try:
            return self._read("/v1/plans/latest?" + urlencode(query))
        except DepotError as error:
            if error.status == 404:
                return None
            raise

    def _read(self, path):
        plan = Plan(self._connection.json("GET", path))
        with self._lock:
            self._newest_seen = max(self._newest_seen, plan.id)
            for it in plan.json.get("partitions", ()):
                known = self._newest_versions.get(it["partition"], 0)
                self._newest_versions[it["partition"]] = max(known, it["version"])
        return plan


def _require_current(plan_id: int, cut_began: float) -> None:
    if time.monotonic() - cut_began > _MAX_CUT_AGE_SECONDS:
        detail = (
            f"plan {plan_id} is published, but it came over 10 s after its cut"
            " began, so it may lack newer drops. See 'depot status', and ask again"
        )
        raise DepotError(detail, 503, {"detail": detail, "plan": plan_id})


def _columns_of_sites(fields):
    """The ids, names, codes and capacities of the given sites, as the question's `columns`."""
    columns = {}
    room = _MAX_COLUMN_VALUES
    for field in ("from", "score", "fixed", "sites"):
        wanted = ["id", "code"] if field == "from" else ["id", "name", "code"]
        table = _labels(fields.get(field), wanted)
        if field == "from" and isinstance(start := fields.get(field), Plan):
            if "nextSiteId" in start.json:  # so that no new site gets the id of one that closed
                table["nextSiteId"] = [str(start.json["nextSiteId"])] + [""] * (len(start.sites) - 1)
        size = sum(map(len, table.values()))
        if size > room:
            warnings.warn(f"the ids and names in {field} are too many to send", stacklevel=3)
        elif table:
            room -= size
            columns["fixed" if field == "score" else field] = table
    # A later question may take its sites from this plan, and have a capacity.
    for field in ("score", "fixed", "sites"):
        capacities = _labels(fields.get(field), ["capacity"]).get("capacity", [])
        if len(capacities) > room:
            warnings.warn(f"the plan will not keep the capacities in {field}, which are too many", stacklevel=3)
        elif capacities:
            room -= len(capacities)
            columns.setdefault("fixed" if field == "score" else field, {})["capacity"] = capacities
    return columns


def _own_capacities(fields: dict[str, object]) -> dict[str, list[str]]:
    """The given sites' column `capacity`. Unlike their names, it is sent however long it is."""
    names = {"score": "fixedCapacities", "fixed": "fixedCapacities", "sites": "candidateCapacities"}
    for field in names:
        if reason := _points.misalignment(fields.get(field), "capacities", fields.get(names[field])):
            raise ValueError(reason)
        columns = _points.column_names(_points.with_index_as_columns(fields.get(field)))
        alike = [str(it).strip() for it in columns if "capacity" in str(it).lower()]
        if alike and "capacity" not in map(str.lower, alike):
            raise ValueError(
                f"the sites' column {alike[0]!r} is not read; name it 'capacity' if it has their capacities,"
                " and otherwise give it a name without that word"
            )
        for column in columns:
            if str(column).strip().lower() == "capacity" and fields.get(names[field]) is None:
                if reason := _points.ambiguity_of_text(_points.with_index_as_columns(fields[field])[column], "capacity"):
                    raise ValueError(reason)
    tables = [(name, _labels(fields.get(field), ["capacity"])) for field, name in names.items()]
    return {name: table["capacity"] for name, table in tables if "capacity" in table}


def _labels(sites, wanted):
    if isinstance(sites, Plan):
        rows = [{**{name.lower(): it for name, it in site.get("columns", {}).items()}, **site} for site in site_records(sites)]
        table = {name: [row.get(name) for row in rows] for name in wanted}
    else:
        sites = _points.with_index_as_columns(sites)
        # As in a file, `ID` counts as `id` unless there are both.
        names = sorted(_points.column_names(sites), key=lambda name: name in wanted)
        table = {
            str(name).strip().lower(): _points.to_objects(sites[name]).tolist()
            for name in names
            if str(name).strip().lower() in wanted
        }
        for name in _points.column_names(sites):
            if _CODE_HEADER.fullmatch(str(name).strip()):
                table[name.strip()] = _points.to_objects(sites[name]).tolist()
        # As in the commands, a question mark keeps any later question from reading it either way.
        if "capacity" in table:
            table["capacity"] = [_label(it) + "?" if _points.may_group_thousands(it) else it for it in table["capacity"]]
    texts = {name: [_label(value) for value in values] for name, values in table.items()}
    return {name: values for name, values in texts.items() if any(values)}


def _label(value):
    if isinstance(value, bytes):
        value = value.decode()
    # A data frame has several marks for a gap, and keeps whole numbers beside one as floats.
    if isinstance(value, float):
        return "" if np.isnan(value) else str(int(value) if value.is_integer() else value)
    return "" if value is None or type(value).__name__ == "NAType" else str(value).strip()


def _field_name(argument):
    return re.sub(r"_(.?)", lambda match: match[1].upper(), argument)
