"""Remembers what each need's deploys and past come to, since every vote, claim and review asks again.

Invariant: an answer is used again only for equal arguments. So no checkpoint need hold any.
"""

import math
from typing import TypeVar

from galewatch.evidence.deploys.releases import History, Release, Rollback, Standard, current_release
from galewatch.evidence.premises import Plan, Standing, plan
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.state.clock import Clock
from galewatch.policy.world import Need

NEEDS_MAX = 16_384
"""More than a storm has in play at once."""
KEPT_S = 60.0
"""All answers are dropped this often, since each holds on to its arguments, even once its target has left."""

T = TypeVar("T")


class Plans:
    def __init__(self, summary: InventorySummary, clock: Clock) -> None:
        self._actions, self._clock = summary.policy.actions, clock
        self._plans: dict[Need | str, tuple[object, Plan | None]] = {}
        self._releases: dict[Need | str, tuple[object, Release]] = {}
        self._emptied_at = clock.steady

    def plan(self, need: Need, standing: Standing, notices: History) -> Plan | None:
        """The action as it would be taken now. Time can only end a plan, so what is kept ignores it."""
        key = need if notices else need.kind  # Targets with no deploys mostly have the same standing.
        kept = self._plans.get(key)
        if kept is None or kept[0] != (standing, notices):
            planned = plan(need.kind, self._actions[need.kind], standing, notices, -math.inf)
            self._keep(self._plans, key, kept := ((standing, notices), planned))
        return None if kept[1] is None or self._clock.time > kept[1].expires else kept[1]

    def release(
        self,
        need: Need,
        notices: History,
        rollbacks: tuple[Rollback, ...],
        unheeded: tuple[Standard, ...] = (),
    ) -> Release:
        """What the service of a rollback runs."""
        kept = self._releases.get(need)
        if kept is None or kept[0] != (notices, rollbacks, unheeded):
            within_s = self._actions[need.kind].reverts_deploy_within_s or 0
            release = current_release(notices, rollbacks, within_s, unheeded)
            self._keep(self._releases, need, kept := ((notices, rollbacks, unheeded), release))
        return kept[1]

    def _keep(self, table: dict[Need | str, T], key: Need | str, value: T) -> None:
        if len(table) >= NEEDS_MAX or self._clock.steady > self._emptied_at + KEPT_S:
            self._emptied_at = self._clock.steady
            self._plans.clear()
            self._releases.clear()
        table[key] = value
