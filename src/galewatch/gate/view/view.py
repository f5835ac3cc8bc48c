"""The history's own copy of all that is read from a gate. It does no IO.

It is kept from the arbiter's outcomes alone, so no read reaches into the arbiter, a shard or the world.
Decisions, actions, pages and controls come from the very rows that the marks vouch for.

Nothing here is stored. A gate that starts takes it from its arbiter's first outcome.
"""

from operator import attrgetter

import msgspec

from galewatch.evidence.retraction import Retraction
from galewatch.gate.decider.standings import Standings
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.given_order import ROWS_PATH
from galewatch.gate.output import BudgetUse, Heading, Output, PassOutcome, StateStep
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.incidents import IncidentState
from galewatch.gate.state.pages import PageState
from galewatch.gate.state.recent_answers import RecentAnswers
from galewatch.gate.state.roster import Roster
from galewatch.gate.view.effects import EffectIndex
from galewatch.gate.view.incidents import IncidentIndex
from galewatch.gate.view.known_standings import KnownStandings
from galewatch.gate.view.mirror import Mirror, decode_rows
from galewatch.gate.view_changes import CaseQuestion, ViewChanges
from galewatch.packed_dict import PackedDict
from galewatch.policy.topology import TARGETS
from galewatch.policy.world import Need, Needs

_decode_heading = msgspec.json.Decoder(Heading).decode
_decode_orders = msgspec.msgpack.Decoder(dict[int, bytes]).decode


class _Memory(msgspec.Struct):
    """The fields of the arbiter's `Memory` that are read."""

    policy_text: str
    controls: Controls
    pages: PageState
    incidents: IncidentState
    retractions: dict[int, Retraction]


class _State(msgspec.Struct):
    """Likewise of `DeciderState`."""

    targets: dict[str, TargetState]


class GateView:
    def __init__(self, first: PassOutcome) -> None:
        memory, shares = msgspec.msgpack.decode(
            first.whole, type=tuple[_Memory, list[dict[str, TargetState]]]
        )
        self.memory: _Memory = memory
        self.targets = PackedDict(TargetState, attrgetter("unfinished"))
        for share in shares:
            self.targets.update(share)
        self._mirror = Mirror({"memory": memory, "arbiter": _State(self.targets)})
        self.clock, self.roster = Clock(), Roster()
        """The clock knows no recent entries, and the roster no loads."""
        states = (state for share in shares for state in share.values())
        self.live = {act.id: act for state in states if (act := state.unfinished)}
        """The unfinished actions, by id."""
        self.questions: dict[Need, CaseQuestion] = {}
        """Those that say anything."""
        self.blockers: dict[Need, str] = {}
        """The rule that now blocks each blocked need."""
        self.answers = RecentAnswers()
        self.budgets: dict[str, list[BudgetUse]] = {}
        """By rack, or under the empty name for the fleet."""
        self.groups: list[str] = []
        self.take(first)

    def take(self, outcome: PassOutcome) -> Output:
        end_of_pass, clock = outcome.end_of_pass, self.clock
        clock.index, clock.position, (clock.time, clock.steady) = (
            end_of_pass.log_index,
            end_of_pass.position,
            end_of_pass.now,
        )
        self.round_index, self.has_waiting = end_of_pass.round_index, end_of_pass.has_waiting
        self.version = end_of_pass.version
        self.digest, self.counts = outcome.digest, outcome.counts
        if end_of_pass.groups is not None:
            self.groups = end_of_pass.groups
        if outcome.policy:
            self.kinds = Needs(outcome.policy, {of: {} for of in TARGETS})
            self.standings = Standings(self.targets, self.kinds, self.memory.controls)
            self.known_standings = KnownStandings(self.standings)
            self.effects = EffectIndex(self.targets, self.kinds)
            state, pages = self.memory.incidents, self.memory.pages
            self.incidents = IncidentIndex(state, pages, self.targets, self.blockers, self.kinds)
            self.budgets.clear()  # The arbiter has counted them all again.
        if outcome.ordered:
            self.known_standings.forget()
        for seats in outcome.seats:
            seats.copy_to(self.roster)
        if outcome.answers:
            self.answers.add(outcome.answers, clock.steady)
        for rack, uses in outcome.budgets.items():
            self.budgets[rack] = uses
            if not uses:
                del self.budgets[rack]
        output = Output(
            steps=outcome.steps,
            edits=end_of_pass.edits,
            packed_edits=end_of_pass.packed_edits,
            survey=end_of_pass.survey,
            retractions=end_of_pass.retractions,
            closed_catalogs=end_of_pass.closed_catalogs,
            paged=outcome.paged,
            ordered=outcome.ordered,
        )
        for step in outcome.steps:
            self._follow(step, output)
        for changes in outcome.view_changes:
            self._follow_changes(changes, output)
        return output

    def _follow(self, step: StateStep, output: Output) -> None:
        rows = decode_rows(step.rows)
        removed, put = self._mirror.follow(rows)
        self.effects.follow(removed.get("arbiter.targets", ()), states := put.get("arbiter.targets", {}))
        self.incidents.follow(removed, put)
        self.known_standings.follow(removed.get("arbiter.targets", ()), states)
        for state in states.values():
            if (act := state.unfinished) and act != self.live.get(act.id):
                self.live[act.id] = output.acts[act.id] = act
        for act in rows.ended:
            self.live.pop(act.id, None)
            output.acts[act.id] = act
        output.judged += rows.judged
        if orders := rows.put.get(ROWS_PATH):
            output.orders += _decode_orders(orders).values()
        if rows.decisions:  # A step's decisions have consecutive numbers, and one time.
            first = _decode_heading(rows.decisions[0])
            numbered = enumerate(rows.decisions, first.number)
            output.decided += [(Heading(number, first.time), line, step.index) for number, line in numbered]

    def _follow_changes(self, changes: ViewChanges, output: Output) -> None:
        for key in changes.standings if output.shadow_standings else ():
            output.shadow_standings.pop(key, None)
        output.standings |= changes.standings
        output.shadow_standings |= changes.shadow_standings
        for question in changes.questions:
            output.questions[need := question.need] = question
            if question.says_anything:
                self.questions[need] = question
            else:
                self.questions.pop(need, None)
        self.incidents.follow_hosts(need.target for need in changes.blockers)
        for need, rule in changes.blockers.items():
            if rule is None:
                self.blockers.pop(need, None)
            else:
                self.blockers[need] = rule
