"""The nightly plan: after a late start, beside wrong clocks and what-ifs, and when it is cancelled."""
import json
import time

from exchanges import PLANS, call, expect, insist, note, now
from hard_rounds import DAY, until
from nodes import NODES
from rounds import lose, revive

FIRST_NIGHT = time.time() - 5.5 * 3600  # A cluster that starts within six hours of the time plans at once.
NIGHT_SECONDS, WHAT_IF_SECONDS, LEAD_SECONDS = 6, 180, 60


def node_options():
    question = {"k": 7, "seconds": NIGHT_SECONDS, "name": "nightly"}
    return ["--nightly-at", time.strftime("%H:%M UTC", time.gmtime(FIRST_NIGHT)), "--nightly-question", json.dumps(question)]


def request_of(night):
    return time.strftime("nightly-%Y-%m-%d", time.gmtime(FIRST_NIGHT + night * DAY))


def nights(seen=set()):
    """How many plans the schedule has made, with those that were deleted since."""
    reply, body = call(None, "GET", "/v1/plans?name=nightly", timeout=5)
    seen.update(plan["id"] for plan in [*list(PLANS.values()), *(body["plans"] if reply["status"] == 200 else [])] if plan.get("name") == "nightly")
    return len(seen)


def listed():
    reply, body = call(None, "GET", "/v1/requests", timeout=3)
    return [request["id"] for request in body["requests"]] if reply["status"] == 200 else []


def restart_planners(rng, count_nights, before):
    """A running planner waits out a jump of all clocks, for up to 30 minutes. One that starts believes them."""
    expect(not until(lambda: count_nights() > before, 10), 67, "a night began at once when all clocks jumped")
    planners = [node for node in NODES if "planner" in node.roles]
    lose(rng, *planners, ways=["kill"]), revive(*planners)
    expect(until(lambda: all(call(None, "GET", "/readyz", node=node, timeout=3)[0]["status"] == 200 for node in planners), 60), 71,
           "the planners were not ready 60 s after their restart")


def with_clocks_ahead(nodes, seconds, attempt):
    fault = note("fault", way="clock", nodes=[node.id for node in nodes], offset=seconds)
    for node in nodes:
        node.offset_clock(seconds)
    attempt()
    for node in nodes:
        node.offset_clock(0)
    fault["end"] = now()


def round_nights(rng):
    def no_night_begins():
        expect(not until(lambda: request_of(1) in listed() or nights() > 1, 15), 93, "two wrong clocks of five began a night early")

    def the_night_passes_what_ifs():
        restart_planners(rng, nights, 1)
        note("fault", way="cut", nodes=[])  # Full planners may refuse other questions.
        replies = [call(None, "POST", "/v1/plans", {"k": 200, "seconds": WHAT_IF_SECONDS}, headers={"Prefer": "respond-async"}, timeout=5)[0] for _ in range(4 * len(planners))]
        note("aim", reached=time.time() < due and any(reply["status"] == 202 for reply in replies), what="a night that fell due beside what-ifs")
        expect(until(lambda: nights() > 1, max(0, due - time.time()) + 60), 67, f"what-ifs of {WHAT_IF_SECONDS} s kept the nightly plan out for a minute")
        for reply in (reply for reply in replies if reply["status"] == 202):
            insist(None, "DELETE", reply["headers"]["Location"], timeout=3, seconds=20)

    def a_cancelled_night_stays_so():
        restart_planners(rng, nights, before := nights())
        if not expect(until(lambda: request_of(2) in listed(), max(0, due - time.time()) + 60, 0.1), 67, "the third night was not listed within a minute"):
            return
        start, reply = now(), insist(None, "DELETE", f"/v1/requests/{request_of(2)}", timeout=3, seconds=20)[0]
        expect(reply["status"] == 204, 67, f"cancelling the night got {reply['status']}")
        if note("aim", reached=now() - start < NIGHT_SECONDS / 2 and nights() == before, what="a night cancelled while it ran")["reached"]:
            time.sleep(3), lose(rng, *planners, ways=["kill"]), revive(*planners)
            expect(not until(lambda: nights() > before, 20 + NIGHT_SECONDS), 61, "a cancelled night got a plan")
    planners = [node for node in NODES if "planner" in node.roles]
    expect(until(nights, 150) == 1, 67, f"a cluster that began within six hours of the time has {nights()} nightly plans")
    with_clocks_ahead(planners[:2], DAY, no_night_begins)
    for night, attempt in ((1, the_night_passes_what_ifs), (2, a_cancelled_night_stays_so)):
        due = time.time() + LEAD_SECONDS
        with_clocks_ahead(NODES, int(FIRST_NIGHT // 60 * 60 + night * DAY - due), attempt)
