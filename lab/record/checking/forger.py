"""Falsifies a true record in one way at a time, and requires the checker to name the promise."""
import multiprocessing
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import world
from world import Event

from .checker import judge
from .record import read

Events = list[Event]
Forgery = Callable[[Events], Any]
Test = Callable[[Event], Any]


class NothingToForge(Exception):
    pass


def good(events: Events, *kinds: str) -> Events:
    return [event for event in events if event["kind"] in kinds and event.get("code", 200) in (200, 201)]


def last(events: Events, kinds: str, fits: Test = bool) -> Event:
    if not (found := [event for event in good(events, *kinds.split()) if fits(event)]):
        raise NothingToForge
    return found[-1]


def add(holder: Any, key: str | int, amount: float) -> None:
    holder[key] += amount


def one(kinds: str, fits: Test, edit: Test) -> Forgery:
    return lambda events: edit(last(events, kinds, fits))


def change(kind: str, fits: Test, edit: Test) -> Forgery:
    """Edits every reply to one change, so that they still agree."""
    def forge(events: Events) -> None:
        chosen = last(events, kind, lambda event: not event["era"] and fits(event["reply"]))
        for event in good(events, kind):
            if (event["p"], event["id"]) == (chosen["p"], chosen["id"]):
                edit(event["reply"])
    return forge


def plan(fits: Test, edit: Test) -> Forgery:
    """Edits every copy of one plan."""
    def forge(events: Events) -> None:
        number = last(events, "plan", lambda event: event["reply"]["exact"] and "smallerPlans" not in event["reply"] and fits(event["reply"]))["reply"]["id"]
        for event in good(events, "plan", "latest", "read"):
            if event["reply"]["id"] == number:
                edit(event["reply"])
    return forge


def is_plain(plan: Event) -> bool:
    return plan["kind"] == "plan" and not {"cover", "capacity", "roads"} & set(plan)


def is_split(plan: Event) -> bool:
    return any(shard["drops"] for entry in plan["partitions"] for shard in entry.get("shards", [])[1:])


def fullest_child(plan: Event) -> tuple[Event, Event]:
    return max(((entry, shard) for entry in plan["partitions"] for shard in entry.get("shards", [])[1:]), key=lambda pair: pair[1]["drops"])


def inflate_bound(plan: Event) -> None:
    plan["lowerBound"] = plan["radius"]


def omit_shard(plan: Event) -> None:
    entry, shard = fullest_child(plan)
    entry["shards"].remove(shard)
    add(entry, "version", -shard["version"])
    for holder in (entry, plan):
        add(holder, "drops", -shard["drops"])


def step_back(cut: Event) -> None:
    for shard in cut["reply"]["shards"]:
        add(shard, "version", -1)


def lose_row(stage: str, events: Events) -> None:
    page = last(events, "export", lambda event: event.get("stage") == stage and len(event["reply"]["packed"]) > 200)
    page["reply"]["packed"] = world.pack(b"\n".join(world.unpack(page["reply"]["packed"]).splitlines()[:-1]))


def replay(era: int, edit: Test, events: Events) -> None:
    """Edits a replay of the earliest batch that has one, which every backup has too."""
    acknowledged = {(event["p"], event["id"]): event["t1"] for event in good(events, "batch")[::-1] if not event["era"]}

    def first_time(event: Event) -> float:
        return acknowledged.get((event["p"], event["id"]), event["t0"])
    earliest_last = sorted(good(events, "batch"), key=first_time, reverse=True)
    edit(last(earliest_last, "batch", lambda event: event["era"] == era and "idempotent-replayed" in event["head"] and first_time(event) < event["t0"] - 5))


def stale_latest(events: Events) -> None:
    newest = last(events, "latest", lambda event: not event["name"] and not event["era"])
    newest["reply"] = last(events[::-1], "latest", lambda event: not event["name"] and event["reply"]["id"] < newest["reply"]["id"])["reply"]


def second_plan(events: Events) -> None:
    event = last(events, "plan", lambda event: "epsilon" in event["question"])
    events.append(dict(event, kind="read", plan=10**15, reply=dict(event["reply"], id=10**15)))


def cancelled_first(events: Events) -> None:
    event = last(events, "plan", lambda event: "idempotent-replayed" not in event["head"])
    events.append(dict(event, kind="cancel", code=204, t1=event["t0"]))


def deleted_first(events: Events) -> None:
    event = last(events, "read", lambda event: not event["era"])
    events.append(dict(event, kind="delete", code=204, t0=event["t0"] - 0.2, t1=event["t0"] - 0.1))


def unapplied_retraction(events: Events) -> None:
    """A retraction is acknowledged just before the loss, and its drops are restored."""
    last(events, "restore", lambda event: event.get("hasRemovals"))
    retracted = {(event["p"], event["id"]) for event in good(events, "retract")}
    batch = last(events, "batch", lambda event: not event["era"] and event["spec"]["n"] >= 60 and not event["spec"].get("days", True)
                 and event["t1"] < events[0]["t0"] + 90 and (event["p"], event["id"] + "/retract") not in retracted)
    time = last(events, "recovery", lambda event: not event["era"])["t1"] + 60
    events.append(dict(batch, kind="retract", id=batch["id"] + "/retract", t0=time, t1=time, reply=dict(batch["reply"], version=10**4, removed=1)))


def stream_batch_twice(events: Events) -> None:
    event = last(events, "batch", lambda event: "stream" in event["spec"])
    events.append(dict(event, id=event["id"] + "0", reply=dict(event["reply"], version=10**4)))


def unpurged_disk(events: Events) -> None:
    options = events[0]["options"]
    last(events, "search")["packed"] = world.pack(world.places(options["seed"], options["places"], options["region"])[:, 1].tobytes())


def unpurged_plans(events: Events) -> None:
    last(events, "search")
    plans = {event["reply"]["id"]: event["reply"] for event in good(events, "plan")}
    for event in (event for event in events if "purge" in event and event.get("code") == 410 and event["plan"] in plans):
        event.update(code=200, reply=plans[event["plan"]])


def later_backup(events: Events) -> None:
    unapplied_retraction(events)
    last(events, "restore")["backup"]["takenAt"] = "2099-01-01T00:00:00Z"


FORGERIES: list[tuple[str, str, Forgery]] = [
    ("two batches get one version", "one change a version", change("batch", lambda reply: reply["version"] > 9, lambda reply: add(reply, "version", -7))),
    ("a batch is saved in part", "saved whole", change("batch", lambda reply: reply["drops"] > 1, lambda reply: add(reply, "drops", -1))),
    ("a replay is saved again in a child", "the same answer",
     partial(replay, 0, lambda event: event["reply"].update(shard=2 * event["reply"].get("shard", 0) + 1))),
    ("a restored batch counts again", "counts once after a restore", partial(replay, 1, lambda event: event["head"].pop("idempotent-replayed"))),
    ("a good batch is refused", "refusals are true",
     partial(replay, 0, lambda event: event.update(code=409, id="batches/good", reply={"detail": ""}, load=None, spec=dict(event["spec"], days=None)))),
    ("a stream's rows are saved twice", "a stream's row counts once", stream_batch_twice),
    ("a stream confirms too much", "a stream's row counts once", one("consumed", bool, lambda event: add(event, "confirmed", 5000))),
    ("a retraction takes one more", "removals are exact", change("retract", lambda reply: reply["removed"], lambda reply: add(reply, "removed", 1))),
    ("an erasure misses a drop", "removals are exact", change("erase", lambda reply: reply["removed"], lambda reply: add(reply, "removed", -1))),
    ("an expiry takes one more", "removals are exact", change("expire", bool, lambda reply: add(reply, "removed", 1))),
    ("an expiry is forgotten", "expired dates stay out",
     one("expiry", lambda event: "before" in event["reply"] and "stage" in event, lambda event: event["reply"].clear())),
    ("a dry run counts too many", "dry runs are exact",
     one("dry", lambda event: event["of"] == "retract", lambda event: add(event["reply"], "removed", 10**6))),
    ("a load is forgotten", "loads are listed truly", one("loads", lambda event: event["p"] == 0, lambda event: event["reply"].update(loads=[]))),
    ("an export lacks a row", "exports are exact", partial(lose_row, "final")),
    ("a restore lacks a row", "a restore is exact", partial(lose_row, "restored")),
    ("a shard has lost its last change", "nothing acknowledged is lost", one("cut", lambda event: "stage" in event and event["p"] == 0, step_back)),
    ("a backup is listed with a later time", "a backup is a cut", later_backup),
    ("a restore undoes a retraction", "no backup undoes a removal", unapplied_retraction),
    ("a complete plan omits a partition", "nothing is omitted", plan(lambda plan: "only" not in plan, lambda plan: plan["partitions"].pop())),
    ("a plan omits a shard", "plans include what was acknowledged", plan(is_split, omit_shard)),
    ("a plan goes back in a shard", "versions never fall", plan(is_split, lambda plan: fullest_child(plan)[1].update(version=0))),
    ("a shard has one more drop", "plans count exactly", plan(is_split, lambda plan: add(fullest_child(plan)[1], "drops", 1))),
    ("a window has one more drop", "plans count exactly", plan(lambda plan: "since" in plan["question"], lambda plan: add(plan["partitions"][0], "drops", 1))),
    ("a weight is a thousandth out", "plans count exactly", plan(lambda plan: "weight" in plan, lambda plan: add(plan, "weight", 0.001))),
    ("a radius is 2 m short", "the radius is exact", plan(is_plain, lambda plan: add(plan, "radius", -2))),
    ("a drive is 2 s short", "drive times are exact", plan(lambda plan: "roads" in plan and "capacity" not in plan, lambda plan: add(plan, "radius", -2))),
    ("a bound is too high", "the bound is proved",
     plan(lambda plan: is_plain(plan) and plan["question"]["sites"] == "anywhere" and plan["factor"] > 1.1, inflate_bound)),
    ("a cover hides a drop", "a cover is exact",
     plan(lambda plan: "cover" in plan and not {"capacity", "roads"} & set(plan), lambda plan: add(plan["cover"]["beyond"], "drops", -1))),
    ("a depot is over its capacity", "capacities hold",
     plan(lambda plan: "capacity" in plan, lambda plan: plan["sites"][0].update(weight=plan["capacity"] + 1))),
    ("a plan hides its open loads", "plans show open loads", plan(lambda plan: len(plan["openLoads"]) > 1, lambda plan: plan.update(openLoads=[]))),
    ("two sites have one id", "ids are never used again",
     plan(lambda plan: is_plain(plan) and "movement" not in plan and len(plan["sites"]) > 1,
          lambda plan: plan["sites"][0].update(id=plan["sites"][1]["id"]))),
    ("a plan is published late", "published within 5 s", plan(bool, lambda plan: plan.update(publishedAt="2099-01-01T00:00:00Z"))),
    ("latest goes back", "latest never goes back", stale_latest),
    ("a purge leaves every drop on a disk", "a purge leaves no trace", unpurged_disk),
    ("a purge spares the plans that it withdrew", "a purge leaves no trace", unpurged_plans),
    ("a key gets two plans", "one plan for a key", second_plan),
    ("a cancelled request gets a plan", "a refused request has no plan", cancelled_first),
    ("a deleted plan is served", "a deleted plan stays deleted", deleted_first)]


def breaches(path: Path, number: int | None) -> dict[str, set[str]] | None:
    """Of the record with that forgery, or of the true one. None if the record has nothing of the kind."""
    events = read(path)
    try:
        if number is not None:
            FORGERIES[number][2](events)
    except NothingToForge:
        return None
    return {promise: set(texts) for promise, texts in judge(events)[0].breaches.items()}


def report(path: Path) -> int:
    """The exit code: 0 if every forgery was caught, 1 if one was missed, and 2 if the record is too thin for some."""
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        true, *forged = pool.map(partial(breaches, path), [None, *range(len(FORGERIES))], 1)
    results = []
    for (name, promise, _), found in zip(FORGERIES, forged):
        results.append("not tried" if found is None else "caught" if found.get(promise, set()) - (true or {}).get(promise, set()) else "MISSED")
        print(f"{results[-1]:9} {name} ('{promise}')")
    return 1 if "MISSED" in results else 2 if "not tried" in results else 0
