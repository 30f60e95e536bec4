"""Wrong or telling answers that take several nodes."""
import os
import shutil
import signal
import time

from cases import mended
from cluster import WORK, Node, alike, batch, depot, formed, kill, places, road_grid, spawn, start, until


def wipe(nodes):
    kill(nodes)
    for node in nodes:
        shutil.rmtree(node.dir)


def planned(node):
    assert until(lambda: node.plan(k=1, seconds=0)[0] == 201)
    plan = node.call("GET", "/v1/plans/latest")[1]
    return f"a {'complete' if plan['complete'] else 'partial'} plan has {plan['drops']}"


@mended("K6", r"no batch was saved")
def emptied_seeds():
    """The three seeds are emptied and started again, while the other two nodes are paused."""
    nodes = formed([Node(number, "--partitions", 1) for number in range(5)], catalog_size=5)
    seeds = nodes[:3]
    seeds[0].save(0, "first", places(10))
    for node in nodes[3:]:
        node.process.send_signal(signal.SIGSTOP)
    wipe(seeds)
    for seed in seeds:
        seed.start(init=False)
    if until(lambda: seeds[0].call("PUT", "/v1/partitions/0/batches/second", batch(places(1)))[0] == 200):
        return f"a batch got 200, and {planned(seeds[0])} of 11 drops"
    assert "depot init" in seeds[0].call("GET", "/readyz")[1]["detail"]
    return "no batch was saved"


@mended("K30", r"three guesses got \[410, 410, 410\]")
def hash_after_a_purge():
    """A batch of one drop is erased and purged. Guesses are then sent under its id."""
    node = formed(alike(3, 1))[0]
    node.save(0, "home", [[10.5, 10.5]])
    node.erase_and_purge(10.5, 10.5)
    codes = [node.call("PUT", "/v1/partitions/0/batches/home", batch([[10.5, lon]]))[0] for lon in (10.499, 10.5, 10.501)]
    return "the receipt is still that of the erased drop" if codes == [409, 200, 409] else f"three guesses got {codes}"


@mended("RE5", r"the open loads are \[{'partition': 0, 'id': 'monday', 'rows': 20, 'savedRows': 10}\]")
def open_load_after_a_power_cut():
    """A load has 10 of its 20 rows. All three nodes are killed, and two come back."""
    nodes = formed(alike(3, 1))
    node, load = nodes[0], "/v1/partitions/0/loads/monday"
    node.insist("PUT", load, {"rows": 20, "batchRows": 10, "sha256": "ab" * 32})
    node.insist("PUT", f"{load}/batches/0", batch(places(10)))
    assert until(lambda: node.status().get("openLoads"))
    kill(nodes)
    start(nodes[:2])
    assert until(lambda: [group["state"] for group in node.status().get("partitions", [])] == ["unavailable"])
    time.sleep(10)
    return f"the open loads are {until(node.status).get('openLoads')}"


@mended("K17", r"unsaved, it exited with 1; 10 rows were saved; a complete plan has 10 of 10 drops")
def abandoned_restore():
    """Under 0.2.0 a restore stops after 10 of a partition's 20 drops. It is abandoned after the upgrade, and those ten are sent again."""
    old, load = formed(alike(3, 1, launcher=os.environ["OLD"])), "/v1/partitions/0/loads/restore-" + "ab" * 16
    old[0].insist("POST", "/v1/admin/restore/begin", {"partitions": [0]})
    old[0].insist("PUT", load, {"rows": 20, "batchRows": 10, "sha256": "ab" * 32, "restore": True})
    drops = places(10)
    old[0].insist("PUT", f"{load}/batches/0", batch(drops))
    kill(old)
    start(nodes := alike(3, 1))
    node = nodes[0]
    assert until(lambda: node.status().get("formatLevel", 0) > 6 and node.status().get("missing"))
    abandon = "admin", "abandon-restore", "--accept-risk", "--url", node.url
    unsaved = spawn(*abandon).wait()
    depot(*abandon, "--save-to", WORK / "saved")
    rows = len((WORK / "saved/0.csv").read_text().splitlines()) - 1
    node.save(0, "first", drops)
    depot("admin", "accept-loss", "--accept-risk", "--url", node.url)
    return f"unsaved, it exited with {unsaved}; {rows} rows were saved; {planned(node)} of 10 drops"


@mended("OR2", r"the restore exited with 0, and its map gets 404")
def old_backup_without_its_maps():
    """A backup of 0.2.0 loses its folder of road maps, which nothing in it shows. No question gets a wrong map."""
    old = formed(alike(3, 1, launcher=os.environ["OLD"]))
    old[0].save(0, "first", places(10))
    depot("roads", "add", road_grid(3)[0], "--name", "grid", "--url", old[0].url)
    depot("backup", "--url", old[0].url, "--out", WORK / "backup", launcher=os.environ["OLD"])
    wipe(old)
    shutil.rmtree(WORK / "backup/roads")
    node = formed(alike(3, 1))[0]
    depot("restore", WORK / "backup", "--url", node.url)
    return f"the restore exited with 0, and its map gets {node.call('GET', '/v1/roads/grid')[0]}"


@mended("RV2b", r"the plan gets 410")
def place_that_an_old_release_expired(expired_first=False, purged=False):
    """Under 0.2.0 a plan has a fixed depot on a drop, which then expires. The node is upgraded and purged."""
    options = "--partitions", 1, "--single-copy"
    old = Node(0, *options, seed_count=1, launcher=os.environ["OLD"])
    old.start()
    old.save(0, "first", places(10))
    (WORK / "0.csv").write_text("lat,lon\n10.5,10.5\n")
    depot("ingest", WORK / "0.csv", "--date", "2024-07-01", "--url", old.url, launcher=os.environ["OLD"])
    if expired_first:
        depot("expire", "--before", "2025-01", "--url", old.url, launcher=os.environ["OLD"])
    assert until(lambda: old.plan(k=1, seconds=0, fixed=[[10.5, 10.5]], since="2025-01-01", undated="include")[0] == 201)
    depot("expire", "--before", "2025-01", "--url", old.url, launcher=os.environ["OLD"])
    if purged:
        depot("purge", "--url", old.url, launcher=os.environ["OLD"])
    kill([old])
    node = Node(0, *options, seed_count=1)
    node.start()
    assert until(lambda: node.status().get("formatLevel", 0) > 6)
    depot("purge", "--url", node.url)
    return f"the plan gets {node.call('GET', '/v1/plans/1')[0]}"


@mended("VG7", r"the plan gets 410")
def place_that_was_given_after_an_old_release_expired_it():
    return place_that_an_old_release_expired(expired_first=True)


@mended("VG7b", r"the plan gets 410")
def the_same_if_that_release_has_purged_since():
    return place_that_an_old_release_expired(expired_first=True, purged=True)
