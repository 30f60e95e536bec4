#!/usr/bin/env python3
"""Writes the list of reference systems that depot converts, after a change of Proj4J's version.

A code is listed if Proj4J puts a grid of places over its whole area within TOLERANCE_METRES of where PROJ does.
If only five central places are so near, its area follows it, with a bit for each cell in which all are.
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
CENTRAL_SHARES = [(0.5, 0.5), (0.2, 0.25), (0.8, 0.7), (0.25, 0.8), (0.7, 0.2)]
GRID_SHARES = [(0.02 + 0.16 * across, 0.02 + 0.16 * up) for across in range(7) for up in range(7)]
CELLS = 32
STEPS_IN_CELL = 2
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


def bounds(system: pyproj.CRS) -> tuple[float, float, float, float]:
    west, south, east, north = system.area_of_use.bounds
    return west, max(south, -MAX_LATITUDE), east + (360 if east < west else 0), min(north, MAX_LATITUDE)


def places(code: int, shares: list[tuple[float, float]]) -> list[tuple[float, float, float, float]]:
    """The x, y, longitude and latitude of some places in a system's area, by PROJ."""
    try:
        system = pyproj.CRS.from_epsg(code)
        transformer = pyproj.Transformer.from_crs(4326, system, always_xy=True)
    except pyproj.exceptions.ProjError:
        return []
    if system.area_of_use is None:
        return []
    west, south, east, north = bounds(system)
    found = []
    for across, up in shares:
        lon, lat = math.remainder(west + across * (east - west), 360), south + up * (north - south)
        x, y = transformer.transform(lon, lat)
        found.append((x, y, lon, lat) if math.isfinite(x + y) else (0, 0, math.nan, math.nan))
    return found


def is_near(answer: str, lon: float, lat: float) -> bool:
    x, y = map(float, answer.split(","))
    if not math.isfinite(x + y):
        return False
    east = math.remainder(x - lon, 360) * math.cos(math.radians(lat))
    return METRES_PER_DEGREE * math.hypot(east, y - lat) <= TOLERANCE_METRES


def agreement(
    parameters: dict[int, str], shares: list[tuple[float, float]], jars: list[Path]
) -> dict[int, list[bool]]:
    """For each system that has an area, whether Proj4J is near at each of these shares of it."""
    with ProcessPoolExecutor(4) as pool:
        found_by_code = pool.map(places, parameters, itertools.repeat(shares), chunksize=10)
        by_code = dict(zip(parameters, found_by_code, strict=True))
    trials = [(code, *place) for code, found in by_code.items() for place in found]
    with tempfile.TemporaryDirectory() as directory:
        source = Path(directory, "Converter.java")
        source.write_text(CONVERTER)
        answers = subprocess.check_output(
            ["java", "-cp", ":".join(map(str, jars)), str(source)],
            input="".join(f"{x},{y},{parameters[code]}\n" for code, x, y, _, _ in trials),
            text=True,
        ).split()
    near: dict[int, list[bool]] = {}
    for (code, _, _, lon, lat), answer in zip(trials, answers, strict=True):
        near.setdefault(code, []).append(is_near(answer, lon, lat))
    return near


def lines_of_cells(parameters: dict[int, str], jars: list[Path]) -> list[str]:
    """Each system's code, its area, and a bit for each good cell, by rows from the south-west."""
    steps = CELLS * STEPS_IN_CELL
    shares = [(across / steps, up / steps) for up in range(steps + 1) for across in range(steps + 1)]
    inside = list(itertools.product(range(STEPS_IN_CELL + 1), repeat=2))
    lines = []
    for code, near in agreement(parameters, shares, jars).items():
        bits = sum(
            1 << row * CELLS + column
            for row, column in itertools.product(range(CELLS), repeat=2)
            if all(near[(row * STEPS_IN_CELL + i) * (steps + 1) + column * STEPS_IN_CELL + j] for i, j in inside)
        )
        lines.append(" ".join([str(code), *(f"{it:g}" for it in bounds(pyproj.CRS.from_epsg(code))), f"{bits:x}"]))
    return lines


def write_compounds() -> None:
    """Each system that adds a height to another, and the code of that one."""
    lines = [f"# Written by tools/epsg-list.py, from PROJ {pyproj.proj_version_str}."]
    for code in sorted(map(int, pyproj.get_codes("EPSG", "COMPOUND_CRS", allow_deprecated=True))):
        horizontal = pyproj.CRS.from_epsg(code).sub_crs_list[0].to_epsg(min_confidence=100)
        if horizontal:
            lines.append(f"{code} {horizontal}")
    LIST.with_name("epsg-compounds.txt").write_text("\n".join(lines) + "\n")


def main() -> None:
    write_compounds()
    version = re.findall(r"proj4j</artifactId>\s*<version>(.*?)<", (ROOT / "files/pom.xml").read_text())[0]
    repository = Path.home() / ".m2/repository/org/locationtech/proj4j"
    jars = [repository / name / version / f"{name}-{version}.jar" for name in ("proj4j", "proj4j-epsg")]
    table = zipfile.ZipFile(jars[1]).read("proj4/nad/epsg").decode()
    parameters = {int(code): text.strip() for code, text in re.findall(r"^<(\d+)> (.*) <>", table, re.M)}
    central = {code: parameters[code] for code, near in agreement(parameters, CENTRAL_SHARES, jars).items() if all(near)}
    codes = sorted(code for code, near in agreement(central, GRID_SHARES, jars).items() if all(near))
    lines = [f"# Written by tools/epsg-list.py: Proj4J {version} against PROJ {pyproj.proj_version_str}."]
    for _, group in itertools.groupby(enumerate(codes), lambda pair: pair[1] - pair[0]):
        run = [code for _, code in group]
        lines.append(f"{run[0]} {run[-1]}")
    lines += lines_of_cells({code: text for code, text in central.items() if code not in codes}, jars)
    LIST.write_text("\n".join(lines) + "\n")
    print(f"{len(central)} of {len(parameters)} codes are listed, {len(codes)} of them for their whole area")


if __name__ == "__main__":
    main()
