"""Forgeries of a record's batches, plain plans and reads."""
from copy import deepcopy

from history import History
from plan_rules import can_be_latest, issued
from record import table

OTHER_QUESTIONS = {"radius", "score", "fixed", "only", "within", "exclude"}


class Forger:
    """Each forgery returns the events that replace the record's."""

    def __init__(self, events):
        self.events, self.history = events, History(events)
        plans = [plan for _, plan in sorted(self.history.plans.items()) if plan["complete"] and plan["exact"]
                 and plan["question"]["sites"] != "candidates" and not plan["question"].keys() & OTHER_QUESTIONS]
        self.first = plans[0]
        self.plan = next(plan for plan in plans if plan["k"] in (2, 5, 12) and plan["partitions"][0]["version"] > 3)
        self.put = self.history.acknowledged[-1]

    def edited(self, change):
        """The plan is changed wherever it was seen, so that only the truth can expose it."""
        plan = deepcopy(self.plan)
        change(plan)
        seen = {id(reply) for reply in self.history.sightings if reply["body"]["id"] == plan["id"]}
        return [event | {"body": plan} if id(event) in seen else event for event in self.events]

    def scaled(self, field, scale):
        return self.edited(lambda plan: plan.update({field: plan[field] * scale}))

    def moved(self, items, field, step):
        return self.edited(lambda plan: plan[items][0].update({field: plan[items][0][field] + step}))

    def added(self, like, **fields):
        return self.events + [like | fields]

    def certificate(self, change):
        path = f"/v1/plans/{self.plan['id']}/certificate.csv"
        rows = change(table(self.history.file(self.plan["id"], "/certificate.csv")))
        text = "\n".join(["header", *(",".join(map(str, row)) for row in rows)])
        return [event | {"body": text} if event.get("path") == path and event["status"] == 200 else event
                for event in self.events]

    def planted(self):
        """A covered batch turns out to have held one more drop, far from all others."""
        content, far = self.history.versions[0][2], [-70.0] * len(self.plan["sites"][0]["at"])
        return [event | {"places": event["places"] + [[far, 1]]}
                if event["kind"] == "batch" and event["content"] == content else event for event in self.events]

    def forgeries(self):
        put, answer, kinds = self.put, self.put["body"], self.history.kinds
        late = {"start": self.events[-1]["at"], "end": self.events[-1]["at"] + 1}
        read = self.history.replies("latest", 200)[-1] | late | {"name": None, "at_least": None}
        rival = next(other for other in self.history.acknowledged if other["content"] != put["content"])
        newest = next(other for other in reversed(self.history.acknowledged) if other["partition"] == 0
                      and other["body"]["version"] > self.plan["partitions"][0]["version"])
        yield "B1", "an acknowledgment by one machine", self.added(
            {"kind": "unwritable"}, partition=0, start=0, end=float("inf"))
        yield "P2", "a plan over a partition that had no replica", self.added(
            {"kind": "unavailable"}, partition=0, start=0, end=float("inf"))
        yield "B2", "a batch saved twice", self.added(put, body=answer | {"version": answer["version"] + 1})
        yield "B2", "other drops accepted under an old id", self.added(put, content=rival["content"])
        yield "B3", "a 409 for the same drops", self.added(put, status=409)
        yield "B4", "a lost batch's version given again", self.added(
            put, id="new", content=rival["content"], body=answer | {"drops": rival["body"]["drops"]})
        yield "B5", "a bad batch accepted", self.added(put, kind="malformed", row=1)
        yield "B6", "a wrong export", self.added(self.history.replies("export", 200)[-1], digest="")
        yield "P1", "an acknowledged batch left out", self.added(newest, end=issued(self.plan) - 0.001)
        yield "P2", "a partition silently omitted", self.edited(lambda plan: plan["partitions"].pop())
        yield "P2", "a partition covered twice", self.edited(lambda plan: plan["partitions"].append(plan["partitions"][0]))
        yield "P3", "a drop counted twice", self.moved("partitions", "drops", 1)
        yield "P3", "a wrong version named", self.moved("partitions", "version", -1)
        yield "P4", "a far drop unnoticed", self.planted()
        yield "P4", "a radius too small", self.scaled("radius", 1 - 2e-6)
        yield "P4", "a radius too large", self.scaled("radius", 1 + 2e-6)
        yield "P5", "a site's radius too small", self.moved("sites", "radius", -0.01 * self.plan["radius"])
        yield "P6", "a flattering factor", self.scaled("factor", 0.999)
        yield "P7", "a bound above the radius", self.scaled("lowerBound", self.plan["factor"] * 1.001)
        yield "P7", "an invented certificate row", self.certificate(lambda rows: [(rows[0][0] + 1e-6, *rows[0][1:]), *rows[1:]])
        yield "P7", "a row too heavy", self.certificate(lambda rows: [(*row[:-1], row[-1] + 2 ** 40 * (row == rows[0])) for row in rows])
        yield "P8", "one request, two plans", self.added(read, body=self.plan | {"id": 10 ** 9})
        yield "P9", "another question's plan", self.scaled("k", 2)
        yield "P10", "a plan that admits to being late", self.edited(lambda plan: plan.update(publishedAt="2999-01-01T00:00:00Z"))
        yield "P10", "a plan that appeared long after a batch that it lacks", self.added(
            read, status=404, body={}, start=newest["end"] + 5.001, end=newest["end"] + 5.002)
        yield "O1", "a version that falls", self.added(read, body=self.first | {"id": 10 ** 9})
        yield "O2", "latest going back", self.added(read, body=self.first)
        yield "O2", "latest forgotten", self.added(read, status=404, body={})
        yield "O3", "atLeast ignored", self.added(read, body=self.history.plans[max(
            plan["id"] for plan in self.history.plans.values() if can_be_latest(self.history, plan, None))], at_least=10 ** 9)
        yield "O4", "a plan lost", self.added(kinds["get"][-1], status=404)
        yield "O4", "one id, two plans", self.added(read, body=self.plan | {"issuedAt": self.first["issuedAt"]})
        yield "O5", "an old plan not superseded", self.added(read, body=self.first | {"superseded": False})
        yield "O7", "a replay unmarked", self.added(self.history.replies("post", 201)[0], **late, headers={})
        yield "H1", "a 503 without Retry-After", self.added(put, status=503)
        yield "F2", "no recovery", self.added({"kind": "stuck"}, after="forgery")
        yield "C1", "a wrong exit code", self.added(kinds["expect"][0], promise="C1", wanted=3, got=0)
