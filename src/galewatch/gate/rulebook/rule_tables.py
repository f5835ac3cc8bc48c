"""Compiles the rules that span targets into the tables that the commons counts and compares by.

The commons and every decider compile the same policy, so they agree on each number.
"""

from fractions import Fraction
from typing import Literal, NamedTuple, TypeVar

from galewatch.native.commons import (
    BARRIER,
    BUDGET,
    EXCLUSIVE,
    KEEP,
    NONE,
    SPARES_ALL,
    SPARES_NOBODY,
    SPARES_PEOPLE,
    BudgetRow,
    KindRow,
    RuleRow,
)
from galewatch.native.fleet_columns import SORTS
from galewatch.policy.caps import HostCap
from galewatch.policy.pools import pool_label
from galewatch.policy.schema import (
    Brake,
    Budget,
    Exclusive,
    Keep,
    Target,
    WaitFor,
    awaited_kinds,
    bears_on,
    counted_kinds,
)
from galewatch.policy.source_labels import SITE
from galewatch.policy.world import Needs

SOURCE_RULE, DOUBT_RULE = "inventory_source", "in_doubt"
_DENOMINATOR_MAX = 10**18

T = TypeVar("T")


class Grouping(NamedTuple):
    """Divides one sort of target into pools by the value of a label. With no label, the sort is one pool."""

    of: str
    label: str = ""


class Barrier(NamedTuple):
    """A rule that Python judges once for each pool, and not for each need."""

    type: Literal["brake", "doubt", "source"]
    name: str
    """The brake's name, if it is a brake or a doubt about one."""


class KindRule(NamedTuple):
    name: str
    declared: Budget | Exclusive | Keep | WaitFor | Barrier
    row: RuleRow


class RuleTables:
    def __init__(self, needs: Needs) -> None:
        self._needs, actions, rules = needs, needs.policy.actions, needs.rules
        self.kinds = sorted(actions)
        """In the order in which new asks are ruled on."""
        self.kind_numbers = {kind: number for number, kind in enumerate(self.kinds)}
        self.budgets = {name: rule for name, rule in rules.items() if isinstance(rule, Budget)}
        self.waits = {name: rule for name, rule in rules.items() if isinstance(rule, WaitFor)}
        self.budget_numbers = {name: number for number, name in enumerate([*self.budgets, *self.waits])}
        """A `wait_for` rule is counted as a budget with one place at each site."""
        self.waits_counting: dict[str, list[str]] = {}
        """For each kind, the `wait_for` rules in which it has a place for as long as it is unfinished."""
        for name, wait in self.waits.items():
            for kind in awaited_kinds(wait, needs.policy):
                self.waits_counting.setdefault(kind, []).append(name)
        self.budget_sorts = {name: actions[rule.action].target for name, rule in self.budgets.items()}
        self.budgets_in_force: dict[str, list[str]] = {}
        """For each kind, the budgets in which it has a place for as long as it is in force."""
        for name, rule in self.budgets.items():
            for kind in () if rule.within_s else counted_kinds(rule, rules.values()):
                self.budgets_in_force.setdefault(kind, []).append(name)
        rivals = {kind for rule in rules.values() if isinstance(rule, Exclusive) for kind in rule.actions}
        self.rival_numbers = {kind: number for number, kind in enumerate(sorted(rivals))}
        self.groupings = [Grouping(of) for of in SORTS]
        self.barriers: list[Barrier] = []
        self.budget_rows = [self._budget_row(name, rule) for name, rule in self.budgets.items()]
        for wait in self.waits.values():
            grouping = self._grouping(actions[wait.actions[0]].target, SITE)
            self.budget_rows.append(
                BudgetRow(grouping, floor=1, at_least=0, divisor=0, numerator=0, denominator=1)
            )
        self.rules = {
            kind: [*self._barriers_for(kind), *self._counted_rules_for(kind), *self._waits_for(kind)]
            for kind in self.kinds
        }
        """Each kind's rules, in the order in which they are tested."""
        self.kind_rows: list[KindRow] = []
        self.rule_rows: list[RuleRow] = []
        for kind, kind_rules in self.rules.items():
            sort, rival = SORTS.index(actions[kind].target), self.rival_numbers.get(kind, NONE)
            takes_out = kind in needs.taking_out
            self.kind_rows.append(KindRow(sort, len(self.rule_rows), len(kind_rules), takes_out, rival))
            self.rule_rows += (rule.row for rule in kind_rules)

    def _grouping(self, of: Target, label: str) -> int:
        return _number_in(self.groupings, Grouping(of, label))

    def _budget_row(self, name: str, rule: Budget) -> BudgetRow:
        share = Fraction(str(rule.share))
        if share.denominator > _DENOMINATOR_MAX:  # No fleet is large enough to show the difference.
            share = Fraction(int(share * _DENOMINATOR_MAX), _DENOMINATOR_MAX)
        floor, divisor = (HostCap.FLOOR, HostCap.DIVISOR) if isinstance(rule, HostCap) else (0, 0)
        grouping = self._grouping(self.budget_sorts[name], pool_label(rule))
        return BudgetRow(grouping, floor, rule.at_least, divisor, share.numerator, share.denominator)

    def _barriers_for(self, kind: str) -> list[KindRule]:
        of, rules = self._needs.policy.actions[kind].target, self._needs.rules.items()

        def barrier_rule(name: str, barrier: Barrier, label: str) -> KindRule:
            number = _number_in(self.barriers, barrier)
            spares = SPARES_NOBODY if barrier.type == "source" else SPARES_PEOPLE
            return KindRule(name, barrier, RuleRow(BARRIER, number, self._grouping(of, label), spares))

        brakes = [(name, rule) for name, rule in rules if isinstance(rule, Brake) and kind in rule.actions]
        found = [barrier_rule(name, Barrier("brake", name), pool_label(rule)) for name, rule in brakes]
        selective = ((name, rule) for name, rule in brakes if rule.select)
        found += (
            barrier_rule(DOUBT_RULE, Barrier("doubt", name), pool_label(rule)) for name, rule in selective
        )
        if kind in self._needs.taking_out:
            found.append(barrier_rule(SOURCE_RULE, Barrier("source", ""), SITE))
        return found

    def _waits_for(self, kind: str) -> list[KindRule]:
        """These are tested last, so that a need which another rule blocks too does not page for waiting."""
        found = []
        for name in self.waits_counting.get(kind, ()):
            wait, number = self.waits[name], self.budget_numbers[name]
            spares = SPARES_PEOPLE if kind in wait.actions else SPARES_ALL
            found.append(
                KindRule(name, wait, RuleRow(BUDGET, number, self.budget_rows[number].grouping, spares))
            )
        return found

    def _counted_rules_for(self, kind: str) -> list[KindRule]:
        rules, found = self._needs.rules, []
        for name, rule in rules.items():
            if not (isinstance(rule, Budget | Exclusive | Keep) and bears_on(rule, kind, rules.values())):
                continue
            if isinstance(rule, Budget):
                number = self.budget_numbers[name]
                row = RuleRow(BUDGET, number, self.budget_rows[number].grouping, is_explained=False)
            elif isinstance(rule, Exclusive):
                row = RuleRow(EXCLUSIVE, self.rival_numbers[rival_of(rule, kind)])
            else:
                row = RuleRow(KEEP, rule.hosts)
            found.append(KindRule(name, rule, row))
        # A declared rule is named before an implied cap. Among those, the budgets of the fleet or of a site
        # go first, so that an alarm which fills every rack's too is one cause.
        declared = self._needs.policy.rules
        return sorted(found, key=lambda rule: (rule.name not in declared, not _spans_a_site(rule)))


def _spans_a_site(rule: KindRule) -> bool:
    return isinstance(rule.declared, Budget) and rule.declared.per in ("fleet", "site")


def rival_of(rule: Exclusive, kind: str) -> str:
    return rule.actions[rule.actions[0] == kind]


def kinds_that_count(needs: Needs) -> set[str]:
    """Returns the kinds that take a budget, or a host out of service, for as long as they are in force."""
    rules = needs.rules.values()
    budgets = [rule for rule in rules if isinstance(rule, Budget) and not rule.within_s]
    return needs.taking_out.union(*(counted_kinds(rule, rules) for rule in budgets))


def _number_in(items: list[T], item: T) -> int:
    if item not in items:
        items.append(item)
    return items.index(item)
