"""The clients that ask for plans, and verify them."""
import json
import shutil
import time
from random import Random

import numpy as np

import world
from world import Event

from .changes import draw_box
from .cluster import until
from .session import Session


def draw_window(session: Session, r: Random) -> Event:
    first = r.randint(world.FIRST_DAY + session.expired_months * 20, world.LAST_DAY - 30)
    both = {"since": world.date(first), "until": world.date(first + r.choice([0, 20, 200]))}
    windows: list[Event] = [{"since": world.date(first)}, {"until": world.date(first)}, {"months": sorted(r.sample(range(1, 13), 2))},
                            {"last": "90d", "until": world.date(first)}, both, both]
    return r.choice(windows) | r.choice([{"undated": "include"}] * 4 + [{"undated": "exclude"}] * 8 + [{}])


def draw_question(session: Session, r: Random) -> Event:
    def points(count: int) -> list[list[float]]:
        """Near places, and on none. They recur, so that questions form series."""
        return np.round(session.places[Random(r.randrange(2)).sample(range(len(session.places)), min(count, len(session.places)))] * 0.99987, 7).tolist()

    def without(*keys: str) -> Event:
        return {key: value for key, value in question.items() if key not in keys}

    question: Event = {"k": r.choice([1, 3, 3, 12, 12, 60]), "seconds": r.choice([0, 0.1, 0.1, 0.3, 0.3, 1.2]), "threads": r.choice([1, 1, 2])}
    if session.options.backfill:
        question |= {"k": 10 * question["k"], "seconds": 5 * question["seconds"]}
    rule, goal = r.random(), r.random()
    if r.random() < 0.4:
        question |= draw_window(session, r)
    if rule < 0.25:
        question |= dict([r.choice([("cover", "99%"), ("cover", "90%"), ("leaveOut", 50)])])
    if 0.2 < rule < 0.4:
        question |= {"capacity": r.choice(["1.3x", "2x"]), "k": min(question["k"], 12)}
    if r.random() < 0.15:
        question["only"] = sorted(r.sample(range(session.partitions), r.choice([1, 2])))
    if r.random() < 0.15:
        question[r.choice(["within", "exclude"])] = world.polygon(draw_box(session, Random(r.randrange(3)), [0.5, 3]))
    if r.random() < 0.2:
        question["sites"] = "drops" if r.random() < 0.6 else points(40)
    if r.random() < 0.1:
        question["fixed"] = points(2)
    if goal < 0.07:
        question = without("k", "fixed", "sites") | {"score": points(5)}
    elif goal < 0.15:
        question = without("k") | {"radius": r.choice([150000, 300000])} | ({"capacity": 8000000} if "capacity" in question else {})
    elif goal < 0.21 and "capacity" not in question:
        question["k"] = [2, 5, 12]
    elif goal < 0.24 and rule > 0.4:
        question = without("fixed", "sites") | {"oneRound": True}
    elif goal < 0.4 and rule > 0.4:
        question["maxMoved"] = r.choice([0, 1, 3])
    elif goal < 0.46 and rule > 0.4:
        question["shortenTrips"] = "5%"
    elif goal < 0.52:
        question["fresh"] = True
    elif goal < 0.55:
        question["factor"] = 1.3
    elif goal < 0.62 and rule > 0.4:
        starts: list[Event] = [{}, {"maxMoved": 1}, {"maxMoved": 2, "shortenTrips": "10%"}]
        question |= {"from": r.choice([points(r.choice([1, 3, 12]))] + [[site["at"] for site in plan["sites"]] for plan in session.plans[-1:]])}
        question |= r.choice(starts)
    if "capacity" in question and isinstance(question.get("sites"), list) and r.random() < 0.5:
        question["perCandidate"] = 3
    if r.random() < session.options.roads and question.get("sites") != "drops" and rule > 0.4 and not {"oneRound", "maxMoved", "shortenTrips"} & set(question):
        question |= {"roads": "grid", "offMap": "skip", "direction": r.choice(["from", "from", "to"])} | ({"radius": 14000} if "radius" in question else {})
    return question | ({"allowPartial": True} if r.random() < 0.3 else {}) | ({"name": r.choice("ab")} if r.random() < 0.4 else {})


def fetch_files(session: Session, plan: Event) -> None:
    session.plans.append(plan)
    session.plan_ids.add(plan["id"])
    for name in ["certificate.csv"] * (plan["kind"] != "score") + ["assignment.csv"] * ("capacity" in plan):
        session.get(dict(kind="file", plan=plan["id"], file=name), f"/v1/plans/{plan['id']}/{name}", 4)


def post(session: Session, question: Event, key: str, headers: Event | None = None) -> Event:
    what = dict(kind="plan", question=question, key=key)
    return session.send(what, "POST", "/v1/plans", question, {"Idempotency-Key": key, **(headers or {})}, timeout=question["seconds"] + 14)


def ask(session: Session, r: Random) -> None:
    """Each key has an epsilon of its own, by which every plan in the archive is traced to its request."""
    number, way = next(session.numbers), r.random()
    question = r.choice(session.asked[-5:])[0] if session.asked and r.random() < 0.3 else draw_question(session, r)
    question, key = question | {"epsilon": round(0.1 - number / 1e8, 8)}, f"q{number}"
    if r.random() < 0.2:  # the same series, with another window
        question = {name: value for name, value in question.items() if name not in ("since", "until", "last")}
        question |= {r.choice(["since", "until"]): world.date(r.randint(world.LAST_DAY - 300, world.LAST_DAY)), "undated": r.choice(["include", "exclude"])}
    if session.asked and r.random() < 0.1:
        (question, key, _), way = r.choice(session.asked), 1
    if way < 0.15:
        session.each(lambda _: post(session, question, key), range(2))
    elif way < 0.4 and (event := post(session, question, key, {"Prefer": "respond-async"}))["code"] == 202:
        path = event["head"]["location"]
        if r.random() < 0.4:
            time.sleep(r.uniform(0, question["seconds"] + 0.3))
            session.send(dict(kind="cancel", key=key), "DELETE", path)
        until(lambda: session.send(dict(kind="follow", key=key), "GET", path)["reply"].get("state") in ("published", "refused"), 15, 0.05)
        if r.random() < 0.5:
            return
    if (event := post(session, question, key))["code"] == 201:
        fetch_files(session, event["reply"])
        session.asked.append((question, key, event["reply"]))
    session.rest(0.3)


def verify(session: Session, r: Random) -> None:
    """Has `depot verify` check the newest plan against the cluster."""
    session.rest(r.uniform(4, 12))
    if session.over or not session.plans or "smallerPlans" in (plan := session.plans[-1]):
        return
    folder = session.options.dir / "plan"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    names = ["certificate.csv"] + ["discs.csv"] * bool(plan.get("certificate", {}).get("discs"))
    for name in names + ["assignment.csv"] * ("capacity" in plan) + ["candidate-sites.csv"] * (plan["question"].get("sites") == "candidates"):
        if (event := session.send({"kind": "admin"}, "GET", f"/v1/plans/{plan['id']}/{name}"))["code"] != 200:
            return
        (folder / name).write_bytes(world.unpack(event["reply"]["packed"]))
    (folder / "plan.json").write_text(json.dumps(plan))
    session.command(dict(plan=plan["id"]), "verify", folder)
