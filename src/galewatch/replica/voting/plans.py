"""The plans of rollbacks that were lately looked at.

A need is looked at a dozen times on its way to a decision, and each plan walks the service's deploys.
"""

from collections.abc import Sequence

from galewatch.evidence import premises
from galewatch.evidence.deploys.releases import DeployNotice
from galewatch.evidence.premises import Plan, Standing
from galewatch.policy.schema import Action
from galewatch.policy.world import Need

KEPT_S = 5.0


def vouched(own: Plan | None, gates: Plan | None, notices: Sequence[DeployNotice]) -> Plan | None:
    """Any signal can show that a version ran, and so is one to go back to, but a slice does not get them all.
    So about a deploy that it knows of, it reasons on the rollback for which the gate has opened the slot."""
    if gates is None or len(notices) < 2 or gates.params["from"] != notices[-1].version:
        return own
    return own if own and own.params == gates.params and not own.look_alike else gates


class PlanCache:
    def __init__(self) -> None:
        self._kept: dict[Need, tuple[object, Plan | None]] = {}
        self._since = 0.0

    def of(
        self, need: Need, action: Action, standing: Standing, notices: Sequence[DeployNotice], time: float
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
