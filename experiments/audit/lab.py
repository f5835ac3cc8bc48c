"""Five machines on this host, each from its own bundle, driven only by the manual's commands."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from recorder import Recorder, inventory

GALEWATCH = str(Path(sys.executable).with_name("galewatch"))
FIVE = ["n1", "n2", "n3", "n4", "n5"]


class Lab:
    def __init__(self, root, host, port):
        self.root, self.host, self.port, self.dir = root, host, port, root / "DIR"
        self.program, self.running, self.mounts, self.failures = GALEWATCH, {}, [], []
        self.recorder = Recorder(self.dir / "client.json", root / "record.jsonl")
        self._began = time.time()

    def say(self, text):
        print(f"[{time.time() - self._began:5.1f}] {text}", flush=True)

    def expect(self, holds, what):
        self.say(("ok: " if holds else "FAILED: ") + what)
        self.failures += [] if holds else [what]

    def actuator(self, name="a", key="one"):
        return f"http://127.0.0.1:{self.port + 199}/{name}?key={key}"

    def address(self, name, slot):
        return f"{name}={self.host}:{self.port + 20 * slot}"

    def nodes(self, names, first_slot):
        return " ".join(f"--node {self.address(name, first_slot + n)}" for n, name in enumerate(names))

    def data(self, name):
        return self.root / name / "data" / name

    async def sh(self, command, check=True, quiet=False):
        """Runs a line of the manual in the lab's folder. Returns the exit code and the output."""
        path = f"{Path(self.program).parent}:{os.environ['PATH']}"
        process = await asyncio.create_subprocess_shell(
            command,
            cwd=self.root,
            env=os.environ | {"PATH": path, "COLUMNS": "200"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        output = (await process.communicate())[0].decode()
        if not quiet or (check and process.returncode):
            brief = re.sub(
                r"^(In force|Fullest budgets|Unfinished).*?(\n\n|\Z)", "", output, flags=re.M | re.S
            )
            self.say(f"$ {command}  -> {process.returncode}\n{brief[:2500]}".strip())
        assert not (check and process.returncode), command
        return process.returncode, output

    async def init(self, prefix="", options=""):
        (self.root / "inventory.json").write_text(json.dumps(inventory()))
        await self.sh(
            f"{prefix} galewatch init DIR --inventory inventory.json {self.nodes(FIVE, 0)} "
            f"--actuator '{self.actuator()}' --pager http://127.0.0.1:{self.port + 199}/page "
            f"--reasoner-median 0.5 --reasoner-error 0 {options}",
            quiet=True,
        )

    async def install(self, *names):
        line = "galewatch machine bundle N bundle-N --cluster DIR && mkdir -p N && cp -r bundle-N/. N"
        await asyncio.gather(*(self.sh(line.replace("N", name), quiet=True) for name in names))

    async def begin(self, names=FIVE):
        self.start(*names)
        await self.ready()
        self.recorder.start()
        await asyncio.sleep(6)

    def start(self, *folders):
        """A folder is named after its machine, or is `PREFIX-NAME` for a copy."""
        for folder in folders:
            with (self.root / f"{folder}.out").open("a") as out:
                command = [self.program, "node", folder, folder.split("-")[-1]]
                self.running[folder] = subprocess.Popen(
                    command, cwd=self.root, stdout=out, stderr=out, start_new_session=True
                )

    async def stop(self, *folders, kill=False):
        processes = [self.running.pop(folder) for folder in folders]
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL) if kill else process.terminate()
        for process in processes:
            await asyncio.to_thread(process.wait, 60)
        await asyncio.sleep(0.3)

    async def status(self, name):
        status, text = await self.recorder.call("/v1/status", machine=name)
        return json.loads(text) if status == 200 else {}

    async def ready(self, *names, within_s=90):
        began = time.time()
        for name in names or self.recorder.machines():
            while not (view := await self.status(name)).get("ready"):
                assert time.time() < began + within_s, f"{name} is not ready: {view}"
                await asyncio.sleep(0.1)
        self.say(f"{' '.join(names) or 'all'} ready after {time.time() - began:.1f} s")

    async def restart_in_turn(self):
        for name in self.recorder.machines():
            await self.stop(name)
            self.start(name)
            await self.ready(name)

    async def acts(self, within_s=20):
        since = time.time()
        while time.time() < since + within_s and not self.ran(since):
            await asyncio.sleep(0.1)
        self.expect(self.ran(since), f"it acts, after {time.time() - since:.1f} s")

    def ran(self, since):
        return [
            r for r in self.recorder.rows if r["type"] == "execute" and r["at"] > since and r["status"] < 300
        ]

    def paged(self, word):
        return any(row["type"] == "page" and word in row["key"] for row in self.recorder.rows)

    def ban(self, start, why, end=None, actuator=None):
        self.recorder.note("ban", start=start, end=end or time.time(), why=why, actuator=actuator)

    async def recover(self, arguments, lossless=False):
        """Steps 3 to 5 of Recovering. Returns when the quiet began."""
        _, said = await self.sh(f"printf 'y\\nn\\n' | galewatch recover DIR {arguments}")
        ends = int(re.search(r"ends at position (\d+)", said)[1])
        self.recorder.note("cut", position=10**18 if lossless else ends)
        self.recorder.head, since, names = ends, time.time(), self.recorder.machines()
        await self.install(*names)
        self.start(*names)
        await self.ready()
        await self.sh("rm -r DIR/recovered bundle-* && rm -rf n*/data/*/before-*")
        return since

    async def resume(self, since, why):
        await asyncio.sleep(5)
        await self.sh("galewatch status -c DIR", check=False)
        self.ban(since, why)
        await self.sh("galewatch resume -c DIR")
        await self.acts()

    async def close(self):
        await self.stop(*self.running, kill=True)
        for mount in self.mounts:
            await self.sh(f"umount -l {mount}", quiet=True)

    def discard(self, *folders):
        for folder in folders:
            shutil.rmtree(self.root / folder)
