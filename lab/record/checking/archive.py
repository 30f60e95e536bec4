"""The promises about requests and the archive: one plan for a key, `latest` never goes back, and plans stay as they are until they are deleted."""
import world
from world import Event

from .record import NEVER, Era

MAX_CUT_AGE_SECONDS = 10.5  # of a plan that a waiting client is handed, with half a second for the client


def without_superseded(plan: Event) -> Event:
    return {key: list(map(without_superseded, value)) if key == "smallerPlans" else value for key, value in plan.items() if key != "superseded"}


def may_be_latest(plan: Event, name: str | None) -> bool:
    if not plan["complete"] or plan["kind"] == "score" or "only" in plan["question"]:
        return False
    if name:
        return plan.get("name") == name
    return not plan.get("leftOut") and not plan.get("cover", {}).get("beyond", {}).get("weight")


class Archive:
    """Every plan that a client saw, in any cluster."""

    def __init__(self, eras: list[Era]) -> None:
        self.eras, self.must = eras, eras[0].must
        self.restores = [restore for era in eras for restore in era.of["restore"]]
        self.first_seen: dict[int, Event] = {}
        for event in (event for era in eras for event in era.good("plan", "latest", "read")):
            first = self.first_seen.setdefault(event["reply"]["id"], event)
            self.must("plans are kept", without_superseded(first["reply"]) == without_superseded(event["reply"]), "plan", first["reply"]["id"], "has two texts")
        self.plans = {number: event["reply"] for number, event in sorted(self.first_seen.items())}
        self.first_asked = {event["key"]: event for event in sorted((event for era in eras for event in era.of["plan"]), key=lambda event: -event["t0"])}
        key_of_epsilon = {event["question"]["epsilon"]: key for key, event in self.first_asked.items() if "epsilon" in event["question"]}
        answers = [(event["key"], event["reply"]["id"]) for era in eras for event in era.good("plan")]
        answers += [(key, number) for number, plan in self.plans.items() if (key := key_of_epsilon.get(plan["question"]["epsilon"]))]
        self.plan_of_key: dict[str, int] = {}
        for key, number in answers:
            self.must("one plan for a key", self.plan_of_key.setdefault(key, number) == number, key, "has the plans", self.plan_of_key[key], "and", number)
        self.request_of = {number: self.first_asked[key] for key, number in self.plan_of_key.items()}

    def era_of(self, plan: Event) -> int:
        return sum(world.clock(plan["issuedAt"]) > restore["t0"] for restore in self.restores)

    def reaches(self, time: float, era: int, event: Event) -> bool:
        """Whether what an era's archive had by then was there before the event. Only a stored backup carries it on."""
        backups = [world.clock(restore["backup"]["takenAt"]) if "backup" in restore else 0 for restore in self.restores[era:event["era"]]]
        return time < min([event["t0"], *backups])

    def plans_of(self, era: Era) -> list[Event]:
        return [plan for plan in self.plans.values() if self.era_of(plan) == era.number]

    def question_of(self, plan: Event) -> Event:
        """As it was sent; empty for the schedule's."""
        return self.request_of.get(plan["id"], {}).get("question", {})

    def was_listed(self, number: int, event: Event) -> bool:
        """Whether the event's cluster had surely listed that plan before the event."""
        seen = self.first_seen[number]
        return self.reaches(seen["t1"], self.era_of(seen["reply"]), event)

    def may_be_gone(self, number: int, time: float) -> bool:
        return any(era.purge_began() < time or any(event["plan"] == number and event["t0"] < time for event in era.of["delete"]) for era in self.eras)

    def check_requests(self, era: Era) -> None:
        for event in era.of["plan"] + era.of["follow"]:
            key, plan = event["key"], self.plans.get(self.plan_of_key.get(event["key"], -1))
            if event["reply"].get("state") == "refused" and event["code"] != 410 or event["kind"] == "plan" and event["code"] in (422, 429):
                asked_again = any(other["key"] == key and other is not event and other["t1"] > event["t0"] for other in era.of["plan"])
                replay = plan and event["kind"] == "plan" and world.clock(plan["publishedAt"]) < event["t0"]
                self.must("a refused request has no plan", not plan or asked_again or replay, key, event["reply"])
            if event["kind"] == "follow" and event["code"]:
                leads_to_it = not plan or event["reply"].get("plan", plan["id"]) == plan["id"]
                self.must("one plan for a key", event["code"] != 404 and leads_to_it, key, event["reply"])
        for event in era.good("plan"):
            plan, question, issued = event["reply"], event["question"], world.clock(event["reply"]["issuedAt"])
            self.must("plans include what was acknowledged", issued >= self.first_asked[event["key"]]["t0"], "plan", plan["id"], "is older than its question")
            same = all(plan["question"].get(field) == question.get(field) for field in ["until", "months", "undated"] + ["since"] * ("last" not in question))
            self.must("a plan answers its question", same, "plan", plan["id"], "has another window than", question)
            paused = any(event["node"] in fault["stopped"] and fault["t0"] < event["t1"] and event["t0"] < fault["t1"] for fault in era.of["fault"])
            if "idempotent-replayed" not in event["head"] and not paused:
                age = event["t1"] - max(issued, event["t0"])
                self.must("no stale plan is handed over", age < MAX_CUT_AGE_SECONDS, "plan", plan["id"], "was", age, "s old")
        for event in era.good("cancel"):
            plan = self.plans.get(self.plan_of_key.get(event["key"], -1))
            self.must("a refused request has no plan", not plan or world.clock(plan["publishedAt"]) < event["t1"], event["key"], "was cancelled")

    def check_latest(self, era: Era) -> None:
        promise = "latest never goes back"
        eligible = {name: [number for number, plan in self.plans.items() if may_be_latest(plan, name)] for name in (None, "a", "b")}
        for event in era.of["latest"]:
            floor, reply = max([0] + [number for number in eligible[event["name"]] if self.was_listed(number, event)]), event["reply"]
            why = event["path"], "at", event["t0"], event["node"], "gave", event["code"], reply.get("id"), "after", floor
            if event["code"] == 200:
                self.must(promise, reply["id"] >= max(floor, event["least"]) and may_be_latest(reply, event["name"]), *why)
            elif event["code"] == 409:
                self.must(promise, floor < event["least"], *why)
            elif event["code"] == 404:
                self.must(promise, not floor or era.number and self.may_be_gone(floor, event["t1"]), *why)
            elif event["code"] == 410:
                self.must(promise, any(self.may_be_gone(number, event["t1"]) for number in [floor, *self.plans] if number >= floor), *why)

    def check_kept(self, era: Era) -> None:
        deleted = {event["plan"]: event for other in self.eras for event in other.good("delete")[::-1]}
        for event in era.of["read"] + era.good("latest"):
            number = event.get("plan") or event["reply"]["id"]
            if event["code"] == 200 and (deletion := deleted.get(number)):
                gone = self.reaches(deletion["t1"], deletion["era"], event)
                self.must("a deleted plan stays deleted", not gone, "plan", number, "was served at", event["t0"])
            elif event["code"] in (200, 404, 410) and number in self.plans and self.was_listed(number, event):
                self.must("plans are kept", event["code"] == 200 or self.may_be_gone(number, event["t1"]), event["path"], event["code"])
        for event in era.good("read"):
            name = event["reply"].get("name")
            if any(number > event["plan"] and plan.get("name") == name and self.was_listed(number, event) for number, plan in self.plans.items()):
                self.must("plans are kept", event["reply"]["superseded"] or era.number, "plan", event["plan"], "is not marked as superseded")
        for command in (command for command in era.commands("verify") if not self.may_be_gone(command["plan"], command["t1"])):
            disturbed = any(fault["t0"] < command["t1"] and command["t0"] < fault["t1"] + 30 for fault in era.of["fault"])
            if command["exit"] in (0, 3, 4) or "REJECTED" in command["text"] or not disturbed:
                due = (0 if self.plans[command["plan"]]["complete"] else 3, 4)
                self.must("a true plan verifies", command["exit"] in due, "plan", command["plan"], command["exit"], command["text"])

    def check(self) -> None:
        for era in self.eras:
            self.check_requests(era)
            self.check_latest(era)
            self.check_kept(era)
            nightly = [plan["id"] for plan in self.plans_of(era) if plan.get("name") == "nightly"]
            self.must("one plan for a key", len(nightly) <= 1 or self.may_be_gone(nightly[0], NEVER), "the nightly plans", nightly)
        by_id = [self.era_of(plan) for plan in self.plans.values()]
        self.must("ids are never used again", by_id == sorted(by_id), "a plan after the restore has an old id")
