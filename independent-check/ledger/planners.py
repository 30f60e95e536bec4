"""The clients that ask for plans and read, and the probes that tell when a node cannot keep a deadline."""
import hashlib
import json
import re
import time

import judge
from exchanges import COUNTER, OVER, PLANS, SPARING, STOP, call, insist, note, now, unsure
from ledgers import added, fingerprint_of_csv, rows_of
from nodes import ARGS, NODES
from writers import polygon, spec, together

MAX_BUSY_READERS = 10  # Every node has a reader. More of them take turns, or the recorder would be the bottleneck.


def keep_plan(plan):
    """Records a plan's body once, and returns what identifies it."""
    if not isinstance(plan, dict) or "sites" not in plan:
        return plan
    content = hashlib.sha1(json.dumps({**plan, "superseded": 0}, sort_keys=True).encode()).hexdigest()
    if PLANS.setdefault(plan["id"], plan) is plan:
        note("plan", plan=plan)
    return {"id": plan["id"], "content": content, "superseded": plan["superseded"]}


def question(rng):
    """Each has an epsilon of its own, by which its plans are traced in the archive."""
    def points(count):
        return rows_of(spec(rng, count, [39, -101, 43, -96])).tolist()
    q = {"k": rng.choice([12, 25, 25, 25, 60]), "seconds": rng.choice([0, 0.5, 1, 2, 3, 4, 6]) * ARGS.pace, "threads": rng.choice([1, 2, 2]),
         "epsilon": round(0.1 + next(COUNTER) * 1e-7, 7)}
    earlier = [plan for plan in list(PLANS.values())[-20:] if plan["k"] and plan["kind"] == "plan"]
    style = rng.choice(["plain"] * 6 + ["from", "from", "moves", "moves", "curve", "fewest", "fewest", "score", "round"])
    if style == "from" and earlier:
        plan = rng.choice(earlier)
        q.update({"k": plan["k"] + rng.choice([0, 0, 0, -2, 2]) * (plan["k"] > 2), "from": [site["at"] for site in plan["sites"]]})
    if style == "moves" or "from" in q and rng.random() < 0.7:
        q["maxMoved"] = rng.choice([0, 2, 5, 10])
    q.update({"curve": {"k": [5, 12, 25]}, "fewest": {"radius": 40000 if ARGS.space == "geo" else 0.5},
              "score": {"score": points(10)}, "round": {"oneRound": True}}.get(style, {}))
    if style in ("fewest", "score"):
        del q["k"]
    if style not in ("score", "round"):
        q.update(rng.choice([{}] * 4 + [{"sites": "drops"}] * 2 + [{"sites": rows_of({**spec(rng, 600, [39, -101, 43, -96]), "seed": 1}).tolist()}]))
        q.update(rng.choice([{}] * 5 + [{"fixed": [[*at, 0, 0][:judge.axes_of(ARGS.space)] for at in ([40.5, -99], [41.5, -98])]}]))
    for field, chance, value in [("allowPartial", 0.4, True), ("fresh", 0.1 * ("maxMoved" not in q and "from" not in q), True),
                                 ("name", 0.3, rng.choice("ab")), ("only", 0.12, sorted(rng.sample(range(ARGS.partitions), 2))),
                                 ("within", 0.1, polygon([40, -99.5, 41.5, -97])), ("exclude", 0.1, polygon([40.5, -99, 41, -98]))]:
        if rng.random() < chance:
            q[field] = value
    return q


def curve(rng):
    return {"k": [4, 6, 9, 12, 18, 25, 40, 60], "seconds": rng.choice([3, 6]), "epsilon": round(0.1 + next(COUNTER) * 1e-7, 7)}


def asker(rng, choose=question, spell=lambda rng, q: q):
    q, manner = choose(rng), rng.choice(["plain", "plain", "twice", "leave", "async", "async", "cancel", "cancel"])
    tag = note("question", tag=q["epsilon"], question=q, manner=manner)["tag"]
    headers, sent = {} if manner == "plain" else {"Idempotency-Key": f"key-{tag}"}, spell(rng, q)

    def ask(timeout=q["seconds"] + 20, **more):
        return call("ask", "POST", "/v1/plans", sent, headers=headers | more, timeout=timeout, keep=keep_plan, tag=tag)[0]
    if manner == "leave":
        ask(timeout=rng.uniform(0.05, q["seconds"] + 0.1))
    replies = together(ask, ask) if manner == "twice" else [ask()] if manner in ("plain", "leave") else []
    if manner == "twice" and any(map(unsure, replies)):
        ask()
    if replies:
        return time.sleep(0.3)
    accepted = next((reply for reply in (ask(5, Prefer="respond-async") for _ in range(3)) if not unsure(reply)), None)
    if not accepted or accepted["status"] != 202:
        return time.sleep(0.5)
    place, give_up = accepted["headers"]["Location"], now() + q["seconds"] + 60
    cancel_at = now() + q["seconds"] * rng.choice([0, 0.5, 0.9, 0.97, 1]) if manner == "cancel" else None
    while now() < give_up and not OVER.is_set():
        if cancel_at and now() + 0.25 >= cancel_at:
            time.sleep(max(0, cancel_at - now()))
            insist("cancel", "DELETE", place, tag=tag, timeout=3, seconds=20)
            cancel_at = None
        reply = call("follow", "GET", place, tag=tag, timeout=8)[0]
        if reply["status"] in (303, 404) or isinstance(reply["body"], dict) and reply["body"].get("state") == "refused":
            break
        time.sleep(0.1 * (reply["status"] != 200))
    if rng.random() < 0.4:
        ask()  # the key again
    call("follow", "GET", place, tag=tag, timeout=8)


def reader(rng, node):
    """`waits` is how many of the catalog, a partition and a plan's holders the read needs."""
    name, p = rng.choice([None, None, "a"]), rng.randrange(ARGS.partitions)
    call("latest", "GET", "/v1/plans/latest" + f"?name={name}" * bool(name), node=node, keep=keep_plan, name=name, waits=2, timeout=12)
    kind, path, waits, keep = rng.choice([
        ("loads", f"/v1/loads?partition={p}", 1, lambda body: body["loads"][-12:]), ("read", "/v1/plans?limit=1", 1, len),
        ("version", f"/v1/partitions/{p}/versions/1", 1, lambda body: body), ("read", "/v1/requests", None, len),
        ("fetch", f"/v1/plans/{rng.choice(list(PLANS) or [1])}", 2, keep_plan)])
    call(kind, "GET", path, node=node, keep=keep, waits=waits, timeout=12)
    time.sleep(0.5 * max(1, len(NODES) / MAX_BUSY_READERS))


def export(p, version=None, how=call, kind="export", **options):
    path, pages, start = f"/v1/partitions/{p}/drops" + f"?version={version}" * (version is not None), [], now()
    while path:
        reply, text = how("page", "GET", path, keep=len, timeout=12, **options)
        if reply["status"] != 200:
            return
        pages.append(fingerprint_of_csv(text))
        path = (re.findall("<(.*?)>", reply["headers"].get("Link", "")) or [None])[0]
    return note(kind, start=start, p=p, asked=version, version=int(reply["headers"]["Depot-Version"]), print=added(pages))


def exporter(rng):
    STOP.wait(rng.uniform(1, 5))
    entry = rng.choice(rng.choice(list(PLANS.values())[-10:])["partitions"]) if PLANS and rng.random() < 0.6 else {}
    export(entry.get("partition", rng.randrange(ARGS.partitions)), entry.get("version"), waits=1)


def archive(how=call, done=set()):
    """Reads each listed plan and its certificate once, before a purge can withdraw them."""
    reply, listing = how("list", "GET", "/v1/plans?limit=1000", keep=lambda body: [plan["id"] for plan in body["plans"]], timeout=5)
    for number in sorted(set(reply["body"]) - done) if reply["status"] == 200 else []:
        if number not in PLANS and how("fetch", "GET", f"/v1/plans/{number}", keep=keep_plan, timeout=5)[0]["status"] != 200:
            continue
        plan, files = PLANS[number], {}
        for part in [plan, *plan.get("smallerPlans", [])] * (plan["kind"] != "score"):
            for name in ["certificate.csv"] + ["discs.csv"] * bool(part.get("certificate", {}).get("discs")) + ["assignment.csv"] * ("capacity" in plan["question"]):
                path = f"/v1/plans/{number}/{name}" + f"?k={part['k']}" * (part is not plan)
                reply, text = how("file", "GET", path, keep=len, waits=2, timeout=5)
                files[f"{part['k']}/{name}"] = text if reply["status"] == 200 else None
        if None not in files.values():
            done.add(note("certificate", id=number, files=files)["id"])


def archivist(rng):
    archive(), time.sleep(0.7)
    if PLANS and rng.random() < 0.04 and not SPARING.is_set():
        insist("delete", "DELETE", f"/v1/plans/{(number := max(PLANS))}", id=number, timeout=3, seconds=10)


def probe(rng, node):
    """Notes when a node (or this recorder) is too slow for a deadline to be held against it, and when one has exited."""
    start, process = now(), node.process
    reply = call(None, "GET", "/healthz", node=node, timeout=1)[0]
    time.sleep(0.2)
    if reply["status"] != 200 or now() - start > 0.7:
        note("stall", start=start, node=node.id)
    if process and process.poll() is not None and node.process is process:
        note("exit", node=node.id, code=process.returncode)
        node.process = None


def clock(rng, offset=[time.time() - time.monotonic()]):
    """A step of the machine's clock, as when it is suspended, counts as a stall of every node."""
    time.sleep(0.1)
    step, offset[0] = now() - time.monotonic() - offset[0], now() - time.monotonic()
    for node in NODES * (abs(step) > 0.5):
        note("stall", start=now() - abs(step) - 0.2, node=node.id)


def watcher(rng):
    call("status", "GET", "/v1/status", timeout=12, keep=lambda body: {"state": body["state"], "identity": body["identity"], "problems": body["problems"],
        "groups": [[replica["node"] for replica in group["replicas"]] for group in body["partitions"]] * (ARGS.zones > 1),
        "zones": {node["id"]: node.get("zone") for node in body["nodes"]}, "members": sorted(
        {replica["node"] for group in [body["catalog"], *body["partitions"]] for replica in group["replicas"]})})
    time.sleep(1)
