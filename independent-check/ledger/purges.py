"""The table in docs/guide/removals.md: which plans a purge must withdraw for a place that is not a drop of theirs, and which it may."""
from collections.abc import Iterator
from typing import Any

import numpy as np

NEVER = float("inf")
Event = dict[str, Any]


def within(rows: np.ndarray, box: list[float]) -> np.ndarray:
    return (rows[:, 0] >= box[0]) & (rows[:, 1] >= box[1]) & (rows[:, 0] <= box[2]) & (rows[:, 1] <= box[3])


def keys_of(rows: np.ndarray) -> np.ndarray:
    """Of the first two coordinates, which are all that a vertex has."""
    return rows[:, 0] + 1j * rows[:, 1]


class Purges:
    def __init__(self, judge: Any) -> None:
        self.judge, self.commands = judge, [event for event in judge.of["command"] if event["name"] == "purge"]
        self.removals = [(ledger, version, op) for ledger in judge.ledgers for version, op in enumerate(ledger.order, 1) if op["does"] != "save"]
        self.shown: dict[int, tuple[np.ndarray, np.ndarray]] = {}
        self.known: dict[tuple[Any, ...], Any] = {}

    def places(self, number: int) -> tuple[np.ndarray, np.ndarray]:
        """Those that the plan was given, vertices too; and its other sites and discs."""
        if number not in self.shown:
            plan = self.judge.plans[number]
            question = self.judge.asked.get(plan["question"]["epsilon"], {})
            given = [at for field in ("fixed", "score", "from", "sites") if isinstance(question.get(field), list) for at in question[field]]
            other = [site["at"] for part in [plan, *plan.get("smallerPlans", [])] for site in part["sites"]]
            for field in {"within", "exclude"} & set(question):
                given += [corner[::-1] if self.judge.geo else corner for corner in question[field]["coordinates"][0]]
            for name, text in self.judge.files.get(number, {}).items():
                other += [[float(x) for x in line.split(",")] for line in text.splitlines()[1:] if name.endswith("discs.csv")]
            self.shown[number] = np.array([at[:2] for at in given]).reshape(-1, 2), np.array([at[:2] for at in other]).reshape(-1, 2)
        return self.shown[number]

    def drops(self, start: float, end: float, surely: bool) -> np.ndarray:
        """Those that the cluster surely had all that time, or may have had at some moment of it."""
        if (key := ("drops", start, end, surely)) not in self.known:
            found = []
            for ledger in self.judge.ledgers:
                first = self.judge.due(ledger.p, start)
                last = max((version for version, op in enumerate(ledger.order, 1) if self.judge.sent[op["key"]] < end), default=0)
                found.append(ledger.rows[(ledger.born <= first) & (ledger.died > last) if surely else (ledger.born <= last) & (ledger.died > first)])
            self.known[key] = (rows := np.vstack(found)), np.unique(keys_of(rows))
        return self.known[key]

    def bare(self, rows: np.ndarray, occupied: np.ndarray) -> np.ndarray:
        keys = keys_of(rows)
        return rows[occupied[np.minimum(np.searchsorted(occupied, keys), len(occupied) - 1)] != keys] if len(occupied) else rows

    def hits(self, rows: np.ndarray, ledger: Any, op: Event) -> np.ndarray:
        if op["does"] == "erase":
            return rows[within(rows, op["box"])]
        if op["key"] not in self.known:
            self.known[op["key"]] = np.unique(keys_of(ledger.rows[ledger.born == ledger.version.get(op["of"])]))
        return rows[~np.isin(keys_of(rows), keys_of(self.bare(rows, self.known[op["key"]])))]

    def must_withdraw(self, number: int, purge: Event) -> str | None:
        """Says why, if so. A later question may give a removed place again."""
        if (key := ("must", number, purge["start"])) not in self.known:
            self.known[key] = next(self.reasons(number, purge), None)
        return self.known[key]

    def reasons(self, number: int, purge: Event) -> Iterator[str]:
        judge, plan = self.judge, self.judge.plans[number]
        published = judge.true_time(plan["publishedAt"])
        if published > purge["start"] or purge["start"] < judge.released:
            return
        drops, occupied = self.drops(purge["start"], purge["end"], surely=False)
        given, other = (self.bare(rows, occupied) for rows in self.places(number))
        for ledger, _, op in self.removals:
            sent = judge.sent[op["key"]]
            recorded = sent > judge.released or op["does"] == "erase" and ledger.removed[op["key"]]
            examined = any(earlier["end"] > max(sent, judge.released) and earlier["start"] < published for earlier in self.commands)
            if judge.acked[op["key"]] < purge["start"] and recorded and not examined:
                counts = op["does"] == "erase" and (published < sent or not within(drops, op["box"]).any())
                if len(found := self.hits(np.vstack([given, other]) if counts or op["does"] == "retract" and published < sent else given, ledger, op)):
                    yield f"{found[0]}, which {op['key']} removed"

    def may_withdraw(self, number: int, time: float) -> bool:
        issued = self.judge.true_time(self.judge.plans[number]["issuedAt"])
        return any(self.counted(number, purge) for purge in self.commands if purge["start"] < time and issued < purge["end"] + 60)

    def counted(self, number: int, purge: Event) -> bool:
        """A site that was taken over counts as it did in the plan that it came from."""
        if (key := ("may", number, purge["start"])) not in self.known:
            rows, source, counts = np.vstack(self.places(number)), number, False
            while not counts and len(rows) and source in self.judge.plans:
                counts = self.counts_in(source, rows, purge)
                source = self.judge.plans[source].get("movement", {}).get("fromPlan")
                if source in self.judge.plans:
                    rows = rows[np.isin(keys_of(rows), keys_of(np.vstack(self.places(source))))]
            self.known[key] = counts
        return self.known[key]

    def may_be_gone(self, number: int, purge: Event) -> bool:
        """By the end of this purge. The sites of a plan that started from it then count as given."""
        judge = self.judge
        return (any(event["id"] == number and event["start"] < purge["end"] for event in judge.of["delete"])
                or any(number in event["ids"] and event["by"] < purge["end"] for event in judge.of["withdrawn"])
                or any(number in earlier.get("withdrew", []) and earlier["start"] < purge["end"] for earlier in self.commands))

    def counts_in(self, number: int, rows: np.ndarray, purge: Event) -> bool:
        judge = self.judge
        drops, occupied = self.drops(purge["start"], purge["end"], surely=True)
        rows = self.bare(rows, occupied)
        given = rows[np.isin(keys_of(rows), keys_of(self.places(number)[0]))]
        if (source := judge.plans[number].get("movement", {}).get("fromPlan")) and self.may_be_gone(source, purge):
            given = rows
        versions = {entry["partition"]: entry["version"] for entry in judge.plans[number]["partitions"]}
        for ledger, version, op in (removal for removal in self.removals if judge.sent[removal[2]["key"]] < purge["end"]):
            if len(given) and judge.sent[op["key"]] < judge.released and not any(
                    earlier["code"] == 0 and judge.released < earlier["start"] < purge["start"] for earlier in self.commands):
                return True  # the first purge after an upgrade
            if len(self.hits(given, ledger, op)) or len(self.hits(rows, ledger, op)) and not (
                    op["does"] == "erase" and versions.get(ledger.p, 0) >= version and within(drops, op["box"]).any()):
                return True
        return False
