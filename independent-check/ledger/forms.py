"""Batches in every encoding, with odd ids, rivals and bad rows; loads that are opened with other rows; and the limits of the API."""
import random
from typing import Any
from urllib.parse import quote

from drops import FORMS, csv, encode
from exchanges import COUNTER, EVENTS, LOADS, STOP, call, now, unsure
from guards import ask
from judge import QUIET_AREA
from ledgers import Event
from nodes import ARGS, SETUP
from writers import batch, define, retraction, send, spec, together

ODD_ENDINGS = ["", "", "", " é中", "?a=b#c", "+&", "x" * 200]


def named_batch(p: int, name: str, places: list[Any]) -> Event:
    return define(p, "save", f"batches/{quote(name, safe='')}", rows={"places": places})


def put(rng: random.Random, kind: str | None, path: str, places: list[Any], **options: Any) -> Event:
    media, body = encode(rng.choice(FORMS), SETUP.towns.axes, places)
    return call(kind, "PUT", path, body, headers={"Content-Type": media}, key=path, **{"timeout": rng.choice([0.02, 1, 3, 3, 20]), **options})[0]


def race(rng: random.Random, p: int, name: str) -> None:
    """Two batches with one id are sent at once, until each has an answer. The one that was saved becomes an operation."""
    def attempts(places: list[Any]) -> list[Event]:
        replies, end = [put(rng, None, path, places)], now() + 200
        while unsure(replies[-1]) and now() < end:
            STOP.wait(0.2)
            replies.append(put(rng, None, path, places))
        return replies
    path, rivals = f"/v1/partitions/{p}/batches/{quote(name, safe='')}", [SETUP.towns.small_batch(rng) + [SETUP.towns.in_town(rng, 15)] for _ in range(2)]
    (places, won), (_, lost) = sorted(zip(rivals, together(lambda: attempts(rivals[0]), lambda: attempts(rivals[1]))),
                                      key=lambda pair: pair[1][-1]["status"] != 200)
    named_batch(p, name, places)
    EVENTS.extend([reply | {"kind": "write"} for reply in won]
                  + [reply | {"kind": "guarded", "sent": "a rival of a batch", "promise": 3, "wanted": [408, 409, 429]} for reply in lost])


def encoder(rng: random.Random) -> None:
    """Its drops lie in towns on both sides of the 180th meridian, and a few far from all."""
    p, name, places = rng.randrange(ARGS.partitions), f"b{next(COUNTER)}{rng.choice(ODD_ENDINGS)}", SETUP.towns.small_batch(rng)
    if rng.random() < 0.1:
        return race(rng, p, name)
    op = named_batch(p, name, places)
    if rng.random() < 0.1:
        bad = (rng.choice(["NaN", "Infinity", "north", "1e400", "1e19"]), *places[0][1:])
        call("bad row", "PUT", op["key"], csv(SETUP.towns.axes, [*places, bad, *places]), headers={"Content-Type": "text/csv"}, timeout=3, row=len(places) + 1)
    for _ in range(rng.choice([1, 1, 3])):
        together(*[lambda: put(rng, "write", op["key"], places)] * rng.choice([1, 1, 1, 3]))
    STOP.wait(0.2)


def bulk_sender(rng: random.Random) -> None:
    """A batch of megabytes, sent twice at once. It is taken back, so that the plans stay quick to judge."""
    op = batch(rng.randrange(2), spec(rng, rng.choice([30_000, 150_000]), QUIET_AREA))
    together(*[lambda: send(op, timeout=20)] * 2), STOP.wait(2), send(retraction(op), timeout=20), STOP.wait(40)


def reopener(rng: random.Random) -> None:
    opened = [event["key"] for event in EVENTS[-5000:] if event["kind"] == "open" and event["status"] == 200]
    if not STOP.wait(1) and opened:
        load = LOADS[rng.choice(opened)]
        change = rng.choice([{"sha256": load["manifest"]["sha256"][::-1]}, {"rows": load["manifest"]["rows"] + 1, "sha256": "0" * 64}])
        call("guarded", "PUT", load["key"], load["manifest"] | change, timeout=3, sent=change, promise=9, wanted=[409])
        call("loads", "GET", f"/v1/loads?partition={load['p']}&id={load['name']}", keep=lambda body: body["loads"], timeout=3, wanted=load["name"])


def try_empty_cluster(rng: random.Random) -> None:
    """Then plans for about as many sites as there are places."""
    names, places = SETUP.towns.axes, SETUP.towns.addresses[:3]
    one, batches, as_csv = csv(names, places[:1]), "/v1/partitions/0/batches/", "text/csv"
    binary, too_many = encode("integers", names, [(0,) * len(names)] * 1_000_001)
    for what, promise, wanted, method, path, body, media in [
        ("latest, before any plan", 50, 404, "GET", "/v1/plans/latest", None, None),
        ("a plan that does not exist", 53, 404, "GET", "/v1/plans/99", None, None),
        ("a plan of no drops", 64, 422, "POST", "/v1/plans", {"k": 1, "seconds": 0}, None),
        ("k of 0", 64, 400, "POST", "/v1/plans", {"k": 0}, None),
        ("an unknown field", 64, 400, "POST", "/v1/plans", {"k": 1, "kay": 1}, None),
        ("no such partition", 101, 404, "PUT", f"/v1/partitions/{ARGS.partitions}/batches/a", one, as_csv),
        ("an empty batch", 101, 400, "PUT", batches + "a", csv(names, []), as_csv),
        ("an id of 257 characters", 101, 400, "PUT", batches + "a" * 257, one, as_csv),
        ("an unknown media type", 101, 415, "PUT", batches + "a", one, "image/png"),
        ("a million and one drops", 101, 413, "PUT", batches + "a", too_many, binary),
    ]:
        call("guarded", method, path, body, headers={"Content-Type": media}, sent=what, promise=promise, wanted=[wanted], at_rest=True)
    for p, name in [(0, "a" * 256), (1, "a" * 256), *((2, name) for name in ("2027/01/04", "50%", "a;b", "a;c", "a\\b", "中" * 256))]:
        send(named_batch(p, name, places * 2))
    for k in (2, 3, 4):
        ask({"k": k}), ask({"k": k, "oneRound": True})
    for p in range(ARGS.partitions):
        send(named_batch(p, "towns", rng.choices(SETUP.towns.addresses, k=1000)))
