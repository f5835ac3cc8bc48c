"""A real five-machine cluster on loopback, driven through its public commands and HTTP."""

import asyncio
import json
import os
import threading
import time
import urllib.error
import urllib.request
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import psutil

from galewatch.cluster.config import ReasonerSettings
from galewatch.watchdog.pulse import BEAT_EVERY_S, Pulse
from galewatch_lab.bench.local import LocalCluster
from tests.programs import eventually

QUICK = ReasonerSettings(median_s=0.05, p99_s=0.2, error=0)


def small_inventory(hosts=40):
    """Hosts h0.. in racks of ten. Services s0.. on three neighbouring hosts, in 4 groups and 4 tenants."""
    return {
        "hosts": [{"id": f"h{n}", "rack": f"r{n // 10}"} for n in range(hosts)],
        "tenants": [{"id": f"t{n}"} for n in range(4)],
        "services": [
            {
                "id": f"s{n}",
                "group": f"g{n % 4}",
                "tenant": f"t{n % 4}",
                "hosts": [f"h{(n + step) % hosts}" for step in range(3)],
                "version": "v1",
            }
            for n in range(hosts)
        ],
    }


def samples(signal_name, value, count=3, **subject):
    """Each has its own `ts`. Two readings of the clock can be equal, and would be taken for one sample."""
    now = time.time()
    return [{"ts": now + n * 1e-6, "signal": signal_name, "value": value, **subject} for n in range(count)]


class Cluster(LocalCluster):
    usual = None
    """The machine that gets a request which names none. By default, the first that is running."""

    @property
    def access(self):
        return json.loads(self.client.read_text())

    def http(self, method, path, body=None, *, on=None, token=None, headers=None, timeout=30):
        """One try on one machine: the status and the body. A dict is sent as JSON, a list as JSON Lines."""
        if isinstance(body, list):
            body = "".join(json.dumps(line) + "\n" for line in body).encode()
        elif isinstance(body, dict):
            body = json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token or self.access['token']}", **(headers or {})}
        url = self.access["urls"][on or self.usual or self.running[0]] + path
        try:
            with urllib.request.urlopen(
                urllib.request.Request(url, body, headers, method=method), timeout=timeout
            ) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError as error:
            return 0, str(error).encode()

    def ask(self, method, path, body=None, **options):
        """Like `http`, but tries again until the outcome is known."""

        def answered():
            last[:] = status, text = self.http(method, path, body, **options)
            return status not in (0, 503) and (status, text)

        last = []
        try:
            return eventually(answered, f"an answer to {method} {path}")
        except AssertionError as error:
            error.add_note(f"The last try gave {last}.")
            raise

    def json(self, method, path, body=None, **options):
        """For a request that must succeed. An order that may lift another names the head, like a client's."""
        is_timed_hold = path == "/v1/hold" and "expires_s" in body
        if (
            path in ("/v1/resume", "/v1/release")
            or is_timed_hold
            or (path == "/v1/mode" and body["mode"] != "shadow")
        ):
            body = {"prefix": self.json("GET", "/v1/head", on=options.get("on"))["position"]} | (body or {})
        status, text = self.ask(method, path, body, **options)
        assert status == 200, text
        return json.loads(text)

    def lines(self, path, **options):
        status, text = self.ask("GET", path, **options)
        assert status == 200, text
        return [json.loads(line) for line in text.splitlines()]

    def send(self, events, **options):
        return self.json("POST", f"/v1/events?producer={os.urandom(8).hex()}&seq=1", events, **options)

    def status(self, on=None):
        return self.json("GET", "/v1/status", on=on)

    def decisions(self, **options):
        return self.lines("/v1/decisions?limit=100000", **options)

    def decided(self, kind, subject, outcome="act"):
        """Waits for the first such decision."""
        wanted = kind, subject, outcome
        return eventually(
            lambda: next(
                (d for d in self.decisions() if (d["kind"], d["subject"], d["outcome"]) == wanted), None
            ),
            f"{outcome} for {kind} {subject}",
        )

    def ended(self, decision):
        """Waits for a decision's action to leave pending and claimed, and returns its state."""

        def state():
            found = self.json("GET", f"/v1/actions/{decision['action']['id']}")["state"]
            return found not in ("pending", "claimed") and found

        return eventually(state, "the action to end")

    def wait_ready(self):
        asyncio.run(self.ready())

    def find_leader(self):
        return asyncio.run(self.leader(60))

    def kill(self, name):
        """A signal takes effect later. This waits, so that the machine's files and ports are free."""
        processes = self._processes(name)
        super().kill(name)
        _wait_until_still(processes, psutil.STATUS_ZOMBIE)

    def freeze(self, name):
        """It waits too, so that the machine's files can be copied."""
        super().freeze(name)
        _wait_until_still(self._processes(name), psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)

    def _processes(self, name):
        with suppress(psutil.NoSuchProcess):
            return [first := psutil.Process(self.pid(name)), *first.children(recursive=True)]
        return []

    def process(self, name, role):
        """The id of one of a machine's processes."""
        pid = self.pid(name)
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            with suppress(FileNotFoundError, ProcessLookupError):  # Another child may just have ended.
                if role in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
                    return int(child)
        raise LookupError(f"{name} has no {role} process")

    @contextmanager
    def paused(self, role, *names):
        """They stay so for the whole block, however long a busy host makes it."""
        processes = [psutil.Process(self.process(name, role)) for name in names]
        for process in processes:
            process.suspend()
        try:
            _wait_until_still(processes, psutil.STATUS_STOPPED)
            with _beating_for(processes):
                yield
        finally:
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    process.resume()


def pulse_of(process):
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "memfd:pulse" in os.readlink(descriptor):
                with descriptor.open("r+b") as memory:
                    return Pulse(memory.fileno())
    return None


@contextmanager
def _beating_for(processes):
    def keep_beating():
        while not is_over.wait(BEAT_EVERY_S):
            for pulse in pulses:
                pulse.beat()

    pulses, is_over = list(filter(None, map(pulse_of, processes))), threading.Event()
    threading.Thread(target=keep_beating, daemon=True).start()
    try:
        yield
    finally:
        is_over.set()


def _wait_until_still(processes, *statuses):
    """Until each has one of these statuses, or has gone."""

    def is_still(process):
        with suppress(psutil.NoSuchProcess):
            return not process.is_running() or process.status() in statuses
        return True

    eventually(lambda: all(map(is_still, processes)), f"processes to be {statuses[0]}", gap_s=0.005)


@contextmanager
def running_cluster(folder, *, inventory=None, actuator=None, reasoner=QUICK, extra=()):
    """`extra` holds more arguments for `galewatch init`. Each machine's output is in `folder`/NAME.log."""
    cluster = Cluster(Path(folder) / "cluster")
    try:
        asyncio.run(
            cluster.init(inventory or small_inventory(), actuator, reasoner, [str(word) for word in extra])
        )
        asyncio.run(cluster.start_all())
        yield cluster
    finally:
        for name in cluster.running:
            cluster.kill(name)


@contextmanager
def webhook():
    """A target that does everything at once. It has `url`, and `executed`: the body of each /execute."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            attempt = body["id"], body["attempt"]
            with lock:
                if self.path == "/execute":
                    server.executed.append(body)
                state = states.setdefault(attempt, "done" if self.path == "/execute" else "void")
            answer = json.dumps({"state": state, "fenced": False}).encode()
            self.send_response(409 if (self.path, state) == ("/execute", "void") else 200)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        def log_message(self, *_):
            pass

    states, lock = {}, threading.Lock()
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.executed = f"http://127.0.0.1:{server.server_port}", []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
