"""Gives the cluster its road map."""
import subprocess

import world

from .session import Session


def add(session: Session) -> None:
    (stops, arcs), folder = world.roads(), session.options.dir
    (folder / "vertices.csv").write_text("id,lat,lon\n" + "".join(f"{n},{lat:.7f},{lon:.7f}\n" for n, (lat, lon) in enumerate(stops)))
    (folder / "arcs.csv").write_text("from,to,seconds\n" + "".join(f"{start},{end},{time / 1000:.3f}\n" for start, end, time in arcs))
    words = ["--vertices", folder / "vertices.csv", "--arcs", folder / "arcs.csv", "--max-leg", f"{world.MAX_LEG_METRES}m", "--out", folder / "grid.roads"]
    subprocess.run([session.options.depot, "roads", "import", *words], check=True, capture_output=True)
    assert session.command({}, "roads", "add", folder / "grid.roads", "--name", "grid") == 0, "the road map was not added"
