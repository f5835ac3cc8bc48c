"""Says which tables pass a failure on to an *heir*, the successor of an instance that left while firing.

A rollback counts heirs, or a service that keeps replacing its instances would never fail. But what is held
against a host, a tenant or one instance must have been seen there. So a condition that both sorts of action
read has two tables, which get the same samples. Only the second has heirs, and only rollbacks read it.
"""

from galewatch.policy.schema import Policy

_WITH_HEIRS = "\0heirs"
"""It follows a condition's name in the name of its second table."""


def conditions_without_heirs(policy: Policy) -> set[str]:
    return {
        name
        for action in policy.actions.values()
        if action.aimed_at != "service"
        for premise in action.when
        for name in policy.members(premise.condition)
    }


def second_tables(policy: Policy) -> dict[str, str]:
    """Maps each condition that has a second table to the name of that table."""
    of_rollbacks = {
        premise.condition
        for action in policy.actions.values()
        if action.reverts_deploy_within_s
        for premise in action.when
    }
    return {
        name: name + _WITH_HEIRS
        for name in sorted(of_rollbacks & conditions_without_heirs(policy))
        if policy.signals[policy.conditions[name].signal].of == "instance"
        and not policy.conditions[name].silent_for_s
    }


def condition_of(table_name: str) -> str:
    return table_name.removesuffix(_WITH_HEIRS)
