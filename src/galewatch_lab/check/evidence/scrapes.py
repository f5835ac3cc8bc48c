"""What stale markers, `up` and alerts say of hosts' series.

A series that ends while it owes a healthy run keeps its host unknown. Only `up` proves that its exporter has
moved, or that the exporter behind a resolved alert still answers.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

from galewatch.errors import InvalidInput
from galewatch_lab.check.evidence.conditions import Veil
from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import Policy
from galewatch_lab.check.reading.scan import Sample
from galewatch_lab.check.record import Telemetry, Up

TICK_S = 0.5
SLACK_S = 2.0
"""What takes time is allowed this much sooner than it is due, and required this much later."""
PAUSE_S = 5.0
"""A host whose samples are no further apart has surely not paused."""
_ADDRESS_LABELS = "instance", "pod"
_REPLICA_LABELS = "prometheus_replica", "__replica__"

Target = tuple[str, str]
"""A `job` and an `instance`."""


@dataclass(eq=False)
class _Stream:
    """One variant of a host's series, which came by remote write or as an alert."""

    series: SeriesHistory
    host: Subject
    target: Target
    family: dict[str, str]
    """Its labels, but for those that change when its exporter moves."""
    is_alert: bool
    first: float
    """The date of its first sample."""
    has_ended: bool = False
    """Whether its last sample was a stale marker."""
    resolved: tuple[float, float] | None = None
    """If it is an alert that has resolved: when it says that it ended, and when that news came."""

    @property
    def has_stopped(self) -> bool:
        return self.has_ended or self.series.silent


@dataclass
class _Scrapes:
    """One target's `up`."""

    last: Up
    failed_from: float = math.inf
    """The date since which every scrape has failed."""
    failed_at: float = -math.inf
    """The date of the last scrape that did."""


@dataclass
class _Pulse:
    """The ordinary samples of one host."""

    newest: float = -math.inf
    since: float = math.inf
    """The date from which they have come without a pause."""


class Scrapes:
    def __init__(
        self, sent: list[Telemetry], labels: Mapping[int, dict[str, str]], policy: Callable[[], Policy]
    ) -> None:
        self.requests = sorted(sent, key=lambda request: request.first)
        self._labels, self._policy = labels, policy
        self._streams: dict[int, dict[int, _Stream]] = defaultdict(dict)
        """By series and variant."""
        self._targets: dict[Target, _Scrapes] = {}
        self._pulses: dict[Subject, _Pulse] = defaultdict(_Pulse)

    def request_at(self, position: int) -> Telemetry | None:
        at = bisect_right(self.requests, position, key=lambda request: request.first) - 1
        is_within = at >= 0 and position < self.requests[at].first + self.requests[at].count
        return self.requests[at] if is_within else None

    def hear_up(self, up: Up) -> None:
        scrapes = self._targets.setdefault((up.job, up.instance), _Scrapes(up))
        if up.ts >= scrapes.last.ts:
            scrapes.last = up
            scrapes.failed_from = min(scrapes.failed_from, up.ts) if up.value == 0 else math.inf
        if up.value != 1:
            scrapes.failed_at = max(scrapes.failed_at, up.ts)

    def hear(self, request: Telemetry, sample: Sample, series: SeriesHistory, host: Subject) -> Sample | None:
        """Returns the sample as the series' conditions must take it, or None for a stale marker."""
        position, number, value, ts, time, variant = sample
        stream = self._streams[number].get(variant) or self._begin(request, sample, series, host)
        if stream.is_alert:
            is_resolved = not series.is_bad(value)
            stream.resolved = (stream.resolved or (ts, time)) if is_resolved else None
            return position, number, value, time, time, variant  # Alerts count in the order of their arrival.
        if position in request.stale:
            stream.has_ended |= ts > series.newest
            return None
        if ts > series.newest and (stream.has_ended or series.replaced is not Veil.NONE):
            stream.has_ended = False
            series.resume(position)
        pulse = self._pulses[host]
        pulse.since = ts if ts - pulse.newest > PAUSE_S else pulse.since
        pulse.newest = max(pulse.newest, ts)
        return sample

    def _begin(self, request: Telemetry, sample: Sample, series: SeriesHistory, host: Subject) -> _Stream:
        (position, number, _, ts, _, variant), policy = sample, self._policy()
        labels, is_alert = self._labels[variant], request.protocol == "alerts"
        if host.type != "host" or any(name in labels for name in _REPLICA_LABELS):
            raise InvalidInput(
                f"the checker judges scrapes only of hosts, and with no replica label: {labels}"
            )
        if not is_alert:
            series.set_interval(request.policy_for(labels, policy).interval_s)
        family = {name: value for name, value in labels.items() if name not in _ADDRESS_LABELS}
        if any(other.family == family and other.series.may_owe for other in self._streams[number].values()):
            series.doubt_unknown(position - 1)
        target = labels.get("job", ""), labels.get("instance", "")
        stream = self._streams[number][variant] = _Stream(series, host, target, family, is_alert, ts)
        return stream

    def is_resolved(self, number: int, variant: int) -> bool:
        """Whether it is an alert that has resolved. Such a one is not repeated, and does not fall silent."""
        stream = self._streams.get(number, {}).get(variant)
        return bool(stream and stream.resolved)

    def after_sample(self, sample: Sample) -> Iterator[Subject]:
        """Yields the hosts that read otherwise, now that the conditions have taken this sample."""
        position, number, _, _, time, variant = sample
        streams, stream = self._streams[number].values(), self._streams[number][variant]
        others = [each.series for each in streams if each.family == stream.family and each is not stream]
        if others and not (stream.is_alert or stream.has_ended):
            stream.series.continue_runs(others, position)
            yield stream.host
        yield from self.review(number, time)

    def review_all(self, time: float) -> Iterator[Subject]:
        """Yields the hosts that read otherwise now."""
        for number in self._streams:
            yield from self.review(number, time)

    def review(self, number: int, time: float) -> Iterator[Subject]:
        streams = self._streams[number].values()
        for stream in streams:
            series = stream.series
            before = series.ended, series.replaced, series.undos_wait
            if stream.is_alert:
                series.hold_undos(self._wait_of(stream, time), is_resolved=stream.resolved is not None)
            elif stream.has_stopped:
                heirs = (self._replaces(other, stream, time) for other in streams if other is not stream)
                series.replace(max([series.replaced, *heirs]))
                series.veil_end(self._veil_of_end(stream))
            if before != (series.ended, series.replaced, series.undos_wait):
                yield stream.host

    def _veil_of_end(self, stream: _Stream) -> Veil:
        """A series that has ended is unknown if it owes a healthy run. Otherwise it may be forgotten."""
        if not stream.has_ended:
            return Veil.NONE
        return Veil.SURE if stream.series.surely_owes else Veil.POSSIBLE

    def _replaces(self, new: _Stream, old: _Stream, time: float) -> Veil:
        """Says whether a series has taken the place of one that has stopped."""
        policy, scrapes = self._policy(), self._targets.get(old.target)
        if new.has_stopped:
            return Veil.NONE
        if not old.series.may_owe:
            return Veil.SURE if old.has_ended else Veil.NONE  # One that ends while it is clear is forgotten.
        if new.family != old.family or not (policy.follow_exporters and new.series.has_recovered):
            return Veil.NONE
        if new.series.was_well_before(old.series.last_bad):  # It is a second exporter.
            return Veil.POSSIBLE if policy.follow_exporters == "always" else Veil.NONE
        has_gone = scrapes is not None and scrapes.last.value is None
        is_overdue = scrapes is not None and time + SLACK_S > scrapes.last.ts + policy.unknown_after_s
        if not (has_gone or is_overdue or new.target == old.target or policy.follow_exporters == "always"):
            return Veil.NONE
        is_next = 0 < new.first - old.series.newest < policy.unknown_after_s / 2
        return Veil.SURE if has_gone and old.has_ended and is_next else Veil.POSSIBLE

    def _wait_of(self, alert: _Stream, time: float) -> Veil:
        """Says whether a resolved alert is still no proof of a recovery."""
        if alert.resolved is None:
            return Veil.NONE
        (ended, heard), policy = alert.resolved, self._policy()
        scrapes, pulse = self._targets.get(alert.target), self._pulses[alert.host]
        if time + SLACK_S < ended + policy.resolved_for_s or pulse.newest < ended:
            return Veil.SURE
        if all(alert.target):
            if scrapes is None:
                return Veil.SURE
            is_a_target = time + SLACK_S < scrapes.last.ts + policy.unknown_after_s
            if is_a_target and scrapes.failed_from <= ended:
                return Veil.SURE
            if not is_a_target or scrapes.failed_at > ended - policy.unknown_after_s - SLACK_S:
                return Veil.POSSIBLE
        has_lived = pulse.since <= ended and pulse.newest > heard + policy.resolved_for_s + SLACK_S
        return Veil.NONE if has_lived and time - pulse.newest <= PAUSE_S else Veil.POSSIBLE
