"""The needs that the decider follows, each in one state. `slots.py` moves them along.

| from        | to          | when                                                                  |
|-------------|-------------|-----------------------------------------------------------------------|
| any         | Idle        | its action is not admissible, is committed, or its deploy is excused  |
| any         | LookAlike   | a declared fact explains the symptom                                  |
| any         | Blocked     | a rule objects                                                        |
| any         | Dismissed   | the replicas are against it                                           |
| Open        | Escalated   | they have not agreed in time                                          |
| Escalated   | Open        | its review is due, or the votes are enough after all                  |
| the others  | Open        | nothing of the above holds, and the votes have yet to decide          |
| Open        | Interrupted | its votes are dropped, by a halt or a change of rules                 |

LookAlike, Blocked, Dismissed and Escalated are *rests*: each follows a decision, which is not made again
while it lasts. Another deploy ends all but Blocked.

A need that gets no votes holds its room in a budget for nothing. So when its votes are slow to come, the
next ones are *called*: they open their slots side by side, and still commit in turn. By the time that it is
escalated, the replicas have had time for those too, and nobody waits for the ones that they do not back.
"""

from collections import defaultdict
from collections.abc import Mapping
from typing import final

import msgspec
from msgspec.structs import replace

from galewatch.gate.decider.proposing.proposer import Proposer
from galewatch.gate.exchange import Verdict
from galewatch.gate.need_status import QUIET, NeedStatus
from galewatch.gate.state.sequence import Slot
from galewatch.gate.state_diff import drop_unwatched, put_unwatched
from galewatch.gate.support import VoteTally
from galewatch.gate.timers import NEVER, Timers
from galewatch.policy.world import Need


class _State(msgspec.Struct, frozen=True, omit_defaults=True, gc=False, tag=True):
    """Hot paths ask for a state's `type`. A struct has a metaclass, which makes `isinstance` slow to fail."""


@final
class Idle(_State, frozen=True):
    pass


@final
class LookAlike(_State, frozen=True):
    pass


@final
class Blocked(_State, frozen=True):
    rule: str = ""
    queue: str = ""
    ticket: int = 0
    """The position at which it was first blocked."""
    since: float = NEVER
    """By something that a person should hear of."""
    parked: bool = False
    """It may stay blocked for long, so the replicas need not keep their votes fresh."""
    is_ahead: bool = False
    """It may have a slot before its turn, because an older need has wasted its own."""
    was_backed: bool = False
    """Its votes have been enough while it waited. They may have lapsed since."""
    is_called: bool = False
    """It may have a slot before its turn, because an older need's votes are slow. It keeps its place."""


@final
class Dismissed(_State, frozen=True):
    since: float
    """It lasts through the reviews."""


@final
class Escalated(_State, frozen=True):
    count: int
    review_at: float


Rest = LookAlike | Blocked | Dismissed | Escalated


@final
class Open(_State, frozen=True):
    slot: Slot
    after: Rest | None = None
    """The rest that it came from. If it goes back to one of that sort, it carries on from there."""
    awaits: dict[str, int] = {}
    """Its votes are enough, and it waits only for a fresh prefix from these workers: at least this one."""
    wants: dict[str, str] = {}
    """If it has waited: the queue of each budget that it is to take, with its rule."""


@final
class Interrupted(_State, frozen=True):
    after: Rest | None = None


class Case(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    status: NeedStatus = msgspec.field(name="level", default=QUIET)
    state: Idle | Open | Interrupted | Rest = Idle()
    wake_at: float = NEVER

    @property
    def slot(self) -> Slot | None:
        return self.state.slot if type(self.state) is Open else None

    @property
    def rests(self) -> bool:
        return isinstance(self.state, Rest)

    @property
    def parked(self) -> bool:
        return type(self.state) is Blocked and self.state.parked

    @property
    def blocker(self) -> str | None:
        return self.state.rule if type(self.state) is Blocked else None

    @property
    def rest(self) -> Rest | None:
        """The one that it is in, or that its slot came after."""
        state = self.state
        if type(state) is Idle:
            return None
        return state.after if type(state) is Open or type(state) is Interrupted else state

    @property
    def waiting(self) -> Blocked | None:
        """If it has a ticket, which it keeps until its slot closes. Before 0.7.0, tickets began at 0."""
        rest = self.rest
        return rest if type(rest) is Blocked and (rest.ticket or rest.queue) else None

    @property
    def heeds_votes(self) -> bool:
        """An idle one lacks grounds. One that is blocked and was backed waits only for its blocker."""
        state = self.state
        if type(state) is Blocked:
            return state.is_ahead or not state.was_backed
        return type(state) is not Idle

    def with_rest(self, rest: Rest) -> "Case":
        """In place of `rest`."""
        state = self.state
        return replace(
            self, state=replace(state, after=rest) if isinstance(state, Open | Interrupted) else rest
        )

    def interrupted(self) -> "Case":
        return replace(self, state=Interrupted(self.rest)) if self.slot else self


NO_CASE = Case()
_NO_TALLY = msgspec.Raw(msgspec.msgpack.encode(None))
_decode_tally = msgspec.msgpack.Decoder(VoteTally | None).decode
_OF_ONE_DEPLOY = LookAlike, Dismissed, Escalated


class Cases:
    def __init__(self, cases: dict[Need, Case], proposer: Proposer) -> None:
        self.by_need, self.timers, self._proposer = cases, Timers(cases), proposer
        self.due: set[Need] = set()
        self.asked: dict[Need, tuple[bool, bool]] = {}
        """Whether each has a slot and whether it is parked, if the replicas have yet to hear of that."""
        self.blocked = 0
        """How many are."""
        self._blockers: dict[Need, str | None] = {}
        self.open = {need for need, case in cases.items() if case.slot}
        self._tickets: dict[Need, int] = {}
        """Of those that are `waiting`."""
        self._awaiting = defaultdict[str, dict[Need, int]](dict)
        for need, case in cases.items():
            self._follow(need, NO_CASE, case)

    def __getitem__(self, need: Need) -> Case:
        return self.by_need.get(need, NO_CASE)

    def status(self, kind: str, target: str) -> NeedStatus:
        return self.by_need.get((kind, target), NO_CASE).status  # type: ignore[call-overload, no-any-return]

    def hear(self, need: Need, status: NeedStatus) -> None:
        case = self.by_need.get(need, NO_CASE)
        if status == QUIET:  # A seal leaves out only the default itself, and a decoded status is a copy.
            status = QUIET
        if type(case.state) in _OF_ONE_DEPLOY and status.is_of_another_version(case.status):
            self.by_need[need] = Case(status)
        else:
            put_unwatched(self.by_need, need, Case(status, case.state, case.wake_at))
        self.due.add(need)

    def hear_votes(self, tallies: Mapping[Need, VoteTally | msgspec.Raw | None]) -> None:
        """One that is still encoded stays so, until `with_votes_read`. A checkpoint has the same bytes
        either way."""
        by_need = self.by_need
        for need, tally in tallies.items():
            if case := by_need.get(need):
                if type(tally) is msgspec.Raw:  # The copy lets go of the rest of the message.
                    tally = None if tally == _NO_TALLY else tally.copy()
                put_unwatched(
                    by_need, need, Case(replace(case.status, tally=tally), case.state, case.wake_at)
                )
                if case.heeds_votes:
                    self.due.add(need)

    def with_votes_read(self, need: Need) -> Case:
        """Returns the need's case, after decoding its votes if they are still encoded."""
        case = self.by_need[need]
        tally: object = case.status.tally
        if type(tally) is msgspec.Raw:
            case = Case(replace(case.status, tally=_decode_tally(tally)), case.state, case.wake_at)
            put_unwatched(self.by_need, need, case)
        return case

    def stir(self, kinds: list[str], target: str) -> None:
        """Makes its cases due. Most targets have none, and a plain tuple is far cheaper than a `Need`."""
        for kind in kinds:
            if (kind, target) in self.by_need:
                self.due.add(Need(kind, target))

    def put(self, need: Need, case: Case | None) -> None:
        """None forgets it."""
        by_need = self.by_need
        old, new = by_need.get(need, NO_CASE), case or NO_CASE
        was, now, has_rested = old.state, new.state, False
        if now is not was and now != was:
            if has_rested := bool(old.rest or new.rest):
                self._follow(need, old, new)
            else:
                self._follow_awaits(need, was, now)
            is_open = type(now) is Open
            if is_open != (type(was) is Open) or (has_rested and new.parked != old.parked):
                self.asked[need] = is_open, has_rested and new.parked
                (self.open.add if is_open else self.open.discard)(need)
        # Only a rest lasts, so the life of most cases leaves nothing for the marks.
        if case is None:
            by_need.pop(need, None) if has_rested else drop_unwatched(by_need, need, None)
            return
        if has_rested:
            by_need[need] = case
        else:
            put_unwatched(by_need, need, case)
        if case.wake_at != old.wake_at:
            self.timers.changed(need, old.wake_at)

    def take_blockers(self) -> dict[Need, str | None]:
        """Each `Case.blocker` that has changed since the last call."""
        changed, self._blockers = self._blockers, {}
        return changed

    def _follow(self, need: Need, old: Case, new: Case) -> None:
        """Keeps up whose reports it awaits, and its places in the queues."""
        if (rule := new.blocker) != (earlier := old.blocker):
            self.blocked += (rule is not None) - (earlier is not None)
            self._blockers[need] = rule
        self._follow_awaits(need, old.state, new.state)
        if waiting := new.waiting:
            self._tickets[need] = waiting.ticket
        else:
            self._tickets.pop(need, None)
        # Once the replicas have had a slot's time for one that went ahead, nobody waits for it any longer.
        if waiting and (waiting.was_backed or not waiting.is_ahead):
            rules = {waiting.queue: waiting.rule} if waiting.queue else {}
            rules |= (wants := new.state.wants if type(new.state) is Open else {})
            is_open, is_called = new.slot is not None, waiting.is_called and bool(wants)
            self._proposer.place(need, waiting.ticket, rules, is_open, is_called)
        elif old.waiting:
            self._proposer.place(need, 0, {})

    def _follow_awaits(self, need: Need, was: _State, now: _State) -> None:
        if type(was) is Open:
            for worker in was.awaits:
                del self._awaiting[worker][need]
        if type(now) is Open:
            for worker, prefix in now.awaits.items():
                self._awaiting[worker][need] = prefix

    def awaiting(self, worker: str, prefix: int) -> list[Need]:
        return [need for need, least in self._awaiting[worker].items() if least <= prefix]

    def call(self, need: Need, verdict: Verdict, opened_by: float) -> None:
        """Obeys a ruling that the need did not ask for: its blocker has gone, or an older need is slow.

        A need whose slot had opened by that time has had long enough for new votes, so once it is overdue
        its lapsed ones no longer keep its place.
        """
        case = self[need]
        if (waiting := case.waiting) is None:
            return
        if verdict is Verdict.CALLED:
            waiting = replace(waiting, is_called=True)
        elif verdict is Verdict.AHEAD:
            waiting = replace(waiting, is_ahead=True, is_called=False)
        elif verdict is Verdict.OVERDUE:
            if not (case.slot and case.slot.opened <= opened_by):
                return
            waiting = replace(waiting, is_ahead=True, is_called=False, was_backed=False)
        self.put(need, case.with_rest(waiting))
        self.due.add(need)

    def wake_blocked_by(self, rule: str) -> None:
        if self.blocked:
            self.due.update(need for need, case in self.by_need.items() if case.blocker == rule)

    def take_due(self) -> list[Need]:
        """In an order that every gate shares: those that have waited first, the oldest of them first."""
        if not self.due:
            return []
        due, tickets = self.by_need.keys() & self.due, self._tickets
        self.due.clear()
        waiting = tickets.keys() & due
        return sorted(sorted(waiting), key=tickets.__getitem__) + sorted(due - waiting)
