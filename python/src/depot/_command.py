"""What only the `depot` command can do: checking and comparing plans, over all the drops."""

import io
import json
import os
import shlex
import shutil
import subprocess
import tempfile
import warnings
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from depot._errors import DepotError
from depot._http import Connection

_FILES = ("certificate.csv", "discs.csv", "assignment.csv", "candidate-sites.csv", "prices.bin")
_TABLES = {"changes": "changes.csv", "districts": "report-districts.csv", "depots": "report-depots.csv", "days": "report-days.csv"}
_TEXT_COLUMNS = ("district", "code", "name", "first_code", "first_name", "second_code", "second_name")
# The plan is true, but partial or not wholly checked.
_EXIT_CODES_WITH_A_CAVEAT = (3, 4)


@dataclass(frozen=True)
class Comparison:
    """`text` is what `depot compare` prints, and `json` is its comparison.json."""

    text: str
    json: "dict[str, Any]" = field(repr=False)
    tables: "dict[str, bytes]" = field(repr=False)

    def to_frame(self, table: str = "changes") -> Any:
        """A pandas data frame of `changes`, `districts`, `depots`, or under a capacity per day `days`."""
        import pandas

        texts = dict.fromkeys(_TEXT_COLUMNS, str)
        return pandas.read_csv(io.BytesIO(self.tables[table]), dtype=texts, keep_default_na=False, na_values=[""])


def verify(connection: Connection, plan: int) -> str:
    with tempfile.TemporaryDirectory() as directory:
        return _run(connection, directory, "verify", _download(connection, plan, directory))


def compare(connection: Connection, plans: Sequence[int], bands: Sequence[Any], districts: Any) -> Comparison:
    with tempfile.TemporaryDirectory() as directory:
        arguments = [_download(connection, plan, directory) for plan in plans]
        if isinstance(bands, str) or len(bands):
            arguments.append("--bands=" + (bands if isinstance(bands, str) else ",".join(map(str, bands))))
        if isinstance(districts, (str, os.PathLike)):
            arguments.append("--districts=" + os.path.abspath(districts))
        elif districts is not None:
            area = getattr(districts, "__geo_interface__", districts)
            Path(directory, "districts.geojson").write_text(json.dumps(area, default=str))
            arguments.append("--districts=districts.geojson")
        text = _run(connection, directory, "compare", *arguments, "--out=out")
        out = Path(directory, "out")
        tables = {table: (out / name).read_bytes() for table, name in _TABLES.items() if (out / name).exists()}
        return Comparison(text.rpartition("The comparison is in")[0], json.loads((out / "comparison.json").read_bytes()), tables)


def _download(connection: Connection, plan: int, directory: str) -> str:
    """Of a plan for several values of k, that for the greatest."""
    own = Path(directory, f"plan-{plan:d}")
    own.mkdir(exist_ok=True)
    path = f"/v1/plans/{plan:d}"
    document = connection.json("GET", path)
    query = f"?k={document['k']:d}" if document.get("smallerPlans") else ""
    (own / "plan.json").write_bytes(connection.download(path + query))
    for name in _FILES:
        try:
            (own / name).write_bytes(connection.download(f"{path}/{name}{query}"))
        except DepotError as error:
            if error.status != 404:
                raise
    return own.name


def _run(connection: Connection, directory: str, *arguments: str) -> str:
    first, *others = shlex.split(os.environ.get("DEPOT_COMMAND") or "depot")
    program = shutil.which(first)
    if program is None:
        raise FileNotFoundError(f"this needs the command {first!r}: put it on the PATH, or name it in $DEPOT_COMMAND")
    command = [os.path.abspath(program), *others, *arguments, "--url=" + connection.urls()]
    environment = {**os.environ, **connection.environment()}
    run = subprocess.run(command, cwd=directory, env=environment, capture_output=True, encoding="utf-8", errors="replace")
    if run.returncode in _EXIT_CODES_WITH_A_CAVEAT:
        warnings.warn(run.stdout, stacklevel=4)
    elif run.returncode != 0:
        detail = (run.stdout + run.stderr).strip()
        raise DepotError(detail, None, {"detail": detail, "exitCode": run.returncode})
    return run.stdout
