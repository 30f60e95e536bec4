"""Exports that cannot be compared with the catalog's records."""
from cases import mended
from cluster import WORK, Node, formed, kill, places, spawn, until


@mended("unchecked-export", "a plain export got 503, and a backup rescued 10 drops")
def export_without_the_catalog() -> str:
    """All three replicas answer."""
    nodes = [Node(number, "--partitions", 1, "--roles", "catalog,planner" if number < 3 else "data") for number in range(6)]
    data = formed(nodes, catalog_size=5)[-1]
    data.save(0, "first", places(10))
    assert until(lambda: data.call("GET", "/v1/partitions/0/drops")[0] == 200)
    kill(nodes[:3])
    code = data.call("GET", "/v1/partitions/0/drops")[0]
    spawn("backup", "--url", data.url, "--out", WORK / "rescue").wait(300)
    rows = (WORK / "rescue/0.csv").read_text().splitlines()[1:]
    return f"a plain export got {code}, and a backup rescued {len(rows)} drops"
