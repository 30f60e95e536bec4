"""Shows that the checker can fail: forges the record in each way that matters, and wants a new complaint for each."""
from batch_rules import exports_are_the_batches
from checker import RULES, in_parallel, recompute
from history import History
from operation_rules import backups_are_cuts
from question_rules import refusals_are_true
from sly_forger import SlyForger

SLOW_RULES = {exports_are_the_batches: "B6", backups_are_cuts: "K1", refusals_are_true: "Q7"}
RECOMPUTED = ("P3", "P4", "P5", "P6", "P7", "P9", "Q2", "Q3", "Q4")

inherited_forgeries = []


def complaints(history, promise, plan):
    found = [complaint for rule in RULES if SLOW_RULES.get(rule, promise) == promise for complaint in rule(history)]
    if promise in RECOMPUTED:
        found += recompute(history, history.plans[plan])[0]
    return sum(broken == promise for broken, _ in found)


def is_caught(index):
    promise, _, forged, true, plan = inherited_forgeries[index]
    return complaints(History(forged), promise, plan) > complaints(true, promise, plan)


def forgeries_are_caught(events):
    forger = SlyForger(events)
    inherited_forgeries[:] = [(*forgery, forger.history, forger.plan["id"]) for forgery in forger.forgeries()]
    caught = dict(zip((what for _, what, *_ in inherited_forgeries), in_parallel(is_caught, range(len(inherited_forgeries)))))
    print(f"{sum(caught.values())} of {len(caught)} forgeries caught", *(f"MISSED: {what}" for what in caught if not caught[what]),
          *(f"This record has nothing to forge for {what}" for what in forger.lacking), sep="\n")
    return all(caught.values())
