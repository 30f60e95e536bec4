"""Checks a record of splits.py, in which each shard has versions of its own, and then checks itself on forged records."""
import copy
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from judge import NEVER, Judge, axes_of, fingerprint, rows_of, when
from verdict import conclude

Event = dict[str, Any]
Versions = dict[int, int]  # by shard; one that is not listed is at version 0
MIN_SHARDS, MAX_IN_DOUBT = 7, 12


def versions_of(entry: Event) -> Versions:
    """Of a partition's entry in a plan or a backup. A backup lists every shard but the first."""
    versions = {shard["shard"]: shard["version"] for shard in entry.get("shards", [])}
    return {0: entry["version"] - sum(versions.values()), **versions}


class SplitJudge(Judge):
    """Replies name the version of every batch and retraction. An erasure's version in a later shard is told to nobody, so times must do."""

    def __init__(self, events: list[Event]) -> None:
        self.of: dict[str, list[Event]] = defaultdict(list)
        self.breaches: list[tuple[int, str]] = []
        self.counts: Counter[Any] = Counter()
        for event in sorted(events, key=lambda event: event["start"]):
            self.of[event["kind"]].append(event)
        self.run = self.of["run"][0]
        self.geo, self.zero = self.run["space"] == "geo", self.run["start"]
        self.ops = {op["key"]: op for op in self.of["op"]}
        self.plans = {event["plan"]["id"]: event["plan"] for event in self.of["plan"]}
        self.files = {event["id"]: event["files"] for event in self.of["certificate"]}
        self.sent: dict[str, float] = defaultdict(lambda: NEVER)
        self.acked: dict[str, float] = defaultdict(lambda: NEVER)
        self.answer: dict[str, Event] = {}
        self.read_writes()
        self.made = {key: (told.get("shard", 0), told["version"]) for key, told in self.answer.items() if told.get("version")}
        self.erasure_of = {key: op["key"] for op in self.ops.values() for key in op.get("victims", [])}
        self.rows = {key: rows_of(op["rows"]) for key, op in self.ops.items() if op["does"] == "save"}
        self.prints = {key: fingerprint(rows) for key, rows in self.rows.items()}

    def covers(self, versions: Versions, key: str) -> bool:
        return key in self.made and self.made[key][1] <= versions.get(self.made[key][0], 0)

    def check_writes(self) -> None:
        newest: dict[tuple[int, int], float] = defaultdict(lambda: -NEVER)
        owners: dict[tuple[int, int, int], str] = {}
        for key, (shard, version) in sorted(self.made.items(), key=lambda item: item[1]):
            op, told = self.ops[key], self.answer[key]
            self.expect(owners.setdefault((op["p"], shard, version), key) == key, 1, f"{key} has another's version, {version} of shard {shard}")
            newest[op["p"], shard] = max(newest[op["p"], shard], self.sent[key])
            self.expect(newest[op["p"], shard] <= self.acked[key], 6, f"{key} has a later version than one that was sent after its acknowledgment")
            if op["does"] == "save":
                self.expect(told["drops"] == len(self.rows[key]), 2, f"{key} answered {told}")
            elif op["does"] == "retract":
                self.expect(told["removed"] == len(self.rows[op["of"]]) and self.made.get(op["of"], (shard,))[0] == shard, 14, f"{key} answered {told}")
            else:
                self.expect(told["removed"] == sum(len(self.rows[victim]) for victim in op["victims"]), 17, f"{key} answered {told}")
        for key, op in self.ops.items():
            if op["does"] == "retract" and self.answer.get(key, {}).get("version") == 0:
                self.expect(op["of"] not in self.answer, 14, f"{key} passed over a saved batch")
        for event in self.of["write"]:
            refused = 400 <= event["status"] < 500 and event["status"] not in (408, 429)
            excused = event["status"] == 409 and self.ops[event["key"]].get("load")  # It may have been closed or retracted.
            self.expect(event["status"] != 500 and (not refused or excused), 3, "a good write was refused", event)

    def contents(self, p: int, versions: Versions, start: float, end: float, promise: int) -> Iterator[list[str]]:
        """The sets of batches that a cut may hold, if it was made between two times."""
        sure: list[str] = []
        doubted: list[str] = []
        for key in (key for key, op in self.ops.items() if op["p"] == p and op["does"] != "erase"):
            due = self.acked[key] < start and key in self.made
            self.expect(not due or self.covers(versions, key), promise, f"a cut at {start - self.zero:.2f} s, {versions}, lacks {key}")
            if key not in self.rows or self.covers(versions, key + "/retract"):
                continue
            erasure = self.erasure_of.get(key, "")
            if key not in self.made:  # Its reply was lost, and its load was then retracted.
                doubted += [key] * (key + "/retract" in self.made and self.sent[key] < end)
            elif self.covers(versions, key) and self.acked[erasure] >= start:
                (doubted if self.sent[erasure] < end else sure).append(key)
        for count in range(min(len(doubted), MAX_IN_DOUBT) + 1):
            yield from (sure + list(some) for some in itertools.combinations(doubted, count))

    def print_of(self, keys: list[str]) -> list[int]:
        return [sum(self.prints[key][0] for key in keys), sum(self.prints[key][1] for key in keys) % 2 ** 64]

    def check_reads(self) -> None:
        cuts = [(event, event["p"], {int(shard): version for shard, version in event["versions"].items()}, event["print"], 22) for event in self.of["export"]]
        cuts += [(event, entry["partition"], versions_of(entry), entry["print"], 23) for event in self.of["backup"] for entry in event["cut"] or []]
        for event, p, versions, told, promise in cuts:
            if promise == 22:  # An export has no page for a shard with no drops.
                due = sorted(made for key, made in self.made.items() if self.ops[key]["p"] == p and self.acked[key] < event["start"])
                versions = {**dict(due), **versions}
            possible = [self.print_of(keys) for keys in self.contents(p, versions, event["start"], event["end"], promise)]
            self.expect(told in possible, promise, f"partition {p} at {versions} gave the drops {told}, not one of {possible[:4]}")
        for restored in self.of["restored"]:
            for event in self.of["resend"]:
                self.expect(event["status"] == 200 and event["headers"].get("Idempotent-Replayed") == "true", 25, "not recognized after the restore", event)
            told = {event["p"]: event["print"] for event in self.of["restored export"]}
            self.expect(told == {entry["partition"]: entry["print"] for entry in restored["cut"]}, 24, f"the restored {told} differ from their backup")

    def check_plans(self, proofs: bool) -> None:
        seen = {event["plan"]["id"]: event["end"] for event in self.of["plan"]}
        highest: dict[int, Versions] = defaultdict(dict)
        for number, plan in sorted(self.plans.items()):
            def expect(holds: Any, promise: int, text: str) -> Any:
                return self.expect(holds, promise, f"plan {number}: {text}")
            covered, drops = [entry["partition"] for entry in plan["partitions"]], {}
            named = sorted(covered + plan["missing"])
            expect(named == list(range(self.run["partitions"])) and plan["complete"] == (not plan["missing"]), 55, f"covers {covered}")
            for entry in plan["partitions"]:
                p, versions, shards = entry["partition"], versions_of(entry), entry.get("shards", [{"shard": 0, **entry}])
                expect(all(sum(shard[field] for shard in shards) == entry[field] for field in ("version", "drops")), 556, f"the sums of {entry}")
                expect(all(versions.get(shard, 0) >= version for shard, version in highest[p].items()), 49, f"{entry} follows {highest[p]}")
                highest[p], told = versions, Counter({shard["shard"]: shard["drops"] for shard in shards})
                fitting = [keys for keys in self.contents(p, versions, when(plan["issuedAt"]), seen[number], 28) if self.drops_by_shard(keys) == told]
                if expect(fitting, 30, f"no drops that it may cover give {entry}") and len(fitting) == 1:
                    drops[p] = np.vstack([np.empty((0, axes_of(self.run["space"]))), *(self.rows[key] for key in fitting[0])])
            if proofs and len(drops) == len(covered):
                self.check_figures(plan, {"k": plan["k"], "epsilon": 0.1}, drops, self.files.get(number), expect)
                self.counts["plans recomputed"] += 1
        for event in (event for event in self.of["ask"] if event["status"] == 201):
            self.expect(self.plans[event["body"]["id"]]["complete"] or event.get("question", {}).get("allowPartial"), 55, "a partial plan, unasked", event)

    def drops_by_shard(self, keys: list[str]) -> Counter[int]:
        drops: Counter[int] = Counter()
        for key in keys:
            drops[(self.made.get(key) or self.made[key + "/retract"])[0]] += len(self.rows[key])
        return drops

    def judged(self, proofs: bool = True) -> "SplitJudge":
        self.check_writes()
        for event in self.of["expect"]:
            self.expect(event["holds"], event["promise"], event["text"])
        for event in self.of["recovery"]:
            self.expect(not event["status"], 71, f"not recovered 60 s after '{event['name']}': {(event['status'] or {}).get('problems')}")
        for event in self.of["must serve"]:
            self.expect(event["served"], event["promise"], f"no service while {event['why']}")
        if self.of["at rest"]:  # Otherwise some batches have never told their versions.
            self.check_reads()
            self.check_plans(proofs)
        return self


def forgeries(judge: SplitJudge) -> Iterator[tuple[str, int, Event, Callable[[Event], Any]]]:
    def shards(event: Event) -> Any:
        return max((entry.get("shards", []) for entry in event["plan"]["partitions"]), key=len)
    plan = max(judge.of["plan"], key=lambda event: (len(shards(event)), event["start"]))
    answered = [event for event in judge.of["write"] if event["status"] == 200]
    replay = next(event for event in answered[::-1] if {"shard", "drops"} <= set(event["body"]) and judge.acked[event["key"]] < event["start"])

    def leave_out(event: Event) -> None:
        entry = max(event["plan"]["partitions"], key=lambda entry: len(entry.get("shards", [])))
        gone = max(entry["shards"][1:], key=lambda shard: shard["drops"])
        entry.update(shards=[shard for shard in entry["shards"] if shard is not gone], **{field: entry[field] - gone[field] for field in ("version", "drops")})
    yield "a batch saved again in a child", 3, replay, lambda event: event["body"].update(shard=2 * event["body"]["shard"] + 1)
    yield "a shard omitted in silence", 28, plan, leave_out
    yield "a shard with a drop too many", 30, plan, lambda event: shards(event)[-1].update(drops=shards(event)[-1]["drops"] + 1)
    yield "an export with a lost drop", 22, judge.of["export"][-1], lambda event: event["print"].__setitem__(0, event["print"][0] - 1)
    erasure = next(event for event in answered if judge.ops[event["key"]]["does"] == "erase" and judge.acked[event["key"]] == event["end"])
    yield "an erasure that missed a shard", 17, erasure, lambda event: event["body"].update(removed=event["body"]["removed"] - 3)


def is_caught(judge: SplitJudge, events: list[Event], promise: int, event: Event, change: Callable[[Event], Any]) -> bool:
    change(forged := copy.deepcopy(event))
    found = SplitJudge([forged if other is event else other for other in events]).judged(proofs=False).breaches
    return any(broken == promise for broken, _ in set(found) - set(judge.breaches))


def report(events: list[Event]) -> int:
    judge = SplitJudge(events).judged()
    shards = len({(judge.ops[key]["p"], shard) for key, (shard, _) in judge.made.items()})
    failures = sorted({event["trace"] for event in judge.of["recorder failed"]}) + [f"only {shards} shards took a batch"] * (shards < MIN_SHARDS)
    if not failures and not judge.breaches:
        failures = [f"the judge missed {what}" for what, *forgery in forgeries(judge) if not is_caught(judge, events, *forgery)]  # type: ignore[arg-type]
    kinds = Counter(judge.ops[key]["does"] for key in judge.made)
    print(f"seed {judge.run['seed']}: {len(judge.of['fault'])} faults, {shards} shards, {kinds['save']} batches,",
          f"{kinds['retract']} retractions, {kinds['erase']} erasures,",
          f"{len(judge.plans)} plans, {len(judge.of['export'])} exports, {sum(bool(event['cut']) for event in judge.of['backup'])} backups;",
          ", ".join(f"{count} {name}" for name, count in judge.counts.items() if isinstance(name, str)))
    for promise in sorted({promise for promise, _ in judge.breaches}):
        for text in [text for number, text in judge.breaches if number == promise][:4]:
            print(f"promise {promise}: {text}")
    for failure in failures:
        print("The check itself failed:", failure)
    return int(conclude(judge.breaches, not failures))
