"""What a question, as we sent it, asks for."""
import base64
import struct

from drops import axes

METRES = {"km": 1000, "mi": 1609.344}


def kind_of(question):
    return "score" if "score" in question else "fewest" if "radius" in question else "plan"


def given_depots(question):
    return [tuple(depot) for depot in question.get("score", question.get("fixed", []))]


def candidates_of(space, question):
    sites = question.get("sites")
    if isinstance(sites, dict):
        return list(struct.iter_unpack(f"<{len(axes(space))}d", base64.b64decode(sites["base64"])))
    return [tuple(site) for site in sites] if isinstance(sites, list) else None


def reach_of(question):
    radius = question["radius"]
    return float(radius[:-2]) * METRES[radius[-2:]] if isinstance(radius, str) else radius


def partitions_of(question, count):
    return sorted(question.get("only", range(count)))
