"""The actions that were taken, and the policy's rules on what may be taken next."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import Literal, NamedTuple

from galewatch_lab.check.api import Action, Retract
from galewatch_lab.check.caps import HostCap
from galewatch_lab.check.fleet import Epoch, Subject, ready_hosts
from galewatch_lab.check.policy import (
    Brake,
    Budget,
    Exclusive,
    HoldDown,
    Item,
    Keep,
    Params,
    Per,
    Rate,
    Remedy,
    Rule,
    WaitFor,
    Window,
    covers,
    pool_of,
)
from galewatch_lab.check.reading.log import ROUNDING_S

DEPARTED_COUNTS_S = 3600.0
"""A host that leaves while it is taken out keeps its place in the fleet's budget this long."""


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
    remedy: Remedy
    orphaned: bool = False
    """Its target has left the inventory. One that has that name now waits only for its end."""
    failed: bool = False
    """It started and failed, and nobody has resolved it."""
    refused: bool = False
    """Its target declined it."""
    is_requested: bool = False
    """An operator's request began it."""
    effect: Literal["all", "some", "none"] = "all"
    """One that failed has had some, until a person resolves it."""
    half_undone: str = ""
    """The id of an undo that started and failed."""
    bypassed: bool = False
    """Another kind's undo has returned its host to service since."""
    spent_at: float | None = None
    """When its symptom went, if it has no undo."""
    left_labels: dict[str, str] = field(default_factory=dict)
    """Those that its target had when it left."""
    ended: float = math.inf
    """Budgets and rates count their time from here."""


class Recovery(NamedTuple):
    signals: set[str]
    vetoed_at: int
    position: int

    def is_hit_by(self, order: Retract) -> bool:
        span = order.retraction
        return order.signal in self.signals and span.first <= self.position and self.vetoed_at <= span.last


@dataclass
class Standing:
    """What has been done to one host, tenant or service."""

    unfinished: list[Taken] = field(default_factory=list)
    counted: list[Taken] = field(default_factory=list)
    """All but those that were cancelled."""
    finished: dict[Remedy, float] = field(default_factory=dict)
    """When the last action of each kind came to an end."""
    vetoed: set[Remedy] = field(default_factory=set)
    """The kinds that a person undid, overruled, cancelled or left unapproved."""
    unapproved: set[Remedy] = field(default_factory=set)
    """Those whose last veto was an approval that expired, which is nobody's wish."""
    maybe_lifted: set[Remedy] = field(default_factory=set)
    """Those whose symptom has gone since the veto, though no samples have shown that yet."""
    vetoed_at: dict[Remedy, int] = field(default_factory=dict)
    """Where each veto began."""
    departures_from: dict[Remedy, int] = field(default_factory=dict)
    """For each veto, the commit of the action that it went against. After a later departure, only a person
    can end it."""
    cast_in_doubt: set[Remedy] = field(default_factory=set)
    """The vetoes that may never have been cast, since the symptom may have gone before."""
    restored_in_doubt: set[Remedy] = field(default_factory=set)
    """The vetoes that a retraction brought back after an instance had left since the vetoed action.
    They may need a person."""
    left_at: int = -1
    """Where the subject last left the inventory."""
    vetoed_by: dict[Remedy, set[str]] = field(default_factory=dict)
    """The people who cast each. There are none for one that was overruled or left unapproved."""
    recovered: dict[Remedy, Recovery] = field(default_factory=dict)
    """The vetoes that a recovery ended, and that retracting it would bring back."""
    retractions: list[Retract] = field(default_factory=list)


class Protection:
    """Stands for a rule: the agent takes no action on a protected target."""


class Unserved:
    """Stands for a rule: nothing is sent for a target whose site is unset, or has another's actuator."""


class UnreadSource:
    """Stands for a rule: no host is taken out while its site's inventory may be out of date."""


class OtherCause:
    """Stands for a rule: an undo waits for another kind's symptom, of which nothing else tells a person."""


class Conflict(NamedTuple):
    name: str
    rule: Rule | Protection | Unserved | UnreadSource | OtherCause | None
    """None for those that owe no page, such as that a target has at most one unfinished action."""
    why: str
    binding: bool = True
    """If not, the action may be blocked or taken."""


class _Recent(NamedTuple):
    """The actions of one kind that ended after some time, or are unfinished."""

    actions: list[Taken]
    targets: set[str]
    span: tuple[float, float]
    """The times that would give the same, from the first and up to the second."""


class _Move(NamedTuple):
    """A target changed pool while it had places in a budget, so it keeps as many in the pool that it left."""

    budget: str
    per: Per
    pool: str | None
    subject: Subject
    actions: list[Taken]


class Ledger:
    def __init__(self, epoch: Epoch, is_silent: Callable[[Subject], bool]) -> None:
        self.epoch, self._is_silent = epoch, is_silent
        self.of: dict[Subject, Standing] = defaultdict(Standing)
        self.holding: dict[Remedy, dict[str, Taken]] = defaultdict(dict)
        """The targets on which each uses up budget. If it has an undo, it is in force there."""
        self.maybe_over: set[Taken] = set()
        """Those of them that have no undo, and whose symptom may have gone."""
        self.commits: dict[str, list[Taken]] = defaultdict(list)
        """Of each kind, oldest first, but for those that were cancelled."""
        self.ends: dict[str, list[float]] = defaultdict(list)
        """When those of them that have ended did so, in order."""
        self._recents: dict[str, dict[float, _Recent]] = defaultdict(dict)
        """By kind and `within_s`. A long run has many commits, and every review asks about its budgets."""

        self.departed: dict[Taken, float] = {}
        """The actions whose hosts left while out of service by them, each with the end of its place."""
        self.left_in_force: dict[Subject, list[Taken]] = defaultdict(list)
        """For each subject that has left, the actions that nothing has undone or resolved."""

        self._moves: list[_Move] = []

    def adopt(self, epoch: Epoch) -> None:
        """Places that were left behind end with their budget, or if it is divided in another way."""
        self.epoch, rules = epoch, epoch.policy.rules
        self._moves = [
            move for move in self._moves if getattr(rules.get(move.budget), "per", None) == move.per
        ]

    def relabelled(self, subject: Subject, before: dict[str, str], time: float) -> None:
        for name, rule in self.epoch.policy.rules.items() if subject in self.of else ():
            if not isinstance(rule, Budget):
                continue
            left, actions = pool_of(rule.per, before), self._counted(rule, subject, time, surely=False)
            if actions and left != self._pool(rule, subject):
                self._moves.append(_Move(name, rule.per, left, subject, actions))

    def end_moves(self, subject: Subject, time: float) -> None:
        """Call it before an action commits. Once a target has had no place, it has left none behind."""

        def lasts(move: _Move) -> bool:
            rule = self.epoch.policy.rules[move.budget]
            return isinstance(rule, Budget) and bool(self._counted(rule, subject, time, surely=False))

        self._moves = [move for move in self._moves if move.subject != subject or lasts(move)]

    def recount(self, kind: str) -> None:
        """Call it when an action of that kind commits or ends."""
        self._recents.pop(kind, None)

    def forget(self, subject: Subject, position: int, time: float, labels: dict[str, str]) -> None:
        """One that leaves takes its past with it, but for what is unfinished, a person's wish, and its place
        in the budgets."""
        self._moves = [move for move in self._moves if move.subject != subject]
        if standing := self.of.get(subject):
            wished = sorted(standing.recovered.keys() - standing.unapproved)
            self.of[subject] = Standing(
                standing.unfinished,
                vetoed=standing.vetoed - standing.unapproved,
                maybe_lifted=standing.maybe_lifted,
                departures_from=standing.departures_from,
                left_at=position,
                vetoed_by=standing.vetoed_by,
                recovered={remedy: standing.recovered[remedy] for remedy in wished},
                retractions=standing.retractions,
            )
            for taken in standing.counted:
                taken.orphaned, taken.left_labels = True, labels
                if self.holding[taken.remedy].get(subject.id) is taken:
                    del self.holding[taken.remedy][subject.id]
                    if self.epoch.policy.undo_of(taken.action.kind) and taken not in standing.unfinished:
                        self.left_in_force[subject].append(taken)
                    if taken.action.kind in self._taking_out():
                        self.departed[taken] = time + DEPARTED_COUNTS_S
                elif taken.spent_at == time and taken.action.kind in self._taking_out():
                    # The gate frees a place only at the end of a round, and the host may have left first.
                    self.departed[taken] = time + DEPARTED_COUNTS_S
                    self.maybe_over.add(taken)

    def conflicts(
        self, kind: str, subject: Subject, params: Params, time: float, by_operator: bool = False
    ) -> Iterator[Conflict]:
        fleet, policy = self.epoch
        if fleet.ids[subject.type][subject.id].protected and not by_operator:
            yield Conflict("protected", Protection(), "a person must act in the agent's place")
        for taken in self.of[subject].unfinished:
            yield Conflict("unfinished", None, f"{taken.action.id} is unfinished")
        for name, rule in policy.rules.items():
            binding = True
            match rule:
                case HoldDown() | Rate() if not covers(rule, kind):
                    continue
                case Brake() | WaitFor() | Window():
                    continue
                case HoldDown():
                    why = self._hold_down(rule, subject, time)
                case Rate():
                    why = self._rate(rule, kind, subject, params, time)
                case Exclusive():
                    why = self._exclusive(rule, kind, subject)
                case Budget() if kind not in self._sharing_budget(rule):
                    continue
                case Budget():
                    again = self._takes_another_place(rule, kind, subject, params, time, by_operator)
                    if why := self._budget(name, rule, subject, time, again):
                        # A target that counts against the budget already takes no more of it.
                        binding = again or subject.id not in self._users(rule, time, surely=False)
                        binding &= self._budget(name, rule, subject, time, again, surely=True) is not None
                case Keep():
                    if why := self._keep(rule, subject) if rule.action == kind else None:
                        binding = self._keep(rule, subject, surely=True) is not None
            if why:
                yield Conflict(name, rule, why, binding)

    def closed_windows(self, kind: str, subject: Subject, time: float) -> Iterator[Conflict]:
        for name, rule in self.epoch.policy.rules.items():
            if (
                isinstance(rule, Window)
                and covers(rule, kind)
                and self.epoch.selects(rule.select, subject)
                and not rule.allows(time)
            ):
                yield Conflict(name, None, "the window does not allow it now")

    def _hold_down(self, rule: HoldDown, subject: Subject, time: float) -> str | None:
        ends = (end for each, end in self.of[subject].finished.items() if covers(rule, each.kind))
        left_s = max(ends, default=-math.inf) + rule.seconds - time
        return f"{left_s:.3f} s of its hold-down are left" if left_s > ROUNDING_S else None

    def _rate(self, rule: Rate, kind: str, subject: Subject, params: Params, time: float) -> str | None:
        is_rollback = bool(self.epoch.policy.actions[kind].reverts_deploy_within_s)
        count = sum(
            taken.action.kind == kind
            and not (is_rollback and taken.refused and taken.action.params != params)
            and time - taken.ended < rule.per_s - ROUNDING_S
            and (not rule.same_params or (bool(params or rule.actions) and taken.action.params == params))
            for taken in self.of[subject].counted
        )
        return f"it has been taken {count} times in {rule.per_s:g} s" if count >= rule.times else None

    def _exclusive(self, rule: Exclusive, kind: str, subject: Subject) -> str | None:
        for other, rival in _rivals_under(rule, self.epoch, kind, subject):
            if rival in self.of and any(taken.action.kind == other for taken in self.of[rival].unfinished):
                return f"{other} of {rival.id} is unfinished"
        return None

    # With `surely`, an action counts only if its symptom surely lasts. Without, it counts if that may.

    def _budget(
        self, name: str, rule: Budget, subject: Subject, time: float, is_repeat: bool, surely: bool = False
    ) -> str | None:
        pool = self._pool(rule, subject)
        left_behind = self._left_behind(name, rule, pool, time, surely)
        if self.room(rule, pool, time, subject.id, surely, is_repeat) > left_behind:
            return None
        return f"it is used up in {'the fleet' if pool is None else pool or 'the pool with no name'}"

    def _pool(self, rule: Budget, subject: Subject) -> str | None:
        return None if rule.per == "fleet" else pool_of(rule.per, self.epoch.fleet.labels_of(subject))

    def _members(self, rule: Budget, pool: str | None) -> Collection[str]:
        fleet, target = self.epoch.fleet, self.epoch.policy.actions[rule.action].target
        if pool is None:
            return fleet.ids[target]
        if rule.per == "rack":
            return fleet.hosts_in[pool]
        return {subject.id for subject in fleet.subjects(target) if self._pool(rule, subject) == pool}

    def _left_behind(self, name: str, rule: Budget, pool: str | None, time: float, surely: bool) -> int:
        """Counts the places of the targets that have moved out of a pool.

        One surely lasts while an action from before the move does. It may last while the target has any.
        """
        kept = defaultdict[Subject, int](int)
        for move in self._moves:
            if (move.budget, move.pool) == (name, pool) and self._pool(rule, move.subject) != pool:
                now = self._counted(rule, move.subject, time, surely)
                lasting = [taken for taken in now if taken in move.actions or not surely]
                count = min(self._place_count(rule, move.actions), self._place_count(rule, lasting))
                kept[move.subject] = max(kept[move.subject], count)
        return sum(kept.values())

    def _counted(self, rule: Budget, subject: Subject, time: float, surely: bool) -> list[Taken]:
        """Returns the actions by which a target has places in a budget."""
        if rule.within_s:
            return [
                taken for taken in self._recent(rule, time) if taken.subject == subject and not taken.orphaned
            ]
        holders = (
            taken for kind in self._sharing_budget(rule) for taken in self.holders_of(kind, subject.id)
        )
        return [taken for taken in holders if taken.subject == subject and self._counts(taken, surely)]

    def _place_count(self, rule: Budget, actions: list[Taken]) -> int:
        if not rule.within_s:
            return len({self._place_of(rule, taken.remedy) for taken in actions})
        repeated = [taken.action.kind for taken in self._runs(rule, actions)]
        return bool(actions) + len(repeated) - len(set(repeated))

    def room(
        self,
        rule: Budget,
        pool: str | None,
        time: float,
        candidate: str | None = None,
        surely: bool = False,
        is_repeat: bool = False,
    ) -> int:
        """Returns at least 1 if a place is free, but for those that targets have left behind in the pool.

        The `candidate` is among the hosts that the budget is a share of, even if it is not ready.
        """
        fleet, target = self.epoch.fleet, self.epoch.policy.actions[rule.action].target
        members = self._members(rule, pool)
        if pool is None:  # No action takes more than one place, which spares a large run from counting.
            fewest = len(members) - len(fleet.unready_hosts) * (target == "host")
            since = time - rule.within_s if rule.within_s else -math.inf
            kinds = self._sharing_budget(rule)
            committed = sum(len(self.commits[kind]) - bisect_left(self.ends[kind], since) for kind in kinds)
            if (spare := rule.limit(fewest) - committed) > 0:
                return spare
        unready = fleet.unready_hosts - {candidate} if target == "host" else ()
        absent = sum(host in members and not self._is_taken_out(host, not surely) for host in unready)
        limit = rule.limit(len(members) - absent)

        def is_here(taken: Taken) -> bool:
            return (
                pool_of(rule.per, taken.left_labels) == pool
                if taken.orphaned
                else taken.subject.id in members
            )

        users = self._users(rule, time, surely)
        if rule.within_s and pool is not None:
            users = {taken.subject.id for taken in self._recent(rule, time) if is_here(taken)}
        used = len(users) if pool is None or rule.within_s else sum(member in users for member in members)
        if rule.per != "rack" and not rule.within_s:
            # A name has one place, however often its host has left and come back.
            kinds, departed = self._sharing_budget(rule), self.departed.items()
            lasting = (each for each, end in departed if time < end and self._counts(each, surely))
            left = {each.subject.id for each in lasting if each.action.kind in kinds and is_here(each)}
            used += sum(not (host in members and (host in users or host == candidate)) for host in left)
        again = candidate in users and (rule.within_s or self._holds(rule.action, candidate or "", False))
        places = self._places(rule, surely).items()
        used += sum(len(held) - 1 for target, held in places if pool is None or target in members)
        used += self._repeats(rule, time, users)
        return limit - used + bool(again and not is_repeat)

    def _takes_another_place(
        self, rule: Budget, kind: str, subject: Subject, params: Params, time: float, by_operator: bool
    ) -> bool:
        """Whether the target has a place in the budget, and this action would give it one more."""
        if rule.within_s:
            is_retry = by_operator and self._last_failed(subject, kind, params)
            runs = self._runs(rule, self._recent(rule, time))
            return any((run.subject, run.action.kind) == (subject, kind) for run in runs) and not is_retry
        held = self._places(rule, surely=False).get(subject.id)
        return held is not None and self._place_of(rule, self.epoch.policy.remedy(kind, params)) not in held

    def _place_of(self, rule: Budget, remedy: Remedy) -> Item:
        """Each item takes a place, unless the target counts once whatever is done to it."""
        counts_once = isinstance(rule, HostCap) or self.epoch.policy.has_one_effect(remedy.kind)
        return () if counts_once else remedy.item

    def _places(self, rule: Budget, surely: bool) -> dict[str, set[Item]]:
        """Gives each target's places in a budget with no `within_s`, if its kinds have items."""
        kinds, places = self._sharing_budget(rule), defaultdict[str, set[Item]](set)
        if not rule.within_s and any(map(self.epoch.policy.item_names, kinds)):
            for remedy, holders in self.holding.items():
                for target, taken in holders.items() if remedy.kind in kinds else ():
                    if self._counts(taken, surely):
                        places[target].add(self._place_of(rule, remedy))
        return places

    def _repeats(self, rule: Budget, time: float, users: Collection[str]) -> int:
        """Counts the actions within a budget's time that followed one of their kind on the same target."""
        recent = self._runs(rule, self._recent(rule, time)) if rule.within_s else ()
        runs = [(run.subject, run.action.kind) for run in recent if run.subject.id in users]
        return len(runs) - len(set(runs))

    def _runs(self, rule: Budget, recent: Iterable[Taken]) -> list[Taken]:
        """Lists which of a timed budget's actions can be repeats. A rollback is always of another deploy."""
        kinds = self.epoch.policy.actions
        if all(kinds[name].reverts_deploy_within_s for name in self._sharing_budget(rule)):
            return []
        alike: dict[object, list[Taken]] = defaultdict(list)
        for taken in recent:
            if taken.effect != "none":
                tries = alike[
                    taken.subject, taken.orphaned, taken.action.kind, frozenset(taken.action.params.items())
                ]
                if taken.is_requested and tries and tries[-1].effect == "some":
                    tries.pop()  # A person's retry stands in for the failure.
                tries.append(taken)
        return [taken for tries in alike.values() for taken in tries]

    def _last_failed(self, subject: Subject, kind: str, params: Params) -> bool:
        alike = (t for t in self.of[subject].counted if (t.action.kind, t.action.params) == (kind, params))
        return [taken.effect for taken in alike if taken.effect != "none"][-1:] == ["some"]

    def _sharing_budget(self, rule: Budget) -> set[str]:
        """The kinds that `keep` rules name count against one another's budgets."""
        pooled = {other.action for other in self.epoch.policy.rules.values() if isinstance(other, Keep)}
        return pooled if rule.action in pooled else {rule.action}

    def _recent(self, rule: Budget, time: float) -> Iterator[Taken]:
        for kind in self._sharing_budget(rule):
            yield from self._recent_of(kind, rule, time).actions

    def _recent_of(self, kind: str, rule: Budget, time: float) -> _Recent:
        within_s, known = rule.within_s or 0, self._recents[kind]
        since, recent = time - within_s + ROUNDING_S, known.get(within_s)
        if recent is None or not recent.span[0] <= since < recent.span[1]:
            actions = [taken for taken in self.commits[kind] if taken.ended > since]
            span = since, min((taken.ended for taken in actions), default=math.inf)
            recent = known[within_s] = _Recent(actions, {taken.subject.id for taken in actions}, span)
        return recent

    def _users(self, rule: Budget, time: float, surely: bool) -> Collection[str]:
        if rule.within_s:
            first, *rest = (self._recent_of(kind, rule, time).targets for kind in self._sharing_budget(rule))
            return first.union(*rest) if rest else first
        kinds = self._sharing_budget(rule)
        tables = [holders for remedy, holders in self.holding.items() if remedy.kind in kinds]
        if len(tables) == 1 and not (surely and self.maybe_over):
            return tables[0]
        return {
            target for holders in tables for target, taken in holders.items() if self._counts(taken, surely)
        }

    def _holds(self, kind: str, target: str, surely: bool) -> bool:
        return any(self._counts(taken, surely) for taken in self.holders_of(kind, target))

    def holders_of(self, kind: str, target: str) -> list[Taken]:
        """One for each item."""
        return [its[target] for remedy, its in self.holding.items() if remedy.kind == kind and target in its]

    def _counts(self, taken: Taken, surely: bool) -> bool:
        return not (surely and taken in self.maybe_over)

    def _keep(self, rule: Keep, host: Subject, surely: bool = False) -> str | None:
        """On a host that is silent or taken out, nothing is lost: the action is allowed, not required."""
        fleet = self.epoch.fleet
        if host.id in fleet.unready_hosts or (surely and not self._in_service(host.id, surely=False)):
            return None
        for service in fleet.services_on[host.id]:
            if fleet.services[service].redundant:
                continue
            ready = ready_hosts(fleet.services[service])
            hosts = set(ready)
            if pool := fleet.services[service].pool:
                hosts.update(*(ready_hosts(one) for one in fleet.services.values() if one.pool == pool))
            others = (other for other in hosts if other != host.id and self._in_service(other, surely))
            if host.id in ready and (left := len(list(islice(others, rule.hosts)))) < rule.hosts:
                return f"it would leave {service} with {left} hosts in service"
        return None

    def _taking_out(self) -> list[str]:
        kinds = self.epoch.policy.actions.items()
        return [
            name
            for name, kind in kinds
            if kind.target == "host" and not (kind.undoes or kind.stays_in_service)
        ]

    def _is_taken_out(self, host: str, surely: bool) -> bool:
        is_held = any(host in holders for holders in self.holding.values())
        return is_held and any(self._holds(kind, host, surely) for kind in self._taking_out())

    def _in_service(self, host: str, surely: bool) -> bool:
        is_down = host in self.epoch.fleet.unready_hosts or self._is_silent(Subject("host", host))
        return not is_down and not self._is_taken_out(host, surely)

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
            left = (move.pool for move in self._moves if move.subject == subject and move.per == "rack")
            racks = {fleet.hosts[subject.id].rack, *filter(None, left)}
            near.update(Subject("host", host) for rack in racks for host in fleet.hosts_in[rack])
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
