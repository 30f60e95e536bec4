"""Requests to any of a cluster's nodes, repeated until one answers."""

import base64
import hashlib
import http.client
import json
import random
import re
import socket
import ssl
import threading
import time
import urllib.error
import urllib.request
from email.message import Message
from urllib.parse import urlsplit

from depot import _identity, _keep_alive
from depot._errors import TRANSIENT_STATUSES, DepotError, NoReply

_FIRST_PAUSE_SECONDS = 0.05
_MAX_PAUSE_SECONDS = 2.0
_CONNECT_TIMEOUT_SECONDS = 3.0
_REVISION_HEADER = "Depot-If-Revision"
_MAX_REVISIONS_TRIED = 100
_MAY_BE_UNDONE = (
    "this change is not in effect. A reply was lost, so it may have been made and then undone by another."
    " If you still want it, ask again"
)

# For a change that a later one may undo. It takes effect only with its subject's current revision,
# which the connection learns from a refusal. Nobody does that for a copy left in a paused node.
CONDITIONAL = {_REVISION_HEADER: "0"}


class _NoRedirects(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_):
        return None


class Connection:
    """Safe for any number of threads. Every request that it is given must be safe to repeat."""

    def __init__(self, urls, token, ca_file, retry_seconds, identity):
        self._urls = list(dict.fromkeys(url.rstrip("/") for url in urls))
        if not self._urls or not all(u.startswith(("http://", "https://")) for u in self._urls):
            raise ValueError(f"expected URLs like http://127.0.0.1:7400, not {urls!r}")
        token = (token or "").strip()
        # Python's own message for such a header would reveal the token.
        if not re.fullmatch("[!-~]*", token):
            raise ValueError("a token is one word of printable ASCII characters")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._headers["Cache-Control"] = "no-cache"
        self._retry_seconds = retry_seconds
        self._current = 0
        self._identity = _identity.parse(identity) if identity else None
        self._voting = threading.Lock()
        tls = _keep_alive.HttpsHandler(context=ssl.create_default_context(cafile=ca_file))
        self._opener = urllib.request.build_opener(tls, _keep_alive.HttpHandler, _NoRedirects)

    def json(self, method, path, body=None, headers=None, timeout=10.0, expect=None):
        """The reply's JSON. A body that is not bytes is sent as JSON.

        A proxy may answer 200 too. So `expect` gives members that a node's reply has, each with its
        value or its type.
        """
        return self.json_and_headers(method, path, body, headers, timeout, expect)[0]

    def json_and_headers(self, method, path, body=None, headers=None, timeout=10.0, expect=None):
        headers = {**self._headers, "Want-Content-Digest": "sha-256=1", **(headers or {})}
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body, allow_nan=False).encode()
            headers["Content-Type"] = "application/json"
        if body:
            headers["Content-Digest"] = _digest(body)
            # A stream's offsets are part of its batch's name.
            headers["Depot-Path"] = path if "?firstOffset=" in path else path.partition("?")[0]
        deadline = time.monotonic() + self._retry_seconds
        pause = _FIRST_PAUSE_SECONDS
        foreign = set()
        revisions = silences = attempts = 0
        while True:
            node = self._current
            try:
                headers[_identity.HEADER] = self._pin(timeout)
                node = self._current
                request = urllib.request.Request(self._urls[node] + path, body, headers, method=method)
                attempts += 1
                sent = time.monotonic()
                status, reply, reply_headers = self._exchange(request, timeout)
                stated = reply_headers.get(_identity.HEADER)
                # A node that is starting does not know its cluster yet.
                if stated != self._identity and status not in TRANSIENT_STATUSES:
                    foreign.add(node)
                    finding = f"it is of cluster {stated}" if stated else _refusal(request, status, reply)
                    detail = f"{self._urls[node]} did not answer as cluster {self._identity}: {finding}"
                    raise DepotError(detail, 421, {"detail": detail})
                if reply_headers.get("Depot-Path") not in (None, headers.get("Depot-Path")):
                    raise NoReply(f"{request.host} gave the reply to another request")
                # A node's only redirect leads from a request to its plan.
                if status < 300 or (status == 303 and method == "GET" and "/v1/requests/" in path):
                    return _parse(request, reply, expect or {}), _aged(reply_headers, time.monotonic() - sent)
                raise _refusal(request, status, reply)
            except DepotError as error:
                if error.status == 412 and "revision" in error.problem and revisions < _MAX_REVISIONS_TRIED:
                    if attempts > 1 and error.problem.get("mayBeUndone"):
                        raise DepotError(_MAY_BE_UNDONE, 409, {"detail": _MAY_BE_UNDONE}) from None
                    revisions += 1
                    attempts = 0
                    headers[_REVISION_HEADER] = str(error.problem["revision"])
                    continue
                elsewhere = error.status == 421 and node in foreign and len(foreign) < len(self._urls)
                # Silent nodes can use up all the time before a live one has had its turn.
                silent = isinstance(error, NoReply) and self._identity is not None
                silences += silent
                untried = silent and silences < len(self._urls)
                late = time.monotonic() + pause > deadline and not untried
                if not (error.is_transient or elsewhere) or late:
                    raise
            self._current = (node + 1) % len(self._urls)
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, _MAX_PAUSE_SECONDS)

    def _pin(self, timeout: float) -> str:
        def get(url: str, path: str) -> tuple[str, bytes]:
            request = urllib.request.Request(url + path, headers=self._headers)
            try:
                status, body, headers = self._exchange(request, timeout)
            except NoReply as silence:
                reason = getattr(silence.__cause__, "reason", None)
                if isinstance(reason, (socket.timeout, ssl.SSLError)):
                    silence.dead = not _listens(url)
                raise
            if _identity.HEADER not in headers:
                raise _refusal(request, status, body)
            return headers[_identity.HEADER], body

        with self._voting:
            if self._identity is None:
                self._identity, url = _identity.vote(self._urls, get)
                self._current = self._urls.index(url)
            return self._identity

    def _exchange(self, request: urllib.request.Request, timeout: float) -> tuple[int, bytes, Message]:
        try:
            try:
                with self._opener.open(request, timeout=timeout) as reply:
                    return reply.status, _undamaged(reply), reply.headers
            except urllib.error.HTTPError as reply:
                with reply:
                    return reply.code, _undamaged(reply), reply.headers
        except (OSError, http.client.HTTPException) as error:
            # A timeout in connecting comes wrapped in a URLError.
            dead = not isinstance(error, socket.timeout)
            raise NoReply(f"{request.host} did not answer: {error}", dead) from error


def _aged(headers: Message, round_trip_seconds: float) -> Message:
    """Adds to the age of a cut the time for which its reply may have been on its way."""
    if "Depot-Held" in headers and headers.get("Depot-Cut-Age", "unknown") != "unknown":
        transit = max(0.0, round_trip_seconds - float(headers["Depot-Held"]))
        headers.replace_header("Depot-Cut-Age", str(float(headers["Depot-Cut-Age"]) + transit))
    return headers


def _listens(url: str) -> bool:
    """A failed request does not tell: a paused node's kernel takes the connection, and TLS then times out."""
    parts = urlsplit(url)
    try:
        port = parts.port or (443 if parts.scheme == "https" else 80)
        socket.create_connection((parts.hostname, port), _CONNECT_TIMEOUT_SECONDS).close()
    except (OSError, ValueError):
        return False
    return True


def _refusal(request: urllib.request.Request, status: int, body: bytes) -> DepotError:
    if status < 300:
        return DepotError(
            f"{request.full_url} answered without {_identity.HEADER}, so nothing is confirmed."
            " Check the URL, and that any proxy passes that header on",
            421,
        )
    if status < 400:
        message = f"{request.full_url} redirects, so nothing was done; give the URL of a node"
        return DepotError(message, status)
    try:
        problem = dict(json.loads(body))
    except (ValueError, TypeError):  # A proxy's own page.
        problem = {}
    return DepotError(problem.get("detail", f"HTTP status {status}"), status, problem)


def _digest(body):
    return f"sha-256=:{base64.b64encode(hashlib.sha256(body).digest()).decode()}:"


def _undamaged(reply):
    body = reply.read()
    stated = reply.headers.get("Content-Digest", "")
    if "sha-256=" in stated and _digest(body) not in stated:
        raise OSError("its reply was damaged on the way")
    return body


def _parse(request, body, expect):
    try:
        reply = json.loads(body) if body or request.method != "DELETE" else {}
    except ValueError:
        reply = None
    if not isinstance(reply, dict) or not all(
        type(reply.get(name)) is wanted if isinstance(wanted, type) else reply.get(name) == wanted
        for name, wanted in expect.items()
    ):
        raise DepotError(
            f"{request.full_url} answered {body[:80]!r}, which is not a node's answer to that"
            " request, so nothing is confirmed. Check the URL and any proxy, and try again",
            200,
        )
    return reply
