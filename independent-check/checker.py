"""Holds a record against the promises in README.md."""
import multiprocessing
import os
import signal
from collections import Counter, defaultdict

import batch_rules
import operation_rules
import plan_rules
import question_rules
from history import History
from recompute import Recomputation

SLACK_SECONDS = 1

inherited_history = None


def errors_are_problems(history):
    for reply in history.events:
        if "method" in reply and reply["status"] >= 400:
            if ("application/problem+json" not in reply["headers"].get("Content-Type", "")
                    or reply["status"] in (429, 503) and "Retry-After" not in reply["headers"]):
                yield "H1", f"{reply['path']} got {reply['status']} with {reply['headers']}"
            if reply["kind"] == "post" and reply["status"] == 503 and "missing" not in reply["body"]:
                yield "H1", f"a plan was refused without 'missing': {reply['body']}"


def the_cluster_recovers(history):
    for stuck in history.kinds["stuck"]:
        yield "F2", f"the cluster never became whole after {stuck['after']}"
    for reply in history.replies("post", 500) + history.replies("follow", 500):
        if reply["body"].get("state") == "refused":
            yield "P8", f"a request ended with its planner, and was not taken over: {reply['body']['detail']}"
    for exited in history.kinds["exited"]:
        yield "F2", f"{exited['node']} exited by itself after {exited['after']}"


def probes_get_their_answers(history):
    for probe in history.kinds["expect"]:
        if probe["wanted"] != probe["got"]:
            yield probe["promise"], f"{probe['what']}: wanted {probe['wanted']}, got {probe['got']} {probe['detail']}"


def deadlines_are_kept(history):
    """They are held against a node only while it answers its probes, since a paused one can answer nothing."""
    def responsive(reply):
        return not any(stall["url"] == reply["url"] and stall["start"] < reply["end"] and reply["start"] < stall["end"]
                       for stall in history.kinds["stall"])

    for whole in history.kinds["whole"]:
        if whole["seconds"] > 60:
            yield "T1", f"whole {whole['seconds']:.0f} s after {whole['after']}, at load average {whole['load']:.0f}"
    for post in history.kinds["post"]:
        late = post["end"] - post["start"] - post["question"]["seconds"]
        if late > 10 + SLACK_SECONDS and responsive(post):
            yield "T3", f"{post['url']} at {post['start']} answered {post['status']}, {late:.1f} s after the question's seconds"
        if post["status"] == 201 and not post["sent_headers"]:
            age = post["end"] - plan_rules.issued(post["body"]) - history.skew
            if age > 5 + SLACK_SECONDS and responsive(post):
                yield "T4", f"plan {post['body']['id']} came {age:.1f} s after its cut"


def delays(history):
    """Faults may delay a plan up to its deadline, and a run is never without them. So these are figures, and no breach."""
    for post in history.replies("post", 201):
        if post["question"]["seconds"] and (late := post["end"] - post["start"] - post["question"]["seconds"]) > 3.5:
            yield "T2", f"plan {post['body']['id']} came {late:.1f} s late"


RULES = [*batch_rules.RULES, *plan_rules.RULES, *question_rules.RULES, *operation_rules.RULES, errors_are_problems,
         the_cluster_recovers, probes_get_their_answers, deadlines_are_kept]


def recompute(history, plan):
    """The complaints, and what became of the certificate."""
    if not all(history.knows(entry["partition"], entry["version"]) for entry in plan["partitions"]):
        ended = history.kinds["archive"]
        return [("P3", f"plan {plan['id']} names a version that no batch made")] if ended else [], "not recomputed"
    recomputation = Recomputation(history, plan)
    return [(promise, f"plan {plan['id']}: {text}") for promise, text in recomputation.complaints()], recomputation.proof


def recompute_in_child(plan):
    return recompute(inherited_history, plan)


def traits(plan):
    yield from (field for field in ("radius", "score", "fixed", "only", "within", "exclude") if field in plan["question"])
    yield from ["candidates"] * (plan["question"]["sites"] == "candidates") + ["with suspects"] * bool(plan["suspects"])


class Verdict:
    def __init__(self, history, breaches, proofs):
        self.history, self.breaches, self.proofs = history, breaches, proofs

    def report(self):
        kinds, plans = self.history.kinds, self.history.plans.values()
        print(f"faults: {len(kinds['fault'])}, at load averages of {min(w['load'] for w in kinds['whole']):.0f} to "
              f"{max(w['load'] for w in kinds['whole']):.0f}; whole within {max(w['seconds'] for w in kinds['whole']):.1f} s")
        for kind in ("put", "malformed", "post", "follow", "withdraw", "latest", "get", "export", "open", "loads", "stranger"):
            print(f"{kind}: {dict(sorted(Counter(reply['status'] for reply in kinds[kind]).items()))}")
        for kind in ("ingest", "backup"):
            print(f"{kind}, by exit code: {dict(Counter(command['code'] for command in kinds[kind]))}")
        print(f"batches: {sum(map(len, self.history.versions.values()))}; drops: {max((p['drops'] for p in plans), default=0)}")
        print(f"plans: {len(plans)}, {sum(not p['complete'] for p in plans)} partial, "
              f"{sum(not p['exact'] for p in plans)} one-round, {sum('movement' in p for p in plans)} warm")
        print("of them:", dict(Counter(trait for plan in plans for trait in traits(plan))))
        print(f"certificates: {dict(self.proofs)}; probes: {len(kinds['expect'])}")
        summarise("LATE", delays(self.history))
        summarise("BREACH", self.breaches)
        print(f"{len(self.breaches)} breaches", flush=True)


def summarise(label, complaints):
    grouped = defaultdict(list)
    for promise, text in complaints:
        grouped[promise].append(text)
    for promise, texts in sorted(grouped.items()):
        print(f"{label} {promise}, {len(texts)} times:", *(text[:400] for text in texts[:5]), sep="\n    ")


def in_parallel(function, items):
    """The children inherit the record, but not our handler of SIGTERM: with it, one can miss the signal that ends the pool."""
    with multiprocessing.get_context("fork").Pool(min(12, len(os.sched_getaffinity(0))), signal.signal, (signal.SIGTERM, signal.SIG_DFL)) as pool:
        return pool.map(function, items, chunksize=1)


def check(events):
    global inherited_history
    history = inherited_history = History(events)
    breaches = [complaint for rule in RULES for complaint in rule(history)]
    results = in_parallel(recompute_in_child, [plan for _, plan in sorted(history.plans.items())])
    breaches += [complaint for complaints, _ in results for complaint in complaints]
    return Verdict(history, breaches, Counter(proof for _, proof in results))
