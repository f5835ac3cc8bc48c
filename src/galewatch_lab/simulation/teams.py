"""A rough life, as in `runbooks.py`, in which three people give orders while targets change teams.

At each order the gate's answer is compared with the labels at that position, and no scoped order may lift
another person's stop or hold. After each round, a hold by selector must cover just what its scope allows.
Gates are then restored at random entries.
"""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from galewatch.errors import FORBIDDEN
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.given_order import GivenOrder
from galewatch.gate.state.coverage import Coverage
from galewatch.log.entries import Entry
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Target
from galewatch_lab.fleet.random_signals import random_labels
from galewatch_lab.simulation.restores import Recorded, check_restores
from galewatch_lab.simulation.runbooks import RoughLife
from galewatch_lab.simulation.timeline import Broken, Timeline

_SCOPES: dict[str, records.Scope | None] = {"dee": (("role=db",),), "wes": (("role=web",),), "ada": None}
_EVERY_TARGET = ("id=~.+",)
_ORDERS = records.Stop | records.Hold | records.SetMode | records.Request | records.Approve | records.Resolve


class _Life(RoughLife):
    def _record(self, record: records.Record) -> None:
        """Signs each order as a gateway would. Some are sent twice."""
        if isinstance(record, _ORDERS | records.Retract):
            author = self._rng.choice(list(_SCOPES))
            record = replace(record, author=author, scope=_SCOPES[author], key=f"key {self.position}")
            if isinstance(record, records.Stop):
                record = replace(record, only_own=self._rng.random() < 0.7)
            if isinstance(record, records.Approve | records.Resolve) and record.action in self.actions:
                action = self.actions[record.action]
                record = replace(record, subject=(action.of, action.target))
            if self._rng.random() < 0.2:
                super()._record(record)
        super()._record(record)

    def _give_order(self) -> None:
        """People also hold all that they can, and hand the latest action's target to another team."""
        super()._give_order()
        rng, fleet = self._rng, self._gate.world.topology.inventory()
        latest = {action.target for action in list(self.actions.values())[-1:]}
        hosts = [replace(host, labels=random_labels(rng)) for host in fleet.hosts if host.id in latest]
        tenants = [replace(tenant, labels=random_labels(rng)) for tenant in fleet.tenants]
        self._record(records.Change(records.pack_patch(Patch(hosts, tenants))))
        of: Target = rng.choice(["host", "service"])
        self._record(records.Hold(of, "", rng.random() < 0.25, select=_EVERY_TARGET))
        self._record(records.Stop(False))


def _owns(scope: records.Scope | None, labels: Mapping[str, str] | None) -> bool:
    return scope is None or (labels is not None and (f"role={labels.get('role')}",) in scope)


class _Judge:
    def __init__(self, timeline: Timeline, gate: Gate) -> None:
        self._marks, self._gate = timeline.marks, gate
        self._keys: set[str] = set()

    def _labels_of(self, of: Target, target: str) -> dict[str, str] | None:
        topology = self._gate.world.topology
        return topology.labels_of(of, target) if target in topology.targets[of] else None

    def _restraints(self) -> set[tuple[str, str]]:
        """Returns the author and the name of each stop and hold."""
        controls = self._gate.memory.controls
        holds = {(hold.author, hold.name) for hold in controls.all_holds if not hold.is_veto}
        return holds | {(stop.author, "stop") for stop in controls.stops}

    def follow(self, entry: Entry) -> None:
        before, output = self._restraints(), self._gate.apply([entry])
        order = records.unpack_record(entry.payload) if entry.holds_record else None
        if isinstance(order, _ORDERS | records.Retract):
            rows = [msgspec.json.decode(line, type=GivenOrder) for line in output.orders]
            is_new = order.key not in self._keys
            self._keys.add(order.key)
            if [(row.position, row.by) for row in rows] != [(entry.first, order.author)] * is_new:
                raise Broken(f"an order was not listed once: {order} gave {rows}")
            if is_new:
                self._check_answer(order, rows[0])
            if order.scope and (
                lifted := {author for author, _ in before - self._restraints()} - {order.author}
            ):
                raise Broken(f"a scope was overstepped: {order} lifted a restraint of {lifted}")
        if ends_round(entry):
            self._check_coverage()

    def _check_answer(self, order: records.Order, row: GivenOrder) -> None:
        policy = self._gate.world.policy
        subject: tuple[Target, str] | None
        match order:
            case records.Hold(held=False):
                return  # `follow` checks that it lifts only its sender's own.
            case records.Hold(select=None):
                subject = order.of, order.target
            case records.Request() if order.kind in policy.actions:
                subject = policy.actions[order.kind].target, order.target
            case records.Approve(subject=None) | records.Resolve(subject=None):
                if not row.error:  # The life names the target of every action that exists.
                    raise Broken(f"an order about no action was obeyed: {order} gave {row}")
                if not order.scope and row.error == FORBIDDEN:
                    raise Broken(f"an order within its scope was forbidden: {order}")
                return
            case records.Approve() | records.Resolve():
                subject = order.subject
            case records.Retract() if order.signal in policy.signals:
                (subject,) = order.subject.items()
            case records.SetMode():
                subject = None
            case _:
                return
        is_own = _owns(order.scope, subject and self._labels_of(*subject))
        if not is_own and row.error != FORBIDDEN:
            raise Broken(f"a scope was overstepped: {order} gave {row}")
        if is_own and row.error == FORBIDDEN:
            raise Broken(f"an order within its scope was forbidden: {order}")
        if order.scope:
            self._marks[f"a scoped order was {row.error or row.result}"] += 1

    def _check_coverage(self) -> None:
        controls = self._gate.memory.controls
        holds, coverage = controls.all_holds, Coverage(controls, self._labels_of)
        for of in {hold.of for hold in holds if hold.select}:
            for target in self._gate.world.targets[of]:
                labels = self._labels_of(of, target)
                is_held = any(
                    _owns(hold.scope, labels) if hold.select else hold.target == target
                    for hold in holds
                    if hold.of == of and hold.kind is None
                )
                if is_held != bool(coverage.hold_on(of, target)):
                    raise Broken(f"a scope was overstepped: the holds on {target} are wrong")
                if is_held and any(
                    (action.of, action.target, action.state) == (of, target, "pending")
                    for action in self._gate.view.live.values()
                ):
                    raise Broken(f"an action on {target} went on under a hold")
                self._marks["a hold by selector spared another team"] += not is_held


def live_with_teams(timeline: Timeline) -> Recorded:
    """Raises `Broken`."""
    life = _Life(timeline.rng)
    life.live()
    judge = _Judge(timeline, Gate(life.founded))
    for entry in life.entries:
        judge.follow(entry)
    return life


def run_with_teams(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = live_with_teams(timeline)
    return check_restores(timeline, life, 60)
