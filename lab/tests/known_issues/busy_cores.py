"""Recovery on a core that other work has mostly taken."""
import atexit
import os
import subprocess
import sys
import time

from cases import open_bug
from cluster import alike, formed, kill, places, start, until

OTHER_PROCESSES = 30


@open_bug("K65", "no plan within 60 s, and one once the other work had ended")
def power_cut_beside_other_work() -> str:
    nodes = formed(alike(3, 5))
    nodes[0].save(0, "first", places(1000))
    kill(nodes)
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    others = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(OTHER_PROCESSES)]
    for process in others:
        atexit.register(process.kill)
    start(nodes)
    os.sched_setaffinity(0, cores)

    def plans() -> bool:
        return nodes[0].plan(k=3, seconds=0)[0] == 201
    began = time.monotonic()
    in_time = until(plans, 60) and time.monotonic() - began < 60
    for process in others:
        process.kill()
    return f"{'a' if in_time else 'no'} plan within 60 s, and {'one' if until(plans) else 'none'} once the other work had ended"
