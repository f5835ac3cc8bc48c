"""The whole system: every process of every machine runs its own `serve`, down to the bytes on the wire.

Clients see it only through HTTP, and what they saw goes to the same checker that judges real runs.
"""

import asyncio
import contextlib
import importlib
import secrets
import tempfile
import time
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec

from galewatch.actuators import credentials
from galewatch.cluster.config import ZONES, Cluster, LocalMachine, Machine, ReasonerSettings
from galewatch.gate import records
from galewatch.gate.history import cadence, snapshot
from galewatch.gateway.backend import backend
from galewatch.gateway.backend.settings import founding
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.attestations import Attested
from galewatch.log.server import process as server
from galewatch.node.children import MODULES
from galewatch.node.supervisor import Supervisor
from galewatch.policy.parse import default_policy_text
from galewatch.replica.server import worker
from galewatch_lab.check import record
from galewatch_lab.check.judge import judge
from galewatch_lab.fleet.random_rollouts import with_instances
from galewatch_lab.fleet.target import MockTarget, Quirk
from galewatch_lab.simulation import later_release
from galewatch_lab.simulation.calls import check_calls
from galewatch_lab.simulation.clients import CANARY, INVENTORY, Clients
from galewatch_lab.simulation.discovery import Source, discovered
from galewatch_lab.simulation.gates import GateAudit, check_partitions, check_voters, entries_set_aside, eras
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.process import Process
from galewatch_lab.simulation.replicas import ReplicaAudit
from galewatch_lab.simulation.sandbox import sandbox
from galewatch_lab.simulation.stage import PORT, PROGRESS_S, Fault, Stage
from galewatch_lab.simulation.system_faults import (
    NAMED,
    NAMED_SETTING,
    TARGET_PORTS,
    SystemFaults,
    address,
    named_url,
)
from galewatch_lab.simulation.timeline import EPOCH, Broken, Timeline

_LAST_READS_S = 120.0
_ROLE_CHANGE_S = 0.01
_SERVES = {role: importlib.import_module(module).serve for role, module in MODULES.items()}


def _set_aside(entries: list[Entry]) -> Iterator[record.SetAside]:
    """A first report is lost quietly. Any other entry, or a second, stops all actions."""
    indexes = entries_set_aside(entries)
    for number, entry in enumerate(one for one in entries if one.index in indexes):
        yield record.SetAside(entry.first, entry.count, stops=bool(number) or not records.reporter(entry))


def _generations(entries: list[Entry]) -> dict[int, int]:
    """The position at which each began."""
    logged = ((records.unpack_record(entry.payload), entry) for entry in entries if entry.kind is Kind.STOP)
    return {one.generation: entry.first for one, entry in logged if isinstance(one, records.NewGeneration)}


@contextlib.contextmanager
def system_stage(timeline: Timeline, follows_a_source: bool = False) -> Iterator["SystemStage"]:
    rng = timeline.rng
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="galewatch-simulation-"))
        stage = SystemStage(timeline, Path(folder), follows_a_source)
        for context in (
            sandbox(timeline, stage.audit),
            stage.gates.watching(),
            stage.replicas.watching(),
            stage.faults.ambushing(),
        ):
            stack.enter_context(context)
        # A short run would otherwise seldom make a seal, or compare beliefs.
        stack.enter_context(mock.patch.object(cadence, "SEAL_EVERY_S", rng.choice([1.0, 3.0, 10.0])))
        stack.enter_context(mock.patch.object(cadence, "PERIODS_APART", rng.choice([1, 1, 3])))
        stack.enter_context(mock.patch.object(worker, "COMPARE_EVERY_S", rng.choice([0.5, 2.0])))
        # Its seals would be one file each.
        stack.enter_context(mock.patch.object(snapshot, "INLINE_BYTES_MAX", rng.choice([2000, 1 << 17])))
        stack.enter_context(mock.patch.object(snapshot, "SERIES_PER_PART", 1000))
        # Nor would its few events ever be packed, read ahead, or dealt on another thread.
        stack.enter_context(mock.patch("galewatch.evidence.frames.samples.PACKED_ROWS_MIN", 10))
        stack.enter_context(
            mock.patch("galewatch.gateway.http.garbage.gc")
        )  # Runs must repeat: see `simulate`.
        stack.enter_context(mock.patch("galewatch.log.passes.THREAD_EVENTS_MIN", rng.choice([0, 20, 10**6])))
        stack.enter_context(mock.patch.object(backend, "first_settings", _with_named_actuator))
        stack.callback(later_release.install, False)
        yield stage


def _with_named_actuator(local_machine: LocalMachine) -> dict[str, str]:
    """It is set from the start, so that no restore leaves its kinds in shadow mode."""
    url, taken = credentials.split(named_url(PORT), "actuator", NAMED_SETTING)
    assert taken
    credentials.keep(local_machine.folder, taken)
    return founding(local_machine) | {NAMED_SETTING: url}


def _open(target: MockTarget, process: Process) -> None:
    process.run(target.__aenter__())


class SystemStage(Stage):
    clients: Clients

    def __init__(self, timeline: Timeline, folder: Path, follows_a_source: bool) -> None:
        super().__init__(timeline)
        rng = timeline.rng
        self.settings = replace(self.settings, segment_entries=4 * self.settings.segment_entries, scrub_s=0.3)
        self.storm_s, self.fault_s_max = rng.choice([12, 20, 45]), timeline.between(2, 15)
        self.fault_gap_s = timeline.between(0.7, 4)
        self.gates, self.replicas, self.faults = (
            GateAudit(timeline),
            ReplicaAudit(timeline),
            SystemFaults(self),
        )
        self.folder, self._record = folder, folder / "record"
        self._restores: list[tuple[float, int]] = []
        """When each was, and the generation that it ended."""
        self.is_upgraded = False
        """Machines that are added from then on run the later release."""
        for _ in range(rng.choice([0, 0, 0, 0, 1, ZONES])):
            self.configured.append(self.new_machine(len(self.configured) % ZONES, holds_log=False))
        median_s, error = timeline.between(0.05, 1), rng.choice([0, 0, 0.05, 0.2])
        reasoner = ReasonerSettings(median_s, 4 * median_s, error, seed=rng.getrandbits(32))
        self.cluster = Cluster(
            1, "simulated", [], "token", "secret", False, reasoner, f"http://target:{PORT}"
        )
        self.names_an_actuator = reasoner.seed % 2 == 1
        """Whether the tenants' kinds go to `NAMED_SETTING`."""
        self.fixed = {"workers": [1, 1, 1, 2, 2, 3][reasoner.seed // 2 % 6]}
        """How many processes each machine runs."""
        kind, named = "  throttle_tenant:\n", f"    actuator: {NAMED}\n" * self.names_an_actuator
        (folder / "policy.yaml").write_text(default_policy_text().decode().replace(kind, kind + named))
        lists_instances = follows_a_source or timeline.chance(0.5)
        self.inventory = with_instances(rng, INVENTORY) if lists_instances else INVENTORY
        (folder / "inventory.json").write_bytes(msgspec.json.encode(self.inventory))
        self.source = Source(self) if follows_a_source else None

    def data(self, host: Host) -> Path:
        return self.folder / "data" / host.name

    def local_machine(self, host: Host, machine: Machine) -> LocalMachine:
        assert host.cluster is not None
        cluster = msgspec.structs.replace(host.cluster, machines=host.configured)
        return LocalMachine(
            self.folder, cluster, machine, self.data(host), host.instance, fixed=self.fixed
        ).in_present_role()

    def equip(self, host: Host, machine: Machine) -> None:
        host.checkpoints, host.cluster, host.is_later = self.data(host), self.cluster, self.is_upgraded

        self._give_programs(host, machine)

    def _give_programs(self, host: Host, machine: Machine) -> None:
        def serve(process: Process) -> None:
            if process.role == "machine":
                host.instance = secrets.token_hex(8)
            role, _, number = process.role.partition(" #")
            local_machine = replace(self.local_machine(host, machine), number=int(number or 0))
            local_machine.data.mkdir(parents=True, exist_ok=True)
            process.run(self._serve(role, local_machine, host))

        of_members = ["log", "gate", *["discovery"] * bool(self.source)]
        for role in ["machine", *of_members * machine.holds_log, "replicas", "executor", "gateway"]:
            host.programs[role] = serve

    def leave_out(self, host: Host) -> None:
        self.hosts.remove(host)
        host.outsider = True

    def start_over(self, index: int) -> None:
        """Starts every machine on a history that is the old one as far as that entry, at least."""
        self._restores.append((time.time(), max(_generations(self.audit.entries), default=0)))
        self.audit.rewind(index)
        self.gates.forget()
        self.replicas.forget()
        self.clients = Clients(self, self.cluster.token, self.inventory, self.clients)
        for host in self.hosts:
            host.start()

    async def _serve(self, role: str, local_machine: LocalMachine, host: Host) -> None:
        if role == "machine":
            while True:
                await Supervisor(local_machine).run()
                local_machine = local_machine.in_present_role()
                self.timeline.mark("healing: a machine changed its role", host)
                self._give_programs(host, local_machine.machine)
                host.hurt = local_machine.machine.holds_log
                self.timeline.after(_ROLE_CHANGE_S, host.start)
        elif role == "log":
            try:
                await server.serve(local_machine, self.settings)
            except SystemExit:
                self.timeline.after(0, host.kill, "log")
        else:
            await _SERVES[role](local_machine)

    async def open(self) -> None:
        timeline, members = self.timeline, [host.name for host in self.log_hosts]
        settles = timeline.chance(0.6)
        record.start_record(
            self._record, record.Run(1, self.inventory, "settles" if settles else "cannot_settle", members)
        )
        accepts_early = timeline.chance(0.3)
        quirks = {quirk: timeline.rng.choice([0, 0.03, 0.15]) for quirk in Quirk}
        host = Host("target", self.network)
        for port in TARGET_PORTS:
            seed = timeline.rng.getrandbits(32)
            target = MockTarget(
                self._record,
                port=port,
                settles=settles,
                accepts_early=accepts_early,
                quirks=quirks,
                seed=seed,
            )
            host.programs[f"target {port}"] = partial(_open, target)
        host.start()
        self.clients = Clients(self, self.cluster.token, self.inventory)
        self.clients.publish = self.source.publish if self.source else None

    @property
    def takes_orders(self) -> bool:
        """Not before a gateway has answered: until then no command would write a successor's folder."""
        return self.clients.head > 0

    def own_faults(self) -> list[Fault]:
        return self.faults.all() + ([self.source.fail] * 3 if self.source else [])

    async def replace_member(self, old: Host, new: Machine) -> None:
        path, body = f"machines/{old}/successor", {"machine": address(new)}
        while not (await self.clients.order("POST", path, body))["replaced"]:
            await asyncio.sleep(0.5)

    async def demand_progress(self, healed: list[Host]) -> None:
        clients, timeline = self.clients, self.timeline
        self.faults.ambush_share, clients.troubled, clients.hosts = 0, False, healed
        deadline = timeline.now + PROGRESS_S
        surge = [{"tenant": CANARY, "signal": "quota_used", "value": 2}] * 3
        await self.demand_end("an acknowledgement", clients.send(CANARY, surge), deadline)
        if self.cluster.reasoner.error:
            # Replicas that disagree may need all the time that a slot has.
            deadline = timeline.now + PROGRESS_S

        async def watch() -> None:
            while not any(decision.about == CANARY for decision in clients.decisions):
                await asyncio.sleep(0.2)
                await clients.read_decisions()

        await self.demand_end("a decision", watch(), deadline)

    async def close(self) -> None:
        clients, whole_at = self.clients, time.time()
        clients.hosts = self.hosts
        deadline = self.timeline.now + _LAST_READS_S
        await self.demand_end("the last reads", clients.finish(), deadline)
        if self.source:
            await self.source.await_last()
        deadline = self.timeline.now + _LAST_READS_S
        targets = record.Record.load(self._record)
        pages = await self.demand_end("the log", clients.read_log(), deadline)
        outages = [record.Fault("storm", EPOCH, whole_at, targets.run.log_machines)]
        if jumps := self.timeline.marks["fault: clock jump"]:
            outages.append(record.Fault("clock", EPOCH, whole_at, [], clocks=jumps))
        entries = self.audit.entries
        set_aside = list(_set_aside(entries))
        if self._restores:
            check_calls(targets.all(record.Execute))
        seen = [*targets.seen, *clients.recorder.seen, *outages, *set_aside, *self._losses()]
        if self.source:
            seen += discovered(pages)
        for era in eras(entries):
            check_voters(era)
            self.gates.check(era)
            self.replicas.check(era)
            if self.source:
                self.source.check(era)
            if not (set_aside or era.attested.taken_over_at or era.is_later):
                check_partitions(era, self.timeline)
            self.timeline.marks["upgrade: a later release took over"] += era.start is not None
        self._judge(record.Record(targets.run, seen, pages))
        self._count_records()

    def _losses(self) -> Iterator[record.Restore]:
        began = _generations(entries := self.audit.entries)
        for restored_at, ended in self._restores:
            kept, attested = min(at for number, at in began.items() if number > ended) - 1, Attested()
            for entry in (one for one in entries[1:] if one.last <= kept):
                attested.apply(entry)
            decided = entries[attested.confirmed].last if self.is_upgraded else kept
            yield record.Restore(restored_at, kept, decided)

    def _judge(self, seen: record.Record) -> None:
        marks, verdict = self.timeline.marks, judge(seen)
        if verdict.violations:
            broken = dict.fromkeys(f"{each.promise} {each.check}" for each in verdict.violations)
            raise Broken(f"{', '.join(broken)}: {verdict.violations[0].evidence}")
        answers = [answer for batch in seen.all(record.Batch) for answer in batch.answers]
        for call in *answers, *seen.seen:
            if isinstance(call, record.Call) and call.status == 500:
                raise Broken(f"a gateway failed: {call}")
        marks.update({f"decision: {outcome}": count for outcome, count in verdict.outcomes.items()})
        marks.update({f"action: {state}": count for state, count in verdict.action_states.items()})
        marks["decision: a look-alike arose"] += verdict.look_alikes

    def _count_records(self) -> None:
        marks = self.timeline.marks
        logged = [records.unpack_record(e.payload) for e in self.audit.entries if e.kind is Kind.RECORD]
        logged += [step for one in logged if isinstance(one, records.Steps) for step in one.steps]
        for one in logged:
            match one:
                case records.Result(outcome=outcome):
                    marks[f"executor: reported {outcome}"] += 1
                case records.Claim(to_settle=True):
                    marks["executor: asked to settle another's attempt"] += 1
                case records.Report(withdrawals=[_, *_]):
                    marks["replicas: withdrew a proposal"] += 1
                case records.Retract():
                    marks["replicas: a retraction committed"] += 1
