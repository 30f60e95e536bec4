"""The rules for bad rows, replays, loads, outages, tokens and the nightly plan, and a forgery for each."""
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from catalog_silence import blames_catalog, was_silent
from forgery import Forgery, last, of_event
from ledgers import NEVER, Event, rows_of


def check_batches(judge: Any) -> None:
    """A request that took a second may have been retried by its node across a restart, which forgets whose batch it was."""
    for event in judge.of["bad row"]:
        judge.expect(event["status"] not in (200, 409) and (event["status"] != 400 or event["body"].get("row") == event["row"]), 2,
                     f"row {event['row']} was bad", event)
    attempts = defaultdict(list)
    for event in judge.of["write"] + judge.of["sending"]:
        for key in event.get("keys") or [event["key"]]:
            attempts[key].append(event["start"])
    for event in (event for event in judge.of["write"] if event["status"] == 200 and judge.ops[event["key"]]["does"] == "save"):
        judge.expect(event["body"]["partition"] == judge.ops[event["key"]]["p"], 6, "another partition answered", event)
        if event["end"] - event["start"] < 1 and sum(start < event["end"] for start in attempts[event["key"]]) == 1:
            judge.expect("Idempotent-Replayed" not in event["headers"], 4, "a batch that was sent once is marked as a replay", event)


def check_loads(judge: Any) -> None:
    batches = defaultdict(list)
    for op in (op for op in judge.ops.values() if op["does"] == "save" and op.get("load")):
        batches[op["load"]].append((op["key"], len(rows_of(op["rows"]))))
    closed = {event["key"] for event in judge.of["close"]}
    for event in (event for event in judge.of["loads"] if event["status"] == 200):
        judge.expect("wanted" not in event or [entry["id"] for entry in event["body"]] == [event["wanted"]], 10, "an opened load is not listed", event)
        for entry in event["body"]:
            if judge.retracting[key := "/v1/partitions/{partition}/loads/{id}".format(**entry)] > event["end"]:
                least = sum(rows for batch, rows in batches[key] if judge.acked[batch] < event["start"])
                most = sum(rows for batch, rows in batches[key] if judge.sent[batch] < event["end"])
                judge.expect(least <= entry["savedRows"] <= most and (key in closed or (entry["state"] == "complete") == (entry["savedRows"] == entry["rows"])),
                             10, f"{entry}, when {least} to {most} rows were saved", event)


def check_outages(judge: Any) -> None:
    for span in judge.of["unavailable"] + judge.of["no witness"]:
        saved = [key for key, op in judge.ops.items() if op["p"] in span["partitions"] and span["start"] < judge.sent[key] and judge.acked[key] < span["end"]]
        judge.expect(not saved, 1 if span["kind"] == "unavailable" else 321, f"{saved} were acknowledged by too few machines", span)
    for span in judge.of["unavailable"]:
        for number, plan in judge.plans.items():
            if span["start"] < judge.true_time(plan["issuedAt"]) and judge.true_time(plan["publishedAt"]) < span["end"]:
                judge.expect(not any(entry["partition"] in span["partitions"] for entry in plan["partitions"]), 55, f"plan {number} covers a dead partition")
        for backup in (backup for backup in judge.of["backup"] if span["start"] < backup["start"] and backup["end"] < span["end"]):
            judge.expect(not backup["cut"], 23, "a backup has a partition that had no majority", backup)


def is_starting(judge: Any, attempt: Event) -> bool:
    """A node that we have emptied is still starting while it asks its peers which cluster is theirs. That ends before the cluster has recovered."""
    detail = attempt["body"]["detail"]
    whole = max((event["end"] for event in judge.of["recovery"] if event["end"] < attempt["start"]), default=0)
    emptied = any(fault["way"] == "empty" and attempt["node"] in fault["nodes"] and whole < fault["start"] < attempt["end"] for fault in judge.of["fault"])
    return detail == "starting" or emptied and detail.startswith("waiting for [") and ": this disk is empty, and only [" in detail


def check_tokens(judge: Any) -> None:
    """Only the catalog knows whether a plan is the schedule's."""
    for attempt in (attempt for attempt in judge.of["token"] if attempt["status"]):
        status, refusals = attempt["status"], attempt["refusals"]
        excused = status == 503 and refusals == [403] and (is_starting(judge, attempt) or attempt["needs_catalog"] and blames_catalog(attempt)
                                                           and was_silent((read for read in judge.of["latest"] if read["node"] == attempt["node"]), attempt))
        judge.expect(excused or (status in refusals if refusals else status not in (401, 403)), 84, f"with {attempt['token']}, {refusals} was due", attempt)


def check_night(judge: Any) -> None:
    for schedule in judge.of["schedule"]:
        ids = {number for number, plan in judge.plans.items() if plan.get("name") == schedule["name"]}
        ids |= {event["id"] for event in judge.of["published"] if event["tag"] == schedule["tag"]}
        judge.expect(len(ids) == 1 or not ids and not judge.whole, 67, f"the night has the plans {ids}")
        published = min((reply["end"] for reply in judge.of["night"] if reply["status"] == 303), default=NEVER)
        for reply in judge.of["night"]:
            right = (reply["body"]["plan"] in ids if reply["status"] == 303 else any(judge.was_deleted(number, {}, reply["end"]) for number in ids)
                     if reply["status"] == 410 else reply["status"] not in (200, 404) or reply["start"] < published)
            judge.expect(right, 67, f"the night's plans are {ids}", reply)


RULES = [check_batches, check_loads, check_outages, check_tokens, check_night]


def forgeries(judge: Any) -> Iterator[Forgery]:
    yield of_event(judge, "a batch with a bad row that is taken", 2, "bad row", bool, status=200)
    yield of_event(judge, "the wrong row named", 2, "bad row", lambda event: event["status"] == 400, body={"row": 0})
    yield of_event(judge, "a new batch that is called a replay", 4, "write", lambda event: event["status"] == 200 and "/batches/b" in event["key"]
                   and not event["key"].endswith("retract") and event["end"] - event["start"] < 1 and judge.sent[event["key"]] == event["start"]
                   and sum(other["key"] == event["key"] and other["start"] < event["end"] for other in judge.of["write"]) == 1,
                   headers={"Idempotent-Replayed": "true"})
    yield of_event(judge, "a load that is forgotten", 10, "loads", lambda event: event["status"] == 200 and "wanted" in event, body=[])
    listing = last(judge, "loads", lambda event: event["status"] == 200 and event["body"] and event["body"][-1]["savedRows"]
                   and judge.retracting["/v1/partitions/{partition}/loads/{id}".format(**event["body"][-1])] == NEVER)
    yield "a load whose rows count twice", 10, listing, lambda event: event["body"][-1].update(savedRows=2 * event["body"][-1]["rows"]), None
    for what, promise, kind in [("a batch that one machine took", 1, "unavailable"), ("a plan over a dead partition", 55, "unavailable"),
                                ("a backup of a dead partition", 23, "unavailable"), ("a commit on two disks with no witness", 321, "no witness")]:
        yield of_event(judge, what, promise, kind, bool, start=judge.zero, end=NEVER)
    late = {"start": judge.events[-1]["end"] + 10, "end": judge.events[-1]["end"] + 11, "status": 503}
    changes: dict[str, Event] = {
        "a token that opens another's route": {"status": 200}, "a token that is refused its own route": {"refusals": []},
        "a 503 that blames a catalog which answered": {"body": {"detail": "the catalog did not answer"}, "needs_catalog": True, **late},
        "a 503 for an empty disk that was not emptied": {"body": {"detail": "waiting for [a]: this disk is empty, and only [b] vouch"}, **late}}
    for what, fields in changes.items():
        yield of_event(judge, what, 84, "token", lambda event: event["status"] == 403 and event["refusals"] == [403], **fields)
    yield of_event(judge, "a night without a plan", 67, "schedule", bool, name="never", tag=0)
    yield "a night with two plans", 67, last(judge, "schedule"), lambda event: [*judge.events, event | {"kind": "published", "id": 10 ** 6}], None
    yield of_event(judge, "a night that leads to another plan", 67, "night", bool, status=303, body={"plan": 0})
