"""Gathers all that a person should hear about one need."""

from itertools import islice

from msgspec.structs import replace

from galewatch.gate.decider.cases import Case, Dismissed, Escalated
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.page_requests import PageRequests
from galewatch.gate.decider.turns import ItemTurns
from galewatch.gate.decider.unremedied import Unremedied
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.timers import NEVER, soonest
from galewatch.policy.world import Need

DISMISSAL_PAGES_AFTER_S = 75.0
"""Its first review comes after a minute, and has had its 15 s."""


class NeedPages(Component):
    def __init__(
        self, context: Context, pages: PageRequests, unremedied: Unremedied, turns: ItemTurns
    ) -> None:
        super().__init__(context)
        self._pages, self._unremedied, self._turns = pages, unremedied, turns

    def give(self, need: Need, case: Case, causes: list[PageRequest]) -> Case:
        """Replaces the need's pages with these causes, and those of its state, its deploy or its items.
        Returns the case with a timer for any page that is due later."""
        status, rest, wake_at = case.status, case.rest, NEVER
        if type(rest) is Escalated:
            summary = f"Decide whether {need.target} needs {need.kind}"
            causes = [PageRequest(PageKey("escalated", need.kind), summary, {"target": need.target})]
        elif type(rest) is Dismissed and not status.notices:  # A rollback has its deploy's page.
            case, causes = self._tell_of_dismissal(need, case, rest.since)
        if status.notices:
            more, wake_at = self._unremedied.review(need, case, is_paged=bool(causes))
            causes = causes + more
        elif status.items and self._summary.knows(need):
            more, wake_at = self._turns.unnamed(need, status, self._clock.time)
            causes = causes + more + self._turns.passed_over(need, status)
        # A shadow is only recorded. Whatever holds it back, nothing real has run or been left undone.
        self._pages.give_for_need(need, [] if causes and self._targets.is_shadow(need) else causes)
        return replace(case, wake_at=soonest(self._clock.time, wake_at)) if wake_at < case.wake_at else case

    def facts_of(self, need: Need) -> dict[str, str]:
        """Returns the values by which a need fails, and its kind's runbook and severity, where it has any."""
        if (action := self._actions.get(need.kind)) is None:
            return {}
        status = self._cases[need].status
        values = "; ".join(
            islice(dict.fromkeys(own.values for own in status.items.values() if own.values), 3)
        )
        facts = {
            "values": status.values or values,
            "runbook_url": action.runbook_url,
            "severity": action.severity,
        }
        return {name: text for name, text in facts.items() if text}

    def has_any(self, need: Need) -> bool:
        """Tells whether the need has a page or a bad deploy that is still to be seen to."""
        return need in self._pages.of_needs or self._unremedied.has_row(need)

    def _tell_of_dismissal(self, need: Need, case: Case, since: float) -> tuple[Case, list[PageRequest]]:
        """The gate cannot tell a right dismissal from a wrong one, so one that lasts is for a person."""
        if self._clock.time < (page_at := since + DISMISSAL_PAGES_AFTER_S):
            return replace(case, wake_at=page_at) if page_at < case.wake_at else case, []
        summary = f"The policy calls for {need.kind} of {need.target}, and the replicas are against it"
        return case, [PageRequest(PageKey("dismissed", need.kind), summary, {"target": need.target})]
