"""The clients that read plans, drops and loads."""
import re
from random import Random

from world import Event

from .askers import fetch_files
from .changes import draw_partition
from .session import Session


def read_latest(session: Session, r: Random) -> None:
    name, least = r.choice([None, None, "a", "b"]), session.plans[-1]["id"] if session.plans and r.random() < 0.2 else 0
    query = "&".join([f"name={name}"] * bool(name) + [f"atLeast={least}"] * bool(least))
    session.send(dict(kind="latest", name=name, least=least), "GET", "/v1/plans/latest" + "?" * bool(query) + query, timeout=r.choice([1.5, 1.5, 10]))
    session.rest(0.2)


def read_archive(session: Session, r: Random) -> None:
    """Reads the plans that no client was handed."""
    session.rest(2)
    for entry in session.send({"kind": "archive"}, "GET", "/v1/plans?limit=100")["reply"].get("plans", [])[0 if session.over else 3:]:
        if entry["id"] not in session.plan_ids:
            if (event := session.send(dict(kind="read", plan=entry["id"]), "GET", f"/v1/plans/{entry['id']}"))["code"] == 200:
                fetch_files(session, event["reply"])


def read_lists(session: Session, r: Random) -> None:
    p = draw_partition(session, r)
    session.send(dict(kind="loads", p=p), "GET", f"/v1/loads?partition={p}", timeout=3)
    session.send(dict(kind="expiry", p=p), "GET", f"/v1/partitions/{p}/expiry", timeout=3)
    session.send(dict(kind="cut", p=p), "GET", f"/v1/partitions/{p}/shards", timeout=3)
    if r.random() < 0.3:
        session.send({"kind": "status"}, "GET", "/v1/status")
    if session.plans:
        plan = r.choice(session.plans)["id"]
        session.send(dict(kind="read", plan=plan), "GET", f"/v1/plans/{plan}", timeout=3)
        if r.random() < 0.05:
            plan = r.choice([plan, session.plans[-1]["id"]])
            session.send(dict(kind="delete", plan=plan), "DELETE", f"/v1/plans/{plan}")
    session.rest(0.4)


def export(session: Session, what: Event, seconds: float) -> None:
    """All pages of partition `p`, now or at a plan's `entry`."""
    what = dict(what, kind="export", export=next(session.numbers))
    path = f"/v1/partitions/{what['p']}/drops" + (f"?version={what['entry']['version']}" if "entry" in what else "")
    while (event := session.get(what, path, seconds))["code"] == 200 and (link := re.search("<(.*)>", event["head"].get("link", ""))):
        path = link[1]


def read_drops(session: Session, r: Random) -> None:
    if session.plans and r.random() < 0.5:
        entry = r.choice(r.choice(session.plans[-30:])["partitions"])
        export(session, {"p": entry["partition"], "entry": entry}, 3)
    else:
        export(session, {"p": r.randrange(session.partitions)}, 3)
    session.rest(2)


def survey(session: Session, stage: str) -> None:
    """Reads all there is, while nothing changes."""
    def read(p: int) -> None:
        assert session.get(dict(kind="cut", p=p, stage=stage), f"/v1/partitions/{p}/shards", 90)["code"] == 200, f"partition {p} cannot be read"
        export(session, {"p": p, "stage": stage}, 60)
        session.get(dict(kind="loads", p=p, stage=stage), f"/v1/loads?partition={p}", 20)
        session.get(dict(kind="expiry", p=p, stage=stage), f"/v1/partitions/{p}/expiry", 20)
    session.each(read, range(session.partitions))
