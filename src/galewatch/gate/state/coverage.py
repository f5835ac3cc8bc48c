"""Which hold covers a target: one that names it or its incident, or one whose selector matches its labels.

A hold that has a scope covers, apart from a target that it names, only what is within that scope now. Any
hold that covers a host also covers every instance there, whoever's that is.

No list of the targets that a selector covers is kept, so a hold over the whole fleet costs as little as one
on a host. The selectors are indexed instead, so that a target is tried against few of them.

Nothing here is stored. The index depends on the order in which holds came, and no answer does.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import cached_property

from galewatch.errors import InvalidInput
from galewatch.gate.records import Hold, incident_hold_name
from galewatch.gate.state.controls import Controls, is_unapproved
from galewatch.gate.state.scopes import in_scope
from galewatch.matchers import Matcher, Matchers, Regex, compile_regex, compiled
from galewatch.policy.items import HOST, WHOLE, Item, labels_in, overlap
from galewatch.policy.schema import Target

PATTERNS_PER_BUNDLE = 64

Labels = Mapping[str, str]


class _Bundle:
    """Regexes on one label. They are tried as one, which rules them all out for most values."""

    def __init__(self, label: str, patterns: dict[str, str]) -> None:
        self.label, self.patterns = label, patterns

    def may_match(self, labels: Labels) -> bool:
        return self._joined is None or self._joined.fullmatch(labels.get(self.label, "")) is not None

    @cached_property
    def _joined(self) -> Regex | None:
        try:
            return compile_regex("|".join(f"(?:{pattern})" for pattern in self.patterns.values()))
        except InvalidInput:  # Together they are too large.
            return None


class _Selectors:
    """Selectors by name. Each is filed under one of its matchers, if it has an `=` or an `=~`."""

    def __init__(self) -> None:
        self.matchers: dict[str, Matchers] = {}
        self._by_value: dict[str, dict[str, set[str]]] = {}
        self._filed_under: dict[str, Matcher] = {}
        self._bundles: list[_Bundle] = []
        self._unfiled: set[str] = set()

    def add(self, name: str, matchers: Matchers) -> None:
        self.matchers[name] = matchers
        if equals := [one for one in matchers.each if one.operator == "="]:
            rarest = min(equals, key=lambda one: len(self._filed_as(one.label, one.value)))
            is_crowded = len(self._filed_as(rarest.label, rarest.value)) >= PATTERNS_PER_BUNDLE
        # An open \Q would quote the patterns that follow it in a bundle.
        regexes = [one for one in matchers.each if one.operator == "=~" and "\\Q" not in one.value]
        if equals and not (regexes and is_crowded):
            self._filed_under[name] = rarest
            self._by_value.setdefault(rarest.label, {}).setdefault(rarest.value, set()).add(name)
        elif regexes:
            self._bundle(name, regexes[0])
        else:
            self._unfiled.add(name)

    def _bundle(self, name: str, regex: Matcher) -> None:
        for at, bundle in enumerate(self._bundles):
            if bundle.label == regex.label and len(bundle.patterns) < PATTERNS_PER_BUNDLE:
                self._bundles[at] = _Bundle(regex.label, bundle.patterns | {name: regex.value})
                return
        self._bundles.append(_Bundle(regex.label, {name: regex.value}))

    def remove(self, name: str) -> None:
        del self.matchers[name]
        self._unfiled.discard(name)
        if equal := self._filed_under.pop(name, None):
            values = self._by_value[equal.label]
            values[equal.value].remove(name)
            if not values[equal.value]:
                del values[equal.value]
            if not values:
                del self._by_value[equal.label]
        for at, bundle in enumerate(self._bundles):
            if bundle.patterns.pop(name, None) is not None:
                self._bundles[at : at + 1] = [_Bundle(bundle.label, bundle.patterns)] * bool(bundle.patterns)
                return

    def matching(self, labels: Labels) -> Iterator[str]:
        return (name for name in sorted(self._candidates(labels)) if self.matchers[name].match(labels))

    def _candidates(self, labels: Labels) -> Iterator[str]:
        yield from self._unfiled
        for label in self._by_value:
            yield from self._filed_as(label, labels.get(label, ""))
        for bundle in self._bundles:
            if bundle.may_match(labels):
                yield from bundle.patterns

    def _filed_as(self, label: str, value: str) -> set[str]:
        return self._by_value.get(label, {}).get(value, set())


class Coverage:
    def __init__(
        self,
        controls: Controls,
        labels_of: Callable[[Target, str], Labels | None],
        incidents_of: Callable[[Target, str], Iterable[int]] = lambda _of, _target: (),
    ) -> None:
        """`labels_of` gives None for a target that the inventory lacks, and no selector covers that.
        `incidents_of` lists the incidents that a target has joined, or at least those that are on hold."""
        self._controls, self._labels_of, self._incidents_of = controls, labels_of, incidents_of
        self._incident_holds: dict[str, int] = {}
        """The incident of each hold that has one, by the hold's name."""
        self._selectors: dict[tuple[Target, str | None], _Selectors] = {}
        for hold in controls.all_holds:
            self.follow(hold)

    def follow(self, order: Hold) -> None:
        """Call it when the controls have taken a hold or a release."""
        if order.incident and order.name in self._controls.holds:
            self._incident_holds[order.name] = order.incident
        elif order.incident:
            self._incident_holds.pop(order.name, None)
        if not order.select:
            return
        name, selectors = order.name, self._selectors.setdefault((order.of, order.kind), _Selectors())
        if name not in self._controls.holds:
            selectors.remove(name)
        elif name not in selectors.matchers:
            selectors.add(name, compiled(order.select))
        if not selectors.matchers:
            del self._selectors[order.of, order.kind]

    @property
    def held_incidents(self) -> Collection[int]:
        return self._incident_holds.values()

    @property
    def selector_count(self) -> int:
        return sum(len(one.matchers) for one in self._selectors.values())

    def has_selectors(self, of: Target, kind: str | None = None) -> bool:
        return (of, kind) in self._selectors

    def hold_on(self, of: Target, target: str, kind: str | None = None, item: Item = WHOLE) -> Hold | None:
        """A hold on one kind or, with no kind, on all. It is a veto only if nothing else covers the item,
        and an expired approval's only if no other veto does."""
        if hold := next(self._holds_on(of, target, kind), None):
            return hold
        vetoes = (placed.hold for placed in self._controls.placed_on(of, target, kind))
        return min((veto for veto in vetoes if overlap(veto.item, item)), key=is_unapproved, default=None)

    def hold_on_item(self, of: Target, target: str, item: Item) -> Hold | None:
        """A hold on all kinds that covers the target or, if the item is an instance, its host."""
        if (hold := self.hold_on(of, target)) or not (host := labels_in(item).get(HOST)):
            return hold
        return self.hold_on("host", host)

    def veto_among(self, of: Target, target: str, kinds: Iterable[str], item: Item) -> Hold | None:
        """A veto on any of these kinds that somebody wished, and that covers the item."""
        holds = (placed.hold for kind in kinds for placed in self._controls.placed_on(of, target, kind))
        vetoes = (hold for hold in holds if hold.is_veto and not is_unapproved(hold))
        return next((veto for veto in vetoes if overlap(veto.item, item)), None)

    def _holds_on(self, of: Target, target: str, kind: str | None = None) -> Iterator[Hold]:
        """Yields the holds that cover a target, but no veto."""
        for placed in self._controls.placed_on(of, target, kind):
            if not placed.hold.is_veto:
                yield placed.hold
        for incident in sorted(self._incidents_of(of, target)) if self._incident_holds else ():
            for placed in self._controls.holds.get(incident_hold_name(incident, kind), ()):
                if self._reaches(placed.hold, of, target):
                    yield placed.hold
        selectors = self._selectors.get((of, kind))
        if selectors and (labels := self._labels_of(of, target)):
            for name in selectors.matching(labels):
                for placed in self._controls.holds[name]:
                    if in_scope(placed.hold.scope, labels):
                        yield placed.hold

    def _reaches(self, hold: Hold, of: Target, target: str) -> bool:
        if hold.scope is None:
            return True
        labels = self._labels_of(of, target)
        return labels is not None and in_scope(hold.scope, labels)
