"""A real runner process, and a command that records each of its runs."""

import base64
import json
import os
import signal
import sys
import urllib.error
import urllib.request
from contextlib import ExitStack, contextmanager, suppress

from tests.programs import eventually, free_port, running

PASSWORD = "sesame"
JOB = """
import json, os, signal, sys, time
run = {"pid": os.getpid(), "args": sys.argv[2:], "request": json.load(sys.stdin)}
how = run["request"]["params"]
if how.get("stubborn"):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
if how.get("child") and os.fork():
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
else:
    with open(sys.argv[1], "a") as record:
        record.write(json.dumps(run | {"pid": os.getpid()}) + "\\n")
if how.get("daemon") and os.getpid() == run["pid"]:
    sys.exit()
while how.get("waits") and not os.path.exists(sys.argv[1] + ".go"):
    time.sleep(0.02)
os.write(1, b"x" * how.get("noise", 0) + b"out ")
os.write(2, b"err \\xff\\n")
sys.exit(how.get("status", 0))
"""


def request(name="a", **more):
    usual = {"id": name, "attempt": 1, "fence": 5, "kind": "job", "target": "h1", "params": {}}
    return usual | more


class Runner:
    def __init__(self, folder):
        self.folder, self.port, self.stack = folder, free_port(), ExitStack()
        self.url, self.tls = f"http://127.0.0.1:{self.port}", None
        self.record = folder / "ran"
        self.record.touch()
        self.job = [sys.executable, "-S", "-c", JOB, str(self.record), "{target}"]
        self.declare(
            job={"argv": self.job},
            unit={"argv": [*self.job, "{params.unit}"], "allow": ["params.unit!~db-.*"]},
            absent={"argv": [str(folder / "absent")]},
        )
        (folder / "password").write_text(PASSWORD)

    def declare(self, **commands):
        (self.folder / "runner.yaml").write_text(json.dumps({"commands": commands}))

    def command(self, *more, launch=("-m", "galewatch")):
        """An option in `more` takes the place of the usual one."""
        usual = {
            "--data": self.folder / "data",
            "--password-file": self.folder / "password",
            "--listen": f"127.0.0.1:{self.port}",
        }
        options = [word for option, value in usual.items() if option not in more for word in (option, value)]
        return [sys.executable, *launch, "runner", self.folder / "runner.yaml", *options, *more]

    def start(self, *more, under=(), **options):
        command, log = [*under, *self.command(*more, **options)], self.folder / "runner.log"
        self.process = self.stack.enter_context(running(command, log, lambda: self.post("/", {})[0]))

    def kill(self):
        self.process.kill()
        self.process.wait()

    def post(self, route, body, password=PASSWORD):
        """The status, which is 0 if there was no answer, and the body."""
        headers = {"Authorization": "Basic " + base64.b64encode(f":{password}".encode()).decode()}
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        try:
            call = urllib.request.Request(self.url + route, data, headers)
            with urllib.request.urlopen(call, timeout=60, context=self.tls) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def execute(self, name="a", **more):
        return self.post("/execute", request(name, **more))[0]

    def settle(self, name="a", **more):
        status, text = self.post("/settle", {"id": name, "attempt": 1} | more)
        assert status == 200, text
        return json.loads(text)

    def ended(self, name="a"):
        return eventually(lambda: (told := self.settle(name))["state"] != "running" and told, "its end")

    def runs(self):
        return [json.loads(line) for line in self.record.read_text().splitlines()]

    def began(self, count=1):
        return eventually(lambda: self.runs()[count - 1 :], "the command to begin")[0]

    def let_commands_end(self):
        self.record.with_suffix(".go").touch()


@contextmanager
def runner_in(folder):
    """One that has not been started yet."""
    runner = Runner(folder)
    try:
        with runner.stack:
            yield runner
    finally:
        runner.let_commands_end()


def kill(pid):
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)
