"""Requests that a paused node reads long after they were sent."""
import signal

from cases import mended
from cluster import alike, batch, depot, formed, places, until


@mended("LE8b", "the closed load's next batch gets 409")
def late_opening_without_a_revision() -> str:
    """An opening with no `Depot-If-Revision` waits in a paused node, which wakes after the load was closed."""
    paused, front, _ = formed(alike(3, 1, "--repair-after", 3600))
    path, manifest = "/v1/partitions/0/loads/monday", {"rows": 20, "batchRows": 10, "sha256": "ab" * 32}
    paused.process.send_signal(signal.SIGSTOP)
    assert paused.call_once("PUT", path, manifest, timeout=3)[0] == 0
    front.insist("PUT", path, manifest)
    front.insist("PUT", f"{path}/batches/0", batch(places(10)))
    depot("loads", "--close", "monday", "--url", front.url)
    second = ("PUT", f"{path}/batches/1", batch(places(10, 1)))
    assert front.call(*second)[0] == 409
    paused.process.send_signal(signal.SIGCONT)
    until(lambda: front.status().get("openLoads"), 15)
    return f"the closed load's next batch gets {front.call(*second)[0]}"
