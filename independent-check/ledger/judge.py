"""Checks a record of trial.py against ../promises.md, whose numbers name the breaches, and then checks itself on forged records."""
import bisect, copy, json, multiprocessing, os, re, sys, traceback
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from typing import Any

import numpy as np
from scipy.spatial import cKDTree

import prover
from catalog_silence import met_silence, was_silent
from forgetting import Forgetting
from purges import Purges
from verdict import conclude

AREA, QUIET_AREA = [40, -100, 42, -97], [42.6, -99, 42.9, -98.5]  # lat, lon, lat, lon; no erasure reaches the second
EARTH, NEVER = 6371008.8, float("inf")
SLACK = 1.0  # seconds allowed beyond a deadline, on a node that answered its probes all the while


def axes_of(space):
    return 2 if space == "geo" else int(space[-1])


def header_of(space):
    return "lat,lon" if space == "geo" else ",".join("xyzw"[:axes_of(space)])


def rows_of(spec):
    """Rows are on a lattice, so that batches share places and polygons pass through drops. Marked ones are unique."""
    more, (a, b, c, d) = spec["axes"] - 2, spec["box"]
    rows = np.random.default_rng(spec["seed"]).uniform([a, b] + [0] * more, [c, d] + [0.3] * more, (spec["count"], spec["axes"]))
    return (rows if spec["marked"] else np.round(rows, 4))[slice(*spec.get("slice", [None]))]


def table(text):
    header, *lines = text.splitlines()
    return np.loadtxt(lines, delimiter=",", ndmin=2) if lines else np.empty((0, header.count(",") + 1))


def hashes(rows):
    mixed = np.zeros(len(rows), np.uint64)
    for column in (np.asarray(rows, float) + 0.0).T:
        mixed = (mixed ^ column.copy().view(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
        mixed ^= mixed >> np.uint64(29)
    return mixed


def unconfirmed_count(event: dict[str, Any]) -> int:
    """What an erasure would have taken, if it was rightly refused for lack of that count. Otherwise 0."""
    told = event["status"] == 409 and re.search(r"would take ([\d,]+) drops", str(event["body"]))
    count, given = int(told[1].replace(",", "")) if told else 0, re.search(r"expect=(\d+)", event["path"])
    return count if (abs(count - int(given[1])) > count // 100 if given else count > 1000) else 0


def fingerprint(rows):
    """Of a multiset of drops."""
    return [len(rows), int(hashes(rows).sum())]


def inside(rows, box):
    return (rows[:, 0] >= box[0]) & (rows[:, 1] >= box[1]) & (rows[:, 0] <= box[2]) & (rows[:, 1] <= box[3])


def embed(rows, space):
    return prover.embed(np.asarray(rows, float).reshape(-1, axes_of(space)), space == "geo")


def nearest(rows, to, space, k=1):
    chords, which = cKDTree(embed(to, space)).query(embed(rows, space), k)
    return (2 * EARTH * np.arcsin(np.minimum(chords / 2, 1)) if space == "geo" else chords), which


def when(text):
    return datetime.fromisoformat(text).timestamp()


class Ledger:
    """One partition, recomputed: each drop with the version that saved it and the one that removed it."""

    def __init__(self, p, order, axes, skipped=()):
        self.p, self.order, self.removed, self.unsure = p, order, {}, []
        saves = [(version, op, rows_of(op["rows"])) for version, op in enumerate(order, 1) if op["does"] == "save"]
        self.rows = np.vstack([np.empty((0, axes)), *(rows for _, _, rows in saves)])
        self.born = np.repeat([version for version, _, _ in saves], [len(rows) for _, _, rows in saves])
        self.died, self.version = np.full(len(self.rows), NEVER), {op["key"]: version for version, op in enumerate(order, 1)}
        for version, op in enumerate(order, 1):
            if op["does"] != "save" and op["key"] not in skipped:
                hit = inside(self.rows, op["box"]) if op["does"] == "erase" else self.born == self.version.get(op["of"])
                hit &= (self.born < version) & (self.died == NEVER)
                self.died[hit], self.removed[op["key"]] = version, int(hit.sum())

    def at(self, version):
        return self.rows[(self.born <= version) & (self.died > version)]

    def sure(self, version):
        return version <= len(self.order) and not any(low <= version < high for low, high in self.unsure)


class Judge:
    def __init__(self, events):
        self.of, self.breaches, self.counts = defaultdict(list), [], Counter()
        self.end = min((event["start"] for event in events if event["kind"] == "refounded"), default=NEVER)
        for event in sorted(events, key=lambda event: event["start"]):
            self.of[event["kind"]].append(event)
        self.events, self.run, self.whole = events, self.of["run"][0], bool(self.of["at rest"])
        self.geo, self.zero = self.run["space"] == "geo", self.run["start"]
        self.ops, self.plans = {op["key"]: op for op in self.of["op"]}, {event["plan"]["id"]: event["plan"] for event in self.of["plan"]}
        self.asked = {event["tag"]: event["question"] for event in self.of["question"]}
        self.files = {event["id"]: event["files"] for event in self.of["certificate"]}
        self.places = {}  # for shows_removed
        self.sent, self.acked, self.answer = defaultdict(lambda: NEVER), defaultdict(lambda: NEVER), {}
        self.read_writes()
        self.ledgers = [self.ledger(p) for p in range(self.run["partitions"])]
        self.released = min((event["start"] for event in self.of["upgraded"]), default=NEVER) if self.run["old"] else -NEVER  # from when every node is the new version
        self.purges = Purges(self)
        self.forgetting = Forgetting(self, rows_of)
        self.check_refused_writes()

    def expect(self, holds, promise, text, event=None):
        self.counts[promise] += 1
        if not holds:
            about = event and {key: event[key] for key in ("node", "method", "path", "status", "body", "arguments", "output") if key in event}
            self.breaches.append((promise, text + (f" [at {event['start'] - self.zero:.2f} to {event['end'] - self.zero:.2f} s: {str(about)[:600]}]" if event else "")))
        return holds

    def true_time(self, text):
        """Of a time that a node states. A wrong clock is hours off, so its times cannot be mistaken for a right one's."""
        stated = when(text)
        for fault in (fault for fault in self.of["fault"] if fault["way"] == "clock"):
            if fault["start"] - SLACK <= stated - fault["offset"] <= fault["end"] + 5 + SLACK:
                return stated - fault["offset"]
        return stated

    def responsive(self, event):
        return not any(stall["node"] == event["node"] and stall["start"] < event["end"] and event["start"] < stall["end"] for stall in self.of["stall"])

    # ------------------------------------------------------------ data

    def read_writes(self):
        for event in self.of["write"] + self.of["sending"]:
            for key in event.get("keys") or [event["key"]]:
                self.sent[key] = min(self.sent[key], event["start"])
        for event in self.of["command"]:
            for key in event.get("keys", []) * (event["code"] == 0):
                self.acked[key] = min(self.acked[key], event["end"])
        self.retracting, self.retracted = defaultdict(lambda: NEVER), defaultdict(lambda: NEVER)
        for event in sorted(self.of["write"], key=lambda event: event["end"]):
            key, op = event["key"], self.ops[event["key"]]
            if event["status"] == 200:
                self.expect(self.answer.setdefault(key, event["body"]) == event["body"], 3 if op["does"] == "save" else 13, f"first answered {self.answer[key]}", event)
                if op["does"] == "save" and self.acked[key] < event["start"]:
                    self.expect(event["headers"].get("Idempotent-Replayed") == "true", 4, "an acknowledged batch was saved as new", event)
                self.acked[key] = min(self.acked[key], event["end"])
        for event in (event for event in self.of["write"] if event["status"] == 410 and self.ops[event["key"]]["does"] == "save"):
            receipt = {field: event["body"].get(field) for field in ("partition", "version", "drops")}
            self.expect(receipt.items() <= self.answer.setdefault(event["key"], receipt).items(), 3, f"first answered {self.answer[event['key']]}", event)
            self.acked[event["key"]] = min(self.acked[event["key"]], event["end"])
        refused = {event["key"] for event in self.of["write"] if event["status"] == 409} - set(self.answer)
        for key, op in self.ops.items():
            if op["does"] == "retract" and op["load"] and key not in refused:
                self.retracting[op["load"]] = min(self.retracting[op["load"]], self.sent[key])
                self.retracted[op["load"]] = min(self.retracted[op["load"]], self.acked[key])
        for event in self.of["closed write"]:
            earlier = [other for other in self.of["open"] + self.of["close"] if other["key"] == self.ops[event["key"]]["load"] and other["start"] < event["start"]]
            if all(other["status"] in (200, 412) for other in earlier):  # An opening that got no answer may yet take effect.
                self.expect(event["status"] in (0, 408, 409, 429, 503), 11, "a closed load did not refuse a batch", event)
        for span in self.of["slow syncs"]:
            for key in (key for key, sent in self.sent.items() if span["start"] < sent < span["end"] - span["delay"] and self.answer.get(key, {}).get("version")):
                self.expect(self.acked[key] - self.sent[key] >= span["delay"], 1 if self.ops[key]["does"] == "save" else 12,
                            f"{key} was acknowledged in {self.acked[key] - self.sent[key]:.3f} s, when all nodes but one took {span['delay']} s to sync")
                self.counts["writes that had to wait for a second sync"] += 1
        for event in self.of["contest"]:
            self.expect(event["status"] != 200 or self.acked[event["path"]] > event["start"], 3, "other content under a used id was accepted", event)

    def check_refused_writes(self) -> None:
        closed = {event["key"] for event in self.of["close"]}
        opened = {event["key"]: event["end"] for event in self.of["open"][::-1] if event["status"] == 200}
        for event in self.of["write"]:
            op = self.ops[event["key"]]
            load = op["does"] == "save" and op.get("load")
            if event["status"] == 200 and load:
                self.expect(event["start"] < self.retracted[load], 15, "a retracted load took a batch", event)
            elif 400 <= event["status"] < 500 and event["status"] not in (408, 429):
                excused = load and (self.retracting[load] < event["end"] or load in closed) or op.get("load") and opened.get(op["load"], NEVER) > event["start"]
                excused = excused or op["does"] == "erase" and unconfirmed_count(event)
                if not (excused and event["status"] == 409):
                    self.counts[f"{event['status']}s that a purge excuses"] += self.expect(self.forgetting.excuses(event), 3, "a good write was refused", event)

    def ledger(self, p):
        """Orders a partition's operations by the versions that they were answered with."""
        ops, slots = [op for op in self.ops.values() if op["p"] == p], {}
        for op in ops:
            if version := self.answer.get(op["key"], {}).get("version"):
                self.expect(slots.setdefault(version, op) is op, 6, f"{op['key']} and {slots[version]['key']} both made version {version}")
                self.expect(slots[version] is op, 1, f"version {version} of partition {p} was acknowledged twice, so one of its batches was lost")
        # A batch whose reply was lost, and whose load was then retracted, never tells its version: it fills a gap.
        gaps, unsure = [version for version in range(1, max(slots, default=0)) if version not in slots], []
        silent = sorted((self.answer[op["key"]]["version"], op["of"]) for op in ops
                        if op["does"] == "retract" and self.answer.get(op["key"], {}).get("version") and op["of"] not in self.answer)
        if self.whole:
            self.expect(len(gaps) == len(silent), 6, f"partition {p}: nothing made the versions {gaps}, and {silent} have none")
        for gap, (removal, key) in zip(gaps, silent * (len(gaps) == len(silent))):
            slots[gap] = self.ops[key]
            unsure += [(gap, other) for other in gaps if gap < other < removal]
        order = [slots[version] for version in range(1, min(set(range(1, len(slots) + 2)) - set(slots)))]
        ledger = Ledger(p, order, axes_of(self.run["space"]))
        ledger.unsure, newest = unsure, -NEVER
        for op in order:
            if op["key"] in self.answer:
                newest = max(newest, self.sent[op["key"]])
                self.expect(newest <= self.acked[op["key"]], 6, f"{op['key']} has a later version than one that was sent after its acknowledgment")
                told, true = (self.answer[op["key"]]["drops"], len(rows_of(op["rows"]))) if op["does"] == "save" else (self.answer[op["key"]]["removed"], ledger.removed[op["key"]])
                self.expect(told == true, {"save": 2, "retract": 14, "erase": 17}[op["does"]], f"{op['key']} answered {told} drops, not {true}")
        for op in ops:
            if op["does"] == "retract" and self.answer.get(op["key"], {}).get("version") == 0:
                self.expect(op["of"] not in self.answer, 14, f"{op['key']} passed over a saved batch")
        acks = sorted((self.acked[op["key"]], version) for version, op in slots.items())
        ledger.times, ledger.highs = [time for time, _ in acks], np.maximum.accumulate([0] + [version for _, version in acks])
        return ledger

    def due(self, p, time):
        """The highest version that had been acknowledged by then."""
        return self.ledgers[p].highs[bisect.bisect_left(self.ledgers[p].times, time)]

    def saved_rows(self, load, version):
        ledger = self.ledgers[load["p"]]
        return sum(len(rows_of(op["rows"])) * (1 if op["does"] == "save" else -1) for op in ledger.order[:version] if op.get("load") == load["key"])

    def check_reads(self):
        cuts = [{**event, "promise": 22} for event in self.of["export"]]
        for event in self.of["backup"]:
            unchecked = event["code"] == 1 and event.get("unchecked") and any(fault["start"] < event["end"] for fault in self.of["fault"]) and not any(
                span["start"] < event["start"] and event["end"] < span["end"] for span in self.of["calm"])  # It is kept, and must be a cut all the same.
            unchecked = unchecked and was_silent(self.of["latest"] + [read for read in self.of["read"] if read.get("waits")], event)
            self.expect((event["code"] == 0 or bool(unchecked)) == bool(event["cut"]) or event["code"] is None, 23, "backup.json and the exit code disagree", event)
            self.expect(event["cut"] is None or [entry["partition"] for entry in event["cut"]] == list(range(len(self.ledgers))), 23, "a backup lacks a partition", event)
            cuts += [{**event, **entry, "p": entry["partition"], "asked": None, "promise": 23} for entry in event["cut"] or []]
        for cut in cuts:
            p, version = cut["p"], cut["version"]
            self.expect(version >= self.due(p, cut["start"]) if cut["asked"] is None else version == cut["asked"], cut["promise"], f"partition {p} was read at the stale version {version}", cut)
            if self.ledgers[p].sure(version):
                true = fingerprint(self.ledgers[p].at(version))
                self.expect(cut["print"] == true, cut["promise"], f"partition {p} at version {version} gave the drops {cut['print']}, not {true}", cut)
        for event in (event for event in self.of["page"] if event["status"] in (404, 410) and event["start"] < self.end):
            p, version = int(event["path"].split("/")[3]), re.search(r"version=(\d+)", event["path"])
            purged = any(other["name"] == "purge" and other["start"] < event["end"] for other in self.of["command"])
            removed = version and any(op["does"] != "save" and self.sent[op["key"]] < event["end"] for op in self.ledgers[p].order[int(version[1]):])
            self.expect(event["status"] == 410 and purged and removed, 22, "a recent version cannot be read", event)
        for event in (event for event in self.of["version"] if event["status"] == 200):
            self.expect(event["body"]["currentVersion"] >= self.due(event["body"]["partition"], event["start"]), 22, "a stale current version", event)
        for event in (event for event in self.of["dry run"] if event["status"] == 200):
            op, version = self.ops[event["key"]], event["body"]["version"]
            ledger = self.ledgers[op["p"]]
            if ledger.sure(version):
                hit = inside(ledger.rows, op["box"]) if op["does"] == "erase" else ledger.born == ledger.version.get(op["of"])
                true = (hit & (ledger.born <= version) & (ledger.died > version)).sum()
                self.expect(event["body"]["removed"] == true and version >= self.due(op["p"], event["start"]), 18, f"{true} drops would go", event)
        loads = {(load["p"], load["name"]): load for load in self.of["load"]}
        for event in (event for event in self.of["loads"] + self.of["final loads"] if event["status"] == 200):
            final = event["kind"] == "final loads"
            for entry in event["body"]["loads"] if final else event["body"]:
                key = (load := loads[entry["partition"], entry["id"]])["key"]
                self.expect(self.retracting[key] < event["end"] if entry["state"] == "retracted" else self.retracted[key] > event["start"], 10, f"the state of {entry}", event)
                if final:
                    self.expect(entry["savedRows"] == self.saved_rows(load, None), 10, f"{entry} has {self.saved_rows(load, None)} rows saved")
        for event in (event for event in self.of["final status"] if event["status"] == 200):
            told = [(group.get("version"), group.get("drops")) for group in event["body"]["partitions"]]
            true = [(len(ledger.order), len(ledger.at(len(ledger.order)))) for ledger in self.ledgers]
            self.expect(told == true, 78, f"at rest the status has the versions and drops {told}, not {true}")
            listed = {(entry["partition"], entry["id"]) for entry in event["body"]["openLoads"]}
            for name, load in loads.items():
                saved, rows = self.saved_rows(load, None), load["manifest"]["rows"]
                if saved or self.retracted[load["key"]] < NEVER:
                    self.expect((name in listed) == (0 < saved < rows), 79, f"load {name} has {saved} of {rows} rows; listed as open: {name in listed}")

    def check_restore(self):
        for restored in self.of["restored"]:
            self.expect(restored["code"] == 0, 24, "the restore failed", [event for event in self.of["command"] if event["name"] == "restore"][-1])
            for event in self.of["restored export"]:
                self.expect(event["print"] == restored["cut"][event["p"]]["print"], 24, f"partition {event['p']} differs from its backup")
            for event in (event for event in self.of["restored loads"] if event["status"] == 200):
                told, version = {entry["id"]: entry for entry in event["body"]["loads"]}, restored["cut"][event["p"]]["version"]
                for load in (load for load in self.of["load"] if load["p"] == event["p"] and self.ledgers[load["p"]].sure(version)):
                    entry, saved = told.get(load["name"], {"savedRows": 0, "state": "open"}), self.saved_rows(load, version)
                    finished = saved == load["manifest"]["rows"] or any(close["key"] == load["key"] for close in self.of["close"])
                    self.expect(entry["savedRows"] == saved and (entry["state"] != "complete" or finished), 25, f"the backup has {saved} rows of the restored load {entry}")
                    self.expect(entry["state"] == "retracted" or self.retracted[load["key"]] > restored.get("taken", 0), 25, f"a retracted load was restored as {entry}")
            for event in self.of["resent export"]:
                ledger, cut, refused = self.ledgers[event["p"]], restored["cut"][event["p"]]["version"], set()
                backup = next(backup for backup in self.of["backup"] if backup["start"] == restored["taken"])
                incomplete = (backup["code"] != 0 or backup["start"] < self.released) and any(op["does"] == "erase" for op in ledger.order[:cut])
                for again in (again for again in self.of["resend"] if self.ops[again["key"]]["p"] == ledger.p and 400 <= again["status"] < 429):
                    op = self.ops[again["key"]]
                    if again["status"] == 410:
                        self.expect(op["does"] == "save" and ledger.version[op["key"]] <= cut and self.forgetting.may_be_gone(op["key"], backup["end"]), 25, "no purge can have forgotten this", again)
                    elif op["does"] == "retract" and ledger.version[op["key"]] > cut and (incomplete or self.forgetting.may_refuse(op, backup["end"], whole_load=True)):
                        refused.add(op["key"])
                    elif ledger.version[op["key"]] > cut and not unconfirmed_count(again):
                        self.expect(op.get("load") and self.retracted[op["load"]] < NEVER, 25, "refused after the restore", again)
                true = fingerprint(Ledger(ledger.p, ledger.order, ledger.rows.shape[1], refused).at(len(ledger.order)))
                self.expect(event["print"] == true, 25, f"partition {ledger.p}, restored from version {cut} and sent everything again, has {event['print']}, not {true}")

    # ------------------------------------------------------------ one plan

    def nearest(self, rows, to, k=1):
        return nearest(rows, to, self.run["space"], k)

    def in_scope(self, rows, question):
        for field in ("within", "exclude"):
            if field in question:
                corners = np.array(question[field]["coordinates"][0])[:, ::-1 if self.geo else 1]
                rows = rows[inside(rows, [*corners.min(0), *corners.max(0)]) == (field == "within")]
        return rows

    def check_plan(self, number):
        """Returns its own breaches and counts, since it runs in another process."""
        self.breaches, self.counts, plan = [], Counter(), self.plans[number]
        q = self.asked.get(plan["question"]["epsilon"], {"k": plan["k"], "epsilon": 0.1})
        issued, parts = self.true_time(plan["issuedAt"]), [*plan.get("smallerPlans", []), plan]

        def expect(holds, promise, text):
            return self.expect(holds, promise, f"plan {number}, issued at {issued - self.zero:.2f} s: {text}")
        expect(0 <= when(plan["publishedAt"]) - when(plan["issuedAt"]) <= 5, 29, f"published at {plan['publishedAt']}")
        covered = [entry["partition"] for entry in plan["partitions"]]
        expect(sorted(covered + plan["missing"]) == q.get("only", list(range(len(self.ledgers)))) and plan["complete"] == (not plan["missing"])
               and (plan["complete"] or q.get("allowPartial")), 55, f"covers {covered}, and misses {plan['missing']}")
        for entry in plan["partitions"]:
            expect(entry["version"] >= self.due(entry["partition"], issued), 28, f"{entry} lacks version {self.due(entry['partition'], issued)}")
            expect(entry["version"] <= len(self.ledgers[entry["partition"]].order) or not self.whole, 30, f"{entry} is a version that nothing made")
        if not all(self.ledgers[entry["partition"]].sure(entry["version"]) for entry in plan["partitions"]):
            return self.breaches, Counter(["plans on a version that the record cannot order"])
        drops = {}
        for entry in plan["partitions"]:
            held = self.ledgers[p := entry["partition"]].at(entry["version"])
            drops[p] = self.in_scope(held, q)
            expect((entry["drops"], entry.get("leftOut", 0)) == (len(drops[p]), len(held) - len(drops[p])), 30, f"{entry}, but {len(drops[p])} of {len(held)} are in scope")
            listed = {load["id"]: load["savedRows"] for load in plan["openLoads"] if load["partition"] == p}
            for load in (load for load in self.of["load"] if load["p"] == p and not any(event["key"] == load["key"] for event in self.of["close"])):
                saved, rows = self.saved_rows(load, entry["version"]), load["manifest"]["rows"]
                allowed = [saved] if 0 < saved < rows else [None, saved] if saved and self.retracting[load["key"]] < issued + 5 else [None]
                expect(listed.get(load["name"]) in allowed, 44, f"load {load['name']} has {saved} of {rows} rows, and is listed with {listed.get(load['name'])}")
        expect(plan["kind"] != "plan" or [part["k"] for part in parts] == np.ravel(q["k"]).tolist(), 41, "answers another k")
        for smaller, greater in zip(parts, parts[1:]):
            expect(smaller["partitions"] == greater["partitions"] and smaller["radius"] >= greater["radius"] and smaller["lowerBound"] >= greater["lowerBound"], 41, "the curve rises")
        for part in parts:
            self.check_figures(part, q, drops, self.files.get(number), expect)
        return self.breaches, self.counts

    def check_figures(self, plan, q, by_partition, files, expect):
        drops, sites, fixed = np.vstack(list(by_partition.values())), [site["at"] for site in plan["sites"]], q.get("fixed", q.get("score", []))
        places, new, candidates = hashes(drops), sites[len(fixed):], q["sites"] if isinstance(q.get("sites"), list) else None
        if not expect(len(drops) and sites, 32, "no drops, or no sites"):
            return
        two, which = self.nearest(drops, sites, 2)
        far, radius = two[:, 0], two[:, 0].max()
        expect(plan["drops"] == len(drops), 32, f"{plan['drops']} drops, not {len(drops)}")
        expect(radius * (1 - 1e-9) <= plan["radius"] and (plan["radius"] <= radius * (1 + 1e-6) or q.get("oneRound")), 31, f"radius {plan['radius']}, truly {radius}")
        expect(sites[:len(fixed)] == fixed and len(new) <= plan["k"] and all(site in candidates for site in new if candidates), 38, "the sites are not those allowed")
        expect(q.get("sites") != "drops" or np.isin(hashes(new), places).all(), 36, "a site is not a covered drop")
        expect(plan["exact"] != q.get("oneRound", False) and plan["exact"] == ("farthestDrop" in plan), 37, "exact")
        if plan["exact"]:
            at = plan["farthestDrop"]
            expect(hashes([at["at"]])[0] in hashes(by_partition.get(at["partition"], drops[:0])) and self.nearest(at["at"], sites)[0][0] >= radius * (1 - 1e-6), 31, f"farthest drop {at}")
            clear, told = two[:, 1] > far * (1 + 1e-7), np.array([site["drops"] for site in plan["sites"]])
            sure = np.bincount(which[clear, 0], minlength=len(sites))
            expect(told.sum() == len(drops) and (told >= sure).all(), 32, f"the sites serve {told}, truly {sure}")
            for index, site in enumerate(plan["sites"] * bool(clear.all())):
                own = far[which[:, 0] == index]
                expect(not len(own) or np.allclose([site["radius"], site["nearestDrop"]], [own.max(), own.min()], 2e-6, 1e-6), 32, f"site {site}")
            expect((plan["demand"]["least"], plan["demand"]["greatest"]) == (told.min(), told.max()) and len({site["id"] for site in plan["sites"]}) == len(sites), 45, "demand or ids")
            mean = plan.get("distances", {}).get("mean")
            expect(not mean or abs(mean["value"] - far.mean()) <= mean["error"] + radius * 1e-6, 45, f"mean distance {mean}, truly {far.mean()}")
        start = q.get("from") or [site["at"] for site in self.plans.get(plan.get("movement", {}).get("fromPlan"), {}).get("sites", [])]
        expect(not (q.get("fresh") and "movement" in plan), 43, "a fresh plan started from another")
        if start and new:
            moved = int((self.nearest(new, start + fixed)[0] > plan["radius"] / 10 * (1 + 1e-6)).sum())
            expect(moved <= q.get("maxMoved", NEVER), 42, f"{moved} sites moved, and {q.get('maxMoved')} may")
            expect(moved == plan.get("movement", {}).get("moved"), 43, f"{moved} sites moved, but it says {plan.get('movement')}")
        if plan["kind"] == "plan":
            limit = (3 if candidates else 2) + q["epsilon"]
            ratio = plan["radius"] / plan["lowerBound"] if plan["lowerBound"] else NEVER if plan["radius"] else 1
            expect(1 <= ratio <= plan["factor"] * (1 + 1e-12) <= limit * (1 + 1e-9), 33, f"factor {plan['factor']}")
            expect(not plan["radius"] or candidates or len(set(places[:5000].tolist())) > plan["k"] or len(places) > 5000, 33, "a radius above 0 for at most k places")
        if plan["kind"] == "fewest":
            expect(radius <= q["radius"] * (1 + 1e-6) and plan["leastSites"] <= plan["k"], 40, f"{plan['k']} sites reach {radius}")
        if plan["kind"] == "score" or not files:
            return self.counts.update(["plans withdrawn before their certificate was read"] * (plan["kind"] != "score"))
        rows, discs = table(files[f"{plan['k']}/certificate.csv"]), files.get(f"{plan['k']}/discs.csv")
        claim = plan if plan["kind"] == "plan" else {**plan, "k": plan["leastSites"] - 1, "lowerBound": q["radius"]}
        expect(np.isin(hashes(rows[:, :-1]), places).all(), 34, "a row of the certificate is not a covered drop")
        if not claim["lowerBound"] or claim["k"] < 1:
            return
        if discs:
            self.counts["certificates with solid discs"] += 1
            centres = table(discs)
            expect((self.nearest(centres[:, :2], drops)[0] <= centres[:, 3] + claim["lowerBound"] * 1e-4).all(), 35, "a disc's centre is in a hole")
        if candidates and not discs:
            heaviest = max((rows[self.nearest(rows[:, :-1], [site])[0] < claim["lowerBound"] * (1 - 1e-7), -1].sum() for site in candidates))
            clear = not fixed or self.nearest(rows[:, :-1], fixed)[0].min() >= claim["lowerBound"] * (1 - 1e-7)
            expect(heaviest * claim["k"] < rows[:, -1].sum() and clear, 34, "a candidate's ball is too heavy, or a fixed depot reaches a row")
        elif not candidates:
            solid = discs and prover.Discs(discs.split()[0], table(discs))
            wrong = prover.false_bound(claim, rows, solid, iter([embed(drops, self.run["space"])]), "drops" if q.get("sites") == "drops" else "anywhere", q.get("fixed", ()))
            self.counts["certificates proved in full"] += expect(not wrong, 35 if discs else 34, f"the bound is not proved: {wrong}")

    # ------------------------------------------------------------ the archive and requests

    def check_order(self):
        highest, digests, contents = {}, {}, {}
        for number, plan in sorted(self.plans.items()):
            for entry in plan["partitions"]:
                p, version = entry["partition"], entry["version"]
                self.expect(version >= highest.get(p, 0), 49, f"plan {number} has partition {p} at {version}, after {highest.get(p)}")
                self.expect(digests.setdefault((p, version), entry.get("digest")) == entry.get("digest"), 22, f"two digests of {entry}")
                highest[p] = max(version, highest.get(p, 0))
        sights = [event for kind in ("ask", "latest", "fetch") for event in self.of[kind] if event["status"] in (200, 201) and "content" in event["body"]]
        for event in sights:
            self.expect(contents.setdefault(event["body"]["id"], event["body"]["content"]) == event["body"]["content"], 53, "a plan has changed", event)

        def eligible(plan, name):
            return plan["complete"] and plan["kind"] != "score" and "only" not in plan and (plan.get("name") == name if name else not plan.get("leftOut"))
        for name in (None, "a"):
            seen = sorted((event["end"], event["body"]["id"]) for event in sights if eligible(self.plans[event["body"]["id"]], name))
            times, highs = [time for time, _ in seen], np.maximum.accumulate([0] + [number for _, number in seen])
            for event in (event for event in self.of["latest"] if event["name"] == name and event["status"] in (200, 404)):
                number, due = event["body"].get("id", 0), highs[bisect.bisect_left(times, event["start"])]
                self.expect(number >= due and (not number or eligible(self.plans[number], name)), 50, f"plan {due} had been seen", event)

    def shows_removed(self, number, before):
        """Whether a plan shows a place whose drops had all been removed by then, and were never saved again; and whether it may show any."""
        plan, shown = self.plans[number], []
        for part in [plan, *plan.get("smallerPlans", [])]:
            shown += [part["farthestDrop"]["at"]] if "farthestDrop" in part else []
            shown += [site["at"] for site in part["sites"] if plan["question"].get("sites") == "drops" and not site.get("fixed")]
            shown += table(self.files.get(number, {}).get(f"{part['k']}/certificate.csv", "x"))[:, :-1].tolist()
        sites = [site["at"] for part in [plan, *plan.get("smallerPlans", [])] for site in part["sites"]]
        if before not in self.places:
            gone = [ledger.rows[ledger.died <= self.due(ledger.p, before)] for ledger in self.ledgers]
            kept = np.vstack([ledger.rows[ledger.died > self.due(ledger.p, before)] for ledger in self.ledgers])
            self.places[before] = set(np.setdiff1d(hashes(np.vstack(gone)), hashes(kept)).tolist()), set(hashes(np.vstack(gone)).tolist())
        surely, perhaps = self.places[before]
        return bool(shown) and not surely.isdisjoint(hashes(shown).tolist()), number not in self.files and plan["kind"] != "score" or not perhaps.isdisjoint(hashes(shown + sites).tolist())

    def may_be_purged(self, number: int, time: float) -> bool:
        return self.shows_removed(number, NEVER)[1] or self.purges.may_withdraw(number, time)

    def check_archive(self):
        purges, deleting, deleted = [event for event in self.of["command"] if event["name"] == "purge"], {}, {}
        for event in self.of["delete"]:
            deleting.setdefault(event["id"], event["start"]), event["status"] == 204 and deleted.setdefault(event["id"], event["end"])
        known = {event["plan"]["id"]: event["end"] for event in self.of["plan"]}
        for event in self.of["fetch"] + self.of["latest"]:
            number = event["body"]["id"] if event["status"] == 200 else event["kind"] == "fetch" and int(event["path"].rsplit("/", 1)[1])
            if number not in known:
                continue
            if event["status"] == 200:
                self.expect(deleted.get(number, NEVER) > event["start"], 54, "a deleted plan was served", event)
                for purge in [purge for purge in purges if purge["code"] == 0 and purge["end"] < event["start"]][-1:]:
                    self.expect(not self.shows_removed(number, purge["start"])[0], 21, f"after the purge of {purge['start'] - self.zero:.1f} s, a plan still shows a removed drop", event)
                    reason = self.purges.must_withdraw(number, purge)
                    self.expect(not reason, 308, f"after the purge of {purge['start'] - self.zero:.1f} s, plan {number} still shows {reason}", event)
            elif event["status"] == 410:
                purged = any(purge["start"] < event["end"] for purge in purges) and self.may_be_purged(number, event["end"])
                age = event["end"] - self.true_time(self.plans[number]["publishedAt"])
                expired = self.plans[number].get("name") and age > (self.run.get("retention") or NEVER)
                self.expect(deleting.get(number, NEVER) < event["end"] or purged or expired, 53, "a plan is gone, though it was not deleted and shows no removed drop", event)
            else:
                self.expect(event["status"] != 404 or known[number] > event["start"], 53, "a published plan is unknown", event)
        finals = {event["path"]: event for event in self.of["fetch"] if event.get("final")}
        for event in finals.values():
            self.expect(event["status"] in (200, 410), 53, "a plan cannot be read at rest", event)
        for purge in (purge for purge in purges if not any(fault["start"] < purge["end"] for fault in self.of["fault"])):
            self.expect(purge["code"] == 0, 20, "with no fault, a purge did not end", purge)
        for event in self.of["disks"] + self.of["plan files"]:
            old = any(fault["way"] == "old" and event["since"] - 60 < fault["start"] < event["end"] for fault in self.of["fault"])
            self.expect(not event["found"] or old, 20 if event["kind"] == "disks" else 308, f"after a purge, removed drops are in {event['found']}", event)
        self.counts["plans that outlasted a purge"] = sum(event["status"] == 200 and known.get(event["body"]["id"], NEVER) < max((purge["start"] for purge in purges if purge["code"] == 0), default=0) for event in finals.values())
        self.counts["files in which a drop that stays was found"] = sum(len(event["found"]) for event in self.of["control"])

    def check_requests(self):
        by_tag = defaultdict(lambda: defaultdict(list))
        for kind in ("ask", "follow", "cancel"):
            for event in self.of[kind]:
                by_tag[event["tag"]][kind].append(event)
        for plan in self.plans.values():
            by_tag[plan["question"]["epsilon"]]["plans"].append(plan)
        stays = {number for event in self.of["final list"] if event["status"] == 200 for number in event["body"]}
        claims = [(event["body"]["plan"], event["tag"]) for event in self.of["follow"] if event["status"] == 303] + [(event["id"], event["tag"]) for event in self.of["published"]]
        owners = {number: plan["question"]["epsilon"] for number, plan in self.plans.items()}
        for number, tag in claims:
            self.expect(owners.setdefault(number, tag) == tag, 59, f"plan {number} belongs to the questions {owners[number]} and {tag}")
        for tag, q in self.asked.items():
            asks, follows, cancels, plans = (by_tag[tag][kind] for kind in ("ask", "follow", "cancel", "plans"))
            plans.sort(key=lambda plan: plan["id"])
            self.expect(not any(plan["id"] in stays for plan in plans[:-1]), 59, f"one request published the plans {[plan['id'] for plan in plans]}")
            own = [number for number, owner in owners.items() if owner == tag]  # with those that no client saw
            self.expect(len(own) < 2 or self.run["old"], 204, f"a request was run again, and published the plans {own}")
            gone = [number for number in own if number not in stays]
            limit, refusals = q["seconds"] + 10, [event for event in follows if event["status"] >= 400 and event["body"].get("state") == "refused"]
            cancelled = min((event["end"] for event in cancels if event["status"] == 204), default=NEVER)
            for event in asks:
                if self.responsive(event):
                    self.expect(event["end"] - event["start"] <= limit + SLACK, 57, f"a question of {q['seconds']} s took {event['end'] - event['start']:.1f} s", event)
                if event["status"] == 201:
                    self.expect(self.plans[event["body"]["id"]] in plans, 59, "the plan is another question's", event)
                elif event["start"] > cancelled and event["status"] in (202, 422):
                    self.expect(plans, 61, "a cancelled key was taken as new", event)
            for plan in plans:
                published = self.true_time(plan["publishedAt"])
                self.expect(published < cancelled, 61, f"plan {plan['id']} was published {published - cancelled:.2f} s after its request was cancelled")
                for event in (event for event in refusals if event["end"] < published):
                    self.expect(any(ask["end"] > event["start"] or not ask["status"] for ask in asks), 60, f"plan {plan['id']} followed the refusal", event)
                if all(ask["status"] and self.responsive(ask) for ask in asks):
                    self.expect(published <= max(ask["start"] for ask in asks) + limit + SLACK, 57, f"plan {plan['id']} was published after its deadline")
            for event in follows:
                if event["status"] == 200 and all(ask["status"] or ask["start"] > event["end"] for ask in asks):
                    latest = max(ask["end"] for ask in asks if ask["start"] < event["end"])
                    self.expect(event["start"] <= latest + limit + SLACK or not self.responsive({**event, "start": latest}), 57, f"a request of {q['seconds']} s is still working after {event['start'] - latest:.1f} s", event)
                    self.expect(event["start"] < cancelled + 2 * SLACK, 61, "a cancelled request is still working", event)
                if self.expect(event["status"] != 404 or gone, 60, "an accepted request is unknown", event):
                    self.expect(event["status"] != 404 or self.run["old"], 204, "a request was forgotten with its plan", event)
                if event["status"] == 303 and event["body"]["plan"] in self.plans:
                    self.expect(self.plans[event["body"]["plan"]] in plans, 60, "the plan is another question's", event)
                if event["status"] == 303 and not self.run["old"]:
                    self.expect(not any(other["id"] == event["body"]["plan"] and other["status"] == 204 and other["end"] < event["start"] for other in self.of["delete"]),
                                204, "a request still leads to its deleted plan", event)
            for event in (event for event in refusals if event["status"] == 503):
                calm = any(span["start"] < asks[0]["start"] and event["end"] < span["end"] for span in self.of["calm"])
                self.expect(not calm, 74, "an asynchronous question was refused in a calm period", event)
            for event in asks + refusals:
                called_off = any(cancel["start"] < event["end"] for cancel in cancels)
                self.check_refusal(event, q, called_off or event["status"] == 410 and any(self.was_deleted(number, q, event["end"]) for number in gone))
        for event in self.of["final requests"]:
            self.expect(event["status"] == 200 and not event["body"]["requests"], 62, "requests remain at rest", event)

    def was_deleted(self, number, q, time):
        """Whether this very plan can have left the archive by then: what took it had begun, and nobody was shown it afterwards."""
        purges = [event for event in self.of["command"] if event["name"] == "purge"]
        named = [purge for purge in purges if number in purge.get("withdrew", [])]
        for logged in (event for event in self.of["withdrawn"] if number in event["ids"]):  # A purge that fails does not print its last round.
            named += [purge for purge in purges if purge["start"] < logged["by"]][-1:]
        if not named and number in self.plans and self.may_be_purged(number, time):
            named = purges  # A node can die before it reports what it withdrew.
        deletions = [event for event in self.of["delete"] if event["id"] == number]
        expired = q.get("name") and number in self.plans and time - self.true_time(self.plans[number]["publishedAt"]) > (self.run.get("retention") or NEVER)
        later = [event for kind in ("fetch", "latest", "list", "final list") for event in self.of[kind] if event["status"] == 200 and event["start"] > time]
        shown = any(number in (event["body"] if isinstance(event["body"], list) else [event["body"]["id"]]) for event in later)
        return not shown and bool(expired or any(event["start"] < time for event in deletions + named))

    def check_refusal(self, event, q, may_be_gone):
        status = event["status"]
        if 400 <= status < 500 and status != 429:
            self.expect({410: may_be_gone, 422: "maxMoved" in q or q.get("oneRound") or "radius" in q and isinstance(q.get("sites"), list) or "only" in q and "within" in q or self.run["drops"] < 1000}.get(status), 64, f"a good question was refused: {str(q)[:200]}", event)
        if status == 503 and event["kind"] == "ask":
            for span in self.of["calm"] + self.of["tolerated"]:
                if span["start"] < event["start"] and event["end"] < span["end"] and event["node"] in span.get("nodes", [event["node"]]):
                    self.expect(False, 74, f"a question was refused in a {span['kind']} period", event)
            cut = any(fault["way"] == "cut" and event["start"] - 45 < fault["start"] < event["end"] for fault in self.of["fault"])
            for p in event["body"].get("missing", []) * (not cut):
                times = [event["start"], *(time for time in self.ledgers[p].times if event["start"] < time < event["end"]), event["end"]]
                self.expect(np.diff(times).max() > 3, 56, f"partition {p} was called unavailable, and saved batches all the while", event)

    def check_service(self):
        for event in (event for event in self.events if "method" in event and event["start"] < self.end):
            status, took = event["status"], event["end"] - event["start"]
            if status >= 400:
                self.expect(status != 500 and "problem+json" in event["headers"].get("Content-Type", "") and (status not in (429, 503) or "Retry-After" in event["headers"]), 65, "a malformed error", event)
            if event.get("waits") and (took < 2 or self.responsive(event)):
                self.expect(took <= 2 * event["waits"] + SLACK, 58, f"a read took {took:.1f} s", event)
        for event in (event for event in self.of["status"] if event["status"] == 200 and event["body"]["state"] == "healthy"):
            for fault in (fault for fault in self.of["fault"] if fault["way"] in ("kill", "pause") and fault["start"] + 0.5 < event["start"]):
                for node in set(fault["nodes"]) & set(event["body"]["members"]):
                    self.expect(any(node in cure["nodes"] and fault["start"] < cure["start"] < event["end"] for cure in self.of["cure"]), 78, f"healthy while {node} is down", event)
            for group in event["body"].get("groups", []):
                self.expect(len({event["body"]["zones"][node] for node in group}) >= min(3, self.run["zones"]), 99, f"healthy with the group {group} in too few zones", event)
        for event in self.of["recovery"]:
            self.expect(not event["status"], 71, f"after '{event['name']}', recovery took {event['end'] - event['start']:.0f} s" + " and did not end" * (not event["recovered"]) + f": {(event['status'] or {}).get('problems')}")
        for event in self.of["must serve"]:
            self.expect(event["served"], event.get("promise", 72), f"no service for 40 s from {event['start'] - self.zero:.0f} s, with {event['why']}: {(event['status'] or {}).get('problems')}")
        for event in self.of["expect"]:
            self.expect(event["holds"], event["promise"], event["text"], event)
        seen = [event for event in self.of["status"] if event["status"] == 200 and event["start"] < self.end]
        for event in seen:
            self.expect(event["body"].get("identity") == seen[0]["body"].get("identity"), 81, "a node serves another cluster", event)
        for event in self.of["exit"]:
            self.expect(False, 70, f"a node exited by itself with {event['code']}", event)
        for event in self.of["command"]:
            allowed = [1] if event.get("must_fail") else [0, 1, 2] if event.get("bad_input") else [0, 1]
            self.expect((event["code"] in allowed or event["code"] is None) and "\tat " not in event["output"], 66, f"depot {event['name']} exited with {event['code']}", event)

    def check_site_ids(self) -> None:
        """An id that an earlier plan had is taken over from a site nearby, in the plan that this one started from."""
        first: dict[int, int] = {}
        for number, plan in sorted(self.plans.items()):
            source = plan.get("movement", {}).get("fromPlan")
            earlier = {site["id"]: site["at"] for site in self.plans.get(source, {}).get("sites", [])}
            for site in (site for part in [plan, *plan.get("smallerPlans", [])] for site in part["sites"]):
                if first.setdefault(site["id"], number) != number and self.true_time(plan["issuedAt"]) > self.released and (not source or source in self.plans):
                    reach = 0.75 * max(plan["radius"], self.plans.get(source, plan)["radius"]) * (1 + 1e-6)
                    self.expect(site["id"] in earlier and self.nearest(site["at"], [earlier[site["id"]]])[0][0] <= reach, 306,
                                f"plan {number}, which started from {source}, gives the id {site['id']} of plan {first[site['id']]} to a site at {site['at']}")
        for restored in self.of["restored"]:
            for event in (event for event in self.of["restored ask"] if event["status"] == 201 and event["end"] > restored["start"] - 1):
                self.expect(event["body"]["id"] > max(self.plans) and min(event["body"]["sites"]) > max(first), 307, "an id is not above the lost cluster's", event)

    def check_missing(self) -> None:
        for restored in self.of["restored"]:
            for event in (event for event in self.of["restored ask"] if event["status"] == 201 and event["end"] < restored["start"]):
                self.expect(all(entry["drops"] == restored["cut"][entry["partition"]]["drops"] for entry in event["body"]["partitions"])
                            and event["body"]["complete"] == (len(event["body"]["partitions"]) == len(self.ledgers)), 303, "a plan covers a partition that is half restored", event)
            self.counts["plans refused or partial during the restore"] = sum(event["end"] < restored["start"] and bool(event["status"]) and bool(event["body"].get("missing")) for event in self.of["restored ask"])
        for loss in self.of["loss"]:
            for event in (event for event in self.of["restored ask"] if loss["start"] < event["start"] and event["end"] < loss["end"]):
                self.expect(event["status"] != 201 or loss["p"] in event["body"]["missing"], 304, f"a plan covers partition {loss['p']}, which has lost a batch", event)
        for span in self.of["stranded"]:
            for event in (event for event in self.of["ask"] if span["start"] < event["start"] and event["end"] < span["end"]):
                missing = self.plans[event["body"]["id"]]["missing"] if event["status"] == 201 else event["status"] == 503 and event["body"].get("missing")
                self.expect(not missing and (event["status"] != 503 or event["node"] not in span["nodes"]), 310, f"beside one cut-off planner, {missing} are missing", event)

    def check_guards(self) -> None:
        for event in (event for event in self.of["write"] + self.of["ask"] + self.of["open"] if event.get("asked for a revision")):
            reopens = event["kind"] == "open" and any(close["key"] == event["key"] and close["start"] < event["end"] for close in self.of["close"])
            self.expect(reopens or "/erasures/" in event["path"], 555, "a request that needs no revision got 428", event)
        for event in self.of["guarded"]:
            self.expect(event["status"] in (0, 503, *event["wanted"]), event["promise"], f"with {event['sent']}, {event['wanted']} was due", event)
        identity = next((event["body"].get("identity") for event in self.of["status"] if event["status"] == 200), None)
        for event in (event for event in self.events if "method" in event and 200 <= event["status"] < 300 and self.released < event["start"] < self.end):
            self.expect(event["headers"].get("Depot-Identity") == identity, 301, f"a reply states the identity {event['headers'].get('Depot-Identity')}", event)
        for event in self.of["peek"]:
            for number in (number for number in event["shown"] if number in self.plans):
                self.expect(self.plans[number].get("name") == "a", 309, f"the read token was shown plan {number}", event)
            self.expect(event["status"] != 403 or self.plans.get(event["wanted"], {}).get("name") != "a", 309, "the read token was refused a readable plan", event)

    def check(self, plans=None):
        for rule in (self.check_reads, self.check_restore, self.check_order, self.check_archive, self.check_requests, self.check_service,
                     self.check_site_ids, self.check_missing, self.check_guards, self.forgetting.check):
            try:
                rule()
            except Exception:  # A cluster that has lost data can leave a record that fits no rule. The other rules still count.
                self.of["recorder failed"].append({"trace": traceback.format_exc()})
        global JUDGE
        JUDGE = self
        with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("fork")) as pool:
            for breaches, counts in pool.map(check_plan, sorted(self.plans)) if plans is None else map(check_plan, plans):
                self.breaches += breaches
                self.counts.update(counts)
        return self


def check_plan(number):
    return copy.copy(JUDGE).check_plan(number)


# ---------------------------------------------------------------- forgeries

def without_sights(events, number):
    """The record, had no client seen that plan."""
    def shows(event):
        return event["kind"] == "plan" and event["plan"]["id"] == number or event["kind"] in ("ask", "latest", "fetch") and event["status"] in (200, 201) and event["body"].get("id") == number
    return [event for event in events if not shows(event)]


def gone_beside_a_gap(judge, purge):
    times = {"start": purge["end"], "end": purge["end"] + 0.1, "tag": 0.2}
    return [*without_sights(judge.events, min(purge["withdrew"])), {"kind": "question", "question": {"k": 3, "seconds": 1}, **times},
            {"kind": "ask", "node": "any", "status": 410, "body": {}, **times}]


def forged_forgetting(judge: Judge, last: Any) -> Iterator[tuple[Any, ...]]:
    def write(status: int, does: str, holds: Callable[[dict[str, Any]], Any]) -> Any:
        return last("write", lambda event: event["status"] == status and judge.ops[event["key"]]["does"] == does and holds(event))

    def unpurged(event: dict[str, Any]) -> bool:
        return not any(purge["start"] < event["end"] for purge in judge.purges.commands)
    forgetting = judge.forgetting
    yield "a 410 for a large batch", 3, write(200, "save", lambda event: not forgetting.is_small(event["key"])), lambda event: event.update(status=410), None
    yield "a 410 before any purge", 3, write(200, "save", unpurged), lambda event: event.update(status=410), None
    newest = write(200, "save", lambda event: not any(forgetting.removals_after(event["key"])))
    yield "a 410 for a batch that no removal followed", 3, newest, lambda event: event.update(status=410), None
    yield "a 410 with another receipt", 3, write(410, "save", lambda event: judge.acked[event["key"]] < event["start"]), lambda event: event["body"].update(drops=-1), None
    yield "a retraction that is refused before any purge", 3, write(200, "retract", unpurged), lambda event: event.update(status=409), None
    yield "a retraction that was made, and is refused later", 3, write(200, "retract", lambda event: judge.acked[event["key"]] < event["start"]), lambda event: event.update(status=409), None
    gone = write(410, "save", lambda event: forgetting.must_be_gone(event["key"], event["start"]))
    yield "a small batch that is recognized after a purge", 554, gone, lambda event: event.update(status=200, body=judge.answer[event["key"]]), None
    refused = write(409, "retract", lambda event: forgetting.must_refuse(judge.ops[event["key"]]))
    yield "a retraction without what a purge forgot", 554, refused, lambda event: event.update(status=200, body={"version": 0}), None


def forgeries(judge):
    """Yields (what is forged, the promise that must catch it, the event, the change to a copy of it, the plan to recompute).
    A change may instead return a whole record."""
    def last(kind, holds=lambda event: True):
        return next((event for event in judge.of[kind][::-1] if holds(event)), None)

    def scale(field, by):
        return lambda event: event["plan"].update({field: event["plan"][field] * by})
    plan = last("plan", lambda event: (plan := event["plan"])["kind"] == "plan" and plan["exact"] and plan["id"] in judge.files and plan["question"]["sites"] == "anywhere"
                and plan["question"]["epsilon"] in judge.asked and plan["lowerBound"] and plan["factor"] < 1.2 and len(plan["partitions"]) > 1
                and all(judge.ledgers[entry["partition"]].sure(entry["version"]) for entry in plan["partitions"]))
    number, first = plan and plan["plan"]["id"], last("write", lambda event: event["status"] == 200 and judge.ops[event["key"]]["does"] == "save" and judge.acked[event["key"]] < event["start"])
    yield "a radius that is a thousandth too small", 31, plan, scale("radius", 0.999), number
    yield "a plan on an old version", 28, plan, lambda event: event["plan"]["partitions"][0].update(version=1), number
    yield "a drop counted twice", 32, plan, lambda event: event["plan"].update(drops=event["plan"]["drops"] + 1), number
    yield "a partition omitted in silence", 55, plan, lambda event: event["plan"]["partitions"].pop(), number
    yield "a bound that is a fifth too high", (34, 35), plan, scale("lowerBound", 1.2), number
    yield "a batch saved again", 3, first, lambda event: event["body"].update(version=10 ** 5), None
    yield "a latest that goes back", 50, last("latest", lambda event: event["status"] == 200 and not event["name"]), lambda event: event["body"].update(id=min(judge.plans)), None
    yield "an export with a lost drop", 22, last("export", lambda event: judge.ledgers[event["p"]].sure(event["version"])), lambda event: event["print"].__setitem__(0, event["print"][0] - 1), None
    yield "a stale backup", 23, last("backup", lambda event: event["cut"]), lambda event: event["cut"][0].update(version=0), None
    yield "a backup that blames a catalog which answered", 23, last("backup", lambda event: event["cut"] and event["code"] == 0), lambda event: [
        *(other for other in judge.events if not (other["kind"] in ("latest", "read") and met_silence(other))), {**event, "code": 1, "unchecked": True}], None
    yield "a backup without its last partition", 23, last("backup", lambda event: event["cut"]), lambda event: event["cut"].__delitem__(-1), None
    yield "a late reply", 57, last("ask", lambda event: event["tag"] and judge.responsive({**event, "start": event["start"] - 18})), lambda event: event.update(start=event["start"] - 18), None
    saved = last("write", lambda event: event["status"] == 200 and judge.ops[event["key"]]["does"] == "save" and event["body"]["version"] > 1
                 and judge.acked[event["key"]] == event["end"])
    yield "a version that was acknowledged twice", 1, saved, lambda event: event["body"].update(version=1), None
    yield "a second cluster", 81, last("status", lambda event: event["status"] == 200 and "identity" in event["body"] and event["start"] < judge.end), lambda event: event["body"].update(identity="forged"), None
    waited = last("write", lambda event: event["status"] == 200 and judge.ops[event["key"]]["does"] == "save"
                  and any(span["start"] < judge.sent[event["key"]] < span["end"] - span["delay"] for span in judge.of["slow syncs"]))
    yield "a batch that was acknowledged before its second sync", 1, waited, lambda event: event.update(end=judge.sent[event["key"]] + 0.01), None
    closed = last("closed write", lambda event: all(other["status"] in (200, 412) for other in judge.of["open"] + judge.of["close"] if other["key"] == judge.ops[event["key"]]["load"]))
    yield "a batch that a closed load took", 11, closed, lambda event: event.update(status=200), None
    spread = last("status", lambda event: event["status"] == 200 and event["body"]["state"] == "healthy" and event["body"].get("groups"))
    yield "a healthy cluster in one zone", 99, spread, lambda event: event["body"].update(zones=dict.fromkeys(event["body"]["zones"], "one")), None
    yield "a slow recovery", 71, last("recovery", lambda event: not event["status"]), lambda event: event.update(status={"problems": []}), None
    for promise, probe in {event["promise"]: event for event in judge.of["expect"] if event["holds"]}.items():
        yield f"a failed probe of promise {promise}", promise, probe, lambda event: event.update(holds=False), None
    misdated = last("plan", lambda event: judge.true_time(event["plan"]["issuedAt"]) != when(event["plan"]["issuedAt"]) and event["plan"]["partitions"])
    yield "an old version under a wrong clock", 28, misdated, lambda event: event["plan"]["partitions"][0].update(version=1), misdated and misdated["plan"]["id"]
    stays = {number for event in judge.of["final list"] if event["status"] == 200 for number in event["body"]}
    kept = last("ask", lambda event: event["status"] == 201 and event["body"]["id"] in stays and event["tag"] in judge.asked
                and not any(cancel["tag"] == event["tag"] for cancel in judge.of["cancel"]))
    yield "a 410 for a request whose plan stays", 64, kept, lambda event: event.update(status=410), None
    purge = last("command", lambda event: event.get("withdrew") and min(event["withdrew"]) < max(judge.plans))
    yield "a 410 for a request with no plan, after a purge took another's plan unseen", 64, purge, lambda event: gone_beside_a_gap(judge, event), None
    read_later = last("ask", lambda event: event["status"] == 201 and event["body"]["id"] not in stays and event["tag"] in judge.asked
                      and not any(cancel["tag"] == event["tag"] for cancel in judge.of["cancel"])
                      and any(other["status"] == 200 and other["start"] > event["end"] and event["body"]["id"] in other["body"] for other in judge.of["list"]))
    yield "a 410 for a request whose plan is deleted only later", 64, read_later, lambda event: event.update(status=410), None
    led = last("follow", lambda event: event["status"] == 303 and not judge.run["old"])
    yield "a request that leads to its deleted plan", 204, led, lambda event: [*judge.events, {"kind": "delete", "id": event["body"]["plan"], "status": 204, "start": judge.zero, "end": judge.zero}], None
    yield "a plan after a cancellation", 61, plan and last("cancel", lambda event: event["status"] == 204), lambda event: event.update(tag=plan["plan"]["question"]["epsilon"], end=judge.zero), None
    for promise in (301, 311):
        yield f"a request that got past guard {promise}", promise, last("guarded", lambda event: event["promise"] == promise and 200 not in event["wanted"]), lambda event: event.update(status=200), None
    yield "a reply of another cluster", 301, last("write", lambda event: event["status"] == 200 and event["start"] > judge.released), lambda event: event["headers"].update({"Depot-Identity": "forged"}), None
    yield "a what-if that the read token sees", 309, last("peek", lambda event: event["status"] == 403 and event["wanted"] in judge.plans), lambda event: event.update(status=200, shown=[event["wanted"]]), None
    fresh = last("plan", lambda event: "movement" not in event["plan"] and event["plan"]["id"] > min(judge.plans) and judge.true_time(event["plan"]["issuedAt"]) > judge.released)
    yield "a site's id that is used again", 306, fresh, lambda event: event["plan"]["sites"][0].update(id=judge.plans[min(judge.plans)]["sites"][0]["id"]), None
    restored = last("restored ask", lambda event: event["status"] == 201 and any(event["end"] < other["start"] < event["end"] + 1 for other in judge.of["restored"]))
    yield "a plan's id that begins again after a restore", 307, restored, lambda event: event["body"].update(id=1), None
    yield "a plan over half a restore", 303, restored, lambda event: event["body"]["partitions"][0].update(drops=-1), None
    covering = last("restored ask", lambda event: event["status"] == 201 and any(loss["start"] < event["start"] and event["end"] < loss["end"] for loss in judge.of["loss"]))
    yield "a plan over a partition that has lost a batch", 304, covering, lambda event: event["body"].update(missing=[]), None
    stranded = last("ask", lambda event: event["status"] == 201 and any(span["start"] < event["start"] and event["end"] < span["end"] for span in judge.of["stranded"]))
    yield "a healthy partition that a cut-off planner calls missing", 310, stranded, lambda event: event.update(status=503, body={"missing": [0]}), None
    yield "a batch that needs a revision", 555, saved, lambda event: event.update({"asked for a revision": True}), None
    yield from forged_forgetting(judge, last)
    yield "a removed place in a plan's file", 308, last("plan files", lambda event: not any(fault["way"] == "old" and event["since"] - 60 < fault["start"] for fault in judge.of["fault"])), lambda event: event.update(found={"forged": ["plans"]}), None
    purge = last("command", lambda event: event["name"] == "purge" and event["code"] == 0)
    finals = {int(event["path"].rsplit("/", 1)[1]): event for event in judge.of["fetch"] if event.get("final")}
    for number in [number for number in finals if number in judge.plans and purge and judge.purges.must_withdraw(number, purge) and not judge.shows_removed(number, NEVER)[1]][-1:]:
        yield "a plan that outlasts a purge with an erased place", 308, finals[number], lambda event, number=number: event.update(status=200, body={"id": number}), None
    for number in [number for number in finals if number in judge.plans and purge and finals[number]["status"] == 200 and not judge.may_be_purged(number, NEVER)
                   and not judge.plans[number].get("name") and not any(event["id"] == number for event in judge.of["delete"])][:1]:
        yield "a plan that a purge took for nothing", 53, finals[number], lambda event: event.update(status=410, body={}), None


def is_caught(index):
    judge, _, promise, event, change, number = FORGERIES[index]
    whole = change(forged := copy.deepcopy(event))
    record = whole if isinstance(whole, list) else [forged if other is event else other for other in judge.events]
    return any(broken in np.ravel(promise) for broken, _ in set(Judge(record).check([number] * bool(number)).breaches) - set(judge.breaches))


def report(events):
    judge = Judge(events).check()
    for what in {aim["what"] for aim in judge.of["aim"] if aim.get("needed")} - {aim["what"] for aim in judge.of["aim"] if aim["reached"]}:
        judge.of["recorder failed"].append({"trace": f"no round reached {what}"})
    for trace in {event["trace"] for event in judge.of["recorder failed"]}:
        print("The check itself failed:", trace)
    global FORGERIES
    FORGERIES = [(judge, *forgery) for forgery in forgeries(judge) if forgery[2]]
    with ProcessPoolExecutor(min(8, len(os.sched_getaffinity(0))), multiprocessing.get_context("fork")) as pool:
        missed = [forgery[1] for forgery, caught in zip(FORGERIES, pool.map(is_caught, range(len(FORGERIES)))) if not caught]
    judge.counts["forgeries caught"] = len(FORGERIES) - len(missed)
    kinds = Counter(op["does"] for ledger in judge.ledgers for op in ledger.order)
    print(f"seed {judge.run['seed']}: {len(judge.of['round'])} rounds, {len(judge.of['fault'])} faults, {kinds['save']} batches, {kinds['retract']} retractions, {kinds['erase']} erasures,",
          f"{len(judge.plans)} plans ({sum(not plan['complete'] for plan in judge.plans.values())} partial), {sum(event['status'] == 503 for event in judge.of['ask'])} refusals,",
          f"{sum(event['status'] == 204 for event in judge.of['cancel'])} cancellations, {len(judge.of['disks'])} purges, {sum(bool(event['cut']) for event in judge.of['backup'])} backups,",
          f"slowest recovery {max((event['end'] - event['start'] for event in judge.of['recovery']), default=0):.0f} s;",
          ", ".join(f"{count} {name}" for name, count in judge.counts.items() if isinstance(name, str)))
    for what, aims in Counter((event["what"], event["reached"]) for event in judge.of["aim"]).items():
        print(f"{aims} rounds {'reached' if what[1] else 'missed'} {what[0]}")
    for event in judge.of["upgraded"]:
        print("upgraded from format level {} to {}".format(*event["levels"]))
    broken = Counter(promise for promise, _ in judge.breaches)
    for promise in sorted(broken):
        for text in [text for number, text in judge.breaches if number == promise][:int(os.environ.get("SHOW", 4))]:
            print(f"promise {promise}: {text}")
    if missed:
        print("The judge missed these forgeries:", missed)
    return conclude(judge.breaches, not missed and not judge.of["recorder failed"])


if __name__ == "__main__":
    import split_judge
    RECORD = [json.loads(line) for line in open(sys.argv[1])]
    sys.exit((split_judge.report if any(event.get("split_at") for event in RECORD) else report)(RECORD))
