"""A rough life, as in `runbooks.py`, in which people also hold targets by selector, and for a while.

After each round the gate is compared with a plain list of the holds that were ordered. The list shares
neither the gate's matchers nor its index.
"""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.evidence.premises import AGENT
from galewatch.gate import records
from galewatch.gate.decider.cases import Blocked
from galewatch.gate.decider.decider import Decider
from galewatch.gate.gate import Gate
from galewatch.log.entries import Entry
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy.items import HOST, WHOLE, labels_in
from galewatch.policy.schema import Target
from galewatch_lab.check.matchers import matches
from galewatch_lab.simulation.restores import check_restores
from galewatch_lab.simulation.runbooks import RoughLife
from galewatch_lab.simulation.timeline import Broken, Timeline


class _Life(RoughLife):
    def send(self, events: list[Event]) -> None:
        super().send(events)
        if self.decisions and self._rng.random() < 0.03:
            author = self._rng.choice(["ida", "max"])
            self._record(replace(self._random_order(), author=author, key=str(self.position)))

    def _random_order(self) -> records.Hold:
        rng, decision = self._rng, self._rng.choice(self.decisions[-3:])
        if (placed := self._gate.memory.controls.all_holds) and rng.random() < 0.4:
            old, held = rng.choice(placed), rng.random() < 0.5
            return records.Hold(
                old.of, old.target, held, old.kind, select=old.select, expires_s=2.0 if held else None
            )
        of, target = self._policy.actions[decision.kind].target, decision.subject
        label, value = rng.choice(sorted(self._gate.world.topology.labels_of(of, target).items()))
        texts = [f"{label}={value}", f"{label}=~{value}|x", "role=db", "role!=db", "role=~w.*", "role!~.+"]
        select = tuple(sorted(set(rng.sample(texts, rng.choice([0, 1, 1, 2]))))) or None
        kind, expires_s = rng.choice([None, None, decision.kind]), rng.choice([None, 2.0, 8.0, 20.0])
        return records.Hold(of, "" if select else target, True, kind, select=select, expires_s=expires_s)


class _Judge:
    def __init__(self, timeline: Timeline, gate: Gate) -> None:
        self._marks, self._gate = timeline.marks, gate
        self._ends: dict[tuple[Target, str, tuple[str, ...] | None, str | None, str], float] = {}

    def follow(self, entry: Entry) -> None:
        for hold in [hold for hold, end in self._ends.items() if end <= entry.time]:
            del self._ends[hold]
            self._marks["a hold expired"] += 1
        self._gate.apply([entry])
        order = records.unpack_record(entry.payload) if entry.holds_record else None
        if isinstance(order, records.Hold) and not self._gate.view.answers[entry.first].error:
            what = order.of, order.target, order.select, order.kind
            if order.held:
                self._ends[*what, order.author] = entry.time + (order.expires_s or math.inf)
            elif self._ends.pop((*what, order.author), None) is None:
                self._ends = {hold: end for hold, end in self._ends.items() if hold[:-1] != what}
        if ends_round(entry):
            self._check_actions()
            for decider in self._gate.deciders:
                self._check_needs(decider)

    def _check_actions(self) -> None:
        for act in self._gate.view.live.values():
            kinds = (None, act.kind) if act.by == AGENT else (None,)
            if self._is_held(act.of, act.target, kinds, labels_in(act.item)):
                self._marks["a hold aborted an action"] += 1
                if act.state == "pending" or not act.abort:
                    raise Broken(f"an action went on under a hold: {act.id}")

    def _check_needs(self, decider: Decider) -> None:
        for need, case in decider.cases.by_need.items():
            of = decider.summary.policy.actions[need.kind].target
            item = labels_in(decider.targets[decider.summary.key_of(need)].turns.get(need.kind, WHOLE))
            if case.slot and self._is_held(of, need.target, (None, need.kind), item):
                raise Broken(f"a slot stayed open under a hold: {need}")
            if isinstance(case.state, Blocked) and case.state.rule != "stop":
                if is_held := case.state.rule == "hold":
                    self._marks["a need was held"] += 1
                if is_held != self._is_held(of, need.target, (None,), item):
                    raise Broken(f"a need is blocked by the wrong rule: {need}, by {case.state.rule}")

    def _is_held(
        self, of: Target, target: str, kinds: tuple[str | None, ...], item: Mapping[str, str]
    ) -> bool:
        if HOST in item and self._is_held("host", item[HOST], (None,), {}):
            return True
        topology = self._gate.world.topology
        is_there, labels = target in topology.targets[of], topology.labels_of(of, target)
        return any(
            is_there and matches(select, labels) if select else name == target
            for sort, name, select, kind, _ in self._ends
            if sort == of and kind in kinds
        )


def run_with_holds(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = _Life(timeline.rng)
    life.live()
    judge = _Judge(timeline, Gate(life.founded))
    for entry in life.entries:
        judge.follow(entry)
    return check_restores(timeline, life, 60)
