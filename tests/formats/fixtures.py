"""Opens the frozen folders of earlier releases."""

import asyncio
import json
import socket
import tarfile
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from msgspec.structs import replace
from yarl import URL

from galewatch.cluster.config import load_cluster
from galewatch.cluster.folder import write_cluster
from tests.cluster import Cluster
from tests.formats.freeze_0_8_0 import answer_query
from tests.formats.freeze_0_9_0 import PAGERDUTY
from tests.programs import eventually


def unpack(name, into):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extractall(into / "cluster", filter="data")
    return into / "cluster"


def expected(folder):
    """What the release had told its clients."""
    return json.loads((folder / "expected.json").read_text())


@contextmanager
def at_its_ports(name, into):
    """At other ports a cluster takes itself for a copy, so runs of one fixture on one host take turns."""
    folder = unpack(name, into)

    def claim():
        with suppress(OSError):
            return turn.bind(("127.0.0.1", load_cluster(folder).machines[0].port)) or True

    with socket.socket(type=socket.SOCK_DGRAM) as turn:
        eventually(claim, "the fixture's ports", 300)
        yield folder


def target_port(folder):
    """From 0.5.0 on, a fixture's log holds its actuator's address."""
    return URL(expected(folder)["settings"]["actuator"]["value"]).port


@contextmanager
def later_target(told, port=0):
    """The same target, later. It has drained h70, never saw h80's call, and still cannot say about h60.

    As 0.8.0's Prometheus, it says that the host `hot` is hot.
    """
    earlier = {call["id"]: call["target"] for call in told["executed"]}

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            server.calls.append((self.path, body))
            if self.path == PAGERDUTY:
                return self.answer(202, {})
            sent = [(one["id"], one["attempt"]) for path, one in server.calls if path == "/execute"]
            about = None if (body["id"], body["attempt"]) in sent else earlier.get(body["id"])
            return self.answer(
                404 if about == "h60" else 200, {"state": "void" if about == "h80" else "done"}
            )

        def answer(self, status, body):
            self.send_response(status)
            self.send_header("Content-Length", str(len(content := json.dumps(body).encode())))
            self.end_headers()
            self.wfile.write(content)

        def do_GET(self):
            answer_query(self, server.hot)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        server.url, server.calls = f"http://127.0.0.1:{server.server_port}", []
        server.hot = "h85"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def rewrite(folder, **changes):
    """Changes `cluster.json`, and writes the `client.json` that goes with it."""
    write_cluster(folder, replace(load_cluster(folder), **changes))


@contextmanager
def started(folder, folders=None):
    """`folders` names the machines to start, each with a folder of its own or None. The default is all."""
    cluster = Cluster(folder)
    try:
        for name, own in (folders or dict.fromkeys(cluster.names)).items():
            cluster.start(name, own)
        asyncio.run(cluster.ready(60))
        yield cluster
    finally:
        for name in cluster.running:
            cluster.kill(name)
