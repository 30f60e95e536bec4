"""Splits that never end, and what goes wrong after one."""
import os
import time

from cases import open_bug
from cluster import Node, alike, depot, formed, kill, members, places, spawn, until
from sharding import answer, await_loss, healthy, lone_node, shards, snapshot, split
from tight_disks import on_small_disks
from two_faulty_disks import describe_plan


def ask_for_split(node: Node, leaves: int) -> tuple:
    return answer(node, "POST", f"/v1/admin/partitions/0/split?leaves={leaves}")


@open_bug("OT5", "the drain exited with 0 while the node still held shards")
def drain_by_the_command_of_0_3() -> str:
    """That command sees only shard 0."""
    previous, nodes = os.environ["PREVIOUS"], formed(alike(4, 1))
    split(nodes[0], 16)
    assert healthy(nodes[0])
    root = members(shards(nodes[0])[0])
    asked, leaver = next(node for node in nodes if node.id in root), next(node for node in nodes if node.id not in root)

    def held() -> int:
        return sum(leaver.id in members(shard) for shard in until(lambda: shards(asked)).values())
    assert held() > 10
    code = spawn("admin", "drain", leaver.id, "--url", asked.url, launcher=previous).wait(600)
    return f"the drain exited with {code} while the node {'still held' if held() else 'held no'} shards"


@open_bug("CS5", "the status names the loss; a plan gets 503 as unavailable, and an export 503")
def lost_seal() -> str:
    node = lone_node()
    node.save(0, "first", places(10))
    put_back = snapshot(node, "partition-0")
    node.save(0, "second", places(10, 1))
    split(node, 2)
    for number in range(8):
        node.save(0, f"later-{number}", places(10, 2 + number))
    assert describe_plan(node, 100) == "a complete plan has 100 of 100 drops"
    put_back()
    await_loss(node)
    assert until(lambda: "were lost" in str(node.status()))
    code, refusal = node.plan(k=2, seconds=5)
    reason = "as unavailable" if "are unavailable" in str(refusal) else refusal
    return f"the status names the loss; a plan gets {code} {reason}, and an export {node.call('GET', '/v1/partitions/0/drops')[0]}"


@open_bug("CS3", "after 70 s a child is still opening on the lost nodes")
def two_members_of_a_new_child_are_lost() -> str:
    nodes = formed(alike(7, 1, "--repair-after", 5), catalog_size=5)
    root = members(shards(nodes[0])[0])
    asked, gone = next(node for node in nodes if node.id in root), [node for node in nodes if node.id not in root][-2:]
    assert ask_for_split(asked, 8)[0] == 202
    end = time.monotonic() + 60
    while not any(any(node.dir.glob("groups/partition-*00000")) for node in nodes):  # The status would show the children too late.
        assert time.monotonic() < end, "no child was placed"
        time.sleep(0.002)
    kill(gone)

    def stuck() -> bool:
        return any(shard["state"] == "opening" and all(node.id in members(shard) for node in gone) for shard in shards(asked).values())
    assert until(stuck, 30), "no child was caught before its founding"
    depot("admin", "lost", ",".join(node.id for node in gone), "--accept-risk", "--url", asked.url)
    time.sleep(70)
    return f"after 70 s {'a' if stuck() else 'no'} child is still opening on the lost nodes"


@open_bug("CS6", r"after 70 s [1-9]\d* shards have two copies, and every disk is ample", "--mount")
def repair_beside_empty_leaves() -> str:
    *living, dead = formed(on_small_disks(alike(4, 1, "--repair-after", 5), 8192))
    asked = living[0]
    split(asked, 16)
    assert healthy(asked)
    kill([dead])
    time.sleep(70)
    short = sum(dead.id in members(shard) or len(members(shard)) < 3 for shard in until(lambda: shards(asked)).values())
    disks = {node["disk"] for node in until(asked.status)["nodes"] if node["id"] != dead.id}
    return f"after 70 s {short} shards have two copies, and every disk is {' or '.join(sorted(disks))}"


@open_bug("LM6", r"the split got 202; after 40 s it has 1[0-4] of 15 shards, and the status is healthy, with the problems \[\]", "--mount")
def split_with_no_room() -> str:
    node = formed(on_small_disks(alike(3, 1), 4096))[0]
    code = ask_for_split(node, 8)[0]
    time.sleep(40)
    status = until(node.status)
    seen = f"the status is {status['state']}, with the problems {status['problems']}"
    return f"the split got {code}; after 40 s it has {len(shards(node))} of 15 shards, and {seen}"
