"""The promises about plans that need no geometry. Each rule yields (promise, complaint)."""
import csv
import io
import json
from bisect import bisect_left
from collections import defaultdict
from datetime import datetime, timedelta
from itertools import accumulate

from questions import given_depots, kind_of, partitions_of
from record import table


def issued(plan):
    return datetime.fromisoformat(plan["issuedAt"]).timestamp()


def greatest_before(timed_values):
    """A function from a time to the greatest value seen before it."""
    ordered = sorted(timed_values)
    times, greatest = [at for at, _ in ordered], list(accumulate((value for _, value in ordered), max, initial=0))
    return lambda at: greatest[bisect_left(times, at)]


def newest_seen(history, wanted):
    return greatest_before((reply["end"], reply["body"]["id"]) for reply in history.sightings if wanted(reply["body"]))


def versions_saved(history):
    return [greatest_before((put["end"], put["body"]["version"]) for put in history.acknowledged
                            if put["partition"] == partition) for partition in range(history.partitions)]


def can_be_latest(history, plan, name):
    asked = history.question_of(plan) or {}
    scheduled = any(plan.get("name") == schedule["name"] for schedule in history.kinds["schedule"])
    return (plan["complete"] and kind_of(asked) != "score" and "only" not in asked
            and (name == plan.get("name") if name else scheduled or not plan.get("leftOut")))


def plans_include_acknowledged_batches(history):
    saved = versions_saved(history)
    for plan in history.plans.values():
        if (asking := history.asking_of(plan)) and issued(plan) + history.skew < asking["at"]:
            yield "P1", f"plan {plan['id']} was issued before it was asked for"
        surely_before = max(issued(plan) - history.skew, asking["at"] if asking else 0)
        for entry in plan["partitions"]:
            if entry["version"] < (due := saved[entry["partition"]](surely_before)):
                yield "P1", f"plan {plan['id']} has {entry}, but version {due} was acknowledged before its issue"


def plans_are_published_in_time(history):
    """By a plan's own two times; and, trusting no clock of the cluster, by the last request that did not find it."""
    saved = versions_saved(history)
    reads = [read for read in history.kinds["latest"] if read["status"] in (200, 404)]
    names = {read["name"] for read in reads}
    for plan in history.plans.values():
        delay = datetime.fromisoformat(plan["publishedAt"]) - datetime.fromisoformat(plan["issuedAt"])
        if not timedelta(0) <= delay <= timedelta(seconds=5):
            yield "P10", f"plan {plan['id']} says that it was published {delay.total_seconds()} s after its cut"
        fitting = {name for name in names if can_be_latest(history, plan, name)}
        absent = max([0] + [read["start"] for read in reads if read["name"] in fitting and read["body"].get("id", 0) < plan["id"]]
                     + [asking["at"] for other in history.plans.values() if other["id"] < plan["id"] and (asking := history.asking_of(other))])
        for entry in plan["partitions"]:
            if entry["version"] < (due := saved[entry["partition"]](absent - 5)):
                yield "P10", f"plan {plan['id']} has {entry}, and was unpublished at {absent}, over 5 s after version {due} was acknowledged"


def plans_account_for_every_partition(history):
    for plan in history.plans.values():
        named = sorted([entry["partition"] for entry in plan["partitions"]] + plan["missing"])
        wanted = partitions_of(history.question_of(plan) or {}, history.partitions)
        if named != wanted or plan["complete"] == bool(plan["missing"]):
            yield "P2", f"plan {plan['id']} names {named}, misses {plan['missing']}, complete: {plan['complete']}"
        if plan["missing"] and not (history.question_of(plan) or {}).get("allowPartial"):
            yield "P2", f"plan {plan['id']} is partial, unasked"
        for outage in history.kinds["unavailable"]:
            if (outage["partition"] in set(wanted) - set(plan["missing"]) and outage["start"] < issued(plan)
                    and any(seen["body"]["id"] == plan["id"] and seen["end"] < outage["end"] for seen in history.sightings)):
                yield "P2", f"plan {plan['id']} covers partition {outage['partition']}, which had no replica"


def plans_answer_their_questions(history):
    for plan in history.plans.values():
        asked = history.question_of(plan)
        new_sites = len(plan["sites"]) - len(given_depots(asked or {}))
        if not asked or ((plan["k"], plan.get("name"), plan["exact"], plan["space"])
                         != (asked.get("k", new_sites), asked.get("name"), not asked.get("oneRound"), history.space)):
            yield "P9", f"plan {plan['id']} does not answer {asked}"
        elif new_sites > plan["k"] or asked.get("fresh") and "movement" in plan:
            yield "P9", f"plan {plan['id']} has too many sites, or is not fresh"
    for post in history.replies("post", 201):
        if post["body"]["question"]["epsilon"] != post["question"]["epsilon"]:
            yield "P9", f"plan {post['body']['id']} went to the wrong client"


def one_plan_for_each_request(history):
    answers = defaultdict(list)
    for plan in history.plans.values():
        answers[plan["question"]["epsilon"]].append(plan["id"])
    for ids in answers.values():
        if len(ids) > 1:
            yield "P8", f"one request published the plans {ids}"
    for follow in history.kinds["follow"]:
        ids, body = answers.get(follow["question"]["epsilon"], []), follow["body"]
        state = body.get("state") if isinstance(body, dict) else None
        if (follow["status"] == 404 or state == "refused" and ids
                or state == "published" and history.kinds["archive"] and body["plan"] not in ids):
            yield "P8", f"{follow['path']} got {follow['status']} {body} at {follow['end']}; its plans are {ids}"


def versions_never_fall(history):
    highest = defaultdict(int)
    for _, plan in sorted(history.plans.items()):
        for entry in plan["partitions"]:
            if entry["version"] < highest[entry["partition"]]:
                yield "O1", f"plan {plan['id']} has {entry}, after version {highest[entry['partition']]}"
            highest[entry["partition"]] = max(highest[entry["partition"]], entry["version"])
    newest = newest_seen(history, lambda plan: True)
    for plan in history.plans.values():
        if (asking := history.asking_of(plan)) and plan["id"] <= newest(asking["at"]):
            yield "O1", f"plan {plan['id']} was asked for after plan {newest(asking['at'])} was seen"


def latest_never_goes_back(history):
    for name in {read["name"] for read in history.kinds["latest"]}:
        def fits(plan):
            return can_be_latest(history, plan, name)

        newest = newest_seen(history, fits)
        for read in history.kinds["latest"]:
            if read["name"] != name or read["status"] not in (200, 404, 409, 410):
                continue
            due, got = newest(read["start"]), read["body"].get("id", 0)
            where = f"{read['url']}{read['path']} at {read['end']}"
            if read["status"] == 409:
                if not read["at_least"] or due >= read["at_least"]:
                    yield "O3", f"{where} got a 409, though plan {due} had been seen"
            elif got < due or got and not fits(read["body"]):
                yield "O2", f"{where} gave plan {got}, after plan {due} had been seen"
            elif 0 < got < (read["at_least"] or 0):
                yield "O3", f"{where} gave plan {got}"


def superseded_is_true(history):
    for name in {plan.get("name") for plan in history.plans.values()}:
        newest = newest_seen(history, lambda plan: plan.get("name") == name)
        for reply in history.sightings:
            plan = reply["body"]
            if plan.get("name") != name:
                continue
            if (history.kinds["archive"] and plan["id"] >= newest(float("inf")) if plan["superseded"]
                    else plan["id"] < newest(reply["start"])):
                yield "O5", f"{reply['path']} at {reply['end']}: plan {plan['id']}, superseded: {plan['superseded']}"


def replays_are_marked(history):
    first_seen = {}
    for reply in sorted(history.sightings, key=lambda reply: reply["end"]):
        first_seen.setdefault(reply["body"]["id"], reply["end"])
    for post in history.replies("post", 201):
        marked = post["headers"].get("Idempotent-Replayed") == "true"
        if "Idempotency-Key" not in post["sent_headers"] if marked else first_seen[post["body"]["id"]] < post["start"]:
            yield "O7", f"plan {post['body']['id']} at {post['end']} was {'' if marked else 'not '}marked as a replay"


def the_archive_keeps_plans(history):
    for reply in history.sightings:
        if reply["body"] | {"superseded": None} != history.plans[reply["body"]["id"]] | {"superseded": None}:
            yield "O4", f"plan {reply['body']['id']} has two contents"
    for get in history.kinds["get"]:
        if get["status"] in (404, 410):
            yield "O4", f"{get['url']}{get['path']} got {get['status']} at {get['end']}"
        elif get["status"] == 200 and not agrees(get, history.plans.get(get["plan"])):
            yield "O4", f"{get['path']} is not of that plan"
    for archive in history.kinds["archive"]:
        if archive["plans"] != sorted(history.plans, reverse=True):
            yield "O4", f"the archive and the plans read differ in {set(archive['plans']) ^ set(history.plans)}"
        if lost := [plan for plan in history.plans if history.file(plan, "/certificate.csv") is None]:
            yield "O4", f"the plans {lost} have no certificate"
        if lost := [number for number, plan in history.plans.items()
                    if plan.get("certificate", {}).get("discs") and history.file(number, "/discs.csv") is None]:
            yield "O4", f"the plans {lost} have no discs.csv"


def has_fields_of(site, row):
    """Whether a row of sites.csv has every field of a site, and otherwise only blanks and the unit."""
    fields = {name: value for name, value in site.items() if name != "at"}
    return (all(name in row and value == (row[name] if isinstance(value, str) else json.loads(row[name] or "null"))
                for name, value in fields.items())
            and all(text in ("", "false") or name == "unit" for name, text in row.items() if name not in fields))


def agrees(get, plan):
    if plan and get["part"] == "/sites.csv":
        header, *rows = csv.reader(io.StringIO(get["body"]))
        axes = len(plan["sites"][0]["at"])
        return len(rows) == len(plan["sites"]) and all(
            len(row) == len(header) and [*map(float, row[:axes])] == site["at"]
            and has_fields_of(site, dict(zip(header[axes:], row[axes:])))
            for row, site in zip(rows, plan["sites"]))
    if plan and get["part"] == "/sites.geojson":
        return ([feature["geometry"]["coordinates"][::-1] for feature in get["body"]["features"]]
                == [site["at"] for site in plan["sites"]])
    return get["part"] or get["body"]["id"] == get["plan"]


RULES = [plans_include_acknowledged_batches, plans_are_published_in_time, plans_account_for_every_partition, plans_answer_their_questions,
         one_plan_for_each_request, versions_never_fall, latest_never_goes_back, superseded_is_true,
         replays_are_marked, the_archive_keeps_plans]
