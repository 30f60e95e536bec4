"""The promises about marks, backups, the nightly plan and tokens. Each rule yields (promise, complaint)."""
from collections import defaultdict

from record import digest


def marks_find_the_first_batch(history):
    carriers = defaultdict(list)
    for put in history.acknowledged:
        for mark in put.get("marks", []):
            carriers[put["partition"], mark].append(put)
    for search in history.replies("marks", 200):
        puts = [put for mark in search["marks"] for put in carriers[search["partition"], mark]]
        found, first = search["body"]["version"], min((put["body"]["version"] for put in puts), default=0)
        if found != first and history.kinds["archive"] if found else any(put["end"] < search["start"] for put in puts):
            yield "B7", f"{search['url']}{search['path']} at {search['end']} found version {found}, not {first}"


def backups_are_cuts(history):
    for backup in history.kinds["backup"]:
        where, entries = f"the backup that ended at {backup['end']}", backup["partitions"]
        if (backup["code"] == 0) != (entries is not None):
            yield "K1", f"{where} exited with {backup['code']}, and has {'a' if entries else 'no'} backup.json"
        if entries is None:
            continue
        if [entry["partition"] for entry in entries] != list(range(history.partitions)):
            yield "K1", f"{where} does not have each partition once"
        if any(outage["start"] < backup["start"] and backup["end"] < outage["end"] for outage in history.kinds["unavailable"]):
            yield "K1", f"{where} has a partition that had no majority"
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


def strangers_are_refused(history):
    for attempt in history.kinds["stranger"]:
        status, refusals = attempt["status"], attempt["refusals"]
        if status == 0 or status == 503 and refusals == [403] and attempt["body"]["detail"] == "starting":
            continue
        if status not in refusals if refusals else status in (401, 403):
            yield "S1", f"{attempt['method']} {attempt['path']} with {attempt['token']} got {status}"


def nothing_meets_an_internal_error(history):
    for reply in history.events:
        if reply.get("status") == 500:
            yield "H3", f"{reply['url']}{reply.get('path', '')} at {reply['end']} got a 500: {reply.get('body')}"


RULES = [marks_find_the_first_batch, backups_are_cuts, a_night_has_one_plan, strangers_are_refused,
         nothing_meets_an_internal_error]
