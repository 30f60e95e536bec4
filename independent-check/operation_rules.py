"""The promises about replays, loads, backups, the nightly plan and tokens. Each rule yields (promise, complaint)."""
from collections import defaultdict

from catalog_silence import Event, blames_catalog, was_silent
from history import History
from record import digest


def replays_are_marked(history):
    """A request that took a second may have been retried by its node across a restart, which forgets whose batch it was."""
    attempts = defaultdict(list)
    for put in history.kinds["put"]:
        attempts[put["partition"], put["id"]].append(put)
    for put in history.acknowledged:
        if "headers" not in put:  # It stands for a file of `depot ingest`.
            continue
        others = [other for other in attempts[put["partition"], put["id"]] if other is not put]
        marked = put["headers"].get("Idempotent-Replayed") == "true"
        if not marked and any(other["status"] == 200 and other["end"] < put["start"] for other in others):
            yield "B7", f"{put['path']} at {put['end']} is a replay, and is not marked"
        if marked and put["end"] - put["start"] < 1 and not any(other["start"] < put["end"] for other in others):
            yield "B7", f"{put['path']} at {put['end']} is marked as a replay, but was sent once"


def a_load_has_one_content(history):
    """A rival is sent only after the load was opened."""
    for opening in history.kinds["open"]:
        if opening["status"] == (200 if opening["rival"] else 409):
            yield "L1", f"{opening['path']}, {'with other' if opening['rival'] else 'with its own'} rows, got {opening['status']}"


def batches_by_load(history):
    """For each load, the attempts at each of its batches."""
    loads = defaultdict(lambda: defaultdict(list))
    for put in history.kinds["put"]:
        if "load" in put:
            loads[put["partition"], put["load"]][put["content"]].append(put)
    return loads


def rows_where(history, batches, holds):
    return sum(count for content, puts in batches.items() if any(map(holds, puts)) for _, count in history.batches[content])


def loads_are_listed(history):
    loads = batches_by_load(history)
    for listing in history.replies("loads", 200):
        batches, found = loads[listing["partition"], listing["load"]], listing["body"]["loads"]
        least = rows_where(history, batches, lambda put: put["status"] == 200 and put["end"] < listing["start"])
        most = rows_where(history, batches, lambda put: put["status"] != 429 and put["start"] < listing["end"])
        if (len(found) != 1 or not least <= found[0]["savedRows"] <= most
                or found[0]["state"] != ("complete" if found[0]["savedRows"] == found[0]["rows"] else "open")):
            yield "L2", f"{listing['path']} gave {found}, when {least} to {most} rows were saved"


def plans_name_their_open_loads(history):
    """Needs the version of every batch, which is known once all have been sent again."""
    loads = batches_by_load(history)
    sizes = {(opening["partition"], opening["load"]): opening["rows"] for opening in history.kinds["open"] if not opening["rival"]}
    for plan in history.plans.values() if history.kinds["archive"] else []:
        versions, wanted = {entry["partition"]: entry["version"] for entry in plan["partitions"]}, []
        for (partition, name), batches in sorted(loads.items()):
            saved = rows_where(history, batches, lambda put: put["status"] == 200
                               and put["body"]["version"] <= versions.get(partition, 0))
            if 0 < saved < sizes[partition, name]:
                wanted.append({"partition": partition, "id": name, "rows": sizes[partition, name], "savedRows": saved})
        if plan.get("openLoads") != wanted:
            yield "L3", f"plan {plan['id']} has the open loads {plan.get('openLoads')}, not {wanted}"


def backups_are_cuts(history):
    for backup in history.kinds["backup"]:
        where, entries = f"the backup that ended at {backup['end']}", backup["partitions"]
        unchecked = (backup["code"] == 1 and "the catalog did not answer" in backup["output"] and was_silent(history.kinds["latest"], backup)
                     and any(fault["at"] < backup["end"] for fault in history.kinds["fault"]))
        if (backup["code"] == 0 or unchecked) != (entries is not None):
            yield "K1", f"{where} exited with {backup['code']}, and has {'a' if entries else 'no'} backup.json"
        if entries is None:
            continue
        if [entry["partition"] for entry in entries] != list(range(history.partitions)):
            yield "K1", f"{where} does not have each partition once"
        if any(outage["start"] < backup["start"] and backup["end"] < outage["end"] for outage in history.kinds["unavailable"]):
            yield "K1", f"{where} has a partition that had no replica"
        for entry in entries:
            yield from (("K1", f"{where}: {entry} {fault}") for fault in faults_of(history, backup, entry))


def faults_of(history, backup, entry):
    key = entry["partition"], entry["version"]
    if any(put["partition"] == key[0] and put["end"] < backup["start"] and put["body"]["version"] > key[1]
           for put in history.acknowledged):
        yield "lacks a batch that was acknowledged before it began"
    if (entry["sha256"], entry["drops"]) != (entry["found"]["sha256"], entry["found"]["drops"]):
        yield "does not describe its file"
    if digest(history.places(*key)) != entry["found"]["digest"] if history.knows(*key) else history.kinds["archive"]:
        yield "is not the drops of that version"


def a_night_has_one_plan(history):
    for schedule in history.kinds["schedule"]:
        ids = [plan["id"] for plan in history.plans.values() if plan.get("name") == schedule["name"]]
        if len(ids) > 1 or history.kinds["archive"] and not ids:
            yield "N1", f"the night has the plans {ids}"
        published = [reply["end"] for reply in history.replies("night", 303)]
        for reply in history.kinds["night"]:
            if (reply["body"]["plan"] not in ids and history.kinds["archive"] if reply["status"] == 303 else
                    reply["status"] in (200, 404) and published and min(published) < reply["start"]):
                yield "N1", f"{reply['url']}{reply['path']} at {reply['end']} got {reply['body']}; its plans are {ids}"


def is_starting(history, attempt):
    """A node that we have started asks its seeds and peers which cluster is theirs. That ends before the cluster is whole again.

    Of a cluster elsewhere we do not know when its nodes start.
    """
    detail = attempt["body"]["detail"]
    whole = max((event["at"] for event in history.kinds["whole"] if event["at"] < attempt["start"]), default=0)
    emptied = any(event.get("url") == attempt["url"] and not event["put_back"] and whole < event["at"] < attempt["end"] for event in history.kinds["damage"])
    if attempt.get("node_started") is None:
        return detail == "starting"
    return whole < attempt["node_started"] < attempt["end"] and (
        detail == "starting" or detail.startswith("waiting for the seeds [")
        or emptied and detail.startswith("waiting for [") and ": this disk is empty, and only [" in detail)


def awaits_catalog(history: History, attempt: Event) -> bool:
    """Only the catalog knows whether a plan is the schedule's."""
    reads = (read for read in history.kinds["latest"] if read["url"] == attempt["url"])
    return bool(attempt.get("needs_catalog")) and blames_catalog(attempt) and was_silent(reads, attempt)


def strangers_are_refused(history):
    for attempt in history.kinds["stranger"]:
        status, refusals = attempt["status"], attempt["refusals"]
        if status == 0 or status == 503 and refusals == [403] and (is_starting(history, attempt) or awaits_catalog(history, attempt)):
            continue
        if status not in refusals if refusals else status in (401, 403):
            yield "S1", f"{attempt['method']} {attempt['path']} with {attempt['token']} got {status}"


def nothing_meets_an_internal_error(history):
    for reply in history.events:
        if reply.get("status") == 500:
            yield "H3", f"{reply['url']}{reply.get('path', '')} at {reply['end']} got a 500: {reply.get('body')}"


RULES = [replays_are_marked, a_load_has_one_content, loads_are_listed, plans_name_their_open_loads, backups_are_cuts, a_night_has_one_plan, strangers_are_refused,
         nothing_meets_an_internal_error]
