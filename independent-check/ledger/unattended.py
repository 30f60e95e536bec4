"""Faults that last, and what the cluster must do meanwhile with no operator, by docs/operate/failures.md."""
import random
import time

from exchanges import BUSY, call, expect, note, now
from guards import ask
from hard_rounds import replicas_of, until
from judge import SLACK
from nodes import ARGS, NODES, Node
from procedures import catalog, planners, some_partition
from rounds import lose, must_serve, others, revive, spoil, status, takes_batches

WITNESS_MACHINES, OMISSION_SECONDS, RECOVERY_SECONDS = 5, 30, 60


def write_without_catalog(rng: random.Random, p: int, kept: list[Node], promise: int, what: str) -> None:
    lose(rng, *others(*kept), ways=["kill"])
    silent = call(None, "GET", "/v1/plans?limit=1", node=kept[0], timeout=8)[0]["status"] == 503
    note("aim", reached=silent, what=f"no catalog, {what}", needed=True)
    expect(takes_batches(kept, [p], RECOVERY_SECONDS), promise, f"with no catalog and {what}, partition {p} took no batch for {RECOVERY_SECONDS} s")


def round_no_catalog(rng: random.Random) -> None:
    """Most of the catalog dies. On five machines or more, a partition must go on if it keeps all its replicas; on fewer, if it keeps two."""
    members, needed = set(catalog()), 3 if len(NODES) >= WITNESS_MACHINES else 2
    groups = {group["partition"]: sorted(replicas_of(group), key=members.__contains__)[:needed] for group in status()["partitions"]}
    choices = [p for p, kept in groups.items() if 2 * len(members & set(kept)) <= len(members)]
    if note("aim", reached=bool(choices), what="a partition that can outlive the catalog", needed=True)["reached"]:
        write_without_catalog(rng, p := rng.choice(choices), groups[p], 75, f"{needed} replicas up")


def omit(rng: random.Random, what: str) -> None:
    p, members = some_partition(rng)
    away, *kept = rng.sample(members, 3)
    lose(rng, away, ways=["kill"])
    time.sleep(OMISSION_SECONDS + SLACK)
    write_without_catalog(rng, p, kept, 324, f"a replica of {what} partition away for {OMISSION_SECONDS} s")


def round_omitted(rng: random.Random) -> None:
    """A replica has been away for 30 s when most of the catalog dies. It needs a longer --repair-after."""
    omit(rng, "a busy")


def round_omitted_idle(rng: random.Random) -> None:
    """The same, while the clients begin nothing new."""
    BUSY.clear()
    try:
        omit(rng, "an idle")
    finally:
        BUSY.set()


def round_together(rng: random.Random) -> None:
    """A replica dies together with most of the catalog. On five machines or more the documents promise no write, and say that there is none."""
    p, members = some_partition(rng)
    lose(rng, *others(*rng.sample(members, 2)), ways=["kill"])
    start = now()
    takes_batches(NODES, [p], 8)
    note("no witness", start=start, partitions=[p])


def round_alone(rng: random.Random) -> None:
    """Two of a partition's replicas die, and so many others that it cannot be rebuilt."""
    p, members = some_partition(rng)
    survivor = rng.choice(members)
    lose(rng, *(others(survivor) if len(NODES) >= WITNESS_MACHINES else set(members) - {survivor}), ways=["kill"])
    start = now()
    takes_batches([survivor], [p], 12), ask({"k": 3, "allowPartial": True}, survivor)
    note("unavailable", start=start, partitions=[p])


def round_absent(rng: random.Random) -> None:
    """After a power cut, one machine stays away."""
    lose(rng, *NODES, ways=["kill"])
    revive(*others(away := rng.choice(NODES)))
    must_serve(others(away), f"{away.id} away after a power cut", 322, RECOVERY_SECONDS)


def round_survivor(rng: random.Random) -> None:
    """Two replicas die at once. Plans go on from the third, which as the leader is not behind, and the partition is rebuilt from it."""
    groups = [group for group in status()["partitions"] if set(planners()) - set(replicas_of(group)[1:])]
    p, (_, *dead) = (group := rng.choice(groups))["partition"], replicas_of(group)
    lose(rng, *dead, ways=["kill"])
    rest = others(*dead)
    expect(until(lambda: ask({"k": 3, "only": [p]}, rng.choice(rest))["status"] == 201, 40), 323, f"no plan from the survivor of partition {p} for 40 s")
    if expect(takes_batches(rest, [p], ARGS.repair_after / 10 + RECOVERY_SECONDS), 323, f"partition {p} was not rebuilt from its survivor"):
        holders = [node.id for node in rest if (node.dir / f"groups/partition-{p}").exists()]
        expect(len(holders) > 1, 1, f"partition {p} took a batch while only {holders} had it")


def round_mid_repair(rng: random.Random) -> None:
    """A replica restarts while its dead peer is being replaced."""
    def repairing() -> list[Node]:
        return [node for group in status(others(dead))["partitions"] if any(replica.get("move") == "joining" for replica in group["replicas"])
                for node in replicas_of(group) if node is not dead]
    lose(rng, dead := rng.choice(some_partition(rng)[1]), ways=["kill"])
    time.sleep(ARGS.repair_after - 1)
    peers = until(repairing, 15, 0.02)
    if note("aim", reached=bool(peers), what="a restart during a repair")["reached"]:
        spoil(rng, peer := rng.choice(peers), ["same"]), revive(peer)
        must_serve(others(dead), f"{peer.id} restarted during the repair of {dead.id}", 322, RECOVERY_SECONDS)
