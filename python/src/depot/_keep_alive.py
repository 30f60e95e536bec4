"""Connections that carry one batch after another. urllib would shake hands for each."""

from __future__ import annotations

import collections
import http.client
import io
import os
import socket
import threading
import time
import urllib.request
import urllib.response
import weakref
from typing import Any
from urllib.parse import urlsplit

MAX_BATCHES_IN_FLIGHT = 64
# A node closes a connection that has been idle for 30 s.
_MAX_IDLE_SECONDS = 20.0

# By process and host, each with when it was last used. A forked process must not share its parent's.
_Idle = dict[tuple[int, str], list[tuple[http.client.HTTPConnection, float]]]


class _KeepAlive(urllib.request.AbstractHTTPHandler):
    """A batch's timeout begins only with its turn."""

    def __init__(self, **settings: Any) -> None:
        super().__init__(**settings)
        self._idle: _Idle = collections.defaultdict(list)
        self._turns = threading.BoundedSemaphore(MAX_BATCHES_IN_FLIGHT)
        weakref.finalize(self, _close_all, self._idle)

    def do_open(self, http_class: Any, req: urllib.request.Request, **settings: Any) -> Any:
        by_proxy = req.host != urlsplit(req.full_url).netloc
        if by_proxy or req.get_method() != "PUT" or "/batches/" not in req.selector:
            return super().do_open(http_class, req, **settings)
        idle = self._idle[os.getpid(), req.host]
        with self._turns:
            if connection := _take(idle):
                try:
                    connection.sock.settimeout(req.timeout)
                    return _exchange(connection, req, idle)
                except socket.timeout:
                    raise
                except (OSError, http.client.HTTPException):
                    # The node had closed it, and a batch is safe to repeat.
                    pass
            return _exchange(http_class(req.host, timeout=req.timeout, **settings), req, idle)


class HttpHandler(_KeepAlive, urllib.request.HTTPHandler):
    pass


class HttpsHandler(_KeepAlive, urllib.request.HTTPSHandler):
    pass


def _take(idle: list[tuple[http.client.HTTPConnection, float]]) -> http.client.HTTPConnection | None:
    while True:
        try:
            connection, since = idle.pop()
        except IndexError:
            return None
        if time.monotonic() - since < _MAX_IDLE_SECONDS:
            return connection
        connection.close()


def _exchange(
    connection: http.client.HTTPConnection,
    request: urllib.request.Request,
    idle: list[tuple[http.client.HTTPConnection, float]],
) -> urllib.response.addinfourl:
    try:
        connection.request(request.get_method(), request.selector, request.data, dict(request.header_items()))
        with connection.getresponse() as reply:
            body = reply.read()
    except BaseException:
        connection.close()
        raise
    if connection.sock:
        idle.append((connection, time.monotonic()))
    whole = urllib.response.addinfourl(io.BytesIO(body), reply.headers, request.full_url, reply.status)
    whole.msg = reply.reason  # type: ignore[attr-defined]
    return whole


def _close_all(idle: _Idle) -> None:
    for connections in idle.values():
        for connection, _ in connections:
            connection.close()
