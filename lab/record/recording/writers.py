"""The clients that change the drops. Each function is one turn of one client."""
import hashlib
import json
from random import Random

import world
from world import Event

from .changes import attempt, draw_batch, draw_box, draw_partition, draw_rows, make, retraction_of, settle
from .cluster import until
from .session import Session

MAX_PARTITIONS, MAX_EXPIRED_MONTHS = 8, 26


def write(session: Session, r: Random) -> None:
    batch = draw_batch(session, r)
    if session.batches and r.random() < 0.08:
        batch = dict(r.choice(session.batches), id=batch["id"])
    if make(session, batch):
        session.batches.append(batch)
    session.rest(r.choice([0.01, 0.05, 0.1, 0.6]))


def backfill(session: Session, r: Random) -> None:
    """Before the traffic, so that plans need summaries."""
    for _ in range(session.options.backfill):
        spec = dict(draw_rows(session, r, [world.FIRST_DAY, world.LAST_DAY], 200_000), seed=r.getrandbits(40), among=len(session.places))
        if settle(session, batch := dict(draw_batch(session, r), spec=spec), 30):
            session.batches.append(batch)


def resend(session: Session, r: Random) -> None:
    """An old change again, or other rows under an old id."""
    session.rest(0.2)
    if session.acknowledged and (change := r.choice(session.acknowledged)["change"])["kind"] not in ("open", "close"):
        if change["kind"] == "batch" and "load" not in change and r.random() < 0.3:
            change = dict(change, kind="other", spec=dict(change["spec"], days=[world.LAST_DAY + 1] * 2, mixed=False))
        attempt(session, change)


def retract(session: Session, r: Random) -> None:
    session.rest(r.choice([0.05, 0.3, 3]) / session.options.removals)
    if session.batches and session.removing:
        largest = sorted(session.batches, key=lambda batch: batch["spec"]["n"])[-40:]
        make(session, retraction_of(r.choice(r.choice([session.batches, session.batches[-5:], largest]))))


def load(session: Session, r: Random) -> None:
    """A load over HTTP, which may stay open, be closed as it stands, or be retracted later."""
    p, name, size, parts = draw_partition(session, r), f"l{next(session.numbers)}", r.choice([3, 50, 150, 1500]), r.randint(2, 5)
    first = r.randint(world.FIRST_DAY + session.expired_months * 30, world.LAST_DAY - 40)
    days = [first, first + r.choice([0, 9, 40])] if r.random() < 0.7 else None
    manifest: Event = dict(rows=size * parts, batchRows=size, sha256=hashlib.sha256(name.encode()).hexdigest())
    if days:
        manifest["period"] = "..".join(map(world.date, days))
    batches = [dict(kind="batch", p=p, load=name, id=f"loads/{name}/batches/{n}", spec=draw_rows(session, r, days, size)) for n in range(parts)]
    if make(session, dict(kind="open", p=p, load=name, id=f"loads/{name}", manifest=manifest)):
        r.shuffle(batches)
        saved = [make(session, batch) for batch in batches[:parts - (r.random() < 0.3)]]
        if sum(saved) < parts and r.random() < 0.5:
            make(session, dict(kind="close", p=p, load=name, id=f"loads/{name}/close"))
            make(session, batches[-1])
        if any(saved) and r.random() < 0.4 * session.options.removals:
            session.loads_to_retract.append(batches)
    if session.loads_to_retract and session.removing and r.random() < 0.25:
        for batch in session.loads_to_retract.pop(r.randrange(len(session.loads_to_retract))):
            make(session, retraction_of(batch))
    session.rest(0.4)


def remove(session: Session, r: Random) -> None:
    """An erasure or an expiry. One client makes them all, so that they have the same order in every shard."""
    session.rest(r.uniform(2, 10) / session.options.removals)
    if not session.removing or session.over:
        return
    removal: Event
    if r.random() < 0.3 and session.expired_months <= MAX_EXPIRED_MONTHS:
        session.expired_months += r.choice([1, 1, 3])
        month = f"{2023 + session.expired_months // 12}-{session.expired_months % 12 + 1:02}"
        removal, words = dict(kind="expire", id=f"expiries/{month}", month=month), ["expire", "--before", month]
    else:
        name, box = f"e{next(session.numbers)}", draw_box(session, r, [0.001, 0.02, 0.3, 1])
        (file := session.options.dir / "area.geojson").write_text(json.dumps(world.polygon(box)))
        removal, words = dict(kind="erase", id=f"erasures/{name}", box=box), ["erase", "--within", file, "--id", name]
    if r.random() < session.options.commands:
        session.command({"id": removal["id"]}, *words)

    def remove_from(p: int) -> None:
        make(session, dict(removal, p=p))
        session.get(dict(kind="cut", p=p), f"/v1/partitions/{p}/shards")  # to tell its versions from the next removal's
    session.each(remove_from, range(session.confirmed_partitions()))


def grow(session: Session, r: Random) -> None:
    """Adds partitions, or splits one ahead."""
    session.rest(r.uniform(15, 50))
    if session.over or not session.removing:
        return
    if session.partitions >= MAX_PARTITIONS or r.random() < 0.5:
        session.send({"kind": "admin"}, "POST", f"/v1/admin/partitions/{r.randrange(session.partitions)}/split?leaves=2")
        return
    total = session.partitions + 1
    until(lambda: session.send({"kind": "admin"}, "POST", f"/v1/admin/partitions?total={total}")["code"] == 202, 200)
    assert until(lambda: session.confirmed_partitions() == total, 200), "a partition was not added"
    session.partitions = total


def ingest(session: Session, r: Random) -> None:
    """A file, by the commands, which are sometimes killed. The request that follows each is a replay, and tells its version."""
    session.rest(r.uniform(5, 15))
    if session.over:
        return
    p, name, first = draw_partition(session, r), f"f{next(session.numbers)}", world.LAST_DAY - r.randint(60, 90)
    spec = dict(draw_rows(session, r, [first, first + 50], r.choice([40, 5000])), weighted=True)
    lines = (f"{session.places[n][0]},{session.places[n][1]},{w / 1000},{world.date(d)}\n" for n, w, d in zip(*world.rows(spec, len(session.places))))
    (file := session.options.dir / "load.csv").write_text("lat,lon,w,d\n" + "".join(lines))
    batch: Event = dict(kind="batch", p=p, load=name, id=f"loads/{name}/batches/0", spec=spec)

    def run(change: Event, *words: str) -> bool:
        what = dict(p=p, id=change["id"], load=name, rows=spec["n"])
        common = [file, "--partition", p, "--load", name, "--weight-column", "w", "--date-column", "d"]
        return any(session.command(what, *words, *common, kill_after=limit) == 0 for limit in [r.uniform(1, 4)] * (r.random() < 0.4) + [150.0] * 3)

    run(batch, "ingest", "--late")
    for listed in session.get({"kind": "admin"}, f"/v1/loads?partition={p}&id={name}")["reply"]["loads"]:
        manifest = {key: listed[key] for key in ("rows", "batchRows", "sha256", "late") if key in listed}
        make(session, dict(kind="open", p=p, load=name, id=f"loads/{name}", manifest=manifest))
        if make(session, batch) and session.removing and r.random() < 0.4:
            run(retraction_of(batch), "retract")
            make(session, retraction_of(batch))


def probe(session: Session, r: Random) -> None:
    """Dry runs and bad requests, which must change nothing."""
    session.rest(0.3)
    p, way, name = draw_partition(session, r), r.random(), f"x{next(session.numbers)}"
    if way < 0.35:
        attempt(session, dict(kind="erase", p=p, id=f"erasures/{name}", box=draw_box(session, r, [0.001, 0.3, 2])), 3, dry=True)
    elif way < 0.5:
        month = f"{r.randint(2023, 2025)}-{r.randint(1, 12):02}"
        attempt(session, dict(kind="expire", p=p, id=f"expiries/{month}", month=month), 3, dry=True)
    elif way < 0.8 and session.batches:
        attempt(session, retraction_of(r.choice(session.batches)), 3, dry=True)
    else:
        good, path = [[38.5, -99.5]], f"/v1/partitions/{p}/batches/{name}"
        requests: list[tuple[int, str, object, Event]] = [
            (400, path, good + [[91, 0]], {}), (400, path, good, {"Content-Range": "bytes 0-14/99"}), (400, path, [{"lat": 38, "lon": -99, "count": 2}], {}),
            (400, path, [], {}), (412, path, good, {"If-Match": '"x"'}), (421, path, good, {"Depot-Identity": "01a2f914-0000-71f2-bbaf-48419890d0cd"}),
            (408, path, good, {"Content-Digest": f"sha-256=:{'A' * 43}=:"}), (408, path, good, {"Depot-Path": path + "y"}),
            (400, f"/v1/partitions/{p}/erasures/{name}?dryrun=true", world.polygon([30, -110, 45, -80]), {})]
        code, path, body, headers = r.choice(requests)
        session.send(dict(kind="bad", expected=code), "PUT", path, body, headers)
