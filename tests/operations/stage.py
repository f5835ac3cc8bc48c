"""What the operators' tests share: the command line in this process, and a target that can misbehave."""

import io
import json
import sys
import threading
from contextlib import contextmanager, redirect_stderr, redirect_stdout
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from unittest import mock

import pytest

from galewatch.cli.main import main
from tests.cluster import samples


class Ran(NamedTuple):
    code: int
    out: str
    err: str


def galewatch(cluster, *words, typed=""):
    """Runs a command. With no cluster, it is given none."""
    argv = ["galewatch", *map(str, words), *(["--cluster", str(cluster.folder)] if cluster else [])]
    with (
        mock.patch.multiple(sys, argv=argv, stdin=io.StringIO(typed)),
        redirect_stdout(io.StringIO()) as out,
        redirect_stderr(io.StringIO()) as err,
        pytest.raises(SystemExit) as ended,
    ):
        main()
    return Ran(ended.value.code, out.getvalue(), err.getvalue())


def ok(cluster, *words, **options):
    ran = galewatch(cluster, *words, **options)
    assert ran.code == 0, ran
    return ran.out


def faulty(host, count=3):
    return samples("hw_errors", 50, count, host=host)


def healthy(host):
    return samples("hw_errors", 0, host=host)


class Target:
    """Honours fences and voids, and never deduplicates.

    It never acts on a target in `refuses`.
    For a target in `loses`, it acts, drops the answer and cannot settle. The first request for one in
    `delays` is held before it is looked at, as if on its way; for one in `stalls`, after it has taken
    effect. Both go on at `proceed.set()`.
    """

    def __init__(self):
        self.arrived, self.effects, self.rejected = [], [], []
        self.loses, self.delays, self.stalls, self.refuses = set(), set(), set(), set()
        self.proceed = threading.Event()
        self._states, self._fences, self._lock = {}, {}, threading.Lock()

    def kinds(self, target):
        return [effect["kind"] for effect in self.effects if effect["target"] == target]

    def execute(self, order):
        target, attempt = order["target"], (order["id"], order["attempt"])
        self.arrived.append(order)
        self._hold(self.delays, target)
        if target in self.refuses:
            return 403, "not allowed"
        with self._lock:
            if self._states.get(attempt) == "void" or order["fence"] < self._fences.get(target, 0):
                self.rejected.append(order)
                return 409, {}
            self._fences[target], self._states[attempt] = (
                order["fence"],
                "lost" if target in self.loses else "done",
            )
            self.effects.append(order)
        self._hold(self.stalls, target)
        return None if target in self.loses else (200, {})

    def settle(self, asked):
        with self._lock:
            state = self._states.setdefault((asked["id"], asked["attempt"]), "void")
        return (404, {}) if state == "lost" else (200, {"state": state})

    def _hold(self, among, target):
        if target in among:
            among.remove(target)
            self.proceed.wait()


@contextmanager
def running_target():
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if answer := getattr(target, self.path[1:])(body):
                text = json.dumps(answer[1]).encode()
                self.send_response(answer[0])
                self.send_header("Content-Length", str(len(text)))
                self.end_headers()
                self.wfile.write(text)

        def log_message(self, *_):
            pass

    target = Target()
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        target.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield target
        finally:
            target.proceed.set()
            server.shutdown()
