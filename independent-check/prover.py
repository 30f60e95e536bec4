"""Proves a certificate in full, with none of depot's code. The searches are the C++ programs in proof/."""
import contextlib
import hashlib
import os
import subprocess
import tempfile
from collections import namedtuple
from pathlib import Path

import numpy as np
from scipy.spatial import cKDTree

HERE = Path(__file__).resolve().parent
CACHE = Path(tempfile.gettempdir()) / "depot-checker"
EARTH_METRES = 6371008.8
KERNELS = HERE / "../core/src/test/resources/depot/verify/lemma/kernels.txt"
TOLERANCE = 1e-4  # a certificate that passes proves lowerBound * (1 - TOLERANCE)

Discs = namedtuple("Discs", "header rows")  # discs.csv


def built(source):
    CACHE.mkdir(exist_ok=True)
    source = HERE / "proof" / source
    text = b"".join(path.read_bytes() for path in [source, *sorted(source.parent.glob("*.h"))])
    program = CACHE / f"{source.stem}-{hashlib.sha256(text).hexdigest()[:12]}"
    if not program.exists():
        draft = f"{program}.{os.getpid()}"
        subprocess.run(["g++", "-O2", "-fopenmp", "-o", draft, source, "-lm"], check=True)
        os.rename(draft, program)
    return program


def embed(points, geo):
    if not geo:
        return points
    lat, lon = np.radians(points).T
    return np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])


def read_kernels(path):
    """Returns each size's (step, coefficients)."""
    words, kernels = b" ".join(line.partition(b"#")[0] for line in path.read_bytes().split(b"\n")).split(), {}
    for at in (at for at, word in enumerate(words) if word == b"kernel"):
        size, count = float(words[at + 1]), int(words[at + 5])
        if size in kernels:
            raise ValueError(f"two kernels have size {size}")
        kernels[size] = (size + 1) / (count - 0.5), np.array([int(word) for word in words[at + 10:at + 10 + count]]) / 1e5
    return kernels


def kernel_at(kernel, t):
    step, coefficients = kernel
    padded, (f, i) = np.r_[coefficients[0], coefficients, 0, 0, 0], np.modf(np.minimum(t / step, len(coefficients) + 1))
    i = i.astype(int)
    return padded[i] * (1 - f) ** 2 / 2 + padded[i + 1] * (0.5 + f - f * f) + padded[i + 2] * f * f / 2


def as_lines(*columns):
    return "".join(" ".join(map(repr, row)) + "\n" for row in np.column_stack(columns).tolist())


def first_objection(checks, drops):
    """Runs each (source, claim, arguments, whether it reads the drops) side by side. Returns what one that fails printed."""
    def end_input(process):
        with contextlib.suppress(BrokenPipeError):
            process.stdin.close()

    with contextlib.ExitStack() as stack:
        running, readers = [], []
        for source, claim, arguments, reads in checks:
            file = stack.enter_context(tempfile.NamedTemporaryFile("w"))
            file.write(claim), file.flush()
            process = stack.enter_context(subprocess.Popen([built(source), file.name, *arguments], stdin=subprocess.PIPE,
                                                           stdout=subprocess.PIPE, env={**os.environ, "OMP_WAIT_POLICY": "passive"}))
            stack.callback(end_input, process), stack.callback(process.kill)
            running.append(process), readers.extend([process] * reads)
        while readers and not any(process.poll() for process in running) and (piece := next(drops, None)) is not None:
            for process in list(readers):
                try:
                    process.stdin.write(np.ascontiguousarray(piece, float).tobytes())
                except BrokenPipeError:  # it has its answer
                    readers.remove(process)
        for process in sorted(running, key=lambda process: not process.poll()):  # after a failure, the others lack some drops
            end_input(process)
            said = process.stdout.read().decode().strip()
            if process.wait():
                return said or f"{process.args[0].name} ended with {process.returncode}"
    return None


def false_bound(plan, certificate, discs, drops, sites="anywhere", fixed=()):
    """Judges the lower bound, given that certificate.csv's rows are covered drops. Returns what is wrong, or None.

    `drops` is an iterator over arrays of embedded drops, read only as far as needed. `sites` and `fixed` are what was asked.
    Rows count within L * (1 - TOLERANCE), and holes may be L * TOLERANCE wider than stated. Their sum is unchanged, and so
    is each disc's rho. Loads get no tolerance: with any, k far-apart rows would prove whatever bound they liked.
    """
    geo, k, form = plan["space"] == "geo", plan["k"], plan.get("certificate", {})
    unit = EARTH_METRES if geo else 1  # from here on, lengths are arcs of the unit sphere
    chord = (lambda arc: 2 * np.sin(min(arc, np.pi) / 2)) if geo else (lambda r: r)
    arc = (lambda chord: 2 * np.arcsin(np.minimum(chord / 2, 1))) if geo else (lambda r: r)
    bound, centres, count = plan["lowerBound"] / unit, form.get("centres", "anywhere"), form.get("discs", 0)
    rows, weights = embed(certificate[:, :-1], geo), certificate[:, -1]
    axes, reach, total = rows.shape[1], bound * (1 - TOLERANCE), sum(map(int, weights[np.isfinite(weights)]))
    fixed = embed(np.array(fixed, float).reshape(-1, certificate.shape[1] - 1), geo)
    if not 0 < bound < np.inf:
        return "it is not a positive number"
    if centres not in ("anywhere", sites) or centres not in ("anywhere", "drops"):
        return f"it counts centres at {centres!r}, but sites may be {sites!r}"
    if not ((weights >= 1) & (weights < 2 ** 63) & (weights == np.floor(weights))).all():
        return "a weight is not a positive integer"
    if len(fixed) and len(rows) and cKDTree(fixed).query(rows)[0].min() < chord(reach):
        return "a fixed depot reaches a row"
    if count != (len(discs.rows) if discs else 0):
        return f"the plan names {count} discs, and {len(discs.rows) if discs else 'no'} are given"

    if not count:
        if len(rows) > k and cKDTree(rows).query(rows, k=2)[0][:, 1].min() >= 2 * chord(bound * (1 - 1e-9)):
            return None  # a plain packing
        limit = -(-total // k)
        if centres == "drops":
            claim = f"{axes} {int(geo)} {reach:.17g} {limit}\n0\n0\n{len(rows)}\n" + as_lines(rows, weights)
            return first_objection([("heaviest_load.cpp", claim, ["drops"], True)], drops)
        claim = f"{len(rows)} {axes} {chord(bound) * (1 - TOLERANCE):.17g} {limit} {int(geo)}\n"
        claim += "".join(" ".join(f"{x:.17g}" for x in p) + f" {int(w)}\n" for p, w in zip(rows, weights))
        verdict = subprocess.run([built("heaviest_ball.cpp")], input=claim, capture_output=True, text=True)
        return (verdict.stdout.strip() or f"heaviest_ball ended with {verdict.returncode}") if verdict.returncode else None

    if discs.header != {"geo": "lat,lon,size,hole,weight", "euclidean:2": "x,y,size,hole,weight"}.get(plan["space"]) or discs.rows.shape[1] != 5:
        return f"discs with the header {discs.header!r} in {plan['space']}"
    if form.get("kernels"):
        return "the plan has kernels of its own, which this check cannot prove"
    kernels = read_kernels(KERNELS)
    at, size, hole, weight = embed(discs.rows[:, :2], geo), discs.rows[:, 2], discs.rows[:, 3] / unit, discs.rows[:, 4]
    if not np.isfinite(discs.rows).all() or (hole < 0).any() or (weight < 1).any() or (weight % 1).any():
        return "a disc's hole is negative, or its weight is not a positive integer, or a number is not finite"
    if not set(size) <= set(kernels):
        return f"no kernel has size {min(set(size) - set(kernels))}"
    if geo and ((size + 1) * (bound + hole)).max() > 0.5 + 1e-12:
        return "a disc is too large for the sphere"
    rho = np.arcsin((size + 1) * (bound + hole)) / (size + 1) if geo else bound + hole

    worth = np.ones(count)
    for own, kernel in ((size == r, kernel) for r, kernel in kernels.items()):
        for place in fixed:
            worth[own] -= kernel_at(kernel, arc(np.linalg.norm(at[own] - place, axis=1)) / rho[own])
    limit = float(total + weight @ np.maximum(worth, 0)) / k * (1 - 1e-9)  # less an allowance for rounding
    loads = f"{axes} {int(geo)} {reach:.17g} {limit:.17g}\n{len(kernels)}\n"
    loads += "".join(f"{step:.17g} {len(c)} " + as_lines([c]) for step, c in map(kernels.get, sorted(kernels)))
    loads += f"{count}\n" + as_lines(at, rho, weight, np.searchsorted(sorted(kernels), size)) + f"{len(rows)}\n" + as_lines(rows, weights)
    holes = f"{axes} {int(geo)} {bound:.17g} {bound * TOLERANCE:.17g} {count}\n" + as_lines(at, size * rho, hole)
    return first_objection([("heaviest_load.cpp", loads, [centres], centres == "drops"), ("widest_hole.cpp", holes, [], True)], drops)
