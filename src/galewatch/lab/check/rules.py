"""The actions that were taken, and the policy's rules on what may be taken next."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from galewatch.lab.check.api import Action
from galewatch.lab.check.fleet import Epoch, Subject
from galewatch.lab.check.log import ROUNDING_S
from galewatch.lab.check.policy import Budget, Exclusive, HoldDown, Keep, Params, Rate, Rule, share_of


@dataclass(eq=False)
class Taken:
    """A committed action."""

    action: Action
    subject: Subject
    position: int
    time: float
    by_operator: bool
    """Whether an operator asked for it, then or since."""
    rivals: list[tuple[str, Subject]]
    """The actions that could not run together with it, at its commit."""
    orphaned: bool = False
    """Its target has left the inventory. Whatever has that name now is a new one, and is not bound by it."""
    failed: bool = False
    """It started and failed, and nobody has resolved it."""


@dataclass
class Standing:
    """What has been done to one host, tenant or service."""

    unfinished: list[Taken] = field(default_factory=list)
    counted: list[Taken] = field(default_factory=list)
    """All but those that were cancelled."""
    finished: dict[str, float] = field(default_factory=dict)
    """When the last action of each kind came to an end."""
    vetoed: set[str] = field(default_factory=set)
    """The kinds that a person undid, overruled, cancelled or left unapproved."""


class Conflict(NamedTuple):
    name: str
    rule: Rule | None
    """None for the one that needs no declaring: a target has at most one unfinished action."""
    why: str
    binding: bool = True
    """If not, the action may be blocked or taken."""


class Ledger:
    def __init__(self, epoch: Epoch, is_silent: Callable[[Subject], bool]) -> None:
        self.epoch, self._is_silent = epoch, is_silent
        self.of: dict[Subject, Standing] = defaultdict(Standing)
        self.holding: dict[str, dict[str, Taken]] = defaultdict(dict)
        """For each kind, the targets on which it uses up budget. If it has an undo, it is in force there."""
        self.maybe_over: set[Taken] = set()
        """Those of them that have no undo, and whose symptom may have gone."""
        self.commits: dict[str, list[Taken]] = defaultdict(list)
        """Of each kind, oldest first, but for those that were cancelled."""

    def forget(self, subject: Subject) -> None:
        """One that leaves takes its past with it, but for what is unfinished or a person's wish."""
        if standing := self.of.get(subject):
            self.of[subject] = Standing(standing.unfinished, vetoed=standing.vetoed)
            for taken in standing.counted:
                taken.orphaned = True
                self.commits[taken.action.kind].remove(taken)
                if self.holding[taken.action.kind].get(subject.id) is taken:
                    self.maybe_over.discard(self.holding[taken.action.kind].pop(subject.id))

    def conflicts(self, kind: str, subject: Subject, params: Params, time: float) -> Iterator[Conflict]:
        for taken in self.of[subject].unfinished:
            yield Conflict("unfinished", None, f"{taken.action.id} is unfinished", binding=not taken.orphaned)
        for name, rule in self.epoch.policy.rules.items():
            match rule:
                case HoldDown():
                    why = self._hold_down(rule, subject, time)
                case Rate():
                    why = self._rate(rule, kind, subject, params, time)
                case Exclusive():
                    why = self._exclusive(rule, kind, subject)
                case Budget():
                    why = self._budget(rule, subject, time) if rule.action == kind else None
                case Keep():
                    why = self._keep(rule, subject) if rule.action == kind else None
            if why:
                yield Conflict(name, rule, why, binding=not self._may_pass(rule, subject, time))

    def _may_pass(self, rule: Rule, subject: Subject, time: float) -> bool:
        """Whether the host is out of service already, or the target counts against this budget already.

        So may any action while it is in doubt whether an earlier one still counts.
        """
        if isinstance(rule, Budget) and subject.id in self._users(rule, time):
            return True
        if isinstance(rule, Keep) and not self._in_service(subject.id):
            return True
        counted = isinstance(rule, Keep) or (isinstance(rule, Budget) and not rule.within_s)
        return counted and any(taken.subject.type == subject.type for taken in self.maybe_over)

    def _hold_down(self, rule: HoldDown, subject: Subject, time: float) -> str | None:
        left_s = max(self.of[subject].finished.values(), default=-math.inf) + rule.seconds - time
        return f"{left_s:.3f} s of its hold-down are left" if left_s > ROUNDING_S else None

    def _rate(self, rule: Rate, kind: str, subject: Subject, params: Params, time: float) -> str | None:
        count = sum(
            taken.action.kind == kind
            and time - taken.time < rule.per_s - ROUNDING_S
            and (not rule.same_params or (bool(params) and taken.action.params == params))
            for taken in self.of[subject].counted
        )
        return f"it has been taken {count} times in {rule.per_s:g} s" if count >= rule.times else None

    def _exclusive(self, rule: Exclusive, kind: str, subject: Subject) -> str | None:
        for other, rival in _rivals_under(rule, self.epoch, kind, subject):
            if rival in self.of and any(
                taken.action.kind == other and not taken.orphaned for taken in self.of[rival].unfinished
            ):
                return f"{other} of {rival.id} is unfinished"
        return None

    def _budget(self, rule: Budget, subject: Subject, time: float) -> str | None:
        rack = self.epoch.fleet.rack_of[subject.id] if rule.per == "rack" else None
        again = rule.within_s or subject.id in self.holding[rule.action]
        if self.has_room(rule, rack, time, besides=subject.id if again else None):
            return None
        return f"it is used up in {rack or 'the fleet'}"

    def has_room(self, rule: Budget, rack: str | None, time: float, besides: str | None = None) -> bool:
        fleet = self.epoch.fleet
        pool = (
            fleet.ids[self.epoch.policy.actions[rule.action].target] if rack is None else fleet.hosts_in[rack]
        )
        limit = max(rule.at_least, share_of(rule.share, len(pool)))
        if rule.within_s and len(self.commits[rule.action]) < limit:
            return True
        users = self._users(rule, time)
        used = len(users) if rack is None else sum(host in users for host in pool)
        return used - (besides in users) < limit

    def _users(self, rule: Budget, time: float) -> Collection[str]:
        """The kinds that `keep` rules name count against one another's budgets."""
        if rule.within_s:
            commits = self.commits[rule.action]
            first = bisect_right(commits, time - rule.within_s + ROUNDING_S, key=lambda taken: taken.time)
            return {taken.subject.id for taken in commits[first:]}
        pooled = {other.action for other in self.epoch.policy.rules.values() if isinstance(other, Keep)}
        if rule.action in pooled and len(pooled) > 1:
            return {host for kind in pooled for host in self.holding[kind]}
        return self.holding[rule.action]

    def _keep(self, rule: Keep, host: Subject) -> str | None:
        fleet = self.epoch.fleet
        for service in fleet.services_on[host.id]:
            left = sum(other != host.id and self._in_service(other) for other in fleet.hosts_of(service))
            if left < rule.hosts:
                return f"it would leave {service} with {left} hosts in service"
        return None

    def _in_service(self, host: str) -> bool:
        return not self._is_silent(Subject("host", host)) and not any(
            host in self.holding[name]
            for name, kind in self.epoch.policy.actions.items()
            if kind.target == "host" and not (kind.undoes or kind.stays_in_service)
        )

    def near(self, subject: Subject) -> set[Subject]:
        """The subjects whose conflicts a change of this one's place in the inventory can change."""
        fleet = self.epoch.fleet
        if subject.type != "service" or not fleet.knows(subject):
            return self.neighbours(subject)
        return fleet.sharing_a_service(subject, "host") | fleet.sharing_a_service(subject, "tenant")

    def neighbours(self, subject: Subject) -> set[Subject]:
        """The subjects whose conflicts an action on this one can change, the fleet's budgets apart."""
        fleet, policy = self.epoch.fleet, self.epoch.policy
        if not fleet.knows(subject):
            return set()
        kinds = policy.kinds_on(subject.type)
        near = {rival for kind in kinds for _, rival in rivals(self.epoch, kind, subject)}
        if subject.type == "host":
            near |= fleet.sharing_a_service(subject, "host")
            near.update(Subject("host", host) for host in fleet.hosts_in[fleet.rack_of[subject.id]])
        return near


def rivals(epoch: Epoch, kind: str, subject: Subject) -> Iterator[tuple[str, Subject]]:
    """The actions on other targets that may not run together with this one."""
    for rule in epoch.policy.rules.values():
        if isinstance(rule, Exclusive):
            yield from _rivals_under(rule, epoch, kind, subject)


def _rivals_under(rule: Exclusive, epoch: Epoch, kind: str, subject: Subject) -> list[tuple[str, Subject]]:
    if kind not in rule.actions:
        return []
    other = rule.actions[rule.actions[0] == kind]
    sharing = epoch.fleet.sharing_a_service(subject, epoch.policy.actions[other].target)
    return [(other, rival) for rival in sorted(sharing - {subject})]
