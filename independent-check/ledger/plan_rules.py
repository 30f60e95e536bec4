"""The rules for a plan's fields, files and place in the archive, which need no drops, and a forgery for each."""
import bisect
import csv
import io
import itertools
import json
import math
from collections.abc import Callable, Iterator
from typing import Any

from forgery import Forgery, last, of_event, of_plan, scaled
from ledgers import NEVER, Event, table

PUBLICATION_SECONDS, SLACK_SECONDS = 5, 1


def answered(judge: Any) -> list[tuple[Event, Event]]:
    return [(plan, q) for _, plan in sorted(judge.plans.items()) if (q := judge.asked.get(plan["question"]["epsilon"]))]


def newest_seen(judge: Any, wanted: Callable[[Event], Any]) -> Callable[[float], int]:
    """A function from a time to the greatest id of such a plan that a client had seen by then."""
    seen = sorted((event["end"], event["body"]["id"]) for event in judge.sights if wanted(judge.plans[event["body"]["id"]]))
    times, highs = [time for time, _ in seen], list(itertools.accumulate((number for _, number in seen), max, initial=0))
    return lambda time: highs[bisect.bisect_left(times, time)]


def can_be_latest(plan: Event, name: str | None) -> bool:
    leaves_out = plan.get("leftOut") or plan.get("cover", {}).get("beyond", {}).get("drops")
    return plan["complete"] and plan["kind"] != "score" and "only" not in plan and (plan.get("name") == name if name else not leaves_out)


def check_fields(judge: Any) -> None:
    for plan, q in answered(judge):
        kind, depots = "score" if "score" in q else "fewest" if "radius" in q else "plan", len(q.get("score", q.get("fixed", [])))
        wanted = {"lowerBound": kind == "plan", "factor": kind == "plan", "leastSites": kind == "fewest", "demand": plan["exact"]}
        wanted |= {} if "roads" in q else {"leftOut": bool({"within", "exclude", "undated"} & set(q))}
        judge.expect((plan["kind"], plan.get("name"), plan["space"], plan.get("only")) == (kind, q.get("name"), judge.run["space"], q.get("only"))
                     and all((field in plan) == present for field, present in wanted.items()), 115, f"plan {plan['id']} has not the fields of {str(q)[:300]}")
        judge.expect([site.get("fixed", False) for site in plan["sites"]] == [index < depots for index in range(len(plan["sites"]))], 38,
                     f"plan {plan['id']} does not mark just its first {depots} sites as fixed")
        if not plan["exact"]:
            judge.expect("distances" not in plan and all(set(site) <= {"at", "id", "town", "townDistance"} for site in plan["sites"]), 37,
                         f"plan {plan['id']} of one round has figures that only an audit gives")


def check_suspects(judge: Any) -> None:
    for plan in (plan for plan, q in answered(judge) if not {"roads", "capacity"} & set(q)):
        sites, mean = plan["sites"], plan["drops"] / len(plan["sites"])
        apart = judge.nearest(places := [site["at"] for site in sites], places, 2)[0][:, 1]
        few = [index for index, site in enumerate(sites) if plan["exact"] and len(sites) > 1 and not site.get("fixed")
               and 0 < site["drops"] <= min(max(10, mean / 1000), mean / 10)]
        surely, maybe = ({index for index in few if apart[index] > 2 * plan["radius"] * scale} for scale in (1 + 1e-5, 1 - 1e-5))
        listed, isolations = {suspect["site"]: suspect for suspect in plan["suspects"]}, [suspect["isolation"] for suspect in plan["suspects"]]
        judge.expect(surely <= listed.keys() <= maybe and isolations == sorted(isolations, reverse=True) and all(
            (suspect["at"], suspect["drops"]) == (sites[index]["at"], sites[index]["drops"]) and math.isclose(suspect["isolation"], apart[index], rel_tol=1e-5)
            for index, suspect in listed.items()), 46, f"plan {plan['id']} should suspect the sites {sorted(surely)}, not {plan['suspects']}")


def check_warm_starts(judge: Any) -> None:
    def essence(plan: Event, q: Event) -> list[Any]:
        return [plan["question"]["sites"], "k" in q and plan["k"], *(q.get(field) for field in ("fixed", "only", "within", "exclude", "cover", "leaveOut"))]
    questions = {plan["id"]: essence(plan, q) for plan, q in answered(judge)}
    for number, own in questions.items():
        if (source := judge.plans[number].get("movement", {}).get("fromPlan")) in judge.plans:
            judge.expect(source < number and judge.plans[source]["complete"] and questions.get(source, own) == own, 43,
                         f"plan {number} started from plan {source}, which is later, partial or of another question")


def check_times(judge: Any) -> None:
    """The five seconds are also held against the last moment at which a client knew that the plan was not there, which needs no clock of the cluster."""
    asked_at, newest = {event["tag"]: event["start"] for event in judge.of["question"]}, newest_seen(judge, bool)
    reads, absent = [read for read in judge.of["latest"] if read["status"] in (200, 404)][::-1], 0.0
    for plan, q in answered(judge):
        number, asked = plan["id"], asked_at[q["epsilon"]]
        judge.expect(asked <= judge.true_time(plan["issuedAt"]) + 2 * judge.run["skew"] + 1e-3, 28, f"plan {number} was issued before it was asked for")
        judge.expect(number > newest(asked), 49, f"plan {number} was asked for after plan {newest(asked)} was seen")
        absent = max(absent, asked)
        missed = next((read["start"] for read in reads if read["body"].get("id", 0) < number and can_be_latest(plan, read["name"])), 0)
        for entry in plan["partitions"]:
            due = judge.due(entry["partition"], max(asked, max(absent, missed) - PUBLICATION_SECONDS))
            judge.expect(entry["version"] >= due, 29, f"plan {number} has {entry}, and appeared over 5 s after version {due} was acknowledged")
    plain = {event["tag"] for event in judge.of["question"] if event.get("manner") == "plain"}
    for event in (event for event in judge.of["ask"] if event["status"] == 201 and event["tag"]):
        number, marked = event["body"]["id"], event["headers"].get("Idempotent-Replayed") == "true"
        judge.expect(event["tag"] not in plain if marked else judge.known[number] > event["start"], 59, f"marked as a replay: {marked}", event)
        age = event["end"] - judge.true_time(judge.plans[number]["issuedAt"]) - 2 * judge.run["skew"]
        judge.expect(event["tag"] not in plain or age <= PUBLICATION_SECONDS + SLACK_SECONDS or not judge.responsive(event), 29,
                     f"a plan reached its client {age:.1f} s after its cut", event)


def check_at_least(judge: Any) -> None:
    for name in {event["name"] for event in judge.of["at least"]}:
        newest = newest_seen(judge, lambda plan: can_be_latest(plan, name))
        for event in (event for event in judge.of["at least"] if event["name"] == name and event["status"] in (200, 409)):
            due = newest(event["start"])
            judge.expect(event["body"]["id"] >= max(due, event["least"]) if event["status"] == 200 else due < event["least"], 52,
                         f"plan {due} had been seen", event)


def check_superseded(judge: Any) -> None:
    """It must be true while a newer plan of its name is known and listed, and false if there never was one. A plan that no client saw may have any name."""
    listed_until = {number: event["start"] for event in judge.of["list"] + judge.of["final list"] if event["status"] == 200 for number in event["body"]}
    unseen = max({*range(max(judge.plans, default=0)), *(event["id"] for event in judge.of["published"])} - set(judge.plans), default=0)
    for name in {plan.get("name") for plan in judge.plans.values()}:
        ids = sorted(number for number, plan in judge.plans.items() if plan.get("name") == name)
        for event in (event for event in judge.sights if judge.plans[event["body"]["id"]].get("name") == name):
            newer = ids[bisect.bisect(ids, event["body"]["id"]):]
            judge.expect(newer or not judge.whole or unseen > event["body"]["id"] if event["body"]["superseded"]
                         else not any(judge.known[number] < event["start"] and event["end"] < listed_until.get(number, 0) for number in newer),
                         52, f"the newer plans of its name are {newer[:5]}", event)


def has_fields_of(site: Event, row: dict[str, str]) -> bool:
    """Whether a row of sites.csv has every field of a site, and otherwise only blanks, the unit, and by road its radius in minutes."""
    fields = {name: value for name, value in site.items() if name != "at"}
    return (all(name in row and value == (row[name] if isinstance(value, str) else json.loads(row[name] or "null")) for name, value in fields.items())
            and all(text in ("", "false") or name == "unit" or name == "minutes" and -1e-9 <= float(text) - site["radius"] / 60 <= 0.01
                    for name, text in row.items() if name not in fields))


def check_files(judge: Any) -> None:
    stays = [number for event in judge.of["final list"] if event["status"] == 200 for number in event["body"]]
    for event in judge.of["site file"] + judge.of["file"]:
        judge.expect(event["status"] != 404 and (event["status"] != 410 or int(event["path"].split("/")[3]) not in stays), 53, "a plan lacks a file", event)
    for event in (event for event in judge.of["site file"] if event["status"] == 200):
        plan, body = judge.plans[event["id"]], event["body"]
        if event["file"] == "sites.csv":
            (header, *rows), axes = csv.reader(io.StringIO(body)), len(plan["sites"][0]["at"])
            agrees = len(rows) == len(plan["sites"]) and all(
                len(row) == len(header) and [*map(float, row[:axes])] == site["at"] and has_fields_of(site, dict(zip(header[axes:], row[axes:])))
                for row, site in zip(rows, plan["sites"]))
        elif event["file"] == "sites.geojson":
            agrees = [feature["geometry"]["coordinates"][::-1] for feature in body["features"]] == [site["at"] for site in plan["sites"]]
        else:
            agrees = set(map(tuple, table(body).tolist())) == set(map(tuple, judge.asked[plan["question"]["epsilon"]]["sites"]))
        judge.expect(agrees, 115, "a file is not of its plan", event)
    if judge.whole:
        unread = [number for number in stays if number not in judge.files and judge.plans.get(number, {}).get("kind") != "score"]
        judge.expect(not unread, 53, f"at rest, the certificates of the plans {unread} could not be read")
        read = sorted({event["body"]["id"] for event in judge.of["fetch"] if event.get("final") and event["status"] == 200}, reverse=True)
        for listed in [stays, *(event["ids"] for event in judge.of["pages"])] * (not judge.run.get("retention")):
            judge.expect(listed == read, 53, f"at rest the archive lists {listed}, and serves {read}")


RULES = [check_fields, check_suspects, check_warm_starts, check_times, check_at_least, check_superseded, check_files]


def forgeries(judge: Any) -> Iterator[Forgery]:
    yield of_plan(judge, "a score with a bound", 115, lambda plan, q: "score" in q, lambda plan: plan.update(lowerBound=1))
    yield of_plan(judge, "a plan under another name", 115, lambda plan, q: True, lambda plan: plan.update(name="forged"))
    yield of_plan(judge, "a fixed depot that is not marked", 38, lambda plan, q: "fixed" in q, lambda plan: plan["sites"][0].pop("fixed"))
    yield of_plan(judge, "one round with an audit's figures", 37, lambda plan, q: q.get("oneRound"), lambda plan: plan["sites"][0].update(drops=1))
    yield of_plan(judge, "a suspect that is not listed", 46, lambda plan, q: plan["suspects"] and not {"roads", "capacity"} & set(q),
                  lambda plan: plan["suspects"].pop())
    yield of_plan(judge, "a suspect's isolation", 46, lambda plan, q: plan["suspects"] and not {"roads", "capacity"} & set(q),
                  lambda plan: scaled("isolation", 1.001)(plan["suspects"][0]))
    for score in [plan for plan, q in answered(judge) if "score" in q][:1]:
        yield of_plan(judge, "a start from another question's plan", 43, lambda plan, q: "movement" in plan and "k" in q,
                      lambda plan: plan["movement"].update(fromPlan=score["id"]))
    for plan, q in answered(judge)[:1] * (len(judge.plans) > 10):
        for what, promise in [("a plan from before its question", 28), ("a later question with a lower id", 49), ("a plan long after its cut", 29)]:
            yield of_event(judge, what, promise, "question", lambda event: event["tag"] == q["epsilon"], start=judge.events[-1]["end"])
    yield of_event(judge, "a replayed plan that is not marked", 59, "ask", lambda event: event["status"] == 201 and event["tag"]
                   and judge.known[event["body"]["id"]] < event["start"], headers={})
    plain = {event["tag"] for event in judge.of["question"] if event.get("manner") == "plain"}
    yield of_event(judge, "a plan that reaches its client late", 29, "ask", lambda event: event["status"] == 201 and event["tag"] in plain,
                   node="any", end=NEVER)
    yield of_event(judge, "atLeast that is ignored", 52, "at least", lambda event: event["status"] == 200, least=10 ** 6)
    yield of_event(judge, "a 409 though the plan was seen", 52, "at least", lambda event: event["status"] == 409, least=0)
    stays = [number for event in judge.of["final list"] if event["status"] == 200 for number in event["body"] if number in judge.plans]
    old = last(judge, "fetch", lambda event: event["status"] == 200 and event["body"].get("superseded") and not event.get("final") and any(
        number > event["body"]["id"] and judge.known[number] < event["start"]
        and judge.plans[number].get("name") == judge.plans[event["body"]["id"]].get("name") for number in stays))
    yield "an old plan that is not superseded", 52, old, lambda event: event["body"].update(superseded=False), None
    for name, body in [("sites.csv", "lat,lon\n"), ("sites.geojson", {"features": []}), ("candidate-sites.csv", "lat,lon\n1,2\n")]:
        yield of_event(judge, f"another plan's {name}", 115, "site file", lambda event: event["status"] == 200 and event["file"] == name, body=body)
    yield of_event(judge, "a plan without its certificate", 53, "file", lambda event: event["status"] == 200, status=404)
    yield of_event(judge, "a certificate that is never served", 53, "certificate", lambda event: event["id"] in stays and event["files"], id=0)
    yield of_event(judge, "a page of the archive that is skipped", 53, "pages", lambda event: event["ids"], ids=[])
