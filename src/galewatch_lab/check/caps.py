"""The budgets that a policy has without declaring them. They go by what a kind does."""

from typing import Literal

from msgspec.structs import replace

from galewatch_lab.check.policy import Budget, Keep, Param, Policy


class HostCap(Budget, frozen=True):
    """The implied budget of a kind that takes hosts out. It counts each host once, whatever its items."""

    def limit(self, count: int) -> int:
        return max(super().limit(count), min(5, count // 2))


def with_caps(policy: Policy, per: Literal["fleet", "site"] = "fleet") -> Policy:
    """Adds a budget for each kind that takes something out of service, and that none bears on."""
    rules, used = dict(policy.rules), set()
    kept = {rule.action for rule in rules.values() if isinstance(rule, Keep)}
    for kind in policy.actions:
        pooled = kept if kind in kept else {kind}
        budgets = [rule for rule in rules.values() if isinstance(rule, Budget) and rule.action in pooled]
        if any(rule.per in ("fleet", "site") or rule.share == 1 for rule in budgets):
            continue
        if implied := _cap(policy, kind, max((rule.share for rule in budgets), default=0)):
            word, cap = implied
            name = f"{word}_{kind}" if word in used else word
            rules[f"default {name}" if name in policy.rules else name] = replace(cap, per=per)
            used.add(word)
    return replace(policy, rules=rules)


def _cap(policy: Policy, name: str, rack_share: float) -> tuple[str, Budget] | None:
    kind, has_undo = policy.actions[name], policy.undo_of(name) is not None
    verb, by = kind.verb or name, kind.params.get("by", Param()).value
    if kind.undoes or kind.stays_in_service or (verb == "scale" and not isinstance(by, str) and by > 0):
        return None
    if kind.target == "host":
        return "host_budget", HostCap(name, "fleet", max(0.15, rack_share), at_least=1, page=True)
    if kind.reverts_deploy_within_s or (kind.aimed_at, verb) == ("service", "rollback_deploy"):
        return "rollback_budget", Budget(name, "fleet", 0.1, at_least=4, within_s=900, page=True)
    if kind.target == "tenant" and (verb == "throttle_tenant" or has_undo):
        return "throttle_budget", Budget(name, "fleet", 0.25, at_least=2, page=True)
    within_s = None if has_undo else max(1, kind.settling_s)
    return "disruption_budget", Budget(name, "fleet", 0.25, at_least=5, within_s=within_s, page=True)
