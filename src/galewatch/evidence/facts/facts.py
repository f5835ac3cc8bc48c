"""Facts, such as a host's `burn_in`: the statement with the latest `ts` holds, however long ago it was.

Labels tell a subject's facts of one signal apart, as they do its samples. So a series has a `Fact` for each
variant, and a look-alike holds while any of them says so.
"""

import math
from collections.abc import Callable, Container, Iterable, Sequence
from itertools import pairwise, product
from operator import attrgetter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch.evidence.frames.variants import (
    ENDED,
    MARKS,
    Origin,
    family_of,
    is_unlabelled,
    labels_of,
    origin_of,
)
from galewatch.native.fold import PEERS_LAG_S
from galewatch.native.layouts import BY_UP, NEVER
from galewatch.native.succession import MOVES, Handover, Scrapes, Succession, Up
from galewatch.policy.schema import Policy

VARIANTS_MAX = 64
STATEMENTS_MAX = 8
"""The earlier ones are kept to tell repeats, and so that a retraction can bring one back."""
COPIES_LAG_S = 120.0
"""For so long a fast clock that has been put back can be mistaken for a lagging copy."""

_ANY_LABELS, _OVERFLOW = -1, -2
_OF_FAMILY = -3
"""Less a family: in place of the labels of a fact that goes to the next of that family to speak."""

_labels_of, _family_of, _as_sent = attrgetter("labels"), attrgetter("family"), attrgetter("sent_ts", "value")

Positions = tuple[int, int]
"""The first and the last of some statements that are no longer kept."""


class FactRules(NamedTuple):
    """What the policy says of one signal's facts."""

    holding: set[float]
    """The values that hold an action back."""
    silence_s: float
    of_host: bool
    """A host's scraped variant that has been silent for `silence_s` counts as ended."""
    resolved_for_s: float
    moves: int = BY_UP
    """When a hold may pass to the same exporter at another address."""


def rules_of(policy: Policy) -> dict[str, FactRules]:
    """For each signal that is a fact."""
    cautions = [caution for action in policy.actions.values() for caution in action.unless]
    return {
        name: FactRules(
            {caution.equals for caution in cautions if caution.fact == name},
            policy.unknown_after_s,
            declared.of == "host",
            policy.resolved_for_s,
            MOVES[policy.follow_exporters or declared.of != "host"],
        )
        for name, declared in policy.signals.items()
        if declared.role == "fact"
    }


class Statement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    ts: float
    """No later than the log time at which it came."""
    position: int
    sent_ts: float
    value: float
    echoes: Positions | None = None
    """Those that followed it with the same value."""


class Fact(msgspec.Struct, frozen=True, array_like=True, gc=False):
    statements: tuple[Statement, ...] = ()
    """In order of `ts`."""
    forgotten: Positions | None = None
    """Those before all of these."""
    labels: int = _ANY_LABELS
    """The hash of its labels. One from a release that kept none goes to the next variant to speak."""
    family: int = 0
    has_ended: bool = False
    """It still holds, but the same exporter at another address may take its place."""
    doubted_at: float = 0.0
    """The log time of the edit, if it is in doubt because it stands for a fact of another signal."""
    replaced: float = 0.0
    """The newest `ts` of the variants whose place it has taken. A late copy of theirs counts for nothing."""
    is_relabelled: bool = False
    """An edit of `labels.signals` may have changed the hash of its labels, and it has not spoken since."""
    senders: tuple[int, ...] = ()
    """Of one that `is_pooled`: the hashes of the labels under which its value was stated, if known."""
    unscoped_until: float = 0.0
    """If it was last heard by then, a release that ignored OTLP's scopes may have stored it."""
    kinship: int = 0
    unsure_until: float = 0.0
    """Of an alert that has resolved, which a failed scrape brings about too. It still holds, and at this log
    time the fold decides whether to believe the end. 0 once that is believed."""
    lost_touch: bool = False
    """Its subject has been out of the inventory or out of touch since it last spoke."""
    scrapes: Scrapes = Scrapes()

    @property
    def is_unsure(self) -> bool:
        return self.unsure_until > 0 and not self.value

    @property
    def last_end(self) -> float:
        """Of an alert."""
        return max((one.sent_ts for one in self.statements if not one.value), default=-math.inf)

    @property
    def is_pooled(self) -> bool:
        """Up to 0.6.0, all plain events had the variant `PLAIN`, whatever their labels."""
        return self.labels == self.family == 0

    @property
    def value(self) -> float | None:
        return self.statements[-1].value if self.statements else None

    @property
    def in_doubt(self) -> bool:
        """Whether all that is kept has been retracted, and something had been said before."""
        return not self.statements and self.forgotten is not None

    @property
    def heard(self) -> float:
        return self.statements[-1].ts if self.statements else self.doubted_at

    def doubted(self, time: float) -> "Fact":
        """One that holds until its variant speaks, or until what this one rests on is retracted."""
        rests_on = _spanning(None, self.statements[-1:]) if self.statements else self.forgotten
        return replace(
            self, statements=(), forgotten=rests_on, has_ended=False, doubted_at=time, replaced=0.0
        )

    def is_of(self, family: int, kinship: int) -> bool:
        return self.family == family and (self.kinship == kinship or not (self.kinship and kinship))

    def replaces(self, old: "Fact", time: float, rules: FactRules) -> bool:
        """Whether it is surely the same exporter at a new address. The old one has stopped."""
        began = self.statements[0].ts
        handover = Handover(
            old=old.scrapes,
            new_target=self.scrapes.target,
            began=began,
            time=time,
            silence_s=rules.silence_s,
            are_kin=self.family != 0 and old.is_of(self.family, self.kinship),
            were_side_by_side=self.forgotten is not None or began <= old.heard,
            holds=old.value in rules.holding,
            moves=rules.moves,
            is_carried_on=old.is_carried_on(self.statements, rules.silence_s),
        )
        return handover.judge() is Succession.SAME

    def is_carried_on(self, said: Iterable[Statement], silence_s: float) -> bool:
        """Whether another variant took up its value as it stopped. What begins later may be a test of its
        own. And the silence of a sender that never repeats itself shows no stop."""
        last = self.statements[-1]
        has_stopped = self.has_ended or any(a.value == b.value for a, b in pairwise(self.statements))
        return has_stopped and any(one.value == last.value and one.ts <= last.ts + silence_s for one in said)

    def stated(self, new: Statement) -> "Fact":
        kept = [*self.statements, new]
        if len(kept) > 1 and new.ts <= kept[-2].ts:
            kept.sort(key=attrgetter("ts", "position"))
        if self.forgotten and self.statements and kept[0] is new:
            return replace(self, forgotten=_spanning(self.forgotten, [new]))
        if len(kept) <= STATEMENTS_MAX:
            return replace(self, statements=tuple(kept))
        # A fact that is scraped repeats itself, and that should not push out its earlier values.
        for at in range(1, len(kept) - 1):
            if kept[at - 1].value == kept[at].value == kept[at + 1].value:
                kept[at - 1] = replace(kept[at - 1], echoes=_spanning(kept[at - 1].echoes, [kept.pop(at)]))
                return replace(self, statements=tuple(kept))
        return replace(self, statements=tuple(kept[1:]), forgotten=_spanning(self.forgotten, kept[:1]))

    def without(self, first: int, last: int) -> "Fact":
        """After the retraction of whatever was stated from `first` to `last`."""

        def left_of(some: Positions | None) -> Positions | None:
            return None if some is None or first <= some[0] <= some[1] <= last else some

        kept, forgotten = list[Statement](), left_of(self.forgotten)
        for one in self.statements:
            echoes = left_of(one.echoes)
            if not first <= one.position <= last:
                kept.append(replace(one, echoes=echoes))
            elif echoes:  # One of them may stand, so nothing earlier can be brought back.
                kept, forgotten = [], _spanning(forgotten, [*kept, one])
        unsure_until = self.unsure_until if kept or not self.statements else 0.0
        return replace(self, statements=tuple(kept), forgotten=forgotten, unsure_until=unsure_until)

    def is_repeat(self, new: Statement, is_alert: bool) -> bool:
        """An alert that fires again may keep its first start, and a slow peer says all again. So its last
        word holds, unless that is a "resolved" and it began after every end that is known."""
        compared = self.statements[-1:] if is_alert else self.statements
        if (new.sent_ts, new.value) in map(_as_sent, compared):
            return True
        if is_alert:
            ended = max(new.sent_ts, self.last_end)
            return not new.value and any(old.value and old.sent_ts > ended for old in self.statements)
        return self._is_old_as_sent(new)

    def _is_old_as_sent(self, new: Statement) -> bool:
        """A statement from a fast clock is dated at its arrival, and so is a copy of it. The sender's own
        dates tell whether it is one of those that are no longer kept."""
        kept = self.statements
        if not kept or new.sent_ts >= kept[-1].sent_ts or not 0 <= new.ts - kept[-1].ts <= COPIES_LAG_S:
            return False
        if self.forgotten and 0 < kept[0].sent_ts - new.sent_ts <= COPIES_LAG_S:
            return True
        return any(
            one.echoes and one.value == new.value and one.sent_ts < new.sent_ts < following.sent_ts
            for one, following in pairwise(kept)
        )

    def is_unscoped(self, variant: int) -> bool:
        """Whether an earlier release would have stored this variant here. See `variants.scoped`."""
        mixed = self.labels ^ labels_of(variant)
        scope = self.family ^ family_of(variant) if self.family else mixed & 0x1FFF
        return 0 < self.heard <= self.unscoped_until and 0 != mixed == scope


Facts = tuple[Fact, ...]
"""Of one series. The one that spoke last comes last."""


def gist(facts: Facts) -> tuple[tuple[float, ...], bool]:
    """All that a decision can depend on: the values that hold, and whether one is in doubt."""
    values = {fact.statements[-1].value for fact in facts if fact.statements}
    return tuple(sorted(values)), any(fact.forgotten for fact in facts if not fact.statements)


def heard(
    facts: Facts, new: Statement, variant: int, kinship: int, rules: FactRules, target: int = 0
) -> tuple[Facts, bool]:
    """The facts with one more statement, and whether what they hold back may have changed."""
    holding, silence_s = rules.holding, rules.silence_s
    labels, family = labels_of(variant), family_of(variant)
    is_alert, known = origin_of(variant) == Origin.ALERT, list(map(_labels_of, facts))
    at = known.index(labels) if labels in known else None
    family_members = _kin(facts, family, kinship)

    def is_gone(old: Fact) -> bool:
        is_silent = rules.of_host and old.heard < new.ts - silence_s
        return bool(old.statements) and not is_alert and (old.has_ended or is_silent)

    def is_over(old: Fact) -> bool:
        """Whether it gives way to this variant's first statement."""
        first = Fact((new,), family=family, kinship=kinship, scrapes=Scrapes(target))
        return is_gone(old) and first.replaces(old, new.ts, rules)

    if math.isnan(new.value):
        if at is None or variant & MARKS != ENDED:
            return facts, False
        return (*facts[:at], replace(facts[at], has_ended=True), *facts[at + 1 :]), False
    is_plain = origin_of(variant) == Origin.PLAIN
    if is_plain and labels and 0 in known and (parted := _out_of_pool(facts, labels)):
        return heard(parted, new, variant, kinship, rules, target)[0], True
    if len(facts) > 1 and family and rules.moves != NEVER:
        kin = [one for one in family_members if one.labels != labels and one.statements]
        left = [one for one in kin if one.value in holding and is_gone(one)]
        if left and (passed := _passed_on(facts, left, kin, new.ts, rules)):
            return heard(passed, new, variant, kinship, rules, target)[0], True
    if at is None and any(new.ts <= one.replaced for one in family_members):
        return facts, False
    if at is None:
        at = _heir_to(facts, variant, kinship, new.value, holding, is_over)
    if at is None and len(facts) >= VARIANTS_MAX:
        if new.value not in holding:
            return facts, False
        if _OVERFLOW in known or (spare := _spare(facts, holding)) is None:
            return unkept(facts, new.position), not (
                _OVERFLOW in known and facts[known.index(_OVERFLOW)].forgotten
            )
        facts = facts[:spare] + facts[spare + 1 :]
    old, others = (Fact(), facts) if at is None else (facts[at], facts[:at] + facts[at + 1 :])
    if target != old.scrapes.target and (target or old.labels != labels):
        old = replace(old, scrapes=Scrapes(target))
        facts = facts if at is None else (*facts[:at], old, *facts[at + 1 :])
    if old.is_repeat(new, is_alert):
        is_confirmed = old.lost_touch and is_alert and new.value  # A firing alert repeats its first start.
        return (*others, replace(old, lost_touch=False)) if is_confirmed else facts, False
    fact, labels = old.stated(new), _ANY_LABELS if is_unlabelled(variant & ~MARKS) else labels
    if old.labels not in (labels, _ANY_LABELS) and old.family == family and old.statements:
        fact = replace(fact, replaced=old.heard)
    if (fact.labels, fact.family) != (labels, family) or fact.has_ended or fact.is_relabelled or fact.senders:
        fact = replace(fact, labels=labels, family=family, has_ended=False, is_relabelled=False, senders=())
    unsure_until = _unsure_until(old, new, rules.resolved_for_s) if is_alert else 0.0
    if fact.unsure_until != unsure_until or fact.lost_touch:
        fact = replace(fact, unsure_until=unsure_until, lost_touch=False)
    if fact.kinship != kinship:
        fact = replace(fact, kinship=kinship)
    if fact.unscoped_until and old.labels != labels:
        fact = replace(fact, unscoped_until=0.0)
    stopped = (one for one in others if one.family == family and is_gone(one))
    if family_members and (gone := [one for one in stopped if fact.replaces(one, new.ts, rules)]):
        fact = replace(fact, replaced=max(fact.replaced, *(one.heard for one in gone)))
        return (*(one for one in others if one not in gone), fact), True
    return (*others, fact), fact.value != old.value or unsure_until != old.unsure_until


def _kin(facts: Facts, family: int, kinship: int) -> list[Fact]:
    return [one for one in facts if one.family == family and one.is_of(family, kinship)]


def _unsure_until(old: Fact, new: Statement, resolved_for_s: float) -> float:
    """After an alert's notification. A firing one leaves the time alone, in case it is retracted."""
    is_copy = new.sent_ts <= old.last_end
    if new.value or (is_copy and not old.value):
        return old.unsure_until
    if is_copy:  # A new firing may be held up behind a slow peer's copy of the last one.
        return new.ts + max(resolved_for_s, PEERS_LAG_S)
    return new.ts + resolved_for_s if resolved_for_s else 0.0


def with_up(facts: Facts, up: Up, rules: FactRules) -> Facts:
    """After a sample of a target's `up`. Only those that hold an action back take it."""
    return tuple(
        replace(one, scrapes=one.scrapes.with_up(up, one.heard, rules.resolved_for_s, rules.silence_s))
        if _holds(one, rules.holding)
        else one
        for one in facts
    )


def reviewed(facts: Facts, time: float, is_believed: Callable[[Fact], bool], again_at: float) -> Facts:
    """Ends each resolved alert whose wait is over, if it `is_believed`. The others wait on."""

    def review(one: Fact) -> Fact:
        if not 0 < one.unsure_until <= time:
            return one
        if one.is_unsure and not is_believed(one):
            return replace(one, unsure_until=again_at, lost_touch=True)
        return replace(one, unsure_until=0.0)

    return tuple(map(review, facts))


def holders(facts: Facts, holding: Container[float]) -> list[Fact]:
    """The variants that hold an action back."""
    return [one for one in facts if _holds(one, holding)]


def out_of_touch(facts: Facts) -> Facts:
    return tuple(replace(one, lost_touch=True) for one in facts)


def unheard(family: int | None, position: int, time: float) -> Fact:
    """For a statement that may have been about this series, and was not kept. It is in doubt until its family
    speaks or, with none, until it is retracted."""
    labels = _OVERFLOW if family is None else _OF_FAMILY - family
    return Fact((), (position, position), labels, family or 0, doubted_at=time)


def is_outlived(facts: Facts, holding: Container[float], silent_before: float) -> bool:
    """Whether they hold an action back only by variants that seem to be over: each has long been silent, and
    has ended, is in doubt, lost touch, or is contradicted by a later one. A fact stated once is meant to
    last."""
    held = holders(facts, holding)
    denied = max((one.heard for one in facts if one not in held), default=-math.inf)
    return bool(held) and all(
        one.heard < silent_before and (one.has_ended or one.in_doubt or one.lost_touch or one.heard < denied)
        for one in held
    )


def inherited(facts: Facts, old: Facts, holding: Container[float], time: float, is_relabelled: bool) -> Facts:
    """The facts of a series that a look-alike reads from `time` on, in place of `old`. Each old variant that
    held an action back is in doubt, unless it has since spoken here.

    If they are relabelled, only their number tells when all have spoken. So the others leave blanks, which
    the first new variants take.
    """
    own, doubts = {one.labels: one for one in facts}, list[Fact]()
    newest, known = max((one.heard for one in old), default=0.0), set(map(_labels_of, old))
    spoken = sum(is_relabelled and one.labels not in known and one.heard > newest for one in facts)
    for one in sorted(old, key=lambda one: _holds(one, holding)):
        same, may_differ = own.get(one.labels), is_relabelled or one.is_relabelled
        if _holds(one, holding):
            if same and (_holds(same, holding) or (same.statements and same.heard >= one.heard)):
                continue
            left = replace(one.doubted(time), is_relabelled=may_differ)
            if one.is_unsure and not (one.in_doubt or one.value in holding):
                left = replace(
                    left, forgotten=None
                )  # A resolved alert says no more, so only its wait is left.
        elif may_differ and not (same or one.has_ended):
            left = Fact(labels=one.labels, is_relabelled=True)
        else:
            continue
        if spoken and not same:
            spoken -= 1
        else:
            own.pop(one.labels, None)
            doubts.append(left)
    return (*doubts, *own.values()) if holders(tuple(doubts), ()) else facts


def merged(facts: Facts, others: Facts) -> Facts:
    """Of two series that prove to be one. Each variant keeps what it said last."""
    newest = {one.labels: one for one in sorted((*others, *facts), key=attrgetter("heard"))}
    return tuple(sorted(newest.values(), key=attrgetter("heard")))


def _holds(fact: Fact, holding: Container[float]) -> bool:
    return fact.value in holding or fact.in_doubt or fact.is_unsure


def _out_of_pool(facts: Facts, labels: int) -> Facts:
    """The facts once these labels have taken their share of the pooled one, or none if they have no share."""
    pool = next((one for one in facts if one.is_pooled), None)
    if pool is None or (pool.senders and labels not in pool.senders):
        return ()
    rest = tuple(one for one in pool.senders if one != labels)
    others = [one for one in facts if one is not pool and one.labels != labels]
    own = [replace(pool, labels=labels, senders=()), *(one for one in facts if one.labels == labels)]
    return *others, *([replace(pool, senders=rest)] if rest else []), max(own, key=attrgetter("heard"))


def _passed_on(facts: Facts, left: list[Fact], kin: list[Fact], time: float, rules: FactRules) -> Facts:
    """The facts once the first of `left` that one of `kin` carried on has given way to it, or none if none
    was carried on. That successor may have restarted too, and so never speak again."""
    for old, heir in product(left, kin):
        if heir.replaces(old, time, rules):
            in_its_place = replace(heir, replaced=max(heir.replaced, old.heard))
            return tuple(in_its_place if one is heir else one for one in facts if one is not old)
    return ()


def _heir_to(
    facts: Facts,
    variant: int,
    kinship: int,
    value: float,
    holding: Container[float],
    is_over: Callable[[Fact], bool],
) -> int | None:
    """Which fact a variant takes over as it first speaks."""
    family, is_plain = family_of(variant), origin_of(variant) == Origin.PLAIN
    for at, one in enumerate(facts):
        if not (one.labels < 0 or one.unscoped_until or one.is_relabelled):
            continue
        is_open = one.labels in (_ANY_LABELS, _OF_FAMILY - family)
        # Scopes once shared a fact. One that does not say what holds may be another test's.
        is_its_scope = one.is_unscoped(variant) and (one.value == value or one.value not in holding)
        if is_open or (one.is_relabelled and not is_plain) or is_its_scope:
            return at
    kin = [at for at, one in enumerate(facts) if one.family == family != 0 and one.is_of(family, kinship)]
    over = (at for at in kin if is_over(facts[at]))
    return min(over, key=lambda at: facts[at].value != value, default=None)


def _spare(facts: Facts, holding: Container[float]) -> int | None:
    """The variant that has been quiet longest, of those that hold nothing back."""
    return next((at for at, one in enumerate(facts) if not _holds(one, holding)), None)


def unkept(facts: Facts, position: int) -> Facts:
    """A statement that holds an action back, and cannot be kept, leaves the fact in doubt."""
    known = list(map(_labels_of, facts))
    at = known.index(_OVERFLOW) if _OVERFLOW in known else len(facts)
    first, _ = (facts[at].forgotten if at < len(facts) else None) or (position, 0)
    return *facts[:at], Fact((), (first, position), _OVERFLOW), *facts[at + 1 :]


def _spanning(some: Positions | None, more: Sequence[Statement]) -> Positions:
    positions = [*(some or ()), *(at for one in more for at in (one.position, *(one.echoes or ())))]
    return min(positions), max(positions)
