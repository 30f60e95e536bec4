"""Draws changes, and sends them in every form that the API takes. A change is a dictionary: its `kind`, its partition `p`, its path `id`, and its content."""
import gzip
import json
import random
import struct
import time
from random import Random

import numpy as np

import world
from world import Event

from .session import Session


def draw_rows(session: Session, r: Random, days: list[int] | None = None, count: int = 0) -> Event:
    first = r.randint(world.FIRST_DAY + max(0, session.expired_months - 2) * 30, world.LAST_DAY)
    dated = days or ([first, min(world.LAST_DAY, first + r.choice([0, 3, 40, 400]))] if r.random() < 0.8 else None)
    return dict(seed=r.choice([r.getrandbits(40)] * 4 + [r.randrange(5)]), n=count or r.choices([1, 7, 60, 900, 20000], [20, 40, 35, 4, 0.2])[0],
                among=r.choice([5, 200, 3000, 10**8, 10**8]), weighted=r.random() < 0.6, days=dated, mixed=bool(dated) and not days and r.random() < 0.15)


def draw_partition(session: Session, r: Random) -> int:
    return r.choice([0, 0, 0, 0, 1, 1, session.partitions - 1, r.randrange(session.partitions)])


def draw_batch(session: Session, r: Random) -> Event:
    return dict(kind="batch", p=draw_partition(session, r), id=f"batches/b{next(session.numbers)}", spec=draw_rows(session, r))


def draw_box(session: Session, r: Random, half_sizes: list[float]) -> list[float]:
    """Around a place, or with that place on its edge."""
    lat, lon = session.places[r.randrange(r.choice([5, 200, len(session.places)])) % len(session.places)].tolist()
    half = r.choice(half_sizes) * (10 if session.options.region == "globe" else 1)
    south = lat if r.random() < 0.5 and lat < 90 else round(lat - half, 5)
    return np.clip([south, round(lon - half, 5), round(lat + half, 5), round(lon + half, 5)], [-90, -180] * 2, [90, 180] * 2).tolist()


def retraction_of(batch: Event) -> Event:
    return dict(batch, kind="retract", id=batch["id"] + "/retract")


def encode(session: Session, spec: Event) -> tuple[list[str], bytes, Event]:
    """The query's parameters, the body and the headers of the same rows, in another form each time."""
    place, weight, days = world.rows(spec, len(session.places))
    form = "binary" if spec["mixed"] or spec["n"] > 3000 else random.choice(["binary", "csv", "json"])
    if form == "binary":
        body = b"DRP" + struct.pack("<BBBI", 2 if spec["weighted"] or days.any() else 1, 2, 8, len(place)) + session.places[place].astype("<f8").tobytes()
        body += (b"W\x08" + weight.astype("<i8").tobytes()) * spec["weighted"] + (b"D\x02" + days.astype("<u2").tobytes()) * bool(days.any())
        return [], body, {"Content-Type": "application/vnd.depot.drops"}
    table = [[*at, *[w / 1000] * spec["weighted"], *[world.date(d)] * bool(d)] for at, w, d in zip(session.places[place].tolist(), weight.tolist(), days)]
    header = ["lat", "lon", *["w"] * spec["weighted"], *["d"] * bool(spec["days"])]
    body = (json.dumps(table) if form == "json" else "".join(",".join(map(str, row)) + "\n" for row in [header, *table])).encode()
    query, headers = ["weightColumn=w"] * spec["weighted"] + ["dateColumn=d"] * bool(spec["days"]), {"Content-Type": f"application/vnd.depot.drops+{form}"}
    return (query, gzip.compress(body), headers | {"Content-Encoding": "gzip"}) if random.random() < 0.2 else (query, body, headers)


def attempt(session: Session, change: Event, timeout: float = 0, dry: bool = False, expect: int = 0) -> Event:
    """Sends it once, and often gives up too soon, so that replies are lost and copies come late."""
    body: bytes | Event | None
    query, body, headers = encode(session, change["spec"]) if "spec" in change else ([], change.get("manifest"), {})
    if "box" in change:
        body = world.polygon(change["box"])
    query += [f"sender=s{random.randrange(3)}"] * (change["kind"] == "batch" and "load" in change)
    query += ["dryRun=true"] * dry + [f"expect={expect}"] * bool(expect)
    path = f"/v1/partitions/{change['p']}/{change['id']}" + "?" * bool(query) + "&".join(query)
    method = "POST" if change["kind"] in ("retract", "close") else "PUT"
    what = dict(change, kind="dry", of=change["kind"]) if dry else change
    return session.send(what, method, path, body, headers, timeout=timeout or random.choice([0.02, 0.5, 3, 3, 3, 10]))


def settle(session: Session, change: Event, timeout: float = 0) -> bool:
    """Sends it until it is acknowledged or refused. A large removal is counted first, again and again while batches change its size.
    An expiry also waits for the end of an upgrade."""
    event = session.insist(lambda: attempt(session, change, timeout))
    for _ in range(200):
        if event["code"] != 409 or not any(reason in event["reply"]["detail"] for reason in ("expect", "Finish the upgrade")):
            break
        time.sleep(0.5)
        dry_run = session.insist(lambda: attempt(session, change, 10, dry=True))["reply"]
        count = dry_run["removed"] if dry_run.get("needsExpect") else 0
        event = session.insist(lambda: attempt(session, change, 10, expect=count))
    if event["code"] == 200:
        session.acknowledged.append({"change": change, "reply": event["reply"], "t1": event["t1"]})
    return event["code"] == 200


def make(session: Session, change: Event) -> bool:
    """Settles it, now and then in a race with a second sender."""
    results: list[bool] = []
    senders = [lambda: results.append(settle(session, change))] + [lambda: attempt(session, change, 3)] * (random.random() < 0.1)
    session.each(lambda sender: sender(), senders)
    return results[0]
