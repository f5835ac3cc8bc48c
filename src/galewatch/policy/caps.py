"""The caps that hold even if a policy does not declare them.

One false alarm can ask for an action on every target. So each kind that takes something out of service has a
budget for the fleet, which follows from what the kind does. Any declared budget that counts the kind
replaces it.
"""

from galewatch.policy.items import WHOLE, Item
from galewatch.policy.schema import Action, Budget, Policy, Rule, counted_kinds, share_of
from galewatch.policy.verbs import switch_of


class HostCap(Budget, frozen=True, tag="budget"):
    """An implied cap on how many hosts are out of service. A host is out once, whatever the parameters."""

    def limit(self, targets: int) -> int:
        """In a small fleet, one host that stays broken must not block all repairs, so `at_least` is more
        than one. It never applies to over half of the hosts."""
        return max(1, min(self.at_least, targets // 2), share_of(self.share, targets))


def _cap_for(kind: str, action: Action, has_undo: bool) -> tuple[str, Budget] | None:
    """Returns the cap that a kind needs, with its name."""
    verb = action.verb or kind
    if action.takes_host_out:
        return "host_budget", HostCap(kind, "fleet", 0.15, at_least=5, page=True)
    if action.reverts_deploy_within_s or (action.target, verb) == ("service", "rollback_deploy"):
        return "rollback_budget", Budget(kind, "fleet", 0.1, at_least=4, within_s=900.0, page=True)
    if action.target == "tenant" and (has_undo or switch_of(kind, action)):
        return "throttle_budget", Budget(kind, "fleet", 0.25, at_least=2, page=True)
    return None


def implied_caps(policy: Policy) -> dict[str, Budget]:
    rules, undone = policy.rules.values(), {action.undoes for action in policy.actions.values()}
    budgets = (rule for rule in rules if isinstance(rule, Budget))
    capped = set[str]().union(*(counted_kinds(budget, rules) for budget in budgets))
    caps, names_used = dict[str, Budget](), set[str]()
    for kind, action in policy.actions.items():
        if kind in capped or not (found := _cap_for(kind, action, kind in undone)):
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
