"""The whole system: every process of every machine runs its own `serve`, down to the bytes on the wire.

Clients see it only through HTTP, and what they saw goes to the same checker that judges real runs.
"""

import asyncio
import contextlib
import importlib
import tempfile
import time
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.webhook import Webhook
from galewatch.check.judge import judge
from galewatch.check.record import Call, Fault, Record, Run, start_record
from galewatch.cluster.config import ZONES, Cluster, Machine, ReasonerSettings, Site
from galewatch.fleet.target import MockTarget, Quirk
from galewatch.gate import records
from galewatch.log import server
from galewatch.log.entries import Kind
from galewatch.node.supervisor import MODULES
from galewatch.policy.parse import default_policy_text
from galewatch.simulation.clients import CANARY, INVENTORY, Clients
from galewatch.simulation.gates import GateAudit
from galewatch.simulation.host import Host
from galewatch.simulation.process import Process, current
from galewatch.simulation.sandbox import sandbox
from galewatch.simulation.stage import PROGRESS_S, Stage
from galewatch.simulation.timeline import EPOCH, Broken, Timeline

_TARGET_PORT = 8000
_LAST_READS_S = 120.0
_SERVES = {role: importlib.import_module(module).serve for role, module in MODULES.items()}


@contextlib.contextmanager
def system_stage(timeline: Timeline) -> Iterator["SystemStage"]:
    with tempfile.TemporaryDirectory(prefix="galewatch-simulation-") as folder:
        stage = SystemStage(timeline, Path(folder))
        with sandbox(timeline, stage.audit), stage.gates.watching(), stage.ambushing():
            yield stage


def _address(machine: Machine) -> str:
    return f"{machine.name}={machine.host}:{machine.port}"


class SystemStage(Stage):
    def __init__(self, timeline: Timeline, folder: Path) -> None:
        super().__init__(timeline)
        rng = timeline.rng
        self.settings = replace(self.settings, segment_entries=4 * self.settings.segment_entries)
        self.storm_s, self.fault_s_max = rng.choice([12, 20, 45]), timeline.between(2, 15)
        self.fault_gap_s = timeline.between(0.7, 4)
        self.gates = GateAudit(timeline)
        self._folder = folder
        self._ambush_share = rng.choice([0, 0.1, 0.4])
        self._change: asyncio.Task[object] | None = None
        self._settles = timeline.chance(0.6)
        median_s = timeline.between(0.05, 1)
        reasoner = ReasonerSettings(
            median_s, 4 * median_s, rng.choice([0, 0, 0.05, 0.2]), 0, rng.getrandbits(32)
        )
        for _ in range(rng.choice([0, 0, 0, 0, 1, ZONES])):
            self.configured.append(self.new_machine(len(self.configured) % ZONES, holds_log=False))
        self._cluster = Cluster(
            1,
            "simulated",
            self.configured,
            "token",
            "secret",
            False,
            reasoner,
            f"http://target:{_TARGET_PORT}",
        )
        (folder / "policy.yaml").write_bytes(default_policy_text())
        (folder / "inventory.json").write_bytes(msgspec.json.encode(INVENTORY))

    # Machines

    def equip(self, host: Host, machine: Machine) -> None:
        host.checkpoints = self._folder / "data" / host.name
        for role in ["log", "gate"] * machine.holds_log + ["replicas", "executor", "gateway"]:
            host.programs[role] = self._serve

    def _serve(self, process: Process) -> None:
        name, cluster = (
            process.host.name,
            msgspec.structs.replace(self._cluster, machines=process.host.configured),
        )
        site = Site(self._folder, cluster, self.machines[name], self._folder / "data" / name)
        site.data.mkdir(parents=True, exist_ok=True)
        process.run(
            server.serve(site, self.settings) if process.role == "log" else _SERVES[process.role](site)
        )

    async def open(self) -> None:
        timeline, record = self.timeline, self._folder / "record"
        members = [host.name for host in self.log_hosts]
        start_record(record, Run(1, INVENTORY, "settles" if self._settles else "cannot_settle", members))
        target = MockTarget(
            record,
            port=_TARGET_PORT,
            settles=self._settles,
            accepts_early=timeline.chance(0.3),
            quirks={quirk: timeline.rng.choice([0, 0.03, 0.15]) for quirk in Quirk},
            seed=timeline.rng.getrandbits(32),
        )
        host = Host("target", self.network)
        host.programs["target"] = lambda process: process.run(target.__aenter__())
        host.start()
        self._clients = Clients(self, self._cluster.token)
        self._clients.start()

    async def replace_member(self, old: Host, new: Machine) -> None:
        path, body = f"machines/{old}/successor", {"machine": _address(new)}
        while not (await self._clients.order("POST", path, body))["replaced"]:
            await asyncio.sleep(0.5)

    # Faults that only the whole system can have

    def own_faults(self) -> list[Callable[[], Coroutine[Any, Any, None]]]:
        return [self._add_or_remove_machine, self._cut_off_the_target, self._damage_a_checkpoint]

    async def _add_or_remove_machine(self) -> None:
        if self._change is not None and not self._change.done():
            return
        if extra := [host for host in self.hosts if "log" not in host.programs]:
            self.timeline.mark("fault: machine removed", extra[0])
            self._change = self.spawn(self._remove(extra[0]))
        else:
            machine = self.new_machine(self.timeline.rng.randrange(ZONES), holds_log=False)
            self.timeline.mark("fault: machine added", self.add_host(machine))
            body = {"machine": _address(machine), "zone": machine.zone}
            self._change = self.spawn(self._clients.order("POST", "machines", body))

    async def _remove(self, host: Host) -> None:
        await self._clients.order("DELETE", f"machines/{host}")
        await self.retire(host)

    async def _cut_off_the_target(self) -> None:
        self.timeline.mark("fault: target out of reach")
        links = [link for host in self.hosts for link in ((host.name, "target"), ("target", host.name))]
        cut = {link for link in links if self.timeline.chance(0.6)}
        self.network.cuts |= cut
        await asyncio.sleep(self.timeline.between(0.5, self.fault_s_max))
        self.network.cuts -= cut

    async def _damage_a_checkpoint(self) -> None:
        rng, host = self.timeline.rng, self.timeline.rng.choice(self.hosts)
        if paths := sorted((self._folder / "data" / host.name).glob("*/checkpoint")):
            path = rng.choice(paths)
            self.timeline.mark("fault: checkpoint damaged", f"{host}'s {path.parent.name}")
            content = bytearray(path.read_bytes())
            content[rng.randrange(len(content))] ^= 1 << rng.randrange(8)
            path.write_bytes(content)
            host.kill(path.parent.name)
            host.start()

    @contextlib.contextmanager
    def ambushing(self) -> Iterator[None]:
        """Freezes or kills executors just before they call the target, and just after."""
        execute = Webhook.execute

        async def ambush(when: str) -> None:
            timeline, process = self.timeline, current()
            if timeline.chance(self._ambush_share / 2):
                if timeline.chance(0.6):
                    timeline.mark(f"fault: executor paused {when} its call", process)
                    process.pause(timeline.rng.uniform(1, 15))
                else:
                    timeline.mark(f"fault: executor killed {when} its call", process)
                    process.pause(float("inf"))
                    timeline.after(0, process.host.crash, process)
                await asyncio.sleep(0)

        async def ambushed(webhook: Webhook, attempt: Attempt) -> Outcome:
            await ambush("before")
            outcome = await execute(webhook, attempt)
            await ambush("after")
            return outcome

        with mock.patch.object(Webhook, "execute", ambushed):
            yield

    # The end

    async def demand_progress(self, healed: list[Host]) -> None:
        clients, timeline = self._clients, self.timeline
        self._healed_at, self._ambush_share, clients.troubled = time.time(), 0, False
        clients.hosts = healed
        deadline = timeline.now + PROGRESS_S
        surge = [{"tenant": CANARY, "signal": "quota_used", "value": 2}] * 3
        await self.demand_end("an acknowledgement", clients.send(CANARY, surge), deadline)
        if self._cluster.reasoner.error:
            deadline = (
                timeline.now + PROGRESS_S
            )  # Replicas that disagree may need all the time that a slot has.

        async def watch() -> None:
            while not any(decision.about == CANARY for decision in clients.decisions):
                await asyncio.sleep(0.2)
                await clients.read_decisions()

        await self.demand_end("a decision", watch(), deadline)

    async def close(self) -> None:
        clients, whole_at = self._clients, time.time()
        clients.hosts = self.hosts
        pages = await self.demand_end("the last reads", clients.finish(), self.timeline.now + _LAST_READS_S)
        record = Record.load(self._folder / "record")
        faults = [Fault("storm", EPOCH, whole_at, record.run.log_machines)]
        if self.timeline.marks["fault: clock jump"]:
            faults.append(Fault("clock", EPOCH, self._healed_at, []))
        self._judge(replace(record, seen=[*record.seen, *clients.recorder.seen, *faults], log=pages))
        self.gates.check(self.audit.entries)

    def _judge(self, record: Record) -> None:
        marks, verdict = self.timeline.marks, judge(record)
        if verdict.violations:
            first = verdict.violations[0]
            raise Broken(f"{first.promise} {first.check}: {first.evidence}")
        if verdict.wrong and not self._cluster.reasoner.error:
            raise Broken(f"a faultless reasoner acted on a look-alike: decision {verdict.wrong[0]}")
        for seen in record.seen:
            calls = seen.answers if hasattr(seen, "answers") else [seen] if isinstance(seen, Call) else []
            if any(call.status == 500 for call in calls):
                raise Broken(f"a gateway failed: {seen}")
        marks.update({f"decision: {outcome}": count for outcome, count in verdict.outcomes.items()})
        marks.update({f"action: {state}": count for state, count in verdict.action_states.items()})
        marks["decision: a look-alike arose"] += verdict.look_alikes
        for entry in self.audit.entries:
            if entry.kind is Kind.RECORD:
                match records.unpack_record(entry.payload):
                    case records.Result(outcome=outcome):
                        marks[f"executor: reported {outcome}"] += 1
                    case records.Claim(to_settle=True):
                        marks["executor: took over from another"] += 1
                    case records.Report(withdrawals=[_, *_]):
                        marks["replicas: withdrew a proposal"] += 1
