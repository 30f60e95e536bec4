"""Records what clients of a real cluster send and get back under faults, and has judge.py check it. Start it through `../run`.

The seed fixes the drops, the questions and the order of the faults, but not the timing.
Exits with 0 if every promise held, 1 on a breach, and 2 if the check itself failed.
"""
import argparse
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import attacks
import clients
import guards
import hard_rounds
import hardware
import judge
import manners
import nights
import rounds
import split_judge
import splits
from attacks import forge_receipt, intrude_on_restore, slipper
from exchanges import COMMANDS, EVENTS, LOADS, OPS, OVER, PLANS, STOP, command, expect, insist, note, now, require
from hard_rounds import until
from judge import QUIET_AREA
from nodes import ARGS, HERE, Links, NODES, Node, SETUP, build_shim, found
from planners import archive, archivist, asker, clock, curve, export, exporter, keep_plan, probe, reader, watcher
from rounds import copy_disk, cure, healthy, lose, nft, revive, serves, status
from writers import (MAX_TICKERS, backer, batch, commander, eraser, in_lanes, loader, marks_on_disk, patcher, purge, purger, roamer, send, spec,
    strip, take_backup, ticker)

ROUNDS = {name[6:]: function for module in (rounds, hard_rounds, hardware, attacks, manners, nights, clients, guards, splits) for name, function in vars(module).items() if name.startswith("round_")}
USUAL_ROUNDS = [name[6:] for name in vars(rounds) if name.startswith("round_")]


def faults(rng, names, end):
    """Plays the rounds in a random order, again and again until `end`, and at least one of each kind; or with `--once`, each in turn.
    Returns whether the cluster recovered from each."""
    shuffled = itertools.chain.from_iterable(rng.sample(names, len(names)) for _ in itertools.count())
    unplayed = set(names)
    for name in names if ARGS.once else shuffled:
        if now() > end and not ARGS.once:
            if not unplayed:
                break
            if name not in unplayed:
                continue
        unplayed.discard(name)
        start = note("round", name=name)["start"]
        ROUNDS[name](rng), cure()
        cured, late = now(), None
        if not (recovered := healthy(60) and serves(NODES, max(12, cured + 60 - now()))):
            [node.dump_threads() for node in NODES]
            late, recovered = status(), healthy(90)
        note("recovery", start=cured, name=name, recovered=recovered, status=late)
        print(f"{name}: {cured - start:.0f} s of faults, and {now() - cured:.0f} s to recover" + "; it did not" * (not recovered), flush=True)
        if not recovered:
            return False
        if rng.random() < 0.5:
            copy_disk(rng.choice(NODES))
        start = now()
        time.sleep(rng.uniform(1, 5)), note("calm", start=start)
    return True


def resend_acknowledged():
    """Of a cluster that has not recovered, we can still ask whether it has lost a batch."""
    keys = {event["key"] for event in list(EVENTS) if event["kind"] == "write" and event["status"] == 200}
    end = now() + 30
    in_lanes(lambda key: now() < end and send(OPS[key], seconds=3), sorted(keys), 6)


def settle():
    """At rest: every operation that was begun is sent again, and everything is read back, both before and after a purge."""
    begun = {key for event in list(EVENTS) for key in ([event["key"]] if event["kind"] == "write" else event.get("keys", []))}
    in_lanes(lambda op: send(op, seconds=20), [op for key, op in OPS.items() if key in begun], 6)
    time.sleep(6), archive(insist)
    note("at rest"), expect(healthy(30), 71, "not healthy 30 s after the traffic had ended")
    if not any(event["kind"] == "backup" and event["cut"] for event in list(EVENTS)):
        expect(take_backup()["code"] == 0, 23, "a backup failed at rest")
    insist("final status", "GET", "/v1/status"), insist("final requests", "GET", "/v1/requests")
    if ARGS.purge:
        expect(purge(90)["code"] == 0, 20, "at rest, a purge did not end")
        in_lanes(lambda op: send(op, seconds=20), [op for key, op in OPS.items() if key in begun], 6)
        require(note("control", found=marks_on_disk([SETUP.control["key"]]))["found"], "a search of the disks that finds a drop which stays")
        guards.ask({"score": judge.rows_of(SETUP.control["rows"]).tolist()})
        require(any("plans" in file for file in marks_on_disk([SETUP.control["key"]], everywhere=True)), "a search of the disks that finds a place in a plan")
    in_lanes(lambda p: (export(p, how=insist), insist("final loads", "GET", f"/v1/loads?partition={p}", p=p)), range(ARGS.partitions))
    insist("final list", "GET", "/v1/plans?limit=1000", keep=lambda body: [plan["id"] for plan in body["plans"]])
    for number in range(1, max(PLANS, default=0) + 1):
        insist("fetch", "GET", f"/v1/plans/{number}", keep=keep_plan, seconds=10, final=True)


def note_publications():
    """Whose plan each id of the first cluster was, and which ones a purge took, by the nodes' logs. Nothing else tells that of a plan that no client saw."""
    if not any(event["kind"] == "refounded" for event in list(EVENTS)):
        for node in NODES:
            text = Path(node.log).read_text(errors="replace")
            for number, tag in re.findall(r"Published plan (\d+) for .*?epsilon=([\d.]+)", text):
                note("published", id=int(number), tag=float(tag))
            for time_of_day, listed in re.findall(r"(?m)^(\S+Z) .*withdrew plans \[(.+)]", text):
                note("withdrawn", ids=list(map(int, listed.split(","))), by=judge.when(time_of_day))
        if PLANS and not any(event["kind"] == "published" for event in list(EVENTS)):
            note("recorder failed", trace="no node's log names a published plan: has the wording changed?")


def refound():
    for node in NODES:
        node.kill(), shutil.rmtree(node.dir)
    note_publications(), note("refounded"), revive(*NODES)
    subprocess.run([SETUP.launcher, "init", "--url", NODES[0].url], capture_output=True)
    expect(healthy(ARGS.start_seconds), 82, "the same commands and `depot init` founded no healthy cluster on emptied disks")


def restore_with_mishaps(rng, folder):
    """First with one bit of a count flipped in backup.json. Then the command and a node are killed once drops arrive."""
    index = folder / "backup.json"
    text = index.read_text()
    at = rng.choice(list(re.finditer(r'"drops"\s*:\s*\d+?[13579]\d*', text)) or [re.search(r'"drops"\s*:\s*\d+', text)])
    at = max((place for place in range(*at.span()) if text[place] in "13579"), default=at.end() - 1)
    index.write_text(text[:at] + chr(ord(text[at]) ^ 1) + text[at + 1:])
    done, held = command("restore", folder, bad_input=True), status().get("drops")
    index.write_text(text)
    if not expect(done["code"] in (1, 2) and not held, 24, f"a backup with a flipped bit gave exit code {done['code']}, and {held} drops"):
        refound()
    with subprocess.Popen([SETUP.launcher, "restore", folder, "--url", NODES[0].url], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as first:
        until(lambda: first.poll() is not None or status().get("drops"), 60, 0.01)
        first.kill()
    intrude_on_restore(), guards.try_unfinished_restore()
    lose(rng, rng.choice(NODES), ways=["kill"]), cure()
    expect(until(guards.is_whole_but_for_a_restore, 60, 0.5), 71, "not whole 60 s after a node was killed during a restore")
    return command("restore", folder, "--resume")


def restore(rng):
    """Empties every disk, restores a backup that was taken under traffic, and sends everything again in its first order."""
    backups = [event for event in EVENTS if event["kind"] == "backup" and event["cut"]]
    if not require(backups, "a finished backup to restore"):
        return
    first = judge.Judge(EVENTS)

    def raced(backup):
        """How many of its loads changed while it was taken."""
        return sum(entry["savedRows"] != first.saved_rows(LOADS["/v1/partitions/{partition}/loads/{id}".format(**entry)], backup["cut"][entry["partition"]]["version"])
                   for entry in backup["loads"]) + rng.random()
    backup = max(backups, key=raced)
    refound()
    folder = SETUP.work / backup["folder"]
    guards.try_old_identity()
    asking = spawn(guards.restore_watcher, until=(ended := threading.Event()))
    done = restore_with_mishaps(rng, folder) if ARGS.hostile else command("restore", folder)
    ended.set(), asking.join(20), guards.ask_restored()
    if note("restored", cut=backup["cut"], taken=backup["start"], code=done["code"])["code"] == 0:
        def again(ledger):
            export(ledger.p, how=insist, kind="restored export"), insist("restored loads", "GET", f"/v1/loads?partition={ledger.p}", p=ledger.p)
            for op in ledger.order:
                if op.get("load") and op["does"] == "save":
                    insist(None, "PUT", op["load"], LOADS[op["load"]]["manifest"], seconds=20)
                send(op, kind="resend", seconds=20)
            export(ledger.p, how=insist, kind="resent export")
        in_lanes(again, first.ledgers, ARGS.partitions if ARGS.lanes == 1 else 1)
        if ARGS.hostile:
            forge_receipt()
        if ARGS.loss:
            guards.lose_a_planned_batch(rng)


def spawn(task, *arguments, until=STOP):
    def loop(rng=random.Random(f"{ARGS.seed} {task.__name__} {len(threading.enumerate())}")):
        while not until.is_set():
            try:
                task(rng, *arguments)
            except Exception:
                note("recorder failed", trace=traceback.format_exc()), time.sleep(1)
    (thread := threading.Thread(target=loop, daemon=True)).start()
    return thread


def record():
    rng, began = random.Random(ARGS.seed), now()
    names = ARGS.rounds.split(",")
    build_shim()
    SETUP.node_options = manners.node_options() if "manners" in names else nights.node_options() if "nights" in names else []
    SETUP.node_options += ["--split-at", ARGS.split_at] * bool(ARGS.split_at)
    if ARGS.tokens:
        guards.use_tokens()
    if "foreign" in names:
        found(SETUP.launcher, SETUP.work / "c"), hardware.put_disks_by()
    if ARGS.old:
        SETUP.programs = {entry["id"]: entry["command"][:entry["command"].index("node")] for entry in found(ARGS.depot, SETUP.work / "new")}
    NODES.extend(Node(entry, index) for index, entry in enumerate(found(SETUP.launcher, SETUP.work / "c")))
    if "seeds" in names:
        for node in NODES:  # Three seeds, which could found a cluster that takes batches by themselves.
            node.set_option("--seeds", ",".join(f"127.0.0.1:{seed.port}" for seed in NODES[:3]))
            node.set_option("--nodes", 3)
    if "noise" in names:
        SETUP.links, SETUP.api_links = Links("raft_port"), Links("port")
    elif {"stall", "vote"} & set(names):
        SETUP.links = Links("raft_port")
    if {"stall", "vote"} & set(names):
        os.environ["DEPOT_LIBRARY_LOG"] = "info"
    note("run", **vars(ARGS)), revive(*NODES)
    assert healthy(ARGS.start_seconds), "the cluster did not start"
    SETUP.identity = status()["identity"]
    in_lanes(lambda op: send(op, timeout=30), [batch(p, spec(rng, ARGS.drops // ARGS.partitions, strip(p))) for p in range(ARGS.partitions)])
    SETUP.control = batch(0, spec(rng, 5, QUIET_AREA, marked=True))
    send(SETUP.control), copy_disk(rng.choice(NODES))
    for node in NODES:
        spawn(probe, node, until=OVER)
    spawn(clock, until=OVER)
    if ARGS.split_at:
        callers = [spawn(*caller) for caller in splits.callers()]
        recovered = faults(rng, names, now() + ARGS.seconds)
        STOP.set(), [caller.join(200) for caller in callers]
        return splits.settle(refound) if recovered else resend_acknowledged()
    callers = [spawn(ticker, p) for p in range(ARGS.partitions)] if ARGS.partitions <= MAX_TICKERS else [spawn(roamer) for _ in range(ARGS.roamers)]
    callers += [spawn(reader, node) for node in NODES]
    callers += map(spawn, [asker] * ARGS.askers + [patcher, eraser, loader, commander, backer, exporter, archivist, watcher] + [purger] * ARGS.purge)
    callers += [spawn(asker, curve) for _ in range(ARGS.curves)] + [spawn(slipper) for _ in range(ARGS.hostile)]
    callers += map(spawn, [guards.stranger] + [guards.forgetter] * ARGS.purge + [guards.peeker] * ARGS.tokens)
    time.sleep(8)
    recovered = (not ARGS.old or faults(rng, ["upgrade"], 0)) and faults(rng, names, now() + ARGS.seconds)
    STOP.set()
    if recovered:
        [caller.join(200) for caller in callers], settle()
        if ARGS.restore_by and now() > began + ARGS.restore_by:
            return print(f"The restore is left out: it could not begin within {ARGS.restore_by} s.")
        restore(rng)
    else:
        resend_acknowledged()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default, meaning in [
        ("depot", str(HERE.parent.parent / "depot"), "the launcher to test"), ("old", "", "a launcher to upgrade from"),
        ("seed", 1, ""), ("seconds", 100, "of faults"), ("port", 12000, "the first"), ("nodes", 5, ""), ("zones", 1, ""), ("partitions", 4, ""),
        ("space", "geo", ""), ("drops", 240000, "at the start: 240,000 are dense enough for solid discs, and 48 leave about k places"),
        ("repair-after", 15, ""), ("retention", 0, "of named plans, in seconds"), ("askers", 3, "clients that ask for plans"),
        ("curves", 0, "clients that ask for eight k at once"), ("removals", 1.0, "scales their rate"), ("pace", 1.0, "scales the questions' seconds"),
        ("purge", 1, "0 for none"), ("hostile", 0, "1 to misspell dry runs, and to damage, interrupt and abuse the restore"),
        ("tokens", 0, "1 for a secret, and a reader with the read token"), ("loss", 0, "1 to end by losing a batch that a plan covered"),
        ("roamers", MAX_TICKERS, f"clients that save small batches, if there are over {MAX_TICKERS} partitions"),
        ("lanes", 1, "requests that the recorder sends at once, to try every partition"), ("start-seconds", 90, "for the cluster to start, before any traffic"),
        ("once", 0, "1 to play each round once, in order, however long that takes"), ("restore-by", 0, "seconds into the run after which the final restore is left out; 0 for never"),
        ("split-at", "", "a size such as 32kB, for the clients and the judge of splits.py"),
        ("rounds", ",".join(USUAL_ROUNDS), "of " + ", ".join(ROUNDS)), ("dir", "", "for the record and the logs"),
    ]:
        parser.add_argument("--" + name, type=type(default), default=default, help=f"{meaning} (default: {default!r})")
    parser.parse_args(namespace=ARGS)
    SETUP.cuts, SETUP.links, SETUP.api_links, SETUP.launcher = "HISTORY_NAMESPACE" in os.environ, None, None, ARGS.old or ARGS.depot
    SETUP.tiny = ARGS.drops < 1000  # erasures then leave about k places, or none
    if not SETUP.cuts and shutil.which("nft") and subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HISTORY_NAMESPACE": "1"})
    if SETUP.cuts:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        nft("add table inet depot", "add chain inet depot out { type filter hook output priority 0; }")
    else:
        print("The network is not cut: that needs root and nft.")
    os.environ.setdefault("JDK_JAVA_OPTIONS", "-XX:MaxRAM=2g")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    SETUP.work = Path(tempfile.mkdtemp(prefix="ledger-"))
    try:
        record()
    except Exception:
        traceback.print_exc(), sys.exit(2)
    finally:
        STOP.set(), OVER.set(), [node.kill() for node in NODES]
        note_publications()
        events = list(EVENTS)
        for process in COMMANDS:
            process.kill()
        if ARGS.dir:
            os.makedirs(ARGS.dir, exist_ok=True), [shutil.copy(node.log, ARGS.dir) for node in NODES]
            Path(ARGS.dir, "record.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
        shutil.rmtree(SETUP.work, ignore_errors=True)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    sys.exit((split_judge if ARGS.split_at else judge).report(events))


if __name__ == "__main__":
    main()
