"""Telemetry of a declared signal whose subject is not in the inventory. It is stored, and leads to nothing.

That is usual for a moment, as a pod starts or ends. If it lasts, the agent is blind to part of the fleet
while all looks well, so a person is paged. It does no IO.
"""

from collections import Counter
from collections.abc import Callable, Sequence

import msgspec

from galewatch.policy.catalog import Key

SUSPECTS_MAX = 10_000
FOLLOWED_MAX = 1000
EXAMPLES_MAX = 10
NAME_CHARACTERS_MAX = 1025
"""Longer than any id, so a name that is cut here matches nothing."""
SHOWN_CHARACTERS_MAX = 200
FORGOTTEN_AFTER = 5
"""Times the wait before a page. Behind a load balancer, a gateway gets only some of a series' samples."""


class Example(msgspec.Struct, omit_defaults=True):
    signal: str
    events: int
    first_seen: float
    last_seen: float
    service: str | None = None
    host: str | None = None
    tenant: str | None = None

    def __str__(self) -> str:
        names = {"service": self.service, "host": self.host, "tenant": self.tenant}
        subject = " on ".join(f"{of} {name!r}" for of, name in names.items() if name)
        return f"{self.signal} of {subject}" if subject else f"{self.signal} with no label for its subject"


class UnmatchedView(msgspec.Struct):
    events: int
    """That this machine has taken since it started."""
    series: int
    """That have sent lately, counted up to 1,000."""
    examples: list[Example]
    """Those that have lasted the longest. Only for a token that may read."""


class Unmatched:
    def __init__(self) -> None:
        self.events = 0
        self._suspects = Counter[Key]()
        """Unknown to the gateway's copy of the names, which may be a moment old."""
        self._followed: dict[Key, Example] = {}
        """The oldest first."""
        self._recent: list[Example] = []

    @property
    def has_suspects(self) -> bool:
        return bool(self._suspects)

    def suspect(self, keys: Sequence[Key]) -> None:
        for key, count in Counter(keys).items() if keys else ():
            key = (key[0], *_cut(key, NAME_CHARACTERS_MAX))
            if key in self._suspects or key in self._followed or len(self._suspects) < SUSPECTS_MAX:
                self._suspects[key] += count
            else:
                self.events += count

    def review(
        self, are_unknown: Callable[[list[Key]], Sequence[bool]], now: float, patience_s: float
    ) -> list[Example]:
        """`are_unknown` must be up to date. Returns one that has lasted and goes on, for each such signal."""
        suspects, self._suspects = self._suspects, Counter()
        keys, lasting = list(self._followed | suspects), dict[str, Example]()
        for key, is_unknown in zip(keys, are_unknown(keys), strict=True):
            count, seen = suspects[key], self._followed.get(key)
            if not is_unknown or (seen and not count and now - seen.last_seen > FORGOTTEN_AFTER * patience_s):
                self._followed.pop(key, None)
                continue
            self.events += count
            if seen is None and len(self._followed) < FOLLOWED_MAX:
                seen = self._followed[key] = Example(key[0], 0, now, now, *_cut(key, SHOWN_CHARACTERS_MAX))
            if seen and count:
                seen.events, seen.last_seen = seen.events + count, now
                if now - seen.first_seen >= patience_s:
                    lasting.setdefault(seen.signal, seen)
        self._forget_passers_by()
        self._recent = [seen for seen in self._followed.values() if now - seen.last_seen <= patience_s]
        return list(lasting.values())

    def _forget_passers_by(self) -> None:
        """A changing fleet leaves many that were heard once. They must not crowd out one that lasts."""
        if len(self._followed) >= FOLLOWED_MAX:
            once = [key for key, seen in self._followed.items() if seen.first_seen == seen.last_seen]
            for key in once[FOLLOWED_MAX // 2 :]:
                del self._followed[key]

    def view(self, with_examples: bool) -> UnmatchedView:
        examples = sorted(self._recent, key=lambda seen: seen.first_seen - seen.last_seen)[:EXAMPLES_MAX]
        return UnmatchedView(self.events, len(self._recent), examples if with_examples else [])


def _cut(key: Key, length: int) -> tuple[str | None, str | None, str | None]:
    _, service, host, tenant = key
    return service and service[:length], host and host[:length], tenant and tenant[:length]
