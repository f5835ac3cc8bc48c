"""Stored events, as a gateway would have stored them under another policy.

A gateway reads labels by the policy in force. It keeps them whole where that policy could not place an event,
so those events are read again here, by the gateway's own code. Of a placed event it keeps only the subject.
Such an event can be given another signal but no other subject, and `doubts` says where that matters.
"""

from bisect import bisect_left
from collections import defaultdict
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import Frame, Rows
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.variants import ENDED, MARKS, Origin, origin_of, scoped
from galewatch.ingest import provenance, remote_write
from galewatch.ingest.collector import Collector
from galewatch.ingest.directory import Directory
from galewatch.ingest.otlp import SEVERITY
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.series import SeriesReader, traits_of
from galewatch.log.entries import Entry
from galewatch.native.library import Integers
from galewatch.policy.schema import Policy
from galewatch.policy.topology import Topology
from galewatch.policy.world import World


def directory_of(topology: Topology) -> Directory:
    directory = Directory()
    directory.update(
        {host: topology.host_aliases(host) for host in topology.targets["host"]},
        {service: topology.service_aliases(service) for service in topology},
        {service: topology.instance_aliases(service) for service in topology},
    )
    return directory


class _Stored:
    """One frame's columns."""

    def __init__(self, frame: Frame) -> None:
        self.frame = frame
        self.series, self.ts, self.value = frame.columns
        self.variants, self.pods, self.kinships = (
            np.zeros_like(self.series) if column is None else column
            for column in (frame.variants(), frame.pods(), frame.kinships())
        )

    def as_stored(self, rows: Integers, source: str | None) -> Rows:
        details = self.frame.details
        return Rows(
            self.series[rows],
            self.ts[rows],
            self.value[rows],
            [replace(details[row], row=at) for at, row in enumerate(rows.tolist()) if row in details],
            self.frame.catalog_version,
            source,
            self.variants[rows],
            pods=self.pods[rows],
            kinships=self.kinships[rows],
        )


class Rereader:
    def __init__(self, world: World, directory: Directory, policy: Policy, index: SeriesIndex) -> None:
        """`world` is the cluster's, and `index` numbers series under `policy`."""
        self._catalog, self._directory, self._policy, self._index = world.catalog, directory, policy, index
        self._reader, self._rules = SeriesReader(policy, directory), RuleDetector()
        self.notices: dict[str, str] = {}
        """What a gateway would page for, by key."""
        self.doubts: dict[str, str] = {}
        """For each signal whose stored events `policy` might have read otherwise: why that is not known."""
        was, now = world.policy, policy
        metrics = defaultdict[str, list[str]](list)
        for metric, signal in was.labels.signals.items():
            metrics[signal].append(metric)
        self._metric_of = {signal: its[0] for signal, its in metrics.items()}
        self._renamed: dict[str, str] = {}
        self._causes: dict[str, str] = {}
        for signal, declared in was.signals.items():
            names = [*metrics[signal], *([signal] if signal not in was.labels.signals else [])]
            becomes = [now.labels.signals.get(name, name) for name in names]
            read = [now.signals[one] for one in becomes if one in now.signals]
            if becomes and becomes[0] != signal:
                self._renamed[signal] = becomes[0]
            if read and replace(was.labels, signals={}) != replace(now.labels, signals={}):
                self._causes[signal] = "the file reads other labels"
            elif any(one.of != declared.of for one in read):
                self._causes[signal] = "the file reads them as about another sort of subject"
            elif read and len(set(becomes)) > 1:
                self._causes[signal] = f"the file treats the metrics {', '.join(names)} differently"

    def batches(self, entry: Entry) -> list[Rows] | None:
        """What to log in place of this entry of events, or None if it stands as it is."""
        frame = Frame(entry)
        if not (frame.has_details or self._renamed or self._causes):
            return None
        stored, batches, is_changed = _Stored(frame), list[Rows](), False
        unread = sorted(row for row, detail in frame.details.items() if detail.key and detail.labels)
        for (start, source), (stop, _) in pairwise([*frame.sources(), (entry.count, None)]):
            rows, its = np.arange(start, stop), unread[bisect_left(unread, start) : bisect_left(unread, stop)]
            unplaced = [row for row in its if self._is_unplaced(stored, row, source)]
            rest = np.setdiff1d(rows, unplaced) if unplaced else rows
            renamed = self._renamed_among(stored, rest) if source else rest[:0]
            if len(rest) > len(renamed):
                batches.append(stored.as_stored(np.setdiff1d(rest, renamed), source))
            if len(renamed):
                batches.append(self._under_new_names(stored, renamed, source))
            if unplaced:
                batches.append(
                    self._read(stored, unplaced, source) if source else self._sent(stored, unplaced)
                )
            is_changed |= bool(unplaced or len(renamed))
        return batches if is_changed else None

    def _is_unplaced(self, stored: _Stored, row: int, source: str | None) -> bool:
        """Of a row whose labels were kept: whether they matter now. An `up` tells of its target's series."""
        signal = (stored.frame.details[row].key or [""])[0]
        if source is None:
            return signal in self._policy.signals and not stored.variants[row]
        return signal == "up" or self._reader.declared(self._metric_of.get(signal, signal)) is not None

    def _renamed_among(self, stored: _Stored, rows: Integers) -> Integers:
        """Those placed rows whose metric is another signal now. It notes the doubts about all."""
        if not (self._renamed or self._causes) or stored.frame.catalog_version < self._catalog.epoch_start:
            return rows[:0]
        signals = self._catalog.names_of(stored.series[rows])[0]
        for signal in self._causes.keys() & set(signals):
            self.doubts[signal] = (
                f"Telemetry of {signal} was stored without its metric's name and labels, and"
                f" {self._causes[signal]}. So the file may act otherwise on it than this replay did"
            )
        return rows[[signal in self._renamed for signal in signals]] if len(rows) else rows

    def _under_new_names(self, stored: _Stored, rows: Integers, source: str | None) -> Rows:
        events = stored.frame.events(self._catalog, 0, stored.frame.entry.count)
        chosen, variants = [events[row] for row in rows.tolist()], stored.variants[rows].tolist()
        # A gateway tells apart the metrics that share a signal.
        variants = [
            scoped(which, event.signal.encode()) for which, event in zip(variants, chosen, strict=True)
        ]
        renamed = [replace(event, signal=self._renamed[event.signal]) for event in chosen]
        return replace(self._index.rows(renamed, source, variants), kinships=stored.kinships[rows])

    def _sent(self, stored: _Stored, rows: list[int]) -> Rows:
        """Of JSON Lines, which name their subjects. Their labels only tell a subject's series apart."""
        details = [stored.frame.details[row] for row in rows]
        events = [
            Event(0, *detail.key, None, detail.text, detail.labels, detail.instance)
            for detail in details
            if detail.key
        ]
        return replace(self._index.rows(events), ts=stored.ts[rows], value=stored.value[rows])

    def _read(self, stored: _Stored, rows: list[int], source: str) -> Rows:
        collector, series, kept = Collector(source, self._reader), [], []
        for row in rows:
            detail, known = stored.frame.details[row], stored.kinships.item(row)
            assert detail.key and detail.labels
            name, labels = self._metric_of.get(detail.key[0], detail.key[0]), dict(detail.labels)
            origin, value = Origin(origin_of(stored.variants.item(row))), stored.value.item(row)
            if known & provenance.UNDATED and collector.refuses_undated(name, value):
                continue
            of_point, scope = provenance.otlp_of(known, labels)
            if origin == Origin.PLAIN and SEVERITY not in of_point:
                labels.pop(SEVERITY, None)
            # Releases up to 0.7.0 stored no provenance, but Prometheus's totals are known by their names.
            is_total = known & provenance.TOTAL or (
                source == remote_write.SOURCE and remote_write.is_total(name)
            )
            series.append(
                collector.read(name, labels, origin, detail.text, bool(is_total), of_point, scope, known)
            )
            kept.append(row)
        traits, ts = traits_of(series), stored.ts[kept]
        variants = traits["variant"] | np.where(stored.variants[kept] & MARKS == ENDED, ENDED, 0)
        if (stored.kinships[kept] & provenance.MAY_BE_RULE).any():
            self._rules.mark(variants, traits, ts)
        collected = collector.collect(series, traits, ts, stored.value[kept], variants)
        self.notices |= collected.notices
        return collected.rows(self._index, self._directory)
