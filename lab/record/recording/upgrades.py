"""A rolling upgrade, as docs/operate/upgrades.md describes it."""
import signal
import time
from random import Random

from .cluster import until
from .session import Session

SECONDS_ON_OLD_RELEASE = 25


def upgrade(session: Session, r: Random) -> None:
    """The first node also goes back once."""
    session.rest(SECONDS_ON_OLD_RELEASE)
    order, commands, level = r.sample(session.nodes, len(session.nodes)), session.cluster.commands, session.status().get("formatLevel", 0)
    for node, release in [(order[0], "new"), (order[0], "old"), *((node, "new") for node in order)]:
        assert session.becomes_healthy(120), "the cluster did not recover between two steps of the upgrade"
        began = time.time()
        print(time.strftime("%T"), "release", node.id, release, flush=True)
        node.kill(r.choice([signal.SIGTERM, signal.SIGKILL]))
        node.command = commands[node.id][release]
        node.start()
        time.sleep(3)
        session.note(kind="fault", fault="upgrade", first=node.id, stopped=[node.id], t0=began, t1=time.time())
        session.rest(r.uniform(1, 6))
    assert until(lambda: session.status().get("formatLevel", 0) > level, 90), "the format level did not rise"
    session.note(kind="upgraded", t0=time.time())
