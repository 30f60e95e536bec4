"""Promise 554, the table "What a purge forgets" in docs/guide/removals.md: which 410 and 409 a purge may cause, and which it must."""
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

MAX_SMALL_PLACES = 100
Event = dict[str, Any]
Covers = Callable[[Event], bool]  # whether a purge has covered this removal


class Forgetting:
    def __init__(self, judge: Any, rows_of: Callable[[Event], np.ndarray]) -> None:
        self.judge, self.rows_of = judge, rows_of
        self.purges = [event for event in judge.purges.commands if event["end"] > judge.released]
        self.small: dict[str, bool] = {}

    def perhaps(self, time: float) -> Covers:
        """A purge that failed, or is still running, may have done this part."""
        return lambda removal: any(purge["start"] < time and self.judge.sent[removal["key"]] < purge["end"] for purge in self.purges)

    def surely(self, time: float) -> Covers:
        """The hash of a batch from before an upgrade stays, so its retraction has nothing to forget."""
        judge = self.judge
        return lambda removal: (removal["does"] == "erase" or judge.sent[removal["of"]] > judge.released) and any(
            purge["code"] == 0 and purge["end"] < time and max(judge.acked[removal["key"]], judge.released) < purge["start"] for purge in self.purges)

    def is_small(self, key: str) -> bool:
        if key not in self.small:
            self.small[key] = len(np.unique(self.rows_of(self.judge.ops[key]["rows"]), axis=0)) <= MAX_SMALL_PLACES
        return self.small[key]

    def removals_after(self, key: str) -> Iterator[Event]:
        """The retractions that followed a batch in its partition, and the erasures that took drops there. None if it was never saved."""
        ledger = self.judge.ledgers[self.judge.ops[key]["p"]]
        later = ledger.order[ledger.version.get(key, len(ledger.order)):]
        return (op for op in later if op["does"] == "retract" or op["does"] == "erase" and ledger.removed[op["key"]])

    def lacks_hash(self, key: str, covers: Covers) -> bool:
        return self.is_small(key) and any((op["does"] == "erase" or self.is_small(op["of"])) and covers(op) for op in self.removals_after(key))

    def lacks_polygons(self, key: str, covers: Covers) -> bool:
        return any(op["does"] == "erase" and covers(op) for op in self.removals_after(key))

    def batches(self, load: str) -> list[Event]:
        return [op for op in self.judge.ops.values() if op["does"] == "save" and op.get("load") == load]

    def may_be_gone(self, key: str, time: float) -> bool:
        """Whether a batch, or the opening of a load, may get 410."""
        judge, op = self.judge, self.judge.ops.get(key)
        if op:
            return self.lacks_hash(key, self.perhaps(time))
        load = key
        batches = self.batches(load)
        saved = [op["key"] for op in batches if op["key"] in judge.ledgers[op["p"]].version and judge.sent[op["key"]] < time]
        finished = len(saved) == len(batches) or any(close["key"] == load and close["start"] < time for close in judge.of["close"])
        return finished and bool(saved) and all(self.lacks_hash(batch, self.perhaps(time)) for batch in saved)

    def may_refuse(self, retraction: Event, time: float, whole_load: bool) -> bool:
        keys = [op["key"] for op in self.batches(retraction["load"])] if whole_load and retraction["load"] else [retraction["of"]]
        return any(self.lacks_hash(key, self.perhaps(time)) or self.lacks_polygons(key, self.perhaps(time)) for key in keys)

    def excuses(self, event: Event) -> bool:
        """A retraction that was made keeps its answer, and a load is checked whole only until its retraction has begun."""
        judge, op = self.judge, self.judge.ops[event["key"]]
        if op["does"] == "retract":
            return (event["status"] == 409 and judge.acked[op["key"]] > event["start"]
                    and self.may_refuse(op, event["end"], whole_load=judge.retracted[op["load"]] > event["start"]))
        return op["does"] == "save" and event["status"] == 410 and self.may_be_gone(op["key"], event["end"])

    def must_be_gone(self, key: str, time: float) -> bool:
        """Whether a plain batch must get 410. Hashes from before an upgrade stay."""
        op = self.judge.ops[key]
        return op["does"] == "save" and not op.get("load") and self.judge.sent[key] > self.judge.released and self.lacks_hash(key, self.surely(time))

    def must_refuse(self, retraction: Event) -> bool:
        """A polygon that takes drops again is kept again."""
        judge, key, covers = self.judge, retraction["of"], self.surely(self.judge.sent[retraction["key"]])
        last_of_its_box = {tuple(op["box"]): op for op in self.removals_after(key) if op["does"] == "erase"}
        return any(map(covers, last_of_its_box.values())) or judge.sent[key] > judge.released and self.lacks_hash(key, covers)

    def check(self) -> None:
        judge = self.judge
        for event in judge.of["write"]:
            op = judge.ops[event["key"]]
            if event["status"] == 200:
                judge.expect(not self.must_be_gone(op["key"], event["start"]), 554, "after a purge, a small batch's rows were confirmed", event)
                judge.expect(op["does"] != "retract" or not self.must_refuse(op), 554, "a retraction was made without what a purge had forgotten", event)
        for event in (event for event in judge.of["contest"] if event["status"] == 409):
            judge.expect(not self.must_be_gone(event["path"], event["start"]), 554, "after a purge, a guess of a small batch was refuted", event)
        for event in (event for event in judge.of["contest"] + judge.of["open"] if event["status"] == 410):
            judge.expect("/erasures/" not in event["path"] and self.may_be_gone(event["path"], event["end"]), 554, "no purge can have forgotten this", event)
        for event in (event for event in judge.of["dry run"] if event["status"] in (409, 410)):
            judge.expect(self.excuses(event), 18, "a dry run was refused", event)
