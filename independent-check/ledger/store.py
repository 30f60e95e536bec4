"""Backups by the cluster. The store is copied as a power cut left it, and that copy is restored in the end."""
import random
import shutil
import time

import judge
from exchanges import COUNTER, PLANS, STOP, call, command, expect, insist, note, now, require, unsure
from hard_rounds import contents, until
from ledgers import Event
from nodes import ARGS, NODES, SETUP
from planners import export, keep_plan
from procedures import catalog, recover, some_partition
from rounds import cure, lose, status
from writers import together


def node_options() -> list[object]:
    (folder := SETUP.work / "store").mkdir()
    return ["--backup-store", folder, "--backups-kept", 3]


def job(kind: str, seconds: float = 100, **fields: object) -> Event:
    """Status 200 is done, 409 failed, and any other unknown."""
    path, start = f"/v1/admin/backup-jobs/j{next(COUNTER)}", now()
    while True:
        reply = call("job", "PUT", path, {"kind": kind, **fields}, timeout=10)[0]
        if reply["status"] != 202 and not unsure(reply) or now() > start + seconds:
            return note("store job", start=start, job=kind, status=reply["status"], body=reply["body"])
        time.sleep(0.2)


def storer(rng: random.Random) -> None:
    if not STOP.wait(rng.uniform(5, 20)):
        job("backup", full=rng.random() < 0.3) if rng.random() < 0.7 else job("removals", partitions=[])


def await_new_file() -> bool:
    before = set(SETUP.work.glob("store/*/*"))
    return bool(until(lambda: set(SETUP.work.glob("store/*/*")) - before, 30, 0.005))


def round_backup(rng: random.Random) -> None:
    """A leader dies as a backup's first file appears, and a backup must still be made without it."""
    def strike() -> None:
        note("aim", reached=await_new_file(), what="a death during a backup", needed=True)
        lose(rng, victim, ways=["kill"])
    victim = rng.choice([catalog()[0], some_partition(rng)[1][0]])
    done = together(strike, lambda: job("backup", full=True))[1]
    expect(done["status"] == 200, 327, f"after {victim.id} died, a backup ended with {done['status']}: {done['body']}")


def round_total_loss(rng: random.Random) -> None:
    """Every node dies in the middle of a backup."""
    def strike() -> None:
        await_new_file()
        lose(rng, *NODES, ways=["kill"])
    together(strike, lambda: job("backup", seconds=0, full=True))
    shutil.rmtree(kept := SETUP.work / "kept", ignore_errors=True)
    shutil.copytree(SETUP.work / "store", kept)
    note("store kept")


def put_back() -> None:
    shutil.rmtree(SETUP.work / "store")
    shutil.copytree(SETUP.work / "kept", SETUP.work / "store")


def restore(rng: random.Random) -> tuple[Event, Event]:
    """The new cluster may only read the store at first. Its restore is interrupted by the death of every node. Returns the command and the backup."""
    def strike() -> None:
        note("aim", reached=bool(until(lambda: status().get("missing"), 30, 0.01)), what="a power cut during a restore")
        lose(rng, *NODES, ways=["kill"]), cure()
    listing = insist(None, "GET", "/v1/admin/backups", seconds=30)[1]
    refused = job("backup")["status"] == 409 and contents(SETUP.work / "store") == contents(SETUP.work / "kept")
    expect(refused and not listing["owned"], 330, "a new cluster owns or changed the store of the lost one")
    require(listing["backups"], "a backup in the store")
    chosen = rng.choice(listing["backups"])
    words = ["backups", "restore", "--take-over", "--id", chosen["id"]]
    done = together(strike, lambda: command(*words))[1]
    if done["code"] != 0:
        until(lambda: all(group["state"] == "healthy" for group in status()["partitions"] or [{"state": None}]), 60)
        done = command(*words)
    cut = []
    if done["code"] == 0:
        recover("a power cut during a restore")
        exports = [export(p, how=insist, kind="probe export") for p in range(ARGS.partitions)]
        cut = [{"partition": each["p"], "version": each["version"], "drops": each["print"][0], "print": each["print"]} for each in exports]
        for number in list(PLANS):
            insist("restored plan", "GET", f"/v1/plans/{number}", keep=keep_plan, seconds=10, id=number)
        expect(job("backup")["status"] == 200, 328, "the restored cluster cannot back itself up")
    return done, {"cut": cut, "start": judge.when(chosen["takenAt"])}
