"""One cluster's life under a random policy, and gates that are restored or reopened at random entries of it.

- A gate that is restored is the same gate: it saves the same bytes, and goes on to the same rows and state.
- The rows in the marks lose nothing: from any earlier checkpoint, they lead to the same lasting state.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from functools import partial
from itertools import groupby
from random import Random
from typing import Any, NamedTuple

import msgspec

from galewatch.backtest.rehearsal import NAME, UNERRING, Rehearsal
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.retraction import Retraction
from galewatch.gate import checkpoint, records
from galewatch.gate.gate import Gate
from galewatch.gate.history.rows import History
from galewatch.gate.state_diff import ChangedRows
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.log.ledger.attestations import Attested
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy.inventory import Inventory, Patch, parse_inventory
from galewatch.policy.parse import parse_policy
from galewatch.policy.schema import Policy
from galewatch_compat import steps as upgrades
from galewatch_compat.reopen import Reopening
from galewatch_lab.check import api
from galewatch_lab.check.fleet import Fleet
from galewatch_lab.fleet.random_events import random_events, with_holes
from galewatch_lab.fleet.random_policy import (
    edited,
    random_inventory,
    random_patch,
    random_policy,
    with_redundant_services,
    with_rival_causes,
)
from galewatch_lab.fleet.random_rollouts import from_instances, random_flag, rollout_step, with_instances
from galewatch_lab.fleet.random_signals import Dress, random_labels
from galewatch_lab.simulation import later_release
from galewatch_lab.simulation.gates import first_difference, plain
from galewatch_lab.simulation.timeline import EPOCH, Broken, Timeline

LIFE_S = 240
RESTORES = 250
REOPENINGS = 5
_encode = msgspec.json.encode


class Recorded(Rehearsal):
    """Keeps its log, and the checkpoint from which that begins."""

    def __init__(self, policy: Policy, inventory: Inventory, reasoner: ReasonerSettings = UNERRING) -> None:
        self.entries: list[Entry] = []
        super().__init__(policy, inventory, EPOCH, reasoner)
        self.founded, self.entries = self._gate.checkpoint(), []

    def _append(
        self, kind: Kind, payload: bytes, count: int, batches: list[FrameBatch], skipped: list[int]
    ) -> None:
        super()._append(kind, payload, count, batches, skipped)
        self.entries.append(self._unapplied[-1])


class _Life(Recorded):
    """People give orders and edit, and some actions go wrong."""

    def __init__(self, rng: Random) -> None:
        self._rng, self._policy, self._whole = rng, random_policy(rng), random_inventory(rng)
        if rng.random() < 0.5:
            self._policy = with_rival_causes(rng, self._policy)
            self._whole = with_redundant_services(rng, self._whole)
        self._drawn_for = self._whole
        if rng.random() < 0.6:
            self._whole = with_instances(rng, self._whole)
        self._fleet, self._deployed = Fleet(self._whole), dict[str | None, str]()
        reasoner = ReasonerSettings(error=rng.choice([0, 0.05, 0.4]), seed=rng.getrandbits(32))
        policy, inventory = parse_policy(self._policy_text()), parse_inventory(_encode(self._whole))
        super().__init__(policy, inventory, reasoner)

    def _policy_text(self) -> bytes:
        return _encode(self._policy)

    def live(self) -> None:
        rng = self._rng
        arrivals = random_events(rng, self._policy, self._drawn_for, (EPOCH, EPOCH + LIFE_S))
        if rng.random() < 0.5:
            arrivals = with_holes(rng, arrivals)
        for tenth, batch in groupby(arrivals, lambda arrival: int(10 * arrival.time) + 1):
            self.run_until(tenth / 10)
            if events := [event for arrival in batch for event in self._as_sent(arrival.event)]:
                self.send([Event(**msgspec.structs.asdict(event)) for event in events])
            for meddle, share in (self._give_order, 0.02), (self._patch, 0.08), (self._edit_policy, 0.001):
                if rng.random() < share:
                    meddle()

    def _as_sent(self, event: api.Event) -> list[api.Event]:
        if event.text:
            self._deployed[event.service] = event.text
        if (now := self._fleet.services.get(event.service or "")) is None:
            return [event]
        drawn_for = next(service for service in self._drawn_for.services if service.id == now.id)
        if (
            now.instances is None and event.host and now.id in ("s1", "s2")
        ):  # Only its telemetry names its pods.
            pod = f"{self._deployed.get(now.id)}-{self._rng.randrange(2)}"
            return [msgspec.structs.replace(event, instance=pod)]
        return from_instances(self._rng, event, drawn_for, now)

    def _record(self, record: records.Record) -> None:
        if isinstance(record, records.Result):
            outcome = self._rng.choice(["done"] * 10 + ["failed", "refused", "unknown", "void", "overruled"])
            record = msgspec.structs.replace(record, outcome=outcome)
        super()._record(record)

    def _give_order(self) -> None:
        if not self.decisions:
            return
        pick, decision = self._rng.choice, self._rng.choice(self.decisions[-5:])
        kind, target, action = decision.kind, decision.subject, pick([*self.actions, "none"][-5:])
        of, seldom = self._policy.actions[kind].target, self._rng.random() < 0.3
        request = records.Request(pick([kind, self._policy.undo_of(kind) or kind]), target, self.position)
        orders: list[records.AnyOrder] = [
            records.Stop(seldom),
            records.Hold(of, target, seldom, pick([None, kind])),
            records.SetMode(kind, pick(["live", "live", "approve", "shadow"]), pick([5.0, 60.0])),
            records.Approve(action, not seldom),
            records.Resolve(action, pick(["done", "failed"])),
            request,
        ]
        order = msgspec.structs.replace(pick(orders), key=str(self.position), author="ada")
        self._after(0, partial(self._record, order))
        if self._rng.random() < 0.1:
            self._retract()

    def _retract(self) -> None:
        world = self._gate.world
        signal, declared = self._rng.choice(list(world.policy.signals.items()))
        of = "service" if declared.of == "instance" else declared.of
        if declared.role != "deploy" and world.targets[of]:
            span = Retraction([], max(1, self.position - 300), self.position, self.time)
            self._record(records.Retract(signal, {of: self._rng.choice(sorted(world.targets[of]))}, span))
            for name in self._gate.memory.roster.workers:
                self._record(records.Join(name, NAME))

    def _patch(self) -> None:
        rng, now = self._rng, self._fleet.inventory()
        patch, service = (
            rng.choice([random_patch(rng, now, self._whole), random_flag(rng, now)]),
            rng.choice(now.services),
        )
        if service.instances is not None and rng.random() < 0.8:
            version = self._deployed.get(service.id, service.version)
            patch = api.Patch(
                services=[rollout_step(rng, service, version, list(self._fleet.hosts), self.time)]
            )
        packed: Any = patch  # The checker's type, which has the same fields.
        self._edit(records.Change(records.pack_patch(packed), key=str(self.position)))
        if self._fleet.fits(patch):
            self._fleet.apply(patch)

    def _edit_policy(self) -> None:
        self._policy = edited(self._rng, self._policy)
        self._edit(records.Configure(self._gate.world.version, NAME, parse_policy(self._policy_text())))

    def _edit(self, record: records.Record) -> None:
        self._record(record)
        self._apply()
        self.series = SeriesIndex(self._gate.world.catalog, self._gate.world.policy.signals)


class DressedLife(_Life):
    """Its policy has every sort of signal and condition, and its subjects' labels change."""

    def __init__(self, rng: Random) -> None:
        self._dress = Dress(rng)
        super().__init__(rng)

    def _policy_text(self) -> bytes:
        return self._dress.policy(self._policy)

    def send(self, events: list[Event]) -> None:
        super().send([Event(**self._dress.event(msgspec.structs.asdict(one))) for one in events])

    def _patch(self) -> None:
        super()._patch()
        rng, now = self._rng, self._gate.world.topology.inventory()
        host = msgspec.structs.replace(rng.choice(now.hosts), labels=random_labels(rng))
        service = msgspec.structs.replace(rng.choice(now.services), labels=random_labels(rng))
        self._edit(records.Change(records.pack_patch(Patch([host], [], [service])), key=str(self.position)))


class _Moment(NamedTuple):
    """The gate that was never restored, after some entry."""

    saved: bytes
    history: History
    steps: int


def restore_at_random(timeline: Timeline, is_dressed: bool = False) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = (DressedLife if is_dressed else _Life)(timeline.rng)
    life.live()
    return check_restores(timeline, life, RESTORES)


def check_restores(timeline: Timeline, life: Recorded, count: int) -> list[Entry]:
    rng, entries, timeline.now = timeline.rng, life.entries, life.time - EPOCH
    # Half come just before the state changes, where a timer may be due and not yet have been looked at.
    ends = [done for done, entry in enumerate(entries, 1) if ends_round(entry)]
    changes = [step.index - entries[0].index for step in Gate(life.founded).apply(entries).steps[1:]]
    eves = [ends[before - 1] for at in changes if (before := bisect_right(ends, at))]
    starts = rng.sample(eves, min(count // 2, len(eves)))
    starts += rng.sample(ends[:-1], count - len(starts))
    stops = [min(ends[-1], start + int(timeline.between(1, 300))) for start in starts]
    spans = [(start, ends[bisect_left(ends, stop)]) for start, stop in zip(starts, stops, strict=True)]
    moments, rows = _fold_once(life.founded, entries, {at for span in spans for at in span})
    for start, stop in spans:
        _check_restore(moments[start].saved, entries[start:stop], moments[stop].saved)
        timeline.marks["gate: a restore matched"] += 1
    for _ in range(REOPENINGS):
        start, stop = sorted(rng.sample(sorted(moments), 2))
        steps = rows[moments[start].steps : moments[stop].steps]
        _check_reopening(moments[start], steps, entries[start:stop], moments[stop])
        timeline.marks["gate: a reopening matched"] += 1
    for decision in life.decisions:
        timeline.marks[f"decision: {decision.outcome}"] += 1
    return entries


def _fold_once(
    founded: bytes, entries: list[Entry], wanted: set[int]
) -> tuple[dict[int, _Moment], list[bytes]]:
    """After so many entries, for each number that is wanted. And every step's rows."""
    gate, history, moments, rows = Gate(founded), History(), {}, []
    for done, entry in enumerate(entries, 1):
        history.record(output := gate.apply([entry]))
        rows += [step.rows for step in output.steps]
        if done in wanted:
            moments[done] = _Moment(gate.checkpoint(), history.copy(), len(rows))
    return moments, rows


def _check_restore(saved: bytes, entries: Sequence[Entry], expected: bytes) -> None:
    gate = Gate(saved)
    index = gate.clock.index
    if (again := gate.checkpoint()) != saved:
        raise Broken(
            f"a restore at entry {index} changed the gate, in {first_difference(plain(again), plain(saved))}"
        )
    gate.apply(entries)
    if (later := gate.checkpoint()) != expected:
        where = first_difference(plain(later), plain(expected))
        raise Broken(f"a gate that was restored at entry {index} differs by {gate.clock.index}, in {where}")


def _check_reopening(sealed: _Moment, rows: list[bytes], entries: list[Entry], expected: _Moment) -> None:
    """Against an upgrade of the state itself, which needs no rows."""
    digest = checkpoint.decode(expected.saved).memory.digest
    with later_release.installed():
        steps = [msgspec.msgpack.decode(one, type=ChangedRows) for one in rows]
        ours = Reopening(sealed.history.copy(), sealed.saved, steps, digest)
        ours.refold(entries, Attested())
        true = Reopening(expected.history.copy(), expected.saved, [], digest)
        one, other = (plain(reopening.finish().checkpoint()) for reopening in (ours, true))
    what = f"a reopening from entry {entries[0].index - 1} to {entries[-1].index}"
    if ours.history != true.history:
        raise Broken(f"{what} has another history of decisions or actions")
    for state in one, other:
        upgrades.drop_working_state(state)
    if repr(one) != repr(other):
        raise Broken(f"{what} lost something, in {first_difference(one, other)}")
