"""The budgets that a policy has without declaring them. They go by what a kind does."""

from msgspec.structs import replace

from galewatch.lab.check.policy import Budget, Keep, Policy


class HostCap(Budget, frozen=True):
    """The implied budget of a kind that takes hosts out. It counts each host once, whatever its items."""

    def limit(self, count: int) -> int:
        return max(super().limit(count), min(5, count // 2))


def with_caps(policy: Policy) -> Policy:
    """Adds a fleet budget for each kind that takes something out of service, and that none bears on."""
    rules, used = dict(policy.rules), set()
    kept = {rule.action for rule in rules.values() if isinstance(rule, Keep)}
    for kind in policy.actions:
        capped = {rule.action for rule in rules.values() if isinstance(rule, Budget)}
        if capped.isdisjoint(kept if kind in kept else {kind}) and (implied := _cap(policy, kind)):
            word, cap = implied
            name = f"{word}_{kind}" if word in used else word
            rules[f"default {name}" if name in policy.rules else name] = cap
            used.add(word)
    return replace(policy, rules=rules)


def _cap(policy: Policy, name: str) -> tuple[str, Budget] | None:
    kind = policy.actions[name]
    does = kind.target, kind.verb or name
    if kind.reverts_deploy_within_s or does == ("service", "rollback_deploy"):
        return "rollback_budget", Budget(name, "fleet", 0.1, at_least=4, within_s=900, page=True)
    if does == ("tenant", "throttle_tenant") or (kind.target == "tenant" and policy.undo_of(name)):
        return "throttle_budget", Budget(name, "fleet", 0.25, at_least=2, page=True)
    if policy.takes_out(name):
        return "host_budget", HostCap(name, "fleet", 0.15, at_least=1, page=True)
    return None
