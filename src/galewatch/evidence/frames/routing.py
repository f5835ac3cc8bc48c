"""Gives events that came as JSON Lines or columns to the signals that read them.

Such an event is always stored as it was sent, and counts for the signal of its own name if that reads it.
Each other signal that reads it gets a *copy*, after the batch's own rows.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.frame import Detail
from galewatch.evidence.frames.variants import PLAIN, of_text
from galewatch.matchers import compiled
from galewatch.native.library import Floats, Integers
from galewatch.policy.catalog import STRAY, Catalog
from galewatch.policy.items import always_labelled_signals
from galewatch.policy.readers import Calm, Readers, calm_values
from galewatch.policy.schema import Labels, Policy, Signal

_NEVER_CALM = Calm(math.inf, -math.inf)


class Numbered(NamedTuple):
    """The event that a signal's numbers stand for."""

    metric: str
    labels: dict[str, str]
    """Those that the signal's `where` gives a value."""


class SignalRouting:
    def __init__(self, catalog: Catalog, signals: Mapping[str, Signal], labels: Labels) -> None:
        self._catalog, self._signals, self._readers = catalog, signals, Readers(signals)
        metrics = {signal.metric for signal in signals.values() if signal.metric}
        # An event with a signal's name is for that signal, so `labels.signals` only adds a `metric`.
        self._renamed = {
            name: its
            for name, its in labels.signals.items()
            if its != name and its in (metrics if name in signals else self._readers.by_metric)
        }
        self.routed = metrics.union(
            self._renamed,
            (name for name, one in signals.items() if one.metric or one.where or one.pattern or one.query),
        )
        """The names whose events `copies` must see. Any other goes to the signal of that name alone."""
        of_sites = {
            signal.metric or name
            for name, signal in signals.items()
            if signal.is_of_site and not signal.query
        }
        self.of_sites = of_sites.union(name for name, renamed in self._renamed.items() if renamed in of_sites)
        """The names of the events that a signal of a site may read. They need its stand-in for a tenant."""
        self._rates = {name for name, signal in signals.items() if signal.rate_s}
        self._is_rate = np.array([False, *(block.signal in self._rates for block in catalog.blocks)])
        self._has_meters = any(signal.window_s for signal in signals.values())
        self._policy: Policy | None = None
        self._calm: dict[str, Calm] = {}
        self._numbered: dict[str, Numbered | None] = {}

    def follow(self, policy: Policy) -> None:
        """Until it is told, any labelled sample may be bad, and the fold is handed the labels of all."""
        if policy is not self._policy:
            self._policy, self._calm = policy, calm_values(self._signals, policy.conditions)
            self._calm |= dict.fromkeys(always_labelled_signals(policy), _NEVER_CALM)

    def numbered(self, signal: str) -> Numbered | None:
        """None if the signal can have no numbers. Columns bring no labels or text, so its own `where`
        must be enough to show that it reads them, and that every other signal which would is right to."""
        if signal not in self._numbered:
            self._numbered[signal] = self._event_of(signal)
        return self._numbered[signal]

    def _event_of(self, signal: str) -> Numbered | None:
        if (declared := self._signals.get(signal)) is None:
            return Numbered(signal, {})
        metric, own = declared.metric or signal, compiled(declared.where).each
        fixed = {one.label: one.value for one in own if one.operator == "="}
        readers = self.readers_of(metric, fixed, None)
        is_the_metric = metric == signal and not own
        are_sure = is_the_metric or all(
            one.label in fixed or str(one) in map(str, own)
            for reader in readers
            for one in compiled(self._signals[reader].where).each
        )
        labels = {label: value for label, value in fixed.items() if value}
        return Numbered(metric, labels) if signal in readers and are_sure else None

    def signal_for(self, name: str) -> str:
        """The signal whose numbers serve a sender who gives this name, or "" if none do.

        A metric's name stands for that metric with no labels.
        """
        if name in self._signals:
            return name if self.numbered(name) else ""
        return next((one for one in self.readers_of(name, {}, None) if self.numbered(one)), name)

    def is_read(self, name: str) -> bool:
        """Whether a signal reads some events of this name."""
        return name in self._signals or name in self.routed

    def readers_of(self, name: str, labels: Mapping[str, str], text: str | None) -> list[str]:
        signals = self._readers.of(name, labels, text)
        if name in self._renamed:
            others = self._readers.of(self._renamed[name], labels, text)
            signals += [one for one in others if self._signals[one].metric or name not in self._signals]
        return signals

    def copies(self, details: list[Detail], series: Integers) -> list[Detail]:
        """Each still has its original's row. It also takes the series from each original that is not read."""
        copies = []
        for at, detail in enumerate(details):
            if detail.is_unread or not detail.key or (name := detail.key[0]) not in self.routed:
                continue
            signals = self.readers_of(name, detail.labels or {}, detail.text)
            if name in self._signals and name not in signals:
                details[at], series[detail.row] = replace(detail, is_unread=True), STRAY
            copies += [replace(detail, key=(one, *detail.key[1:])) for one in signals if one != name]
        return copies

    def mark(
        self,
        series: Integers,
        value: Floats,
        details: list[Detail],
        variants: Integers | None,
        kinships: Integers | None,
    ) -> tuple[Integers | None, Integers | None]:
        """The variants and the kinships, with what the fold must know of meters and labels."""
        if kinships is None and not self._has_meters:
            return variants, kinships
        known = np.zeros_like(series) if kinships is None else kinships
        blocks = self._catalog.starts.searchsorted(series, side="right")
        known[self._is_rate.take(blocks)] |= provenance.METERED
        for detail in details:
            if detail.is_unread or not (detail.key or detail.labels):
                continue
            row = detail.row
            name = detail.key[0] if detail.key else self._catalog.blocks[blocks.item(row) - 1].signal
            if (signal := self._signals.get(name)) is None or signal.role != "sample":
                continue
            if signal.pattern:
                text = detail.text or ""
                known[row] = provenance.of_text(text, detail.labels, self._readers.finds_pattern(name, text))
                if variants is not None:
                    variants[row] = of_text(detail.labels or {}, signal.split_by)
                    known[row] |= provenance.LABELLED * (variants.item(row) != PLAIN)
            elif signal.rate_s:
                known[row] |= provenance.METERED | provenance.LABELLED * bool(detail.labels)
            elif detail.labels:
                calm = self._calm.get(name, _NEVER_CALM)
                if value.item(row) < calm.low or value.item(row) > calm.high:
                    known[row] |= provenance.LABELLED
        return variants, known if known.any() else None
