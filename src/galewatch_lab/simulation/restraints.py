"""A rough life, as in `runbooks.py`, with several people's stops, brakes for racks and senders that lag.

After each round the gate is compared with a plain list of the stops that were ordered, and no veto that waits
for a person may have ended without one. Gates are then restored at random entries.
"""

from functools import partial
from random import Random

import msgspec

from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Entry
from galewatch.log.ledger.rounds import ends_round
from galewatch_lab.simulation.restores import check_restores
from galewatch_lab.simulation.runbooks import RoughLife
from galewatch_lab.simulation.timeline import EPOCH, Broken, Timeline

_LAGGING_HOSTS = "h1", "h2"
_OUTAGE_S, _CATCHES_UP_TIMES = 40, 3


class _Life(RoughLife):
    def __init__(self, rng: Random) -> None:
        self._cut_off_at = EPOCH + rng.uniform(10, 120)
        super().__init__(rng)

    def _policy_text(self) -> bytes:
        policy = msgspec.json.decode(super()._policy_text())
        kinds = [
            name for name, kind in self._policy.actions.items() if kind.target == "host" and not kind.undoes
        ]
        brake = {"type": "brake", "actions": kinds, "condition": "metric0_0", "min_healthy": 0.4}
        policy.setdefault("rules", {})["rack_storm"] = brake | {"per": "rack", "lifts_after_s": 5}
        return msgspec.json.encode(policy)

    def send(self, events: list[Event]) -> None:
        """Some hosts' sender is cut off for a while, and then sends its backlog in order."""
        since_s = self.time - self._cut_off_at
        delay_s = _OUTAGE_S + since_s / _CATCHES_UP_TIMES - since_s if since_s > 0 else 0
        late = [event for event in events if delay_s > 0 and event.host in _LAGGING_HOSTS]
        if late:
            self._after(delay_s, partial(super().send, late))
        super().send([event for event in events if event not in late])
        if self._rng.random() < 0.004:
            self._stop_for_a_while()

    def _stop_for_a_while(self) -> None:
        """Two people stop one after the other. Each resumes by what they saw when they stopped."""
        for author in self._rng.sample(["ida", "max", "sam"], 2):
            self._record(records.Stop(True, author=author))
            resume = records.Stop(False, author=author, prefix=self.position)
            self._after(self._rng.uniform(0.5, 8), partial(self._record, resume))

    def _give_order(self) -> None:
        """People also undo what the agent did, which casts a veto."""
        super()._give_order()
        for act in list(self.actions.values())[-1:]:
            if undo := self._policy.undo_of(act.kind):
                self._record(records.Request(undo, act.target, self.position, author="ida"))


class _Judge:
    def __init__(self, timeline: Timeline, gate: Gate) -> None:
        self._marks, self._gate = timeline.marks, gate
        self._stops: dict[str, int] = {}
        """The position of each author's."""
        self._vetoes: set[tuple[str, str | None]] = set()
        """The target and the kind of each that waits for a person."""

    def follow(self, entry: Entry) -> None:
        self._gate.apply([entry])
        order = records.unpack_record(entry.payload) if entry.holds_record else None
        if isinstance(order, records.Stop) and order.stopped:
            self._stops[order.author] = entry.first
        elif isinstance(order, records.Stop):
            seen = entry.first if order.prefix is None else order.prefix
            left = {author: position for author, position in self._stops.items() if position > seen}
            self._marks["a stop outlasted a colleague's"] += 0 < len(left) < len(self._stops)
            self._stops = left
        elif isinstance(order, records.Hold | records.Request):
            self._vetoes = {veto for veto in self._vetoes if veto[0] != order.target}
        if ends_round(entry):
            self._check()

    def _check(self) -> None:
        controls = self._gate.memory.controls
        if (standing := {stop.author for stop in controls.stops}) != self._stops.keys():
            raise Broken(f"the wrong stops stand: {sorted(standing)}, and not {sorted(self._stops)}")
        if self._stops and any(act.state == "pending" for act in self._gate.view.live.values()):
            raise Broken("an action went on under a stop")
        vetoes = {(hold.target, hold.kind) for hold in controls.all_holds if hold.until == "person"}
        if ended := self._vetoes - vetoes:
            raise Broken(f"a veto ended without a person: {ended}")
        self._marks["a veto came to wait for a person"] += len(vetoes - self._vetoes)
        self._vetoes = vetoes


def run_with_restraints(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = _Life(timeline.rng)
    life.live()
    judge = _Judge(timeline, Gate(life.founded))
    for entry in life.entries:
        judge.follow(entry)
    timeline.marks.update(f"blocked by {each.rule}" for each in life.decisions if each.outcome == "blocked")
    return check_restores(timeline, life, 60)
