"""The record: one JSON line for everything sent, received or done, with wall-clock times."""
import hashlib
import http.client
import json
import threading
import time
from urllib.parse import urlsplit

import access

HEADERS = ("Content-Type", "Retry-After", "Location", "Link", "Depot-Version", "Idempotent-Replayed")


def digest(places):
    """Of a mapping from place to count. Adding 0.0 makes -0.0 the same place as 0.0."""
    rows = sorted((tuple(x + 0.0 for x in place), count) for place, count in places.items())
    return hashlib.sha256(repr(rows).encode()).hexdigest()


def table(text):
    """The rows of a numeric CSV file, without its header."""
    text = text.replace("true", "1").replace("false", "0")
    return [tuple(map(float, line.split(","))) for line in text.splitlines()[1:]]


def read_events(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def exchange(url, method, path, body=None, headers=None, timeout=10, context=None):
    """One request on a connection of its own, never retried. Status 0 means no whole answer. A header of None is not sent."""
    reply = {"url": url, "method": method, "path": path, "start": time.time(), "headers": {}}
    host, way_in = urlsplit(url).netloc, access.to(url)
    connection = (http.client.HTTPSConnection(host, timeout=timeout, context=context or way_in.context)
                  if url.startswith("https") else http.client.HTTPConnection(host, timeout=timeout))
    headers = {name: value for name, value in (way_in.headers(path) | (headers or {})).items() if value}
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        text = response.read().decode()
        reply["headers"] = {name: response.headers[name] for name in HEADERS if name in response.headers}
        is_json = text and "json" in response.headers.get("Content-Type", "")
        reply.update(status=response.status, body=json.loads(text) if is_json else text)
    except (OSError, http.client.HTTPException) as error:
        reply.update(status=0, body=repr(error))
    finally:
        connection.close()
    return reply | {"end": time.time()}


class Record:
    def __init__(self, path):
        self.file = open(path, "w")
        self.lock = threading.Lock()

    def note(self, kind, **fields):
        line = json.dumps({"kind": kind, "at": time.time(), **fields})
        with self.lock:
            print(line, file=self.file, flush=True)

    def call(self, kind, url, method, path, body=None, headers=None, timeout=10, **context):
        reply = exchange(url, method, path, body, headers, timeout)
        self.note(kind, **reply, **context)
        return reply

    def expect(self, promise, what, wanted, got, detail=""):
        """A probe with one right answer. The checker compares the two."""
        self.note("expect", promise=promise, what=what, wanted=wanted, got=got, detail=detail)
