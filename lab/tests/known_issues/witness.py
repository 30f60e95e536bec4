"""A partition on five machines that has lost one replica, or two."""
import shutil

from cases import mended
from cluster import Node, alike, formed, kill, members, places, until, unwritable
from two_faulty_disks import copy_disk, describe_plan, put_back, stop_for_long


def one_partition(repair_after: int) -> tuple[list[Node], list[Node]]:
    """Its replicas, which have ten drops, and the other nodes."""
    nodes = formed(alike(5, 1, "--repair-after", repair_after), catalog_size=5)
    nodes[0].save(0, "first", places(10))
    holders = members(nodes[0].settled(catalog_size=5)["partitions"][0])
    return [node for node in nodes if node.id in holders], [node for node in nodes if node.id not in holders]


@mended("K46", "1 partitions took no write")
def two_replicas_without_the_catalog() -> str:
    """Only two disks would know of such a write."""
    replicas, others = one_partition(3600)
    assert describe_plan(others[0], 10) == "a complete plan has 10 of 10 drops"
    kill([replicas.pop(), *others])
    return f"{unwritable(replicas, [0], 'second', 60)} partitions took no write"


@mended("plans-during-a-rebuild", "a complete plan has 10 of 10 drops")
def plans_during_a_rebuild() -> str:
    """Two replicas die at once. Plans are asked for until the partition has been rebuilt from the third."""
    (survivor, *dead), others = one_partition(30)
    seen = {describe_plan(survivor, 10)}
    survivor.settled(catalog_size=5)
    kill(dead)

    def rebuilt() -> bool:
        seen.add(describe_plan(survivor, 10))
        return any(group["state"] == "healthy" and others[0].id in members(group) for group in survivor.status().get("partitions", []))
    assert until(rebuilt)
    return "; ".join(sorted(seen | {describe_plan(survivor, 10)}))


@mended("restarts-beside-an-omitted-replica", "a complete plan has 70 of 70 drops")
def restarts_beside_an_omitted_replica() -> str:
    """One replica has been dead for long. Another restarts on its own disk, an old one and an empty one."""
    (sound, restarted, absent), _ = one_partition(3600)
    stop_for_long(absent)
    for turn, damage in enumerate([lambda _: None, put_back, lambda node: shutil.rmtree(node.dir)]):
        if damage is put_back:
            copy_disk(restarted)
        sound.save(0, f"before-{turn}", places(10, 1 + turn))
        kill([restarted])
        damage(restarted)
        restarted.start()
        sound.save(0, f"after-{turn}", places(10, 4 + turn))
    return describe_plan(sound, 70)
