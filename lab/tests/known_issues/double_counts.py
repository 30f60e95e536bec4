"""Rows that count twice in plain use."""
import hashlib
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cases import open_bug
from cluster import Node, alike, batch, depot, formed, places
from sharding import answer, exit_code, lone_node, split, write_csv
from two_faulty_disks import describe_plan


def day_number(date: object) -> int:
    return int(np.datetime64(date, "D").astype(int))


@open_bug("LD9", "the retry exited with 0; a complete plan has 10000 of 5000 drops")
def same_rows_under_a_second_name() -> str:
    node, file = lone_node(), write_csv("monday.csv", places(5000).tolist())
    depot("ingest", file, "--partition", 0, "--load", "run-0200", "--url", node.url)
    code = exit_code(node, "ingest", file, "--partition", 0, "--load", "run-0215")
    return f"the retry exited with {code}; {describe_plan(node, 5000)}"


@open_bug("LD10", r"the overlapping exports exited with \[0, 0\]; a complete plan has 4000 of 3000 drops")
def dated_rows_with_no_period() -> str:
    """1 to 10 March come over HTTP: as a load in partition 0, and as a plain batch in 1. Then each gets an export of 6 to 15 March."""
    node, rows, dates = lone_node(2), places(1500), [f"2026-03-{1 + row // 100:02}" for row in range(1500)]
    days = [day_number(date) for date in dates[:1000]]
    hashed = rows[:1000].astype(">f8").tobytes(), b"".join(struct.pack(">qq", row, -day) for row, day in enumerate(days))
    manifest = {"rows": 1000, "batchRows": 1000, "sha256": "".join(hashlib.sha256(part).hexdigest()[:32] for part in hashed)}
    node.insist("PUT", "/v1/partitions/0/loads/first", manifest)
    node.insist("PUT", "/v1/partitions/0/loads/first/batches/0", batch(rows[:1000], days))
    node.save(1, "first", rows[:1000], days)
    file = write_csv("second.csv", [(*place, date) for place, date in zip(rows.tolist(), dates)][500:], "lat,lon,day")
    codes = [exit_code(node, "ingest", file, "--partition", partition, "--load", f"second-{partition}", "--date-column", "day") for partition in (0, 1)]
    return f"the overlapping exports exited with {codes}; {describe_plan(node, 3000)}"


@open_bug("CN10", "the corrected file exited with 0; a complete plan has 102 of 101 drops")
def row_that_moves_to_another_partition() -> str:
    node, rows = lone_node(4), [[*place, row % 2, "2026-03-04"] for row, place in enumerate(places(101).tolist())]

    def ingest(last_region: int) -> int:
        rows[-1][2] = last_region
        file = write_csv("night.csv", rows, "lat,lon,region,day")
        return exit_code(node, "ingest", file, "--partition-column", "region", "--date-column", "day", "--load", "night")
    assert ingest(2) == 0
    return f"the corrected file exited with {ingest(3)}; {describe_plan(node, 101)}"


def send_until_refused(nodes: list[Node], sender: int, month: np.datetime64, expired: threading.Event) -> tuple[int, bool]:
    """Each batch has a row of that month, and a recent one. A refused one is copied to the other nodes, and sent without its old row.

    Returns the number of recent rows, and whether such a copy was saved.
    """
    first, rows, days, sent = nodes[sender % len(nodes)], places(2), [day_number(month), day_number("2025-06-01")], 0
    while not expired.is_set():
        sent += 1
        name = f"{month}-{sender}-{sent}"
        request = "PUT", f"/v1/partitions/0/batches/{name}", batch(rows, days)
        code, reply = answer(first, *request)
        if code != 200:
            assert code == 409 and "expired" in reply["detail"], reply
            with ThreadPoolExecutor() as pool:
                copies = list(pool.map(lambda node: node.call(*request)[0], [node for node in nodes if node is not first]))
            first.save(0, f"{name}-recent", rows[1:], days[1:])
            return sent, 200 in copies
    return sent, False


@open_bug("RC3", "a copy of a refused batch was saved, and a plan has too many drops")
def copy_of_a_batch_that_an_expiry_refused() -> str:
    """A race, which is tried with one month after another."""
    nodes, outcomes = formed(alike(3, 1)), []
    split(nodes[0], 16)
    for turn, month in enumerate(np.arange("2010-01", "2020-01", dtype="datetime64[M]")):
        expired = threading.Event()
        with ThreadPoolExecutor(6) as pool:
            senders = [pool.submit(send_until_refused, nodes, sender, month, expired) for sender in range(6)]
            try:
                time.sleep(0.02)
                nodes[turn % 3].insist("PUT", f"/v1/partitions/0/expiries/{month + 1}")
            finally:
                expired.set()
        outcomes += [sender.result() for sender in senders]
        if any(saved for _, saved in outcomes):
            sent = sum(rows for rows, _ in outcomes)
            code, plan = answer(nodes[0], "POST", "/v1/plans", {"k": 1, "seconds": 0})
            assert code == 201, plan
            return f"a copy of a refused batch was saved, and a plan has {'too many' if plan['drops'] > sent else 'no extra'} drops"
    return "no copy of a refused batch was saved"
