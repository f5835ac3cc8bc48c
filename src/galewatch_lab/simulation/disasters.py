"""What a cluster cannot ride out by itself, and what the manual then tells a person to do.

Each run has one disaster, under load. The cluster must come out of it stopped, until a person resumes it.
An ordinary storm follows.
"""

import asyncio
import math
import shutil
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import msgspec

from galewatch.cluster.config import Machine
from galewatch.evidence.frames.samples import Samples
from galewatch.gate.gate import Gate
from galewatch.gate.history.files import FOLDER as SEALS
from galewatch.gate.output import Output
from galewatch.gate.records import reporter
from galewatch.log.entries import Entry, Kind
from galewatch.recovery import install
from galewatch.recovery.rebuild import rebuild
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import salvage
from galewatch_lab.simulation.disk import Image
from galewatch_lab.simulation.gates import entries_set_aside
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.nemesis import RECOVERY_S, Nemesis
from galewatch_lab.simulation.process import current
from galewatch_lab.simulation.system_stage import SystemStage
from galewatch_lab.simulation.timeline import Broken

_STAND_DOWN_S = 10.0
_EXECUTORS_LAG_S = 4.0
_WATCH_EVERY_S = 0.02


class Disasters:
    def __init__(self, stage: SystemStage, nemesis: Nemesis) -> None:
        self._stage, self._nemesis, self._timeline = stage, nemesis, stage.timeline
        self._rng = stage.timeline.rng

    async def suffer_one(self) -> None:
        stage, timeline = self._stage, self._timeline
        await self._nemesis.await_recovery()
        await stage.demand("an acknowledgement", lambda: stage.takes_orders, timeline.now + RECOVERY_S)
        await asyncio.sleep(timeline.between(2, 12))
        disaster = self._rng.choice(self.ALL)
        await stage.demand_end(disaster.__name__.strip("_"), disaster(self), timeline.now + 4 * RECOVERY_S)

    # Lost history

    async def recover_from_backups(self, once_halted: Callable[[], None] = lambda: None) -> None:
        stage = self._stage
        hosts = self._rng.sample(stage.log_hosts, self._rng.choice([1, 1, 2, 5]))
        committed = max(host.member.store.commit_index for host in hosts if host.member)
        self._timeline.mark("disaster: recovered from backups", " ".join(map(str, hosts)))
        backups = await self._back_up_and_go_on(hosts)
        self._halt()
        once_halted()
        for host in stage.hosts:
            host.wipe()
        # A segment that is sealed during the copy may be missed, with all that follows it.
        self._recover(backups, stage.configured, committed - 2 * stage.settings.segment_entries)
        await self._stay_stopped_and_resume()

    async def _restore_in_place(self) -> None:
        """Every member gets its own backup, and loses its witness."""
        stage = self._stage
        self._timeline.mark("disaster: restored in place")
        backups = await self._back_up_and_go_on(stage.log_hosts)
        self._halt()
        for host, backup in zip(stage.log_hosts, backups, strict=True):
            host.wipe()
            host.witness.restore({})
            shutil.copytree(backup, stage.data(host))
            _load_log(host, stage.data(host))
        stage.start_over(max(Remains.read(backup).ledger().last.index for backup in backups))
        await self._nemesis.await_recovery()
        if self._note_losses():
            self._timeline.mark("disaster: a restore left a hole, so recover was run")
            self._halt()
            self._recover(
                [await self._back_up(host, "again") for host in stage.log_hosts], stage.configured, 0
            )
        await self._stay_stopped_and_resume()

    async def _lose_a_majority(self) -> None:
        stage, timeline = self._stage, self._timeline
        lost = self._rng.sample(stage.log_hosts, 3)
        left = [host for host in stage.log_hosts if host not in lost]
        timeline.mark("disaster: a majority was lost", " ".join(map(str, lost)))
        for host in lost:
            host.lose_power()
        await asyncio.sleep(timeline.between(0.3, 5))
        committed = max(
            min(host.member.store.commit_index, host.member.store.durable_index)
            for host in left
            if host.member
        )
        self._halt()
        names = [host.name for host in lost]
        machines = [
            stage.new_machine(machine.zone, holds_log=True) if machine.name in names else machine
            for machine in stage.configured
        ]
        for host in lost:
            stage.leave_out(host)
        self._recover([await self._back_up(host) for host in left], machines, committed)
        await self._nemesis.await_recovery()
        timeline.mark("disaster: the lost majority came back")
        for host in lost:
            host.start()
        await stage.demand(
            "the old members should stand down",
            lambda: all(list(host.processes) == ["machine"] for host in lost),
            timeline.now + _STAND_DOWN_S,
        )
        await self._stay_stopped_and_resume()

    async def _back_up_and_go_on(self, hosts: list[Host]) -> list[Path]:
        """Half of the time the executors lag, so that the backups show actions as pending which then run."""
        lagging = [
            host.processes["executor"] for host in self._stage.hosts if "executor" in host.processes
        ] * self._timeline.chance(0.5)
        for executor in lagging:
            executor.pause(math.inf)
        await asyncio.sleep(_EXECUTORS_LAG_S * bool(lagging))
        backups = await asyncio.gather(*map(self._back_up, hosts))
        for executor in lagging:
            executor.pause(0)
        await asyncio.sleep(self._timeline.between(0.5, 8))
        return backups

    async def _back_up(self, host: Host, folder: str = "backups") -> Path:
        """As `cp -r` does: one folder after the other, each listed first and then read a file at a time."""
        backup = self._stage.folder / folder / host.name
        gap_s = self._timeline.between(0.001, 0.3)
        for part in self._rng.sample(["log", SEALS], 2):
            (backup / part).mkdir(parents=True)
            names = sorted(self._files(host, part))
            for name in self._rng.sample(names, len(names)):
                await asyncio.sleep(gap_s * self._rng.random())
                if (content := self._files(host, part).get(name)) is None:
                    self._timeline.mark("disaster: a file vanished during its backup", name)
                else:
                    (backup / part / name).write_bytes(content)
        remains = Remains.read(backup)
        if not remains.sealed and not remains.unsealed:  # `recover` would rightly refuse it.
            shutil.rmtree(backup)
            return await self._back_up(host, folder)
        return backup

    def _files(self, host: Host, part: str) -> dict[str, bytes]:
        if part == "log":
            return {name: bytes(file.cached) for name, file in host.disk.files.items()}
        return {path.name: path.read_bytes() for path in (self._stage.data(host) / part).glob("*")}

    def _halt(self) -> None:
        self._stage.clients.cancel()
        for host in self._stage.hosts:
            host.kill()

    def _recover(self, folders: list[Path], machines: list[Machine], kept_index: int) -> None:
        """What `galewatch recover` does, and then what each machine's first start does."""
        stage = self._stage
        found = salvage([Remains.read(folder) for folder in folders])
        self._timeline.note(f"the recovered log ends at entry {found.last.index}, with holes {found.holes}")
        if found.last.index < kept_index:
            raise Broken(
                f"recover lost what a disk held: it ends at entry {found.last.index}, not {kept_index}"
            )
        for entry in found.tail:
            if entry.index <= kept_index:
                stage.audit.compare(stage.outside, entry)
        cluster = msgspec.structs.replace(stage.cluster, machines=machines)
        with mock.patch("galewatch.recovery.rebuild.LogSettings", lambda: stage.settings):
            stage.cluster = rebuild(stage.folder, cluster, found, cluster.token, revoke_tokens=False)
        stage.configured = machines
        for machine in machines:
            host = stage.network.hosts.get(machine.name) or stage.add_host(machine)
            host.kill()
            host.wipe()
            host.configured, host.cluster = machines, stage.cluster
            stage.data(host).mkdir(parents=True)
            install.prepare(stage.local_machine(host, machine))
            if machine.holds_log:
                _load_log(host, stage.data(host))
        stage.start_over(found.ledger.last.index)

    def _note_losses(self) -> bool:
        member = self._stage.log_hosts[0].member
        assert member is not None
        self._stage.lost = member.census.lost
        return bool(self._stage.lost)

    async def _stay_stopped_and_resume(self) -> None:
        stage = self._stage
        calls = stage.faults.calls_begun
        await self._nemesis.await_recovery()
        self._note_losses()
        await asyncio.sleep(self._timeline.between(2, 10))
        if stage.faults.calls_begun > calls or not (await stage.clients.order("GET", "controls"))["stop"]:
            raise Broken("the agent went on after a disaster, though nobody had resumed it")
        head = await stage.clients.order("GET", "head")
        await stage.clients.order(
            "POST", "resume", {"prefix": head["position"]}, generation=head["generation"]
        )

    # An entry that gates fail on

    async def _fail_on_an_entry(self, failing: list[Host] | None = None, wanted: str = "") -> None:
        """Some gates raise an error on one entry, whenever they come to it. The rest fold it."""
        stage, timeline = self._stage, self._timeline
        failing = failing or self._rng.sample(stage.log_hosts, self._rng.choice([1, 2, 3, 4, 4, 4, 5]))
        wanted = wanted or self._rng.choice(["decides", "decides", "events", "record"])
        after = stage.audit.head.index
        timeline.mark("disaster: gates fail on an entry", f"{wanted}, on {' '.join(map(str, failing))}")
        chosen: list[Entry] = []
        apply = Gate.apply

        def failing_apply(gate: Gate, entries: list[Entry], samples: Samples | None = None) -> Output:
            output = apply(gate, entries, samples)
            if not chosen:
                decided = {decision.position for decision, *_ in output.decisions}
                fits: Callable[[Entry], object] = {
                    "decides": lambda entry: entry.count and entry.first in decided,
                    "events": lambda entry: entry.count and entry.kind is Kind.EVENTS,
                    "record": lambda entry: entry.kind is Kind.RECORD,
                }[wanted]
                chosen.extend([entry for entry in entries if entry.index > after and fits(entry)][:1])
            if chosen and chosen[0] in entries and current().host in failing:
                raise RuntimeError("a simulated bug")
            return output

        async def watch(host: Host) -> None:
            while True:
                await stage.clients.recorder.decisions(
                    host.name, len(stage.clients.decisions), 1000, wait_s=1
                )
                await asyncio.sleep(_WATCH_EVERY_S)

        def settled() -> bool:
            attested = [host.member.store.ledger.attested for host in stage.log_hosts if host.member]
            return all(one.set_aside or one.sealed > chosen[0].index for one in attested)

        with mock.patch.object(Gate, "apply", failing_apply):
            sound = [host for host in stage.log_hosts if host not in failing]
            watchers = [stage.spawn(watch(host)) for host in sound[:1]]
            await stage.demand("such an entry", lambda: chosen, timeline.now + 2 * RECOVERY_S)
            await self._rng.choice([self._nemesis.kill, self._nemesis.hand_over, self._nemesis.pause])()
            # Two gates that fold it confirm it, but it takes three to seal it.
            if len(failing) == 3:
                await asyncio.sleep(5)
            else:
                await stage.demand("the entry should be settled", settled, timeline.now + RECOVERY_S)
            for watcher in watchers:
                watcher.cancel()
        await self._await_gates(chosen[0])

    async def _await_gates(self, entry: Entry) -> None:
        stage = self._stage
        for host in stage.log_hosts:
            while not ((view := (await stage.clients.recorder.status(host.name)).view) and view.ready):
                await asyncio.sleep(0.5)
        if entries_set_aside(stage.audit.entries):
            self._timeline.mark("gate: an entry was set aside", entry.index)
            stage.replicas.forget()
            if reporter(entry) is None:
                await self._stay_stopped_and_resume()

    ALL = recover_from_backups, _restore_in_place, _lose_a_majority, _fail_on_an_entry


def _load_log(host: Host, data: Path) -> None:
    files: Image = {
        path.name: (0, path.read_bytes(), frozenset()) for path in sorted((data / "log").iterdir())
    }
    host.disk.restore(files, as_copy=True)
    host.hurt = True
