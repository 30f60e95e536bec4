"""Takes backups, loses the whole cluster, restores a backup into a new one, and sends everything again."""
import json
import shutil
import time
from random import Random

import world
from world import Event

from .askers import post
from .changes import attempt, settle
from .cluster import until
from .faults import power_cut, start
from .readers import survey
from .session import Session


def back_up_to_store(session: Session, r: Random) -> None:
    session.rest(r.uniform(5, 15))
    if not session.over:
        session.job({"kind": "backup", "full": r.random() < 0.1})


def back_up_to_files(session: Session, r: Random) -> None:
    session.rest(r.uniform(15, 30))
    if session.over and session.backup_folder:
        return
    folder, began = session.options.dir / f"backup-{next(session.numbers)}", time.time()
    if session.command({}, "backup", "--out", folder) == 0:
        files = {str(int(file.stem)): world.pack(file.read_bytes()) for file in folder.glob("*.csv")}
        session.note(kind="backup", folder=folder.name, t0=began, t1=time.time(), manifest=json.loads((folder / "backup.json").read_text()), files=files)
        session.backup_folder = folder


def found_again(session: Session, r: Random) -> None:
    session.cluster.power_off(session.nodes, r)
    for node in session.nodes:
        shutil.rmtree(node.dir)
    if session.options.restore == "files":
        session.cluster.lose_store(session.era + 1)
    session.era, session.flipped, session.backup_folder = session.era + 1, None, None
    start(session.nodes)
    assert until(lambda: session.command({}, "init") == 0, 60) and session.becomes_healthy(90), "no new cluster was founded"
    if session.partitions > world.FIRST_PARTITIONS:
        assert until(lambda: session.send({"kind": "admin"}, "POST", f"/v1/admin/partitions?total={session.partitions}")["code"] == 202, 60)
        assert until(lambda: session.confirmed_partitions() == session.partitions, 60) and session.becomes_healthy(60)


def own_backups(session: Session) -> list[Event]:
    backups = session.get({"kind": "backups"}, "/v1/admin/backups")["reply"]["backups"]
    return [backup for backup in backups if backup["id"] > session.last_restored_backup]


def choose_backup(session: Session, r: Random) -> tuple[Event, list[object]]:
    """Its entry in the record, and the command that restores it."""
    if session.options.restore == "files":
        while not session.backup_folder:
            back_up_to_files(session, r)
        return {"folder": session.backup_folder.name}, ["restore", session.backup_folder, "--resume"]
    removals = session.job({"kind": "removals", "partitions": []})
    while not (backups := own_backups(session)):
        session.job({"kind": "backup"})
    backup = r.choice([backups[-1], r.choice(backups)])
    return {"backup": backup, "hasRemovals": removals["code"] == 200}, ["backups", "restore", "--take-over", "--id", backup["id"]]


def lose_and_restore(session: Session, r: Random) -> None:
    """The command is killed once, and so is a node. Meanwhile clients ask for plans, and resend batches that every backup has."""
    backup, words = choose_backup(session, r)
    earliest = [done["change"] for done in session.acknowledged[:30] if done["change"]["kind"] == "batch" and "load" not in done["change"]]
    found_again(session, r)
    session.note(kind="restore", t0=time.time(), **backup)
    outcome: list[bool] = []

    def restore() -> None:
        session.command({}, *words, kill_after=r.uniform(3, 7))
        outcome.append(any(session.command({}, *words) == 0 for _ in range(6)))

    def meddle() -> None:
        while not outcome:
            if begun := [load["partition"] for load in session.status().get("openLoads", []) if load["id"].startswith("restore-")]:
                post(session, {"k": 3, "seconds": 0, "allowPartial": r.random() < 0.7}, f"q{next(session.numbers)}")
                for batch in [batch for batch in earliest if batch["p"] in begun][:3]:
                    attempt(session, batch, 3)
            time.sleep(0.2)

    def interrupt() -> None:
        if session.options.faults:
            time.sleep(r.uniform(1, 8))
            began, victims = time.time(), power_cut(session, r, r.sample(session.nodes, 1), 0.5)
            session.note(kind="fault", fault="kill", first=victims[0].id, stopped=[victims[0].id], t0=began, t1=time.time())

    session.each(lambda work: work(), [restore, meddle, interrupt])
    assert outcome == [True], "the restore failed"
    survey(session, "restored")
    if "backup" in backup:
        session.last_restored_backup = max(listed["id"] for listed in own_backups(session))
        for plan in session.plans:
            session.get(dict(kind="read", plan=plan["id"], stage="restored"), f"/v1/plans/{plan['id']}", 10)
    changes, session.acknowledged = [done["change"] for done in session.acknowledged], []
    session.batches, session.loads_to_retract, session.plans, session.asked = [], [], [], []
    for stream in session.streams:
        stream.stored = 0
    session.each(lambda p: resend_all(session, [change for change in changes if change["p"] == p]), range(session.partitions))
    survey(session, "resent")


def resend_all(session: Session, changes: list[Event]) -> None:
    """In their first order."""
    for change in changes:
        if settle(session, change, 10) and change["kind"] == "batch" and "load" not in change:
            session.batches.append(change)
        if change["kind"] in ("erase", "expire"):
            session.get(dict(kind="cut", p=change["p"]), f"/v1/partitions/{change['p']}/shards")  # to tell its versions from the next removal's
