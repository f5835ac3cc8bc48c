"""Says whether one subject's samples can bear on another's needs. If not, the replay can be divided."""

from galewatch_lab.check.policy import Budget, Policy
from galewatch_lab.check.reading.log import Log


def is_divisible(log: Log) -> bool:
    """Orders, retractions and edits do not matter, since every share applies them all."""
    return all(map(_keeps_subjects_apart, log.edits.policies_in_force))


def _keeps_subjects_apart(policy: Policy) -> bool:
    is_of_the_fleet = policy.braking() or any(each.silent_for_s for each in policy.conditions.values())
    return not is_of_the_fleet and all(_keeps_to_itself(policy, name) for name in policy.actions)


def _keeps_to_itself(policy: Policy, name: str) -> bool:
    """Whether a kind rests on its target's own series, and holds no place that its samples could free."""
    kind = policy.actions[name]
    owners = {policy.signals[condition.signal].of for condition in policy.conditions_of(*kind.when)}
    if kind.target != "service":
        return owners <= {kind.target} and bool(kind.undoes or policy.undo_of(name))
    budgets = (rule for rule in policy.rules.values() if isinstance(rule, Budget) and rule.action == name)
    return all(budget.within_s for budget in budgets)
