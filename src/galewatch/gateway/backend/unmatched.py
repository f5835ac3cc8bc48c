"""Telemetry of a declared signal whose subject is not in the inventory. It is stored, and leads to nothing.

That is usual for a moment, as a pod starts or ends. If it lasts, the agent is blind to part of the fleet
while all looks well, so a person is paged. It *lasts* if one name does, or if it is most of a signal's
events, as when a label makes a new name for each. It does no IO.
"""

import heapq
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Container, Iterable, Sequence
from itertools import islice, zip_longest

import msgspec

from galewatch.native.events import items_in, names_in
from galewatch.policy.catalog import Catalog, Key, Numbers
from galewatch.policy.sites.names import site_of

FOLLOWED_MAX = 10_000
"""For each signal."""
PACKED_MAX = 20_000
DISPLACED_MAX = 10
"""At each review of a full table. More would leave none there for long, if a whole fleet is unmatched."""
SHOWN_MAX = 1000
EXAMPLES_MAX = 10
NAME_CHARACTERS_MAX = 1025
"""Longer than any id, so a name that is cut here matches nothing."""
SHOWN_CHARACTERS_MAX = 200
FORGOTTEN_AFTER = 5
"""Times the wait before a page. Behind a load balancer, a gateway gets only some of a series' samples."""
NAMES_TO_OUTWEIGH_MIN = 10
"""A rare signal may have no other events than a few early ones."""

Name = tuple[str | None, str | None, str | None, str | None]
"""A service, a host, a tenant and an instance."""
AreUnknown = Callable[[list[Key], list[str | None]], Sequence[bool]]


class Example(msgspec.Struct, omit_defaults=True):
    signal: str
    events: int
    first_seen: float
    last_seen: float
    service: str | None = None
    host: str | None = None
    tenant: str | None = None
    instance: str | None = None

    def site_among(self, named_sites: Container[str]) -> str:
        return site_of(self.service or self.host or self.tenant or self.instance or "", named_sites)

    def __str__(self) -> str:
        names = {"service": self.service, "host": self.host, "tenant": self.tenant}
        subject = " on ".join(f"{of} {name!r}" for of, name in names.items() if name)
        subject = f"instance {self.instance!r} of {subject}" if self.instance else subject
        if not subject:
            return f"{self.signal} with no label for its subject, or with labels that disagree"
        return f"{self.signal} of {subject}"


class UnmatchedView(msgspec.Struct):
    events: int
    """That this machine has taken since it started."""
    series: int
    """That have sent lately, counted up to 1,000."""
    examples: list[Example]
    """Those that have lasted the longest. Only for a token that may read."""
    ignored: int = 0
    """The events since it started that a signal would have read, but that `match` gave to another cluster."""


class _Balance(msgspec.Struct):
    """A signal's events since some time at which one was unmatched."""

    since: float
    new_names: int = 0
    """Events whose unknown name had not been seen."""
    others: int = 0


class Unmatched:
    """Each signal has room of its own, so that a crowd of one hides nothing of another."""

    def __init__(self) -> None:
        self.events = self.last_reviewed = 0
        """The second counts the names that the last review looked up."""
        self.ignored = 0
        self._suspects = defaultdict[str, Counter[Name]](Counter)
        """Unknown to the gateway's copy of the names, which may be a moment old."""
        self._packed = Counter[bytes]()
        """More of those, which are unpacked once for each name and not for each event."""
        self._followed = defaultdict[str, OrderedDict[Name, Example]](OrderedDict)
        """The one that was heard last comes last."""
        self._recent: list[Example] = []
        self._balances: dict[str, _Balance] = {}

    @property
    def has_suspects(self) -> bool:
        return bool(self._suspects or self._packed)

    def count_matched(self, catalog: Catalog, series: Numbers) -> None:
        for signal, count in catalog.count_by_signal(series) if self._balances else ():
            if balance := self._balances.get(signal):
                balance.others += count

    def suspect(self, keys: Sequence[Key], instances: Sequence[str | None] = ()) -> None:
        for (key, instance), count in Counter(zip_longest(keys, instances)).items() if keys else ():
            self._suspect(key[0], _cut((key[1], key[2], key[3], instance), NAME_CHARACTERS_MAX), count)

    def suspect_packed(self, unmatched: bytes) -> None:
        if unmatched:
            self._packed.update(items_in(unmatched))
            if len(self._packed) > PACKED_MAX:
                self._unpack()

    def _unpack(self) -> None:
        packed, self._packed = self._packed, Counter()
        for item, count in packed.items():
            signal, service, host, tenant, instance = names_in(item)
            self._suspect(signal or "", (service, host, tenant, instance), count)

    def _suspect(self, signal: str, name: Name, count: int) -> None:
        suspects, followed = self._suspects[signal], self._followed[signal]
        if name in suspects or name in followed or len(suspects) < FOLLOWED_MAX:
            suspects[name] += count
        else:
            self.events += count

    def review(
        self, are_unknown: AreUnknown, now: float, patience_s: float, sites: Container[str] = ()
    ) -> list[Example]:
        """`are_unknown` must be up to date. Returns one that has lasted and goes on, for each signal and site
        that has any."""
        self._unpack()
        lasting, self._recent, self.last_reviewed = dict[tuple[str, str], Example](), [], 0
        for signal, followed in list(self._followed.items()):
            suspects = self._suspects.pop(signal, Counter())
            _forget(followed, now - FORGOTTEN_AFTER * patience_s, len(followed))
            room_for_new = FOLLOWED_MAX - sum(name not in followed for name in suspects)
            _forget(followed, now - patience_s, len(followed) - room_for_new)
            _forget(followed, now, min(len(followed) - room_for_new, DISPLACED_MAX))
            names = list(dict.fromkeys([*suspects, *islice(reversed(followed), SHOWN_MAX)]))
            self.last_reviewed += len(names)
            keys: list[Key] = [(signal, service, host, tenant) for service, host, tenant, _ in names]
            for name, is_unknown in zip(names, are_unknown(keys, [name[3] for name in names]), strict=True):
                if not is_unknown:
                    followed.pop(name, None)
                elif count := suspects[name]:
                    self.events += count
                    balance, is_new = self._balances.setdefault(signal, _Balance(now)), name not in followed
                    balance.new_names += is_new
                    balance.others += count - is_new
                    if name not in followed and len(followed) < FOLLOWED_MAX:
                        followed[name] = Example(signal, 0, now, now, *_cut(name, SHOWN_CHARACTERS_MAX))
                        if self._is_outweighed(signal, now, patience_s):
                            lasting.setdefault((signal, followed[name].site_among(sites)), followed[name])
                    if seen := followed.get(name):
                        followed.move_to_end(name)
                        seen.events, seen.last_seen = seen.events + count, now
                        if now - seen.first_seen >= patience_s:
                            lasting.setdefault((signal, seen.site_among(sites)), seen)
            newest = islice(reversed(followed.values()), SHOWN_MAX)
            self._recent += (seen for seen in newest if now - seen.last_seen <= patience_s)
            if not followed:
                del self._followed[signal]
                self._balances.pop(signal, None)
        return list(lasting.values())

    def _is_outweighed(self, signal: str, now: float, patience_s: float) -> bool:
        """Whether, for so long, over two events in three have brought a new unknown name."""
        if now - self._balances[signal].since < patience_s:
            return False
        balance = self._balances.pop(signal)
        return balance.new_names > max(2 * balance.others, NAMES_TO_OUTWEIGH_MIN)

    def view(self, with_examples: bool) -> UnmatchedView:
        examples = _longest_lasting(self._recent) if with_examples else []
        return UnmatchedView(self.events, min(len(self._recent), SHOWN_MAX), examples, self.ignored)


def joined(views: list[UnmatchedView], events: int, with_examples: bool, ignored: int = 0) -> UnmatchedView:
    """Of a machine's gateways. One series may come to several, so `series` is the least that is certain."""
    by_name: dict[str, Example] = {}
    for one in (example for view in views for example in view.examples):
        seen = by_name.setdefault(str(one), msgspec.structs.replace(one, events=0))
        seen.events += one.events
        seen.first_seen, seen.last_seen = (
            min(seen.first_seen, one.first_seen),
            max(seen.last_seen, one.last_seen),
        )
    series = max(len(by_name), *(view.series for view in views))
    return UnmatchedView(events, series, _longest_lasting(by_name.values()) if with_examples else [], ignored)


def _longest_lasting(examples: Iterable[Example]) -> list[Example]:
    return heapq.nlargest(EXAMPLES_MAX, examples, lambda seen: seen.last_seen - seen.first_seen)


def _forget(followed: OrderedDict[Name, Example], heard_before: float, most: int) -> None:
    """Drops those that have been silent longest."""
    for _ in range(most):
        if not followed or next(iter(followed.values())).last_seen >= heard_before:
            return
        followed.popitem(last=False)


def _cut(name: Name, length: int) -> Name:
    service, host, tenant, instance = (part and part[:length] for part in name)
    return service, host, tenant, instance
