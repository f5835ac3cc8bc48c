"""Says whether one subject's samples can bear on another's needs. If not, the replay can be divided."""

from typing import NamedTuple
from zlib import crc32

from galewatch_lab.check.policy import Budget, Policy
from galewatch_lab.check.reading.log import Log


class Share(NamedTuple):
    """Some of the subjects: one of so many equal shares, or else those with these `ids`."""

    number: int = 0
    out_of: int = 1
    ids: frozenset[str] | None = None

    def has(self, id_: str) -> bool:
        if self.ids is not None:
            return id_ in self.ids
        return self.out_of == 1 or crc32(id_.encode()) % self.out_of == self.number


WHOLE = Share(0, 1)


def is_divisible(log: Log) -> bool:
    """Orders, retractions and edits do not matter, since every share applies them all.

    An incident joins the subjects that are its members.
    """
    return not log.incidents.views and all(map(_keeps_subjects_apart, log.edits.policies_in_force))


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
