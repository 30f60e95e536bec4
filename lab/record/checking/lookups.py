"""The promises about a look-up: it names the site that serves each place, by a plan that is neither stale nor deleted."""
import numpy as np

import world
from world import Event

from . import roads
from .archive import Archive, may_be_latest
from .figures import BOX
from .record import Era, table
from .scope import in_area
from .sphere import is_rounded_up, metres, unit


def check_rows(era: Era, event: Event, plan: Event, assignment: list[dict[str, str]]) -> None:
    at, reply, promise = era.places[world.rows(event["spec"], len(era.places))[0]], event["reply"], "look-ups are exact"
    numbers, sites = {site["id"]: number for number, site in enumerate(plan["sites"])}, unit([site["at"] for site in plan["sites"]])
    boxes = np.array([[float(row[key]) for key in BOX] for row in assignment]).reshape(-1, 4)
    era.must(promise, len(reply["sites"]) == len(reply["distances"]) == len(at), event["path"], "has other rows")
    for place, allowed, site, distance in zip(at, in_area(plan["question"], at), reply["sites"], reply["distances"]):
        why, distances = (event["path"], "plan", plan["id"], place, site, distance), metres(np.linalg.norm(sites - unit(place), axis=1))
        shares = [assignment[row] for row in np.flatnonzero((boxes[:, :2] <= place).all(1) & (place <= boxes[:, 2:]).all(1))]
        if site is None or not allowed:
            era.must(promise, site is None and (not allowed or "capacity" in plan and "cover" in plan and not shares), *why)
        elif era.must(promise, site in numbers and is_rounded_up(distance, distances[numbers[site]]), *why):
            if shares:
                main = max(float(row["weight"]) for row in shares)
                era.must(promise, any(int(row["site"]) == site and float(row["weight"]) == main for row in shares), *why, "is not the main site of", shares)
            elif assignment or "capacity" not in plan:
                era.must(promise, distances[numbers[site]] <= distances.min() + 1e-3, *why, "is not the nearest, at", distances.min())


def check_rows_by_road(era: Era, event: Event, plan: Event) -> None:
    at, reply, promise = era.places[world.rows(event["spec"], len(era.places))[0]], event["reply"], "look-ups are exact"
    numbers = {site["id"]: number for number, site in enumerate(plan["sites"])}
    by_place = roads.times(plan["question"], [site["at"] for site in plan["sites"]], at).T
    for times, allowed, site, told in zip(by_place, in_area(plan["question"], at), reply["sites"], reply["distances"], strict=True):
        if site is None or not allowed:
            holds = site is None and (not allowed or "capacity" in plan and "cover" in plan)
        else:
            holds = abs(told - times[numbers[site]]) < roads.SLACK_SECONDS and ("capacity" in plan or told < times.min() + roads.SLACK_SECONDS)
        era.must(promise, holds, event["path"], "plan", plan["id"], site, told, "where the least is", times.min(), allowed)


def check(era: Era, archive: Archive) -> None:
    assignments = {event["plan"]: table(event["reply"]["packed"]) for event in era.good("file") if event["file"] == "assignment.csv"}
    deleted = {event["plan"]: event["t1"] for event in era.good("delete")[::-1]}
    by_name = {name: [event for event in era.good("lookup") if event.get("name") == name] for name in "ab"}
    told = {name: np.array([event["reply"]["plan"] for event in events], int) for name, events in by_name.items()}
    ends = {name: np.array([event["t1"] for event in events]) for name, events in by_name.items()}
    for event in (event for event in era.of["lookup"] if "name" in event and event["code"] in (200, 404, 410)):
        floor = max([0] + [number for number, plan in archive.plans.items() if may_be_latest(plan, event["name"]) and archive.was_listed(number, event)])
        floor = max(floor, int(told[event["name"]][ends[event["name"]] < event["t0"]].max(initial=0)))
        if event["code"] == 200:
            holds = event["reply"]["plan"] >= floor
        elif event["code"] == 404:
            holds = not floor or era.number and archive.may_be_gone(floor, event["t1"])
        else:
            holds = any(archive.may_be_gone(number, event["t1"]) for number in [floor, *archive.plans] if number >= floor)
        era.must("latest never goes back", holds, event["path"], event["node"], event["reply"].get("plan", event["reply"].get("detail")), "after", floor)
    for event in era.good("lookup"):
        number = event["reply"]["plan"]
        era.must("a deleted plan stays deleted", deleted.get(number, event["t1"]) > event["t0"], event["path"], "used plan", number)
        era.must("look-ups are exact", number == event.get("plan", number), event["path"], "used plan", number)
        if "roads" in archive.plans.get(number, {}):
            check_rows_by_road(era, event, archive.plans[number])
        elif number in archive.plans:
            check_rows(era, event, archive.plans[number], assignments.get(number, []))
