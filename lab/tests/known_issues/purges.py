"""A purge beside traffic, on nodes that get little time to run."""
import itertools
import signal
import threading
import time

from cases import open_bug
from cluster import WORK, Node, alike, batch, formed, places, spawn, square

RUNNING_SECONDS, STOPPED_SECONDS = 0.01, 0.3


def starve(nodes: list[Node], over: threading.Event) -> None:
    while not over.is_set():
        for sign, seconds in (signal.SIGSTOP, STOPPED_SECONDS), (signal.SIGCONT, RUNNING_SECONDS):
            for node in nodes:
                node.process.send_signal(sign)
            time.sleep(seconds)


def traffic(node: Node, over: threading.Event) -> None:
    for turn in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
        node.call("PUT", f"/v1/partitions/{turn % 2}/batches/{node.id}-{turn}", batch(places(100, turn)))
        node.plan(k=3, seconds=2)


@open_bug("IC16", r"a starved purge exits with 1, says what is not purged, and the next exits with 0")
def purge_on_starved_cores() -> str:
    nodes, over = formed(alike(3, 2)), threading.Event()
    nodes[0].save(0, "first", [[10.5, 10.5], [40, -100]])
    nodes[0].insist("PUT", "/v1/partitions/0/erasures/ticket", square(10.5, 10.5))
    threads = [threading.Thread(target=starve, args=(nodes, over))] + [threading.Thread(target=traffic, args=(node, over)) for node in nodes]
    for thread in threads:
        thread.start()
    try:
        starved = spawn("purge", "--wait", 40, "--url", nodes[0].url, log="starved").wait()
    finally:
        over.set()
    for thread in threads:
        thread.join()
    said = "what is not purged" if "depot: not purged: " in (WORK / "starved.log").read_text() else "something else"
    return f"a starved purge exits with {starved}, says {said}, and the next exits with {spawn('purge', '--url', nodes[0].url).wait()}"
