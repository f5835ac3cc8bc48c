"""From labelled series, as every monitoring system has them, to events."""

import math
from collections import defaultdict
from typing import NamedTuple

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.ingest.limits import EVENTS_MAX, EXPANDED_BYTES_MAX, LABELS_MAX, TooLarge
from galewatch.policy.schema import Policy, Subject

SOURCES_MAX = 16
REPLICA_CHARACTERS_MAX = 253
_BYTES_AN_EVENT = 150


class Collected(NamedTuple):
    by_source: dict[str, list[Event]]
    """The gate counts each source's runs apart, and ignores a sample that is not its series' newest."""
    size: int
    """About how many bytes the events take."""


class Collector:
    """Gathers one request's events, named as the policy says."""

    def __init__(self, protocol: str, policy: Policy) -> None:
        self._protocol = protocol
        self._names = policy.labels
        self._signals = policy.signals
        self._by_replica: dict[str | None, list[Event]] = defaultdict(list)
        self._events = 0
        self._expanded_bytes = 0

    def add(
        self, name: str, labels: dict[str, str], ts: float, value: float | None, text: str | None = None
    ) -> None:
        """Add one sample. A value that is not finite, such as 0/0 or a stale marker, is no value."""
        signal = self._names.signals.get(name, name)
        declared = self._signals.get(signal)
        if value is not None and not math.isfinite(value):
            value = None

        event = Event(ts, signal, value=value, text=text)
        if declared and self._name_subject(event, declared.of, labels):
            size = len(event.service or "") + len(event.host or "") + len(event.tenant or "")
        else:
            size = self._describe_fully(event, labels)

        self._by_replica[_first(self._names.replica, labels)].append(event)
        self._events += 1
        self._expanded_bytes += size + len(text or "")
        if self._events > EVENTS_MAX:
            raise TooLarge(f"the request holds over {EVENTS_MAX:,} events: send smaller batches")
        if self._expanded_bytes > EXPANDED_BYTES_MAX:
            raise TooLarge(
                f"the events' labels add up to over {EXPANDED_BYTES_MAX >> 20} MiB: send smaller batches"
            )

    def finish(self) -> Collected:
        if len(self._by_replica) > SOURCES_MAX:
            raise InvalidInput(f"the replica label has over {SOURCES_MAX} values: it should name the sender")
        if any(len(replica or "") > REPLICA_CHARACTERS_MAX for replica in self._by_replica):
            raise InvalidInput(f"the replica label is over {REPLICA_CHARACTERS_MAX} characters long")
        by_source = {
            f"{self._protocol}/{replica}" if replica else self._protocol: events
            for replica, events in self._by_replica.items()
        }
        return Collected(by_source, self._expanded_bytes + self._events * _BYTES_AN_EVENT)

    def _name_subject(self, event: Event, of: Subject, labels: dict[str, str]) -> bool:
        """Name only what the signal is about, which costs least to store. False if the labels do not say."""
        if of == "instance":
            event.service, event.host = _first(self._names.service, labels), _first(self._names.host, labels)
            return bool(event.service and event.host)
        name = _first(getattr(self._names, of), labels)
        setattr(event, of, name)
        return bool(name)

    def _describe_fully(self, event: Event, labels: dict[str, str]) -> int:
        """The policy cannot place this event, so keep all that a person or a later policy would need to."""
        event.service = _first(self._names.service, labels)
        event.host = _first(self._names.host, labels)
        event.tenant = _first(self._names.tenant, labels)
        event.labels = labels or None
        return len(event.signal) + sum(map(len, labels)) + sum(map(len, labels.values()))


def check_label_count(count: int) -> None:
    if count > LABELS_MAX:
        raise InvalidInput(f"a series has {count:,} labels, and the limit is {LABELS_MAX}")


def _first(names: list[str], labels: dict[str, str]) -> str | None:
    for name in names:
        if value := labels.get(name):
            return value
    return None
