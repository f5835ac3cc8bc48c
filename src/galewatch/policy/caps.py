"""The caps that hold even if a policy does not declare them.

One false alarm can ask for a rollback of every service. A policy that says nothing of that, such as one
that began as a copy of an older default, gets the default's cap. Its own budget for the fleet replaces that.
"""

from galewatch.policy.schema import Budget, Policy, Rule

_DEFAULT_CAPS = {
    "rollback_budget": Budget("rollback_deploy", "fleet", 0.1, at_least=4, within_s=900.0, page=True),
    "throttle_budget": Budget("throttle_tenant", "fleet", 0.25, at_least=2, page=True),
}


def implied_caps(policy: Policy) -> dict[str, Budget]:
    capped = {one.action for one in policy.rules.values() if isinstance(one, Budget) and one.per == "fleet"}
    return {
        f"default {name}" if name in policy.rules else name: cap
        for name, cap in _DEFAULT_CAPS.items()
        if cap.action in policy.actions and cap.action not in capped
    }


def rules_in_force(policy: Policy) -> dict[str, Rule]:
    return policy.rules | implied_caps(policy)
