"""Clients that ask for plans, and clients that read them."""
import itertools
import json
import re
import time
from collections import Counter

from record import digest, exchange, table

NAMES = [None, None, "nightly", "what-if"]


class Planners:
    def __init__(self, cluster, record):
        self.cluster, self.record = cluster, record
        self.numbers = itertools.count(1)
        self.at_work = None
        self.seen = []

    def question(self, **fields):
        """Each has an epsilon of its own, by which any plan in the archive is traced to its question."""
        fields["epsilon"] = round(fields.get("epsilon", 0.1) + next(self.numbers) * 1e-7, 7)
        question = {"threads": 2, **{name: value for name, value in fields.items() if value is not None}}
        self.record.note("question", question=question)
        return question

    def post(self, question, headers=None, timeout=45):
        reply = self.record.call("post", self.cluster.any_url(), "POST", "/v1/plans", json.dumps(question), headers,
                                 timeout, question=question, sent_headers=headers or {})
        if reply["status"] == 201:
            self.seen.append(reply["body"])
        return reply

    def any_question(self, random, partial):
        return self.question(k=random.choice([1, 2, 5, 5, 12, 12, 40, 40, 120]), seconds=random.choice([0, 0.3, 1, 2]),
                             epsilon=random.choice([0.001, 0.1, 0.1, 1]), sites=random.choice(["anywhere", "drops"]),
                             allowPartial=partial, fresh=random.random() < 0.2, oneRound=random.random() < 0.15,
                             name=random.choice(NAMES), factor=random.choice([None, None, 1.3]))

    def ask(self, random):
        self.post(self.any_question(random, random.random() < 0.6))
        time.sleep(0.7)

    def ask_repeatedly(self, random):
        """An impatient client, which hangs up and asks elsewhere under the same key."""
        question = self.any_question(random, random.random() < 0.5)
        for timeout in (0.05, 1, 20, 20):
            self.post(question, {"Idempotency-Key": f"key-{question['epsilon']}"}, timeout)
        time.sleep(0.7)

    def ask_and_follow(self, random):
        question = self.question(k=random.choice([12, 40]), seconds=random.choice([2, 3, 6]), name="nightly")
        reply = self.post(question, {"Prefer": "respond-async"}, 10)
        path, deadline = reply["headers"].get("Location"), time.time() + 45
        while path and time.time() < deadline:
            reply = self.record.call("follow", self.cluster.any_url(), "GET", path, timeout=2, question=question)
            body = reply["body"] if isinstance(reply["body"], dict) else {}
            self.at_work = body.get("planner", self.at_work)
            if body.get("state") in ("published", "refused") or reply["status"] == 404:
                break
            time.sleep(0.1)
        time.sleep(0.2)

    def read_latest(self, url, random):
        name = random.choice(NAMES)
        at_least = self.seen[-1]["id"] if self.seen and random.random() < 0.3 else None
        query = "&".join(f"{key}={value}" for key, value in [("name", name), ("atLeast", at_least)] if value)
        self.record.call("latest", url, "GET", f"/v1/plans/latest?{query}", timeout=20, name=name, at_least=at_least)
        time.sleep(0.25)

    def read_archive(self, random):
        time.sleep(0.7)
        if self.seen:
            self.fetch(random.choice(self.seen)["id"], ["", "/sites.csv"], 1)
            if covered := self.seen[-1]["partitions"]:
                entry = random.choice(covered)
                self.export(self.cluster.any_url(), entry["partition"], random.choice([entry["version"], None]))

    def fetch(self, plan, parts, attempts):
        for part in parts:
            for _ in range(attempts):
                reply = self.record.call("get", self.cluster.any_url(), "GET", f"/v1/plans/{plan}{part}", plan=plan,
                                         part=part)
                if reply["status"] == 200:
                    break
                time.sleep(0.3)
        return reply

    def fetch_whole(self, plan, parts):
        reply = self.fetch(plan, parts[:1], 10)
        among_candidates = reply["status"] == 200 and reply["body"]["question"]["sites"] == "candidates"
        has_discs = reply["status"] == 200 and reply["body"].get("certificate", {}).get("discs", 0) > 0
        self.fetch(plan, parts[1:] + ["/candidate-sites.csv"] * among_candidates + ["/discs.csv"] * has_discs, 10)

    def list_archive(self):
        path, plans = "/v1/plans?limit=37", []
        for _ in range(1000):
            reply = self.record.call("list", self.cluster.any_url(), "GET", path)
            if reply["status"] == 200:
                plans += [plan["id"] for plan in reply["body"]["plans"]]
                if not (path := reply["body"].get("next")):
                    break
        self.record.note("archive", plans=plans)
        return plans

    def export(self, url, partition, version):
        """Only a digest of the drops goes into the record."""
        began, (reply, places) = time.time(), read_drops(url, partition, version)
        self.record.note("export", url=url, partition=partition, asked=version, start=began, end=time.time(),
                         status=reply["status"], version=int(reply["headers"].get("Depot-Version", -1)),
                         digest=digest(places), drops=sum(places.values()))


def read_drops(url, partition, version=None):
    path = f"/v1/partitions/{partition}/drops" + ("" if version is None else f"?version={version}")
    places = Counter()
    while (reply := exchange(url, "GET", path))["status"] == 200:
        for *place, count in table(reply["body"]):
            places[tuple(place)] += int(count)
        if not (link := re.search("<(.*)>", reply["headers"].get("Link", ""))):
            break
        path = link[1]
    return reply, places
