"""Makes a larger fleet's log from renamed copies of a recorded one, up to the end of its storm.

Each patch becomes one entry for each copy. Frames and reports keep their number, and grow. The larger fleet
numbers its actions differently, so the recorded claims and results are dropped: a gate folds the new log as
it is made, and each of its actions is claimed in the next round and done 2 s later.

The copies do the same at the same moment, so work is lumpier than in a real fleet of that size. Budgets and
rations are shared by all copies. The log suits replays only, since it has no marks.
"""

import sys
from bisect import bisect_right
from collections import Counter, deque
from collections.abc import Iterator

import numpy as np
from msgspec.structs import astuple, replace

from benchmarks.replay import logs
from galewatch.evidence.frames.frame import Frame, Rows, pack_frame
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy.inventory import Patch, Removed, Service
from galewatch.policy.world import Edit, Need, World

ACTION_S = 2.0
EXECUTOR = "tile"


def tile(entries: list[Entry], times: int) -> Iterator[Entry]:
    end = logs.phases(entries)["storm"].stop + 1
    entries = [entry for entry in entries if entry.time < end and entry.count]
    yield from _Tiler(entries, times).entries()


def _named(name: str | None, copy: int) -> str | None:
    return name and f"{name}.{copy}"


def _all_named(names: tuple[str, ...] | list[str], copy: int) -> tuple[str, ...] | list[str]:
    return type(names)(_named(name, copy) for name in names)


def _copied_service(service: Service, copy: int) -> Service:
    instances = service.instances and tuple(
        replace(one, host=_named(one.host, copy)) for one in service.instances
    )
    return replace(
        service,
        **{field: _named(getattr(service, field), copy) for field in ("id", "group", "tenant")},
        **{field: _all_named(getattr(service, field), copy) for field in ("hosts", "depends_on", "gone")},
        instances=instances,
    )


def _copied(patch: Patch, copy: int) -> Patch:
    if patch.updates or any(one.aliases for one in (*patch.hosts, *patch.services)):
        raise SystemExit("only the benchmark's fleet can be tiled: it has no aliases and no updates")
    return Patch(
        [replace(host, id=_named(host.id, copy), rack=_named(host.rack, copy)) for host in patch.hosts],
        [replace(tenant, id=_named(tenant.id, copy)) for tenant in patch.tenants],
        [_copied_service(service, copy) for service in patch.services],
        Removed(*(_all_named(names, copy) for names in astuple(patch.remove))),
    )


def _joined(patches: list[Patch]) -> Patch:
    """Of whole inventories."""
    return Patch(
        *([one for patch in patches for one in patch.items()[of]] for of in ("host", "tenant", "service"))
    )


class _Numbers:
    """How the recorded fleet's series and versions of the catalog are numbered in the larger one."""

    def __init__(self, entries: list[Entry], copies: range) -> None:
        self.versions = {0: 0}
        self.accepted: set[int] = set()
        """The positions of the edits that took effect."""
        small, large = World.empty(), World.empty()
        for edit in _edits(entries):
            self.accepted.add(edit.position)
            patches = [_copied(edit.patch, copy) for copy in copies] if edit.patch else []
            if edit.policy:
                small, large = small.with_policy(edit.policy), large.with_policy(edit.policy)
                patches = patches and [_joined(patches)]
            touched = [large.apply(patch, edit.time) for patch in patches]
            if edit.patch and any(one.closed for one in (small.apply(edit.patch, edit.time), *touched)):
                raise SystemExit("the catalog numbers its series afresh within the log: record a shorter run")
            self.versions[small.catalog.version] = large.catalog.version
        self.series = self._map_series(small, large, copies)
        """By copy and recorded series."""

    @staticmethod
    def _map_series(small: World, large: World, copies: range) -> np.ndarray:
        """Within an epoch a slot keeps its name, so the last catalogs serve for the whole log."""
        old, new = small.catalog, large.catalog
        slot_of = {of: {name: slot for slot, name in enumerate(new.names(of))} for of in large.targets}
        instances = zip(new.instance_services, new.instance_hosts, new.instance_ids, strict=True)
        instance_slot = {names: slot for slot, names in enumerate(instances)}
        series = np.zeros((len(copies), old.size), np.int64)
        for copy in copies:
            slots = {
                of: [slot_of[of][_named(one, copy)] if one else -1 for one in old.names(of)] for of in slot_of
            }
            slots["instance"] = [
                instance_slot[slots["service"][service], slots["host"][host], id_] if service >= 0 else -1
                for service, host, id_ in zip(
                    old.instance_services, old.instance_hosts, old.instance_ids, strict=True
                )
            ]
            for name, signal in small.policy.signals.items():
                series[copy, small.series[name]] = large.series[name][slots[signal.of]]
        return series


def _edits(entries: list[Entry]) -> Iterator[Edit]:
    """Only a gate knows which patches were repeats or refused."""
    gate = Gate()
    for some in logs.rounds([replace(entry, index=index) for index, entry in enumerate(entries, 1)]):
        yield from gate.apply(some).edits


class _Tiler:
    def __init__(self, recorded: list[Entry], times: int) -> None:
        self._recorded, self._copies = recorded, range(times)
        self._numbers, self._gate = _Numbers(recorded, self._copies), Gate()
        self._round: list[Entry] = []
        self._index = self._position = 0
        self._old_firsts, self._new_lasts = [0], [0]
        """For each recorded entry: where it began, and where its copies end."""
        self._claims: list[records.Claim] = []
        self._running: deque[tuple[float, records.Result]] = deque()
        """With the time at which each ends."""
        self._states: dict[str, str] = {}

    def entries(self) -> Iterator[Entry]:
        outcomes = Counter[str]()
        for entry in self._recorded:
            if ends_round(entry):
                self._add_executors_steps(entry)
            self._add_copies(entry)
            self._old_firsts.append(entry.first)
            self._new_lasts.append(self._position)
            if ends_round(entry):
                output = self._gate.apply(self._round)
                outcomes.update(decision.outcome for decision, _, _ in output.decisions)
                self._execute(output, entry.time)
                yield from self._round
                self._round = []
        print(
            f"{self._index:,} entries, {self._position:,} positions, decisions: {dict(outcomes)}",
            file=sys.stderr,
        )

    def _add(self, like: Entry, **changed: object) -> None:
        self._index += 1
        self._round.append(entry := replace(like, index=self._index, first=self._position + 1, **changed))
        self._position += entry.count

    def _add_record(self, like: Entry, record: records.Record) -> None:
        self._add(
            like, kind=Kind.RECORD, count=1, batches=[], skipped=[], payload=records.pack_record(record)
        )

    def _add_copies(self, entry: Entry) -> None:
        if entry.kind is Kind.EVENTS:
            self._add_events(entry)
            return
        match record := records.unpack_record(entry.payload) if entry.holds_record else None:
            case records.Configure() if record.patch:
                patches = [_copied(records.unpack_patch(record.patch), copy) for copy in self._copies]
                self._add_record(entry, replace(record, patch=records.pack_patch(_joined(patches))))
            case records.Change():
                for copy in self._copies if entry.first in self._numbers.accepted else ():
                    patch = records.pack_patch(_copied(records.unpack_patch(record.patch), copy))
                    self._add_record(
                        entry, replace(record, patch=patch, producer=_named(record.producer, copy))
                    )
            case records.Report():
                self._add_record(entry, self._grown(record.unpacked()).packed())
            case records.Claim() | records.Result() | records.Steps():
                pass
            case _:
                self._add(entry)

    def _add_events(self, entry: Entry) -> None:
        frame, batches = Frame(entry), []
        (series, ts, value), version = frame.columns, self._numbers.versions[frame.catalog_version]
        optional = {"variants": frame.variants(), "pods": frame.pods(), "kinships": frame.kinships()}
        details = [replace(detail, row=row) for row, detail in frame.details.items()]
        for copy in self._copies:
            own = [
                replace(one, key=(one.key[0], *_all_named(one.key[1:], copy))) if one.key else one
                for one in details
            ]
            batches.append(Rows(self._numbers.series[copy][series], ts, value, own, version, **optional))
        counts = [FrameBatch(entry.count)] * len(batches)
        self._add(
            entry, count=entry.count * len(batches), payload=pack_frame(batches), batches=counts, skipped=[]
        )

    def _moved(self, position: int) -> int:
        return self._new_lasts[bisect_right(self._old_firsts, position) - 1]

    def _grown(self, report: records.Report) -> records.Report:
        copies = self._copies
        return replace(
            report,
            prefix=self._moved(report.prefix),
            withdrawals=[self._seated(one, copy) for one in report.withdrawals for copy in copies],
            proposals=[self._proposal(one, copy) for one in report.proposals for copy in copies],
            loads={_named(group, copy): load for group, load in report.loads.items() for copy in copies},
            recoveries=[
                replace(one, culprit=replace(one.culprit, name=_named(one.culprit.name, copy)))
                for one in report.recoveries
                for copy in copies
            ],
        )

    def _seated(
        self, vote: records.Proposal | records.Withdrawal, copy: int
    ) -> records.Proposal | records.Withdrawal:
        """A second group is chosen by a hash of names, so it differs in each copy."""
        need, world = Need(vote.need.kind, _named(vote.need.target, copy)), self._gate.world
        return replace(
            vote, need=need, second=world.deciders(need)[-1] if vote.second and world.knows(need) else ""
        )

    def _proposal(self, proposal: records.Proposal, copy: int) -> records.Proposal:
        return replace(
            self._seated(proposal, copy),
            call=_named(proposal.call, copy),
            reasoned_at=self._moved(proposal.reasoned_at),
            after=self._moved(proposal.after),
            cause=proposal.cause and replace(proposal.cause, name=_named(proposal.cause.name, copy)),
        )

    def _execute(self, output: Output, time: float) -> None:
        actuator = self._gate.memory.controls.setting("actuator") or ""
        for act in output.acts.values():
            before, self._states[act.id] = self._states.get(act.id), act.state
            if act.state == "pending":
                self._claims.append(
                    records.Claim(act.id, act.attempt, EXECUTOR, act.releases, actuator=actuator)
                )
            elif act.state == "claimed" and before != "claimed":
                self._running.append((time + ACTION_S, records.Result(act.id, act.attempt, EXECUTOR, "done")))

    def _add_executors_steps(self, before: Entry) -> None:
        steps, self._claims = self._claims, []
        while self._running and self._running[0][0] <= before.time:
            steps.append(self._running.popleft()[1])
        if steps:
            self._add_record(before, records.Steps(steps))
