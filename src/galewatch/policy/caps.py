"""The caps that hold even if a policy does not declare them.

One false alarm can ask for an action on every target. So each kind that takes something out of service has a
budget for each site, which follows from what the kind does. A declared budget for the fleet or for each site
replaces it. One for each rack or label only raises its share, since "one host in each rack" is every host if
the racks are small.
"""

from typing import ClassVar

from galewatch.policy.items import WHOLE, Item
from galewatch.policy.schema import Action, Budget, Policy, Rule, counted_kinds, share_of
from galewatch.policy.verbs import switch_of


class Cap(Budget, frozen=True, tag="budget"):
    """A budget that the policy implies."""


class HostCap(Cap, frozen=True, tag="budget"):
    """An implied cap on how many hosts are out of service. A host is out once, whatever the parameters."""

    FLOOR: ClassVar[int] = 1
    DIVISOR: ClassVar[int] = 2

    def limit(self, targets: int) -> int:
        """In a small fleet, one host that stays broken must not block all repairs, so `at_least` is more
        than one. It never applies to over half of the hosts."""
        return max(self.FLOOR, min(self.at_least, targets // self.DIVISOR), share_of(self.share, targets))


def _cap_for(kind: str, policy: Policy, pool_share: float) -> tuple[str, Budget] | None:
    """Returns the cap that a kind needs, with its name. `pool_share` is what the policy allows of a pool."""
    action = policy.actions[kind]
    verb, has_undo = action.verb or kind, any(other.undoes == kind for other in policy.actions.values())
    if action.undoes or action.stays_in_service or _scales_up(verb, action) or pool_share == 1:
        return None
    if action.target == "host":
        return "host_budget", HostCap(kind, "site", max(0.15, pool_share), at_least=5, page=True)
    if action.reverts_deploy_within_s or (action.target, verb) == ("service", "rollback_deploy"):
        return "rollback_budget", Cap(kind, "site", 0.1, at_least=4, within_s=900.0, page=True)
    if action.target == "tenant" and (has_undo or switch_of(kind, action)):
        return "throttle_budget", Cap(kind, "site", 0.25, at_least=2, page=True)
    # With no undo, the disruption lasts until the action has settled. A deleted pod's symptom goes at once.
    within_s = None if has_undo else max(1.0, action.settling_s)
    return "disruption_budget", Cap(kind, "site", 0.25, at_least=5, within_s=within_s, page=True)


def _scales_up(verb: str, action: Action) -> bool:
    by = action.params["by"].value if "by" in action.params else None
    return verb == "scale" and isinstance(by, int | float) and by > 0


def implied_caps(policy: Policy) -> dict[str, Budget]:
    rules = policy.rules.values()
    capped, pool_shares = set[str](), dict[str, float]()
    for budget in (rule for rule in rules if isinstance(rule, Budget)):
        for kind in counted_kinds(budget, rules):
            if budget.per in ("fleet", "site"):
                capped.add(kind)
            else:
                pool_shares[kind] = max(budget.share, pool_shares.get(kind, 0))
    caps, names_used = dict[str, Budget](), set[str]()
    for kind in policy.actions:
        if kind in capped or not (found := _cap_for(kind, policy, pool_shares.get(kind, 0))):
            continue
        usual, cap = found
        # A kind that is renamed keeps its cap's name, and so what it has spent.
        name = f"{usual}_{kind}" if usual in names_used else usual
        names_used.add(usual)
        caps[f"default {name}" if name in policy.rules else name] = cap
        capped |= counted_kinds(cap, rules)
    return caps


def rules_in_force(policy: Policy) -> dict[str, Rule]:
    return policy.rules | implied_caps(policy)


def place_in(budget: Budget, kind: str, item: Item, policy: Policy) -> Item:
    """Names the place that an action holds in a budget. A target's actions with the same place share it."""
    is_one_effect = not item or isinstance(budget, HostCap) or switch_of(kind, policy.actions[kind])
    return WHOLE if is_one_effect else item
