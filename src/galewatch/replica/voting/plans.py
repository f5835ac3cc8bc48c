"""The plans of rollbacks that were lately looked at.

A need is looked at a dozen times on its way to a decision, and each plan walks the service's deploys.
"""

from collections.abc import Sequence

from galewatch.evidence import premises
from galewatch.evidence.deploys.releases import Notice
from galewatch.evidence.premises import Plan, Standing
from galewatch.policy.schema import Action
from galewatch.policy.world import Need

KEPT_S = 5.0


class Plans:
    def __init__(self) -> None:
        self._kept: dict[Need, tuple[object, Plan | None]] = {}
        self._since = 0.0

    def of(
        self, need: Need, action: Action, standing: Standing, notices: Sequence[Notice], time: float
    ) -> Plan | None:
        """As `premises.plan`, on which time bears only by ending a plan."""
        if len(notices) < 2:
            return premises.plan(need.kind, action, standing, notices, time)
        if not self._since <= time < self._since + KEPT_S:
            self._kept, self._since = {}, time
        grounds, plan = self._kept.get(need, (None, None))
        if grounds != (now := (action, standing, notices)):
            self._kept[need] = now, (plan := premises.plan(need.kind, action, standing, notices, time))
        return plan if plan and time <= plan.expires else None
