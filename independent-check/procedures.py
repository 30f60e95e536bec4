"""Sends traffic to a real cluster while faults strike, and holds the record against README.md. Start it through `run`."""
import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from checker import check
from cluster import REPAIR_AFTER
from doctor import forgeries_are_caught
from drills import DRILLS, SIX_NODE_DRILLS
from drive import drive
from faults import NETWORK_FAULTS, PROCESS_FAULTS, SIX_NODE_FAULTS
from record import read_events
from verdict import conclude


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=240, help="of faults under traffic")
    parser.add_argument("--nodes", type=int, default=5, choices=[5, 6])
    parser.add_argument("--repair-after", type=int, default=REPAIR_AFTER, metavar="SECONDS")
    parser.add_argument("--space", default="geo", choices=["geo", "euclidean:2", "euclidean:3", "euclidean:4"])
    # These four are off so that a plain run is typical, needs no root, and checks all that it can. Their gains were not
    # measured; journal/decisions/independent-check.md has the runs. --awkward gains extreme coordinates: turn it on after a
    # change to the geometry. --cuts gains network faults: turn it on wherever you are root. --secure gains the checks
    # of TLS and tokens: turn it on after a change to either. --no-commands gains a shorter run: turn it on only to
    # trace one fault.
    parser.add_argument("--awkward", action="store_true", help="plant drops at the poles, or of sizes up to 1e18")
    parser.add_argument("--cuts", action="store_true", help="cut the network too; needs root, unshare and ip")
    parser.add_argument("--faults", nargs="+", choices=DRILLS + PROCESS_FAULTS + NETWORK_FAULTS + SIX_NODE_DRILLS + SIX_NODE_FAULTS, metavar="NAME",
                        help="only these, and each at least once, of: %(choices)s")
    parser.add_argument("--secure", action="store_true", help="give the cluster TLS and tokens, and try to get past them")
    parser.add_argument("--no-commands", action="store_true", help="skip the checks of the command line")
    parser.add_argument("--depot", type=Path, default=Path(__file__).resolve().parent.parent / "depot")
    parser.add_argument("--dir", type=Path, help="a new directory for the record and the logs")
    parser.add_argument("--recheck", type=Path, metavar="RECORD", help="only check the record of an earlier run")
    distant = parser.add_argument_group("an empty cluster elsewhere, which you break and mend within --seconds")
    distant.add_argument("--url", type=lambda urls: urls.split(","), metavar="A,B,C", help="of every node")
    distant.add_argument("--secrets", type=Path, metavar="DIR", help="has {ingest,read,plan,admin}-token, and ca.crt for TLS")
    distant.add_argument("--skew", type=float, default=0, metavar="SECONDS", help="the most by which its clocks and ours differ")
    distant.add_argument("--nightly", type=json.loads, metavar="JSON",
                         help="its nightly question, if that falls due during the run; with an epsilon of 0.5")
    options = parser.parse_args()
    options.dir = (options.dir or Path(tempfile.gettempdir()) / f"independent-check-{os.getpid()}").resolve()
    if options.url and (options.cuts or options.faults or options.secure):
        parser.error("with --url, the cluster and its faults are yours")
    if not options.cuts and set(options.faults or []) & set(NETWORK_FAULTS):
        parser.error("faults of the network need --cuts")
    if options.nodes != 6 and set(options.faults or []) & set(SIX_NODE_DRILLS + SIX_NODE_FAULTS):
        parser.error("those faults need --nodes 6")
    return options


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    options = parse()
    events = read_events(options.recheck or drive(options))
    verdict = check(events)
    verdict.report()
    sound = verdict.history.kinds["archive"] and forgeries_are_caught(events)
    if code := conclude(verdict.breaches, sound):
        return code
    for folder in [] if options.recheck else ["cluster", "backup"]:
        shutil.rmtree(options.dir / folder, ignore_errors=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
