"""What the modules of rules need to forge a record. A forgery is (what it is, the promise that must catch it, the event, the change to a copy
of it or one that returns a whole record, the plan to recompute). One whose event is None is passed over."""
from collections.abc import Callable
from typing import Any

from ledgers import Event

Forgery = tuple[str, int, Event | None, Callable[[Event], Any], int | None]


def last(judge: Any, kind: str, holds: Callable[[Event], Any] = bool) -> Event | None:
    return next((event for event in judge.of[kind][::-1] if holds(event)), None)


def of_event(judge: Any, what: str, promise: int, kind: str, holds: Callable[[Event], Any], **fields: Any) -> Forgery:
    return what, promise, last(judge, kind, holds), lambda event: event.update(fields), None


def of_plan(judge: Any, what: str, promise: int, holds: Callable[[Event, Event], Any], change: Callable[[Event], Any]) -> Forgery:
    """`holds` chooses by the plan and its question, among those that can be recomputed."""
    def fits(event: Event) -> bool:
        plan = event["plan"]
        q = judge.asked.get(plan["question"]["epsilon"])
        return q and plan["id"] in judge.files and holds(plan, q) and all(judge.ledgers[each["partition"]].sure(each["version"]) for each in plan["partitions"])

    def forge(event: Event) -> None:
        change(event["plan"])
    event = last(judge, "plan", fits)
    return what, promise, event, forge, event["plan"]["id"] if event else None


def scaled(field: str, by: float) -> Callable[[Event], None]:
    return lambda fields: fields.update({field: fields[field] * by})
