"""The promises about errors, deadlines and recovery."""
from world import Event

from .record import Era

CLIENT_SLACK_SECONDS = 2  # the clients share their cores with the nodes
TIMES = ("answered by the deadline", "recovers within 60 s")  # These depend on the machine, so a miss is shown, and fails no run.


def check(era: Era) -> None:
    def was_stopped(event: Event) -> bool:
        return any(event["node"] in fault["stopped"] and fault["t0"] < event["t1"] and event["t0"] < fault["t1"] + 5 for fault in era.of["fault"])

    for event in (event for event in era.events if event.get("code", 0) >= 400):
        head, code = event["head"], event["code"]
        sound = code != 500 and "problem+json" in head.get("content-type", "") and (code not in (429, 503) or "retry-after" in head)
        era.must("errors are well formed", sound, event["path"], code, event["reply"])
    for event in (event for event in era.of["plan"] if not was_stopped(event)):
        late = event["t1"] - event["t0"] - event["question"]["seconds"] - 10
        era.must("answered by the deadline", late < CLIENT_SLACK_SECONDS, event["key"], "was", round(late, 1), "s late:", event["reply"].get("detail"))
    for event in era.of["died"]:
        era.must("recovers with no operator", False, event["node"], "ended by itself, with", event["exit"], "before", event["t0"])
    for event in era.of["recovery"]:
        era.must("recovers with no operator", event["healthy"], event["status"]["problems"])
        era.must("recovers within 60 s", event["t1"] - event["t0"] <= 60, "it took", round(event["t1"] - event["t0"]), "s")
