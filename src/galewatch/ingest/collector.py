"""From labelled series, as every monitoring system has them, to events.

None of these senders tries again after a 400, so one wrong record is left out and counted, and never costs
its neighbours.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import isfinite

from galewatch.evidence.event import FINER_THAN_SECONDS, Event
from galewatch.evidence.variants import Origin, variant
from galewatch.ingest import limits
from galewatch.ingest.subjects import Directory, Subjects, first, take
from galewatch.policy.schema import Policy, Signal

BYTES_AN_EVENT = 150
"""Besides its names, labels and text."""
_ROOM_IF_DECLARED = limits.EXPANDED_BYTES_MAX + limits.RESERVED_BYTES

Sample = tuple[float, float | None]
"""A time and a value."""


@dataclass
class Collected:
    source: str
    events: list[Event] = field(default_factory=list)
    variants: list[int] = field(default_factory=list)
    """For each event, which of its subject's series it belongs to."""
    expanded_bytes: int = 0
    rejected: int = 0
    first_rejection: str = ""
    notices: dict[str, str] = field(default_factory=dict)
    """By a key for each cause: faults in the sender's set-up that hide evidence. A person is paged."""

    @property
    def size(self) -> int:
        """About how many bytes the events take."""
        return self.expanded_bytes + len(self.events) * BYTES_AN_EVENT

    @property
    def complaint(self) -> str:
        """What to tell the sender, if anything."""
        left_out = f"{self.rejected:,} left out and the rest stored. The first: {self.first_rejection}"
        return "; ".join([left_out] * bool(self.rejected) + list(self.notices.values()))


class Collector:
    """Gathers one request's events, named as the policy says."""

    def __init__(self, source: str, policy: Policy, directory: Directory, ticks_per_s: int = 1) -> None:
        """Samples' times will be in such ticks."""
        self._ticks_per_s = ticks_per_s
        self._names = policy.labels
        self._signals, self._subjects = policy.signals, Subjects(policy.labels, directory)
        self.collected = Collected(source)

    def declared(self, name: str) -> Signal | None:
        return self._signals.get(self._names.signals.get(name, name))

    def as_total(self, name: str) -> str:
        """The name for a running total. One that rests at 11 would be over a threshold of 10 for ever."""
        if not self.declared(name):
            return name
        self.collected.notices[f"{self.collected.source}_totals"] = (
            f"The metric {name[:100]!r} is a running total or a change, not a level, so no condition reads"
            " it. Send a gauge, a rate from a recording rule, or an OTLP counter with delta temporality"
        )
        return name + ":total"

    def add(
        self,
        name: str,
        labels: dict[str, str],
        origin: Origin,
        samples: Iterable[Sample],
        text: str | None = None,
    ) -> None:
        """Adds samples of one series, and takes over `labels`.

        A value that is not finite, such as 0/0 or a stale marker, is no value.
        """
        if not name or len(labels) > limits.LABELS_MAX:
            cause = f"has over {limits.LABELS_MAX} labels"
            return self.reject(name, cause if name else "has no name", sum(1 for _ in samples))
        names, collected = self._names, self.collected
        signal = names.signals.get(name, name)
        declared, kept = self._signals.get(signal), None
        service, host, tenant = self._subjects.take(declared.of, labels) if declared else (None, None, None)
        if size := len(service or "") + len(host or "") + len(tenant or ""):
            # Storing only the subject costs least. A hash of the rest still tells its series apart.
            replica = take(names.replica, labels)
            if name != signal:  # Several metrics or alerts may be one signal.
                labels["__name__"] = name
            which, room = variant(origin, labels, replica), _ROOM_IF_DECLARED
        else:
            # The policy cannot place this event, so keep all that a person or a later policy would need to.
            service, host = first(names.service, labels), first(names.host, labels)
            tenant, kept = first(names.tenant, labels), labels or None
            which, room = int(origin), limits.EXPANDED_BYTES_MAX
            size = len(signal) + sum(map(len, labels)) + sum(map(len, labels.values()))
        if text:
            size += len(text)

        for ticks, value in samples:
            ts = ticks / self._ticks_per_s
            if not 0 < ts < FINER_THAN_SECONDS[0]:
                self.reject(name, "has no time, or one that is out of range")
            elif size > limits.EVENT_BYTES_MAX:
                self.reject(name, f"has over {limits.EVENT_BYTES_MAX >> 20} MiB of text and labels")
            elif collected.expanded_bytes + size > room:
                self.reject(name, f"is past {room >> 20} MiB of text and labels: send smaller batches")
            else:
                if value is not None and not isfinite(value):
                    value = None
                collected.events.append(Event(ts, signal, service, host, tenant, value, text, kept))
                collected.variants.append(which)
                collected.expanded_bytes += size
                if len(collected.events) > limits.EVENTS_MAX:
                    raise _too_many()
        return None

    def reject(self, name: str, cause: str, count: int = 1) -> None:
        collected = self.collected
        if not collected.first_rejection:
            which = f"a record of {name[:100]!r}" if name else "a record"
            collected.first_rejection = f"{which} {cause}"
        collected.rejected += count
        if collected.rejected > limits.EVENTS_MAX:
            raise _too_many()


def _too_many() -> limits.TooLarge:
    return limits.TooLarge(f"the request holds over {limits.EVENTS_MAX:,} events: send smaller batches")
