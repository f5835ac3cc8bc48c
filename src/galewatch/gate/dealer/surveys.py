"""Surveys the shards of a large fleet without waiting for them.

The dealer asks at one round, goes on dealing, and shares the merged answers at the first round that is a
fixed time later. If signs of life are awaited, it then asks for those, and shares as much later again.
A small fleet has few shards, whose answers come at once, so it goes by them in the same round.

Invariant: when a view is shared follows from the log alone, and not from when the answers came.
"""

from msgspec.structs import replace

from galewatch.evidence import fleet
from galewatch.evidence.fleet import FleetView, PendingSurvey
from galewatch.gate import messages as commands
from galewatch.gate.dealer.editor import Editor
from galewatch.gate.dealer.shard_set import ShardSet
from galewatch.gate.state.memory import DealerState
from galewatch.policy.schema import Target

AWAITED_SERVICES_MAX = 100_000
"""In a fleet with more services, the dealer does not wait for a survey."""
LAG_SHARE = 0.2
"""Of the time between two surveys. The shards have that much work in hand while the slowest answers."""


class Surveys:
    def __init__(self, state: DealerState, editor: Editor, shards: ShardSet) -> None:
        self._state, self._editor, self._shards = state, editor, shards

    def follow_round(self, last_time: float) -> None:
        """Call it at a round's end. `last_time` is that of the round before."""
        state, world, time = self._state, self._editor.world, self._state.clock.time
        if fleet.is_due(world.policy, last_time, time):
            # If the last one is still pending, rounds are so rare that waiting costs nothing.
            if state.survey or len(world.targets["service"]) <= AWAITED_SERVICES_MAX:
                state.survey, state.is_backed_up = None, bool(self._editor.survey_if_due(last_time))
            else:
                self._ask({})
        elif state.survey and time >= state.survey.due_at:
            pending, view = self._answered(state.survey)
            if not pending.has_signs:
                state.is_backed_up = pending.is_backed_up
            if view.awaited and not pending.has_signs:
                self._ask(view.awaited)
            else:
                state.survey = None
                self._editor.share(replace(view, is_late=True))

    def settle(self) -> None:
        """Waits for the answers that are on their way, since a seal must have them."""
        if pending := self._state.survey:
            self._state.survey = self._answered(pending)[0]

    def _ask(self, awaited: dict[Target, bytes]) -> None:
        self._shards.ask_for_later(commands.SurveyFleet(awaited))
        lag_s = LAG_SHARE * fleet.survey_every_s(self._editor.world.policy)
        self._state.survey = PendingSurvey(self._state.clock.time + lag_s, has_signs=bool(awaited))

    def _answered(self, pending: PendingSurvey) -> tuple[PendingSurvey, FleetView]:
        """Returns it with the shards' answers, and its view."""
        if pending.view:
            return pending, pending.view
        reply = self._shards.later_answer()
        view = fleet.merged(reply.surveys)
        return replace(pending, view=view, is_backed_up=reply.is_backed_up), view
