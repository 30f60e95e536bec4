"""Forgeries of the other questions, replays, loads, backups, the nightly plan and tokens."""
from forger import Forger
from plan_rules import issued
from questions import candidates_of, kind_of, reach_of


class SlyForger(Forger):
    """A short run may have no plan or event of some kind. Those forgeries are skipped, and listed as `lacking`."""

    def forgeries(self):
        self.lacking = []
        yield from super().forgeries()
        yield from self.of_any_plan()
        for what, wanted, forge in [
            ("fixed depots", lambda plan, asked: "fixed" in asked and plan.get("lowerBound"), self.of_fixed),
            ("candidates", lambda plan, asked: plan["question"]["sites"] == "candidates" and plan.get("lowerBound"), self.of_candidates),
            ("a radius", lambda plan, asked: plan.get("leastSites", 0) > 1 and plan["radius"], self.of_fewest),
            ("a score", lambda plan, asked: kind_of(asked) == "score", self.of_score),
            ("some partitions", lambda plan, asked: "only" in asked, self.of_region),
            ("polygons", lambda plan, asked: plan.get("leftOut"), self.of_polygons),
            ("suspects", lambda plan, asked: plan["suspects"], self.of_suspects),
            ("an open load", lambda plan, asked: plan["openLoads"], self.of_open_load),
            ("a warm start", lambda plan, asked: "movement" in plan and plan["k"] > 4, self.of_warm_start),
        ]:
            plans = [plan for _, plan in sorted(self.history.plans.items()) if plan["complete"] and plan["exact"]
                     and wanted(plan, self.history.question_of(plan) or {})]
            self.lacking += [what] * (not plans)
            for self.plan in plans[:1]:
                yield from forge(self.history.question_of(self.plan))
        for kind, wanted, forge in [("put", lambda put: put["status"] == 200 and "headers" in put, self.of_replay),
                                    ("open", lambda opening: opening["status"] == 409, self.of_rival_load),
                                    ("loads", lambda listing: listing["status"] == 200, self.of_listing),
                                    ("backup", lambda backup: backup["partitions"], self.of_backup),
                                    ("ingest", bool, self.of_ingest), ("schedule", bool, self.of_night),
                                    ("stranger", lambda attempt: attempt["refusals"] == [403], self.of_stranger)]:
            events = list(filter(wanted, self.history.kinds[kind]))
            self.lacking += [kind] * (not events)
            for event in events[-1:]:
                yield from forge(event)
        for promise, probe in {probe["promise"]: probe for probe in self.history.kinds["expect"]}.items():
            yield promise, f"a wrong answer to the probe '{probe['what']}'", self.added(probe, got="forged")

    def late(self):
        return {"start": self.events[-1]["at"], "end": self.events[-1]["at"] + 1}

    def as_latest(self):
        return self.added(self.history.replies("latest", 200)[-1], start=0, name=None, at_least=None, body=self.plan)

    def refused(self, status, **body):
        return self.added(self.history.kinds["post"][0], status=status, body=body, question=self.history.question_of(self.plan))

    def of_any_plan(self):
        self.plan = next(plan for _, plan in sorted(self.history.plans.items(), reverse=True) if plan["complete"]
                         and self.history.question_of(plan).keys() == {"k", "seconds", "threads", "epsilon"})
        yield "Q7", "a 422 for a question that has an answer", self.refused(422)
        yield "Q7", "a 400 for a good question", self.refused(400)
        yield "T1", "a recovery of over a minute", self.added(self.history.kinds["whole"][0], seconds=61)
        post = self.history.replies("post", 201)[0] | {"url": "forged", "sent_headers": {}}
        yield "T3", "a reply after its deadline", self.added(post, start=post["end"] - post["question"]["seconds"] - 12)
        yield "T4", "a plan that came long after its cut", self.added(post, end=issued(post["body"]) + self.history.skew + 7)
        yield "Q8", "a plan issued after its withdrawal", self.added(
            {"kind": "withdraw"}, status=204, path="", question=self.plan["question"], end=issued(self.plan) - self.history.skew - 0.01)
        yield "O6", "a version with two digests", self.added(self.history.replies("post", 201)[0], body=self.plan | {
            "id": 10 ** 9, "partitions": [entry | {"digest": "0"} for entry in self.plan["partitions"]]})
        yield "H3", "a 500", self.added(self.put, status=500)

    def of_fixed(self, asked):
        yield "P9", "a fixed depot moved", self.edited(lambda plan: plan["sites"][0]["at"].append(plan["sites"][0]["at"].pop() + 1e-7))
        yield "Q1", "a fixed depot unmarked", self.edited(lambda plan: plan["sites"][0].pop("fixed"))
        row = self.history.file(self.plan["id"], "/certificate.csv").splitlines()[1].split(",")
        yield "P7", "a row at a fixed depot", self.asked_otherwise(fixed=asked["fixed"] + [list(map(float, row[:-1]))])

    def asked_otherwise(self, **fields):
        asking = self.history.asking_of(self.plan)
        return [event | {"question": event["question"] | fields} if event is asking else event for event in self.events]

    def of_candidates(self, asked):
        others = self.asked_otherwise(sites=[site for site in candidates_of(self.history.space, asked)
                                             if list(site) != self.plan["sites"][-1]["at"]])
        yield "P9", "a site that is no candidate", others
        yield "Q1", "other candidates listed", others
        yield "P7", "a bound above the radius, among candidates", self.scaled("lowerBound", self.plan["factor"] * 1.001)

    def of_fewest(self, asked):
        yield "Q3", "a radius not reached", self.asked_otherwise(radius=self.plan["radius"] * (1 - 2e-6))
        yield "Q4", "more sites called needed than suffice", self.edited(lambda plan: plan.update(leastSites=plan["k"] + 1))
        yield "Q4", "a proof for a smaller radius", self.asked_otherwise(radius=reach_of(asked) * 1000 if self.history.space == "geo" else 1e19)

    def of_score(self, _):
        yield "Q1", "a score with a bound", self.edited(lambda plan: plan.update(lowerBound=1))
        yield "P4", "a flattering score", self.scaled("radius", 1 - 2e-6)
        yield "O2", "a score as the latest", self.as_latest()

    def of_region(self, asked):
        other = min(set(range(self.history.partitions)) - set(asked["only"]))
        yield "P2", "a partition covered unasked", self.edited(
            lambda plan: plan["partitions"].append({"partition": other, "version": 0, "drops": 0}))
        yield "Q7", "a refusal for a partition that was not asked for", self.refused(503, missing=[other], detail="")
        yield "O2", "a region's plan as the latest", self.as_latest()

    def of_polygons(self, asked):
        yield "Q2", "a drop left out uncounted", self.moved("partitions", "leftOut", -1)
        yield "O2", "a plan that leaves drops out as the latest", self.as_latest()
        field = "within" if "within" in asked else "exclude"
        yield "P3", "polygons taken the wrong way round", self.asked_otherwise(within=asked[field], exclude=asked[field])

    def of_suspects(self, _):
        yield "Q5", "a suspect unlisted", self.edited(lambda plan: plan["suspects"].pop())
        yield "Q5", "a suspect's isolation", self.moved("suspects", "isolation", self.plan["suspects"][0]["isolation"] / 1000)

    def of_warm_start(self, _):
        yield "Q6", "a start from another question's plan", self.edited(lambda plan: plan["movement"].update(fromPlan=self.first["id"]))

    def of_open_load(self, _):
        yield "L3", "an open load left out of a plan", self.edited(lambda plan: plan["openLoads"].pop())
        yield "L3", "an open load's rows miscounted", self.edited(lambda plan: plan["openLoads"][0].update(savedRows=1))

    def of_replay(self, put):
        yield "B7", "a replay unmarked", self.added(put, **self.late(), headers={})

    def of_rival_load(self, opening):
        yield "L1", "a load opened with other rows", self.added(opening, status=200)

    def of_listing(self, listing):
        load = listing["body"]["loads"][0]
        yield "L2", "a load forgotten", self.added(listing, body={"loads": []})
        yield "L2", "a load's rows counted twice", self.added(listing, body={"loads": [load | {"savedRows": 2 * load["rows"]}]})
        yield "L2", "a load in the wrong state", self.added(
            listing, body={"loads": [load | {"state": "open" if load["state"] == "complete" else "complete"}]})

    def of_backup(self, backup):
        first, *rest = backup["partitions"]
        yield "K1", "a backup of other drops", self.added(backup, partitions=[first | {"found": first["found"] | {"digest": ""}}, *rest])
        yield "K1", "a backup with a false checksum", self.added(backup, partitions=[first | {"sha256": ""}, *rest])
        yield "K1", "a backup without a partition", self.added(backup, partitions=rest)
        yield "K1", "a failed backup that looks finished", self.added(backup, code=1)
        yield "K1", "a backup that blames a catalog which answered", self.added(backup, code=1, output="the catalog did not answer")
        yield "K1", "a backup that lacks an acknowledged batch", self.added(
            self.put, partition=0, body={"partition": 0, "version": first["version"] + 1, "drops": 1},
            end=backup["start"] - 0.001)

    def of_ingest(self, _):
        """The cluster has one version more than we sent files."""
        export = [export for export in self.history.replies("export", 200) if export["partition"] == self.history.partitions - 1][-1]
        yield "B6", "a file counted twice", self.added(export, version=export["version"] + 1)

    def of_night(self, schedule):
        plan = next(plan for plan in self.history.plans.values() if plan.get("name") == schedule["name"])
        reply = self.history.replies("post", 201)[0]
        yield "N1", "a night with two plans", self.added(reply, body=plan | {"id": 10 ** 9})
        yield "N1", "a night without a plan", self.added(schedule, name="never")
        yield "N1", "a night that leads to another plan", self.added(reply, kind="night", status=303, body={"plan": self.first["id"]})

    def of_stranger(self, attempt):
        yield "S1", "a token that opens another duty", self.added(attempt, status=200)
        yield "S1", "a token refused for its own duty", self.added(attempt, status=403, refusals=[])
        yield "S1", "a 503 that blames a catalog which answered", self.added(
            attempt, status=503, body={"detail": "the catalog did not answer"}, needs_catalog=True, **self.late())
        just_started = self.late() | {"node_started": self.late()["start"] - 0.001}
        empty = {"detail": "waiting for [a]: this disk is empty, and only [b] vouch for cluster c", "missing": []}
        yield "S1", "a 503 for an empty disk from a node that was not emptied", self.added(attempt, status=503, body=empty, **just_started)
        for detail in ("starting", "waiting for the seeds [a] to answer"):
            body = {"detail": detail, "missing": []}
            yield "S1", f"'{detail}' from a node that had long run", self.added(attempt, status=503, body=body, **just_started | {"node_started": 0})
            yield "S1", f"'{detail}' to a caller with no token", self.added(attempt, status=503, body=body, refusals=[401], **just_started)
