"""Reviews each target that has changed or whose timer is due: its action, its aftermath and its pages."""

from galewatch.gate.decider.aftermath.aftercare import Aftercare
from galewatch.gate.decider.aftermath.expiry import Expiry
from galewatch.gate.decider.aftermath.ladders import Ladders
from galewatch.gate.decider.aftermath.outcome_checks import OutcomeChecks
from galewatch.gate.decider.aftermath.retries import Retries
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.excuses import Excuses
from galewatch.gate.decider.lifecycle import Lifecycle
from galewatch.gate.decider.page_requests import PageRequests
from galewatch.gate.decider.proposing.proposer import Proposer
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.target_state import UNTOUCHED
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.timers import NEVER, soonest
from galewatch.policy.world import split_key


class TargetReviews(Component):
    def __init__(
        self,
        context: Context,
        rules: Rules,
        lifecycle: Lifecycle,
        excuses: Excuses,
        proposer: Proposer,
        pages: PageRequests,
    ) -> None:
        super().__init__(context)
        self._lifecycle, self._excuses, self._proposer, self._pages = lifecycle, excuses, proposer, pages
        ladders = Ladders(context, rules)
        self._outcome_checks, self._aftercare = OutcomeChecks(context, ladders), Aftercare(context)
        self.retries = Retries(context, ladders)
        self.expiry = Expiry(context)
        self.due: set[str] = set()
        """The targets that have not changed, though a status, an action's progress or the time has."""
        self.retitled: set[str] = set()
        """The targets whose standings the replicas have yet to hear of."""

    def run(self) -> None:
        """Reviews all that are due or have changed. It recounts them, so call it before any rule is asked."""
        targets = self._targets
        if self._controls.is_halted:  # Only the counts, which the overview shows.
            for key in targets.changed:
                self._proposer.recount(key)
            self.retitled |= targets.changed
            targets.changed.clear()
            return
        while self.due or targets.changed:
            changed, due = targets.changed, self.due
            targets.changed, self.due = set(), set()
            self.retitled |= changed
            for key in changed:
                of, target = split_key(key)
                self._cases.stir(self._summary.kinds_on[of], target)
            for key in sorted(changed | due):
                self._review(key, key in changed)

    def _review(self, key: str, has_changed: bool) -> None:
        targets, time = self._targets, self._clock.time
        states, wake_at = targets.states, NEVER
        causes: list[PageRequest] = []
        if act := (state := states.get(key, UNTOUCHED)).unfinished:
            causes, wake_at = self._lifecycle.review(act)
            state = states[key]
        if state.undone or state.has_aftermath:
            unhelped, judges_at = self._outcome_checks.review(key)
            later_causes, cares_at = self._aftercare.review(key)
            causes, wake_at = causes + unhelped + later_causes, min(wake_at, judges_at, cares_at)
        if state.retried:
            self.retries.review(key)
        if state.excuse:
            wake_at = min(wake_at, self._excuses.review_target(key))
        if has_changed or state.departures or time >= state.wake_at:
            unexpired = states.get(key)
            returns, expires_at = self.expiry.review(key)
            causes, wake_at = causes + returns, soonest(time, wake_at, expires_at)
            if has_changed or states.get(key) is not unexpired:
                self._proposer.recount(key)
        else:  # Nothing expires before the timer that is set. Leaving that as it is also saves a row.
            wake_at = min(soonest(time, wake_at), state.wake_at)
        if causes and (act := targets[key].unfinished):
            causes = [cause._replace(action_kind=act.kind) for cause in causes]
        self._pages.give_for_target(key, causes)
        targets.wake(key, wake_at)
