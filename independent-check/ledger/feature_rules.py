"""The rules for weights, dates, covers, capacities, roads, more partitions and the backup store, and a forgery for each."""
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

import road_times
from capacity import CapacityCase
from cover import CoverCase, thousandths
from forgery import Forgery, last, of_event, of_plan, scaled
from ledgers import NEVER, Event

Expect = Callable[[Any, int, str], Any]


def has_boxes(q: Event) -> bool:
    return bool({"cover", "leaveOut", "capacity"} & set(q))


def check_weights(plan: Event, weights: np.ndarray, nearest: np.ndarray, clear: np.ndarray, expect: Expect) -> None:
    """A drop that is not `clear` is as near to a second site."""
    told = np.array([thousandths(site.get("weight", site["drops"])) for site in plan["sites"]])
    sure = np.bincount(nearest[clear], weights[clear], len(told))
    expect(thousandths(plan.get("weight", plan["drops"])) == told.sum() == weights.sum() and (told >= sure).all(), 337,
           f"the sites weigh {told}, truly {sure}; in all {plan.get('weight')}, truly {weights.sum()} thousandths")


def check_boxes(plan: Event, q: Event, drops: np.ndarray, weights: np.ndarray, files: Event, expect: Expect) -> None:
    if "capacity" in q:
        case: CoverCase = CapacityCase(plan["space"], q, drops, weights, files[f"{plan['k']}/assignment.csv"], thousandths(plan.get("capacityMeanOf", 0)))
    else:
        case = CoverCase(plan["space"], q, drops, weights)
    wrong = list(case.breaches_of_radius(plan))
    expect(not wrong, 333 if "capacity" in q else 320, str(wrong))
    wrong = list(case.breaches_of_bound(plan, files.get(f"{plan['k']}/certificate.csv", "")))
    expect(not wrong, 334 if "capacity" in q else 320, str(wrong))
    expect(thousandths(plan.get("weight", plan["drops"])) == weights.sum(), 337, f"it weighs {plan.get('weight')}, truly {weights.sum()} thousandths")


def check_roads(roads: road_times.RoadMap, plan: Event, q: Event, drops: np.ndarray, weights: np.ndarray, off_map: int, files: Event, expect: Expect) -> None:
    fixed = np.array(q.get("fixed", q.get("score", []))).reshape(-1, 2)
    allowed = np.array(q["sites"]) if "sites" in q else roads.places[roads.stops]
    wrong = None
    try:
        road_times.Question(roads, drops, weights, off_map, fixed, allowed, q["direction"] == "from").check(plan, files.get(f"{plan['k']}/certificate.csv", ""))
    except road_times.Breach as breach:
        wrong = breach
    expect(not wrong and plan["radius"] <= q.get("radius", NEVER), 331, f"it is false that {wrong}")


def check_store(judge: Any) -> None:
    for restored in judge.of["restored"] if judge.of["store kept"] else []:
        lost = judge.of["store kept"][-1]["start"]
        jobs = [job["start"] for job in judge.of["store job"] if job["job"] == "removals" and job["status"] == 200 and job["end"] < lost]
        commands = [done for done in judge.of["command"] if done["code"] == 0 and done["end"] < lost]
        stored = {key for done in commands for key in done.get("keys", [])}
        for entry in restored["cut"]:
            ledger, version = judge.ledgers[entry["partition"]], entry["version"]
            judge.expect(judge.due(ledger.p, restored["taken"]) <= version <= len(ledger.order), 327, f"{entry} lacks a batch from before the backup's time")
            judge.expect(not ledger.sure(version) or entry["print"] == ledger.fingerprint(version), 328, f"{entry} has not the drops of that version")
            lacking = [op["key"] for op in ledger.order[version:] if ledger.removed.get(op["key"])
                       and (op["key"] in stored or judge.acked[op["key"]] < max(jobs, default=0))]
            judge.expect(not lacking, 329, f"a backup lacks the removals {lacking}, which the store was said to have")
        stayed = {number for event in judge.of["list"] if event["status"] == 200 and lost < event["start"] < judge.end for number in event["body"]}
        for event in judge.of["restored plan"]:
            number = event["id"]
            if event["status"] == 200:
                judge.expect(event["body"]["content"] == judge.contents.get(number), 328, "a plan came back changed", event)
                for purge in [done for done in commands if done["name"] == "purge"][-1:]:
                    judge.expect(not judge.shows_removed(number, purge["start"])[0], 329, "a plan that a purge withdrew came back", event)
            else:
                judge.expect(number not in stayed or judge.known[number] > restored["taken"], 327, "a plan from before the backup's time is gone", event)
        judge.counts["plans restored"] = sum(event["status"] == 200 for event in judge.of["restored plan"])


RULES = [check_store]


def move_weight(plan: Event) -> None:
    heaviest, other = sorted(plan["sites"], key=lambda site: -site["weight"])[:2]
    heaviest["weight"], other["weight"] = round(heaviest["weight"] - 100, 3), round(other["weight"] + 100, 3)


def forgeries(judge: Any) -> Iterator[Forgery]:
    def plain(q: Event) -> bool:
        return not has_boxes(q) and "roads" not in q

    def raise_bound(plan: Event) -> None:
        plan.update(lowerBound=plan["radius"] * 1.01)
    yield of_plan(judge, "weight at the wrong site", 337, lambda plan, q: plain(q) and "weight" in plan, move_weight)
    yield of_plan(judge, "a thousandth too much weight", 337, lambda plan, q: plain(q) and "weight" in plan,
                  lambda plan: plan.update(weight=round(plan["weight"] + 0.001, 3)))
    yield of_plan(judge, "a drop outside the window", 317, lambda plan, q: plain(q) and "undated" in q,
                  lambda plan: (entry := plan["partitions"][0]).update(drops=entry["drops"] + 1, leftOut=entry["leftOut"] - 1))
    kinds: list[tuple[str, int, int, Callable[[Event, Event], Any]]] = [
        ("under a cover", 320, 320, lambda plan, q: has_boxes(q) and "capacity" not in q and "k" in q),
        ("under a capacity", 333, 334, lambda plan, q: "capacity" in q), ("by road", 331, 331, lambda plan, q: "roads" in q and "k" in q)]
    for how, of_radius, of_bound, holds in kinds:
        yield of_plan(judge, f"a radius {how} that is too small", of_radius, holds, scaled("radius", 0.9999))
        yield of_plan(judge, f"a bound {how} that is too high", of_bound, holds, raise_bound)
    yield of_plan(judge, "a drop beyond a cover that is not counted", 320, kinds[0][3], lambda plan: scaled("drops", 0)(plan["cover"]["beyond"]))
    yield of_plan(judge, "a depot whose weight is not its assignment's", 333, kinds[1][3], move_weight)
    yield of_plan(judge, "drops that count as off the map", 331, kinds[2][3], lambda plan: plan["roads"].update(offMap=plan["roads"]["offMap"] + 1))
    yield of_plan(judge, "a plan that passes over a new partition", 326, lambda plan, q: "only" not in q and plan["complete"] and any(
        grown["start"] < judge.true_time(plan["publishedAt"]) for grown in judge.of["grown"]), lambda plan: plan["partitions"].pop())
    expiry = last(judge, "op", lambda op: op["does"] == "expire" and judge.answer.get(op["key"], {}).get("removed", 0) > 5)
    yield "an expiry that takes a month too many", 319, expiry, lambda op: op.update(before=op["before"] - 31), None
    if judge.of["store kept"]:
        restored = last(judge, "restored", lambda event: event["cut"])
        yield "a stored backup that lacks a batch", 327, restored, lambda event: event["cut"][0].update(version=1), None
        yield "a restored partition with other drops", 328, restored, lambda event: event["cut"][0].update(print=[0, 0]), None
        yield "a stored backup that lacks a removal", 329, restored, lambda event: event.update(cut=[entry | {"version": 1} for entry in event["cut"]]), None
        yield of_event(judge, "a restored plan that differs", 328, "restored plan", lambda event: event["status"] == 200, body={"content": ""})
        lost = judge.of["store kept"][-1]["start"]
        yield of_event(judge, "a plan that the backup lacks", 327, "restored plan", lambda event: restored and event["status"] == 200
                       and judge.known[event["id"]] < restored["taken"] and any(
                           each["status"] == 200 and each["start"] > lost and event["id"] in each["body"] for each in judge.of["list"]), status=410)
