"""The promises about a plan that starts from another: it finds that one, keeps its ids, and counts its moves."""
import json

import numpy as np
from scipy.spatial import cKDTree

from world import Event

from .archive import Archive
from .record import NEVER
from .sphere import metres, unit

METRES_PER_SECOND = 10
SERIES_FIELDS = ("k", "radius", "sites", "fixed", "shortenTrips", "cover", "leaveOut", "capacity", "only", "within", "exclude", "months", "oneRound",
                 "roads", "direction", "perCandidate")


def series_of(question: Event) -> str:
    return json.dumps([question.get(field) for field in SERIES_FIELDS])


def possible_starts(archive: Archive, request: Event) -> list[int]:
    same = [number for number, other in archive.request_of.items() if series_of(other["question"]) == series_of(request["question"])]
    return [number for number in same if archive.plans[number]["complete"] and archive.was_listed(number, request) and not archive.may_be_gone(number, NEVER)]


def straight_radius(plan: Event) -> float:
    return plan["radius"] * (METRES_PER_SECOND if "roads" in plan else 1)


def check_moves(archive: Archive, plan: Event, start: Event) -> None:
    name, radius, old = f"plan {plan['id']}", straight_radius(plan), {site["id"]: site["at"] for site in start["sites"]}
    kept = [metres(np.linalg.norm(unit(site["at"]) - unit(old[site["id"]]))) for site in plan["sites"] if site["id"] in old]
    archive.must("moves are counted", max(kept, default=0) <= 0.75 * radius + 1e-3, name, "keeps the id of a site that is far away", plan["question"])
    if free := [site["at"] for site in plan["sites"] if not site.get("fixed")]:
        moves = metres(cKDTree(unit(list(old.values()))).query(unit(free))[0])
        least, most = (moves > radius * 0.10001).sum(), (moves > radius * 0.09999).sum()
        holds = least <= plan["movement"]["moved"] <= most and least <= plan["question"].get("maxMoved", NEVER)
        archive.must("moves are counted", holds, name, plan["movement"], "moves", least, plan["question"])


def check(archive: Archive) -> None:
    used: set[int] = set()
    for number, plan in archive.plans.items():
        start, ids = archive.plans.get(plan.get("movement", {}).get("fromPlan")), [site["id"] for site in plan["sites"]]
        if start or "movement" not in plan:
            again = used & set(ids) - {site["id"] for site in (start or {}).get("sites", [])}
            archive.must("ids are never used again", len(set(ids)) == len(ids) and not again, "plan", number, "uses", again, plan["question"])
        used |= {site["id"] for one in [plan, *plan.get("smallerPlans", [])] for site in one["sites"]}
        if start:
            check_moves(archive, plan, start)
        question = archive.question_of(plan)
        if "from" in question:
            given = [*question.get("fixed", []), *question["from"]]
            check_moves(archive, plan, {"sites": [{"id": -row, "at": at} for row, at in enumerate(given, 1)]})
        if plan["question"]["fresh"]:
            archive.must("a plan starts from its series", "movement" not in plan, "plan", number, "is fresh, but has moved")
        elif isinstance(question.get("k"), int) and "oneRound" not in question and plan["complete"]:
            if starts := possible_starts(archive, archive.request_of[number]):
                archive.must("a plan starts from its series", "movement" in plan, "plan", number, "started from none of", starts[-3:], question)
    for event in (event for era in archive.eras for event in era.of["plan"] if event["code"] == 422 and "no earlier plan" in event["reply"]["detail"]):
        starts = possible_starts(archive, archive.first_asked[event["key"]])
        archive.must("a plan starts from its series", not starts, event["key"], "found none of", starts, event["question"])
