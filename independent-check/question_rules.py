"""The promises about the other questions that need no assignment of drops. Each rule yields (promise, complaint)."""
import math
from collections import defaultdict

from area import has_polygons, keeps
from geometry import geometry_of
from plan_rules import issued
from questions import candidates_of, given_depots, kind_of, partitions_of, reach_of
from record import table


def answered(history):
    return [(plan, asked) for plan in history.plans.values() if (asked := history.question_of(plan))]


def plans_have_the_fields_of_their_kind(history):
    for plan, asked in answered(history):
        kind, depots = kind_of(asked), len(given_depots(asked))
        wanted = {"lowerBound": kind == "plan", "factor": kind == "plan", "leastSites": kind == "fewest",
                  "only": "only" in asked, "leftOut": has_polygons(asked)}
        if plan["kind"] != kind or any((field in plan) != present for field, present in wanted.items()):
            yield "Q1", f"plan {plan['id']} is a {plan['kind']} with {sorted(plan.keys() & wanted)}"
        if [site.get("fixed", False) for site in plan["sites"]] != [index < depots for index in range(len(plan["sites"]))]:
            yield "Q1", f"plan {plan['id']} does not mark just its first {depots} sites as fixed"
        if "only" in asked and sorted(plan.get("only", [])) != sorted(asked["only"]):
            yield "Q1", f"plan {plan['id']} is about {plan.get('only')}, not {asked['only']}"
        if (listed := history.file(plan["id"], "/candidate-sites.csv")) is not None:
            if set(table(listed)) != set(candidates_of(history.space, asked) or []):
                yield "Q1", f"plan {plan['id']} lists other candidates than it was given"


def suspects_are_the_lonely_sites(history):
    distance = geometry_of(history.space).distance
    for plan, asked in answered(history):
        sites, lonely = plan["sites"], {}
        mean = plan["drops"] / len(sites)
        for index in range(len(given_depots(asked)), len(sites) if plan["exact"] and len(sites) > 1 else 0):
            if 0 < sites[index]["drops"] <= min(max(10, mean / 1000), mean / 10):
                lonely[index] = min(distance(sites[index]["at"], other["at"]) for other in sites if other is not sites[index])
        listed = {suspect["site"]: suspect for suspect in plan["suspects"]}
        surely, maybe = ({index for index, apart in lonely.items() if apart > 2 * plan["radius"] * scale}
                         for scale in (1 + 1e-5, 1 - 1e-5))
        isolations = [suspect["isolation"] for suspect in plan["suspects"]]
        if not (surely <= listed.keys() <= maybe and isolations == sorted(isolations, reverse=True) and all(
                (suspect["at"], suspect["drops"]) == (sites[index]["at"], sites[index]["drops"])
                and math.isclose(suspect["isolation"], lonely[index], rel_tol=1e-5) for index, suspect in listed.items())):
            yield "Q5", f"plan {plan['id']} should suspect the sites {sorted(surely)}, not {plan['suspects']}"


def warm_starts_are_from_the_same_question(history):
    def essence(asked):
        sites = "candidates" if candidates_of(history.space, asked) else asked.get("sites", "anywhere")
        return [sites, *(asked.get(field) for field in ("k", "fixed", "only", "within", "exclude"))]

    for plan, asked in answered(history):
        if earlier := history.plans.get(plan.get("movement", {}).get("fromPlan")):
            if not (earlier["id"] < plan["id"] and earlier["complete"]
                    and essence(history.question_of(earlier) or {}) == essence(asked)):
                yield "Q6", f"plan {plan['id']} started from plan {earlier['id']}"


def refusals_are_true(history):
    for post in history.kinds["post"]:
        asked = post["question"]
        if 400 <= post["status"] < 500 and post["status"] not in (408, 422, 429):
            yield "Q7", f"a good question got {post['status']}: {post['body']}"
        if post["status"] == 503 and set(post["body"].get("missing", [])) - set(partitions_of(asked, history.partitions)):
            yield "Q7", f"a question about {asked.get('only')} was refused for {post['body']['missing']}"
        if post["status"] == 422 and history.kinds["archive"] and not may_have_no_answer(history, post):
            yield "Q7", f"a question that has an answer got {post['body']}, at {post['end']}"


def may_have_no_answer(history, post):
    """It may lack drops until one in its scope is acknowledged, and any drop that is ever saved may be out of reach."""
    asked, distance = post["question"], geometry_of(history.space).distance
    kept, partitions = keeps(history.space, asked), partitions_of(asked, history.partitions)

    def places(before):
        contents = {put["content"] for put in history.acknowledged if put["partition"] in partitions and put["end"] < before}
        return (place for content in contents for place, _ in history.batches[content] if kept(place))

    may_be_partial = asked.get("allowPartial") and (has_polygons(asked) or "only" in asked)
    if asked.get("oneRound") or may_be_partial or not any(places(history.questions[asked["epsilon"]]["at"])):
        return True
    sites = candidates_of(history.space, asked)
    return "radius" in asked and sites and any(
        all(distance(place, site) > reach_of(asked) * (1 - 1e-6) for site in sites + given_depots(asked))
        for place in places(math.inf))


def withdrawn_requests_end(history):
    plans = {plan["question"]["epsilon"]: plan for plan in history.plans.values()}
    for withdrawal in history.kinds["withdraw"]:
        plan = plans.get(withdrawal["question"]["epsilon"])
        if withdrawal["status"] == 404 or withdrawal["status"] == 204 and plan and (
                issued(plan) - history.skew > withdrawal["end"]):
            yield "Q8", f"{withdrawal['path']} got {withdrawal['status']} at {withdrawal['end']}; its plan: {plan and plan['id']}"


def a_version_has_one_digest(history):
    digests, versions = defaultdict(set), defaultdict(set)
    for plan in history.plans.values():
        for entry in plan["partitions"]:
            digests[entry["partition"], entry["version"]].add(entry.get("digest"))
            versions[entry["partition"], entry.get("digest")].add(entry["version"])
    for key, values in [*digests.items(), *versions.items()]:
        if len(values) > 1:
            yield "O6", f"{key} goes with each of {values}"


RULES = [plans_have_the_fields_of_their_kind, suspects_are_the_lonely_sites, warm_starts_are_from_the_same_question,
         refusals_are_true, withdrawn_requests_end, a_version_has_one_digest]
