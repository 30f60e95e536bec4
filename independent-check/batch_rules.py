"""The promises about batches. Each rule yields (promise, complaint)."""
from collections import defaultdict

from record import digest


def one_answer_for_each_id(history):
    attempts = defaultdict(list)
    for put in history.kinds["put"]:
        attempts[put["partition"], put["id"]].append(put)
    for address, puts in attempts.items():
        saved = [put for put in puts if put["status"] == 200]
        if len(answers := {(put["content"], put["body"]["version"]) for put in saved}) > 1:
            yield "B2", f"{address} was saved as each of these (content, version): {answers}"
        for put in puts:
            if put["status"] == 409 and not any(is_rival(history, put, other, saved) for other in puts):
                yield "B3", f"{address} got a 409, though no other drops were saved under it"
            if 400 <= put["status"] < 500 and put["status"] not in (408, 409, 429):
                yield "B5", f"the good batch {address} got {put['status']}: {put['body']}"


def is_rival(history, put, other, saved):
    won = other["content"] == saved[0]["content"] if saved else not history.kinds["archive"]
    return won and other["content"] != put["content"] and other["start"] < put["end"]


def one_batch_for_each_version(history):
    for put in history.acknowledged:
        answer, drops = put["body"], sum(count for _, count in history.batches[put["content"]])
        if (answer["partition"], answer["drops"]) != (put["partition"], drops):
            yield "B4", f"{put['path']} had {drops} drops, but was answered {answer}"
        if history.versions[put["partition"]][answer["version"]] != put["content"]:
            yield "B4", f"{put['path']} was given another batch's version: {answer}"
    for partition, versions in history.versions.items():
        if history.kinds["archive"] and (gaps := set(range(1, max(versions, default=0))) - set(versions)):
            yield "B4", f"no batch of ours made the versions {sorted(gaps)} of partition {partition}"


def first_chances(history):
    """When each content could first have been saved. A request that got a 429 saved nothing."""
    chances = defaultdict(lambda: float("inf"))
    for put in history.kinds["put"]:
        if put["status"] != 429:
            chances[put["content"]] = min(chances[put["content"]], put["start"])
    return chances


def versions_follow_time(history):
    chances, latest_chance = first_chances(history), defaultdict(float)
    for put in sorted(history.acknowledged, key=lambda put: put["body"]["version"]):
        if put["end"] < latest_chance[put["partition"]]:
            yield "B4", f"{put['path']} got {put['body']} before the batch of a lower version was sent"
        latest_chance[put["partition"]] = max(latest_chance[put["partition"]], chances[put["content"]])


def one_machine_acknowledges_nothing(history):
    chances = first_chances(history)
    for outage in history.kinds["unavailable"] + history.kinds["unwritable"]:
        for put in history.acknowledged:
            if (put["partition"] == outage["partition"]
                    and outage["start"] < chances[put["content"]] and put["end"] < outage["end"]):
                yield "B1", f"{put['path']} was acknowledged with two of its replicas dead"


def malformed_batches_are_refused(history):
    for put in history.kinds["malformed"]:
        if put["status"] in (200, 409) or put["status"] == 400 and put["body"].get("row") != put["row"]:
            yield "B5", f"{put['path']}, bad in row {put['row']}, got {put['status']}: {put['body']}"


def exports_are_the_batches(history):
    digests = {}
    for export in sorted(history.replies("export", 200), key=lambda export: export["version"]):
        partition, version = key = export["partition"], export["version"]
        if key not in digests and history.knows(*key):
            digests[key] = digest(history.places(*key))
        wrong = digests[key] != export["digest"] if key in digests else history.kinds["archive"]
        if wrong or export["asked"] not in (None, version):
            yield "B6", f"not the drops of that version: {export}"
        if export["asked"] is None and any(put["partition"] == partition and put["end"] < export["start"]
                                           and put["body"]["version"] > version for put in history.acknowledged):
            yield "B6", f"the current drops lack an acknowledged batch: {export}"
    for export in history.replies("export", 404):
        yield "B6", f"a version that a plan covered is denied: {export}"


RULES = [one_answer_for_each_id, one_batch_for_each_version, versions_follow_time, one_machine_acknowledges_nothing,
         malformed_batches_are_refused, exports_are_the_batches]
