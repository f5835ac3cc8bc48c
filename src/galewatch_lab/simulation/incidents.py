"""Racks that fail and recover in waves, while people approve, cancel, retry and hold whole incidents.

The judge counts failing hosts from the samples, and holds the gate to these rules:
- A rack in which five hosts have been failing for a while has an open incident, and they are its members.
- A target that needs a person has a page at the pager: its own, or that of its incident.
- No step is taken twice on a host that stays sick, unless a retry has covered it since.
- An order covers only members, no more than it may, and nothing more when it is sent again.
- The agent starts nothing on a member of an incident that is on hold.
"""

from collections import Counter

from galewatch.evidence.event import Event
from galewatch.evidence.premises import AGENT
from galewatch.gate import records
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.incidents import Member
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch_lab.simulation.restores import Recorded, check_restores
from galewatch_lab.simulation.runbooks import without_caps
from galewatch_lab.simulation.timeline import EPOCH, Broken, Timeline

LIFE_S = 200
RUN_S = 5
"""Time enough for a whole run of samples, and for the gate to have heard of it."""
_RACKS = {rack: [f"{rack}{number}" for number in range(7)] for rack in "ab"}
_HOSTS = [host for hosts in _RACKS.values() for host in hosts]
_STEPS = "restart", "reboot"
_DOWN = [{"condition": "down", "is": "firing"}]
_POLICY = {
    "format": 1,
    "signals": {"down": {"of": "host"}},
    "conditions": {"down": {"signal": "down", "fires": {"above": 1}, "clears": {"below": 1}}},
    "actions": {
        "restart": {"target": "host", "when": _DOWN, "settles_s": 2},
        "reboot": {"target": "host", "when": _DOWN, "settles_s": 2, "after": "restart"},
    },
}


class _Life(Recorded):
    def __init__(self, timeline: Timeline) -> None:
        self._rng, self._marks = timeline.rng, timeline.marks
        self._sick_since: dict[str, float] = {}
        self._taken = Counter[tuple[str, str]]()
        """For each sick host and step: how often it has been taken, less the retries that have covered it."""
        self._held: set[int] = set()
        hosts = [Host(host, rack) for rack, names in _RACKS.items() for host in names]
        inventory = Inventory(hosts, [Tenant("t")], [Service("shop", "g", "t", ("a0", "b0"), "v1")])
        super().__init__(without_caps(_POLICY), inventory)
        self.order(records.SetMode(self._rng.choice(_STEPS), "approve", 60))

    def live(self) -> None:
        for second in range(1, LIFE_S):
            self.run_until(EPOCH + second)
            self._check_incidents()
            self._check_pages()
            if second % 15 == 1:
                self._turn()
            if self._rng.random() < 0.3:
                self._meddle()
            self.send(
                [Event(self.time, "down", host=host, value=2 * (host in self._sick_since)) for host in _HOSTS]
            )

    def _turn(self) -> None:
        hosts = self._rng.sample(_RACKS[self._rng.choice("aab")], self._rng.choice([2, 5, 7]))
        if self._rng.random() < 0.7:
            self._sick_since = dict.fromkeys(hosts, self.time) | self._sick_since
            return
        for host in hosts:
            self._sick_since.pop(host, None)
            for step in _STEPS:
                del self._taken[host, step]

    def result_of(self, action: ActionRecord) -> records.Learnt:
        return "refused" if self._rng.random() < 0.15 else "done"

    def _meddle(self) -> None:
        pick, known = self._rng.choice, sorted(self._gate.memory.incidents.by_id)
        verb = pick(["approve", "approve", "approve", "retry", "retry", "cancel", "hold", "retry one"])
        if verb == "retry one" or not known:
            self._give(records.Retry(pick(_STEPS), pick(_HOSTS), self.position, key=str(self.position)))
        elif verb == "hold":
            is_held = (incident := min(self._held, default=pick(known))) not in self._held
            self._held.discard(incident)
            self.order(records.Hold("host", "", is_held, incident=incident)).raise_if_refused()
            self._held.update([incident] * is_held)
        else:
            named = pick(known), verb, pick(_STEPS), self.position, pick([None, 1, 3])
            self._give(records.IncidentOrder(*named, key=str(self.position)))  # type: ignore[arg-type]

    def _give(self, order: records.Retry | records.IncidentOrder) -> None:
        answer, members = self.order(order), self._gate.memory.incidents.members
        if isinstance(order, records.IncidentOrder):
            are_members = all(Member(order.incident, f"host:{host}") in members for host in answer.targets)
            is_few = answer.covered <= (order.at_most or answer.covered)
            self._expect(are_members and is_few, "an order covered too much", order.kind)
        if isinstance(order, records.Retry) or order.verb == "retry":
            for host in answer.targets:
                self._taken[host, order.kind] = 0
                self._marks["a step was retried"] += 1
        self._expect(self.order(order) == answer, "an order covered more when it was resent", order.kind)

    # The judge

    def _apply(self) -> None:
        before = dict(self.actions)
        super()._apply()
        for act in (act for act in self.actions.values() if before.get(act.id) is not act):
            if act.id not in before and act.by == AGENT:
                members = self._gate.memory.incidents.members
                is_held = any(Member(incident, act.key) in members for incident in self._held)
                self._expect(not is_held, "the agent acted on an incident that is on hold", act.target)
            if act.state in ("done", "failed") and act.decided_at > self._sick_since.get(
                act.target, self.time
            ):
                self._taken[step := (act.target, act.kind)] += 1
                self._expect(self._taken[step] == 1, "a step was repeated with no retry", act.target)

    def _check_incidents(self) -> None:
        state = self._gate.memory.incidents
        open_ids = {incident.rack: id_ for id_, incident in state.by_id.items() if incident.closed is None}
        for rack, hosts in _RACKS.items():
            failing = [host for host in hosts if self._sick_since.get(host, self.time) < self.time - RUN_S]
            if len(failing) >= 5:
                have_joined = all(
                    Member(open_ids.get(rack, 0), f"host:{host}") in state.members for host in failing
                )
                self._expect(have_joined, "a failing rack had no incident", rack)

    def _check_pages(self) -> None:
        standing = {key: page for key, page in self._gate.memory.pages.listed.items() if not page.resolved}
        for key, page in standing.items():
            if not (page.for_pager or page.incident):
                stand_in = standing.get(f"incident {page.replaced_by.get('pager')}")
                self._expect(bool(stand_in and stand_in.for_pager), "a page reached nobody", key)
                members, named = self._gate.memory.incidents.members, page.details.get("targets", "")
                incident = stand_in.incident if stand_in else 0
                are_members = all(
                    Member(incident, f"host:{host}") in members for host in self._targets_of(key)
                )
                self._expect(are_members, "an incident's page hid an outsider", named or key)

    def _targets_of(self, key: str) -> list[str]:
        return [source.target for source, keys in self._gate.memory.pages.sources.items() if key in keys]

    def _expect(self, holds: bool, fault: str, about: str) -> None:
        self._marks[f"checked whether {fault}"] += 1
        if not holds:
            raise Broken(f"{fault}: {about}, at {self.time - EPOCH:.1f} s")


def run_with_incidents(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = _Life(timeline)
    life.live()
    return check_restores(timeline, life, 6)
