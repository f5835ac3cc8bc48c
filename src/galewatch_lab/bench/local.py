"""Several machines on this one, run through the public commands, and the means to kill or freeze each."""

import asyncio
import contextlib
import itertools
import os
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import aiohttp
import msgspec

from galewatch.client.access import Access
from galewatch.cluster.config import PORTS_PER_MACHINE, ZONES, ReasonerSettings, load_cluster
from galewatch.cluster.folder import write_cluster
from galewatch.errors import InvalidInput, Unavailable
from galewatch_lab.bench.ports import free_ports
from galewatch_lab.check.api import Inventory, Status

READY_WITHIN_S = 180.0
STOPS_WITHIN_S = 60.0
_GALEWATCH = (sys.executable, "-m", "galewatch")
_USUAL_REASONER = ReasonerSettings(error=0.05)


def other_builds_environment() -> dict[str, str]:
    """Another build must not import this one."""
    return os.environ | {"PYTHONPATH": ""}


class LocalCluster:
    """Leaving the context kills every machine. Each machine's output goes to `NAME.log` beside `folder`."""

    def __init__(self, folder: Path, program: Path | None = None, nodes: int = ZONES) -> None:
        """`program` is another build's `galewatch`, to run in place of this one.

        Machines are dealt to the zones in turn, and the first five hold the log.
        """
        self.use(program)
        self.folder = folder
        self.client = folder / "client.json"
        self.names = [f"n{number + 1}" for number in range(nodes)]
        self._running: dict[str, subprocess.Popen[bytes]] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for name in self.running:
            self.kill(name)

    @property
    def running(self) -> list[str]:
        return sorted(self._running)

    def use(self, program: Path | None) -> None:
        """Chooses the build for commands, and for the machines that start from now on. None is this one."""
        self._galewatch = (str(program),) if program else _GALEWATCH
        self._environment = other_builds_environment() if program else None

    async def command(self, *words: str | Path) -> str:
        """Runs `galewatch`, and returns what it printed."""
        process = await asyncio.create_subprocess_exec(
            *self._galewatch, *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=self._environment
        )
        output = (await process.communicate())[0].decode()
        if process.returncode:
            raise InvalidInput(f"galewatch {words[0]} failed: {output.strip()}")
        return output

    async def init(
        self,
        inventory: Inventory,
        actuator: str | None,
        reasoner: ReasonerSettings = _USUAL_REASONER,
        extra: Sequence[str] = (),
    ) -> None:
        """Run `galewatch init`. If `extra` names no `--node`, the machines get free ports on loopback."""
        path = self.folder.with_name("inventory.json")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode(inventory))
        options = {
            "--inventory": None if "--from" in extra else path,
            "--actuator": actuator,
            "--reasoner-median": reasoner.median_s,
            "--reasoner-p99": reasoner.p99_s,
            "--reasoner-error": reasoner.error,
            "--reasoner-correlation": reasoner.correlation or None,
            "--seed": reasoner.seed,
        }
        if "--node" not in extra:
            nodes = len(self.names)
            options |= {"--nodes": nodes, "--base-port": free_ports(nodes * PORTS_PER_MACHINE)}
        arguments = [str(word) for option in options.items() if option[1] is not None for word in option]
        await self.command("init", self.folder, *arguments, *extra)

    def use_tls(self) -> None:
        """As on separate machines, though `init` gives a cluster on loopback none."""
        write_cluster(self.folder, msgspec.structs.replace(load_cluster(self.folder), tls=True))

    def zone_of(self, name: str) -> list[str]:
        return self.names[self.names.index(name) % ZONES :: ZONES]

    def start(self, name: str, folder: Path | None = None) -> None:
        """Start a machine, from the cluster's folder or from its own copy."""
        with self._output(name).open("ab") as output:
            self._running[name] = subprocess.Popen(
                [*self._galewatch, "node", folder or self.folder, name],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=self._environment,
                start_new_session=True,
            )

    async def start_all(self) -> None:
        for name in self.names:
            self.start(name)
        await self.ready()

    def pid(self, name: str) -> int:
        """The machine's first process, and its process group."""
        return self._running[name].pid

    def kill(self, name: str) -> None:
        self._signal(name, signal.SIGKILL)
        self._running.pop(name).wait()

    async def stop(self, name: str, within_s: float = STOPS_WITHIN_S) -> None:
        """Cleanly, as a service manager would."""
        self._running[name].terminate()
        try:
            await asyncio.to_thread(self._running[name].wait, within_s)
        except subprocess.TimeoutExpired:
            raise Unavailable(f"{name} was still running {within_s:g} s after SIGTERM") from None
        del self._running[name]

    def freeze(self, name: str) -> None:
        self._signal(name, signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self._signal(name, signal.SIGCONT)

    async def ready(self, within_s: float = READY_WITHIN_S, names: Sequence[str] = ()) -> None:
        """Wait until each of these machines, or else every running one, says that it is ready."""
        deadline, times_unready = asyncio.get_running_loop().time() + within_s, Counter[str]()
        while waiting := await not_ready(self.client, names or self.running):
            times_unready.update(waiting)
            exited = [name for name in waiting if self._running[name].poll() is not None]
            if exited or asyncio.get_running_loop().time() > deadline:
                # Under load any machine is unready now and then, so the last poll may name a sound one.
                name = exited[0] if exited else max(times_unready, key=times_unready.__getitem__)
                what = "exited" if exited else f"was not ready after {within_s:g} s"
                raise Unavailable(
                    f"{name} {what}. Its last output:\n{self._output(name).read_text()[-2000:]}"
                )
            await asyncio.sleep(0.2)

    async def leader(self, within_s: float = 15.0) -> str:
        """The running machine that a majority names as leader."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                # A machine's status waits a second for a process that is behind.
                for patience_s in itertools.chain([1.0], itertools.repeat(3.0)):
                    views = await statuses(self.client, self.running, patience_s)
                    for name, count in Counter(view.leader for view in views.values()).items():
                        if name in self._running and count > ZONES // 2:
                            return name
                    await asyncio.sleep(0.05)
        raise Unavailable(f"no majority named a leader within {within_s:g} s")

    def _signal(self, name: str, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid(name), number)

    def _output(self, name: str) -> Path:
        return self.folder.with_name(f"{name}.log")


async def statuses(client: Path, names: Sequence[str], within_s: float = 1.0) -> dict[str, Status]:
    """The status of each of these machines that answers in time."""
    access = Access.load(client)
    views: dict[str, Status] = {}

    async def ask(name: str) -> None:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(f"{access.urls[name]}/v1/status", raise_for_status=True) as response:
                views[name] = msgspec.json.decode(await response.read(), type=Status)

    async with access.session(timeout_s=within_s) as session:
        await asyncio.gather(*map(ask, names))
    return views


async def not_ready(client: Path, names: Sequence[str]) -> list[str]:
    views = await statuses(client, names)
    return [name for name in names if name not in views or not views[name].ready]
