#!/usr/bin/env python3
"""Writes the list of reference systems that depot converts, after a change of Proj4J's version.

A code is listed if Proj4J puts a grid of places over its whole area within TOLERANCE_METRES of where PROJ does.
It needs pyproj, a JDK, and Proj4J's two jars in the local Maven repository.
"""

import itertools
import math
import re
import subprocess
import tempfile
import zipfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pyproj

ROOT = Path(__file__).resolve().parent.parent
LIST = ROOT / "files/src/main/resources/depot/files/epsg-codes.txt"
TOLERANCE_METRES = 20
METRES_PER_DEGREE = 111_195
MAX_LATITUDE = 84
SHARES_OF_AREA = [
    *[(0.5, 0.5), (0.2, 0.25), (0.8, 0.7), (0.25, 0.8), (0.7, 0.2)],
    *itertools.product([0.02, 0.18, 0.34, 0.5, 0.66, 0.82, 0.98], repeat=2),
]
CONVERTER = """
import org.locationtech.proj4j.*;

void main() {
  var systems = new CRSFactory();
  var wgs84 = systems.createFromName("EPSG:4326");
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    String[] fields = line.split(",", 3);
    var at = new ProjCoordinate(Double.parseDouble(fields[0]), Double.parseDouble(fields[1]));
    try {
      new BasicCoordinateTransform(systems.createFromParameters("", fields[2]), wgs84).transform(at, at);
      IO.println(at.x + "," + at.y);
    } catch (RuntimeException e) {
      IO.println("NaN,NaN");
    }
  }
}
"""


def places(code: int) -> list[tuple[float, float, float, float]]:
    """The x, y, longitude and latitude of some places in a system's area, by PROJ."""
    try:
        system = pyproj.CRS.from_epsg(code)
        transformer = pyproj.Transformer.from_crs(4326, system, always_xy=True)
    except pyproj.exceptions.ProjError:
        return []
    if system.area_of_use is None:
        return []
    west, south, east, north = system.area_of_use.bounds
    east += 360 if east < west else 0
    south, north = max(south, -MAX_LATITUDE), min(north, MAX_LATITUDE)
    found = []
    for across, up in SHARES_OF_AREA:
        lon, lat = math.remainder(west + across * (east - west), 360), south + up * (north - south)
        x, y = transformer.transform(lon, lat)
        if not math.isfinite(x + y):
            return []
        found.append((x, y, lon, lat))
    return found


def is_near(answer: str, lon: float, lat: float) -> bool:
    x, y = map(float, answer.split(","))
    if not math.isfinite(x + y):
        return False
    east = math.remainder(x - lon, 360) * math.cos(math.radians(lat))
    return METRES_PER_DEGREE * math.hypot(east, y - lat) <= TOLERANCE_METRES


def main() -> None:
    version = re.findall(r"proj4j</artifactId>\s*<version>(.*?)<", (ROOT / "files/pom.xml").read_text())[0]
    repository = Path.home() / ".m2/repository/org/locationtech/proj4j"
    jars = [repository / name / version / f"{name}-{version}.jar" for name in ("proj4j", "proj4j-epsg")]
    table = zipfile.ZipFile(jars[1]).read("proj4/nad/epsg").decode()
    parameters = {int(code): text.strip() for code, text in re.findall(r"^<(\d+)> (.*) <>", table, re.M)}
    with ProcessPoolExecutor(4) as pool:
        by_code = dict(zip(parameters, pool.map(places, parameters, chunksize=50), strict=True))
    trials = [(code, *place) for code, found in by_code.items() for place in found]
    with tempfile.TemporaryDirectory() as directory:
        source = Path(directory, "Converter.java")
        source.write_text(CONVERTER)
        answers = subprocess.check_output(
            ["java", "-cp", ":".join(map(str, jars)), str(source)],
            input="".join(f"{x},{y},{parameters[code]}\n" for code, x, y, _, _ in trials),
            text=True,
        ).split()
    wrong = {trial[0] for trial, answer in zip(trials, answers, strict=True) if not is_near(answer, *trial[3:])}
    codes = sorted({trial[0] for trial in trials} - wrong)
    lines = [f"# Written by tools/epsg-list.py: Proj4J {version} against PROJ {pyproj.proj_version_str}."]
    for _, group in itertools.groupby(enumerate(codes), lambda pair: pair[1] - pair[0]):
        run = [code for _, code in group]
        lines.append(f"{run[0]} {run[-1]}")
    LIST.write_text("\n".join(lines) + "\n")
    print(f"{len(codes)} of {len(parameters)} codes are listed")


if __name__ == "__main__":
    main()
