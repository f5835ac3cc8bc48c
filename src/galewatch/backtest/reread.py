"""Stored events, as a gateway would have stored them under another policy.

A gateway reads labels by the policy in force, and the log keeps them. So events are read again here, by the
gateway's own code. Up to 0.7.0 the log kept only the subject of an event that the policy could place. Such an
event can be given another signal but no other subject, and `doubts` says where that matters.
"""

from bisect import bisect_left
from collections import defaultdict
from itertools import compress, pairwise

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.frame import Detail, Frame, Rows
from galewatch.evidence.frames.index import ALERTS, QUERIES, SeriesIndex
from galewatch.evidence.frames.label_book import LabelBook
from galewatch.evidence.frames.label_table import Sent
from galewatch.evidence.frames.variants import GAP, MARKS, Origin, origin_of, scoped
from galewatch.ingest import remote_write
from galewatch.ingest.collector import AS_TOTAL, Collector
from galewatch.ingest.directories import Directories
from galewatch.ingest.directory import Directory
from galewatch.ingest.otlp import SEVERITY
from galewatch.ingest.queries import DIGEST, EVERY, labels_of
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.series import NAME, SAMPLED, SeriesReader, traits_of, without_name
from galewatch.ingest.site_match import NO_MATCHES, Matches
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.log.entries import Entry
from galewatch.native.library import Integers
from galewatch.policy.schema import Policy, Signal
from galewatch.policy.topology import Topology
from galewatch.policy.world import World


def directory_of(topology: Topology) -> Directory:
    directory = Directories(topology.sites.names[1:])
    directory.update(
        {host: topology.host_aliases(host) for host in topology.targets["host"]},
        {service: topology.service_aliases(service) for service in topology},
        {service: topology.instance_aliases(service) for service in topology},
    )
    return directory


def routes_of(topology: Topology, matches: Matches) -> SiteRoutes:
    return SiteRoutes({**dict.fromkeys(topology.sites.names, ()), **matches})


class _Stored:
    """One frame's columns."""

    def __init__(self, frame: Frame, book: LabelBook) -> None:
        self.frame, self.detailed = frame, sorted(frame.details)
        book.learn(frame)
        self.series, self.ts, self.value = frame.columns
        self.variants, self.pods, self.kinships, self.targets, self.labelled_at = (
            np.zeros_like(self.series) if column is None else column
            for column in (
                frame.variants(),
                frame.pods(),
                frame.kinships(),
                frame.targets(),
                frame.labelled_at,
            )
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
            targets=self.targets[rows],
        )


class Rereader:
    def __init__(
        self,
        world: World,
        directory: Directory,
        policy: Policy,
        index: SeriesIndex,
        book: LabelBook,
        matches: Matches = NO_MATCHES,
    ) -> None:
        """`world` is the cluster's, and `index` numbers series under `policy`."""
        self._catalog, self._directory, self._policy, self._index = world.catalog, directory, policy, index
        self._has_named_sites = world.topology.sites.has_named
        self._queries = Query.all_of(policy)
        self._routes = routes_of(world.topology, matches)
        self._reader = SeriesReader(policy, directory, routes=self._routes)
        self._rules = RuleDetector()
        self.notices: dict[str, str] = {}
        """What a gateway would page for, by key."""
        self.doubts: dict[str, str] = {}
        """For each signal whose stored events `policy` might have read otherwise: why that is not known."""
        was, now, self._book = world.policy, policy, book
        self._reads_otherwise = (was.signals, was.labels) != (now.signals, now.labels)
        self._rerouted = index.routing.routed | {
            name
            for name, one in now.signals.items()
            if one.rate_s != was.signals.get(name, Signal(one.of)).rate_s
        }
        """The names of the JSON Lines that are not stored as `policy` would have them."""
        self._is_rerouted = np.zeros(world.catalog.size, np.bool_)
        for name in self._rerouted & world.series.keys():
            self._is_rerouted[world.series[name]] = True
        self._same_queries = set[str]()
        for name, one in now.signals.items():
            if one.query and replace(was.signals.get(name, Signal(one.of)), every_s=one.every_s) == one:
                self._same_queries.add(name)
            elif one.query:
                self.doubts[name] = (
                    f"The cluster does not send the query of {name}, so the log has no answers to it"
                )
        metrics = defaultdict[str, list[str]](list)
        for metric, signal in was.labels.signals.items():
            metrics[signal].append(metric)
        self._metric_of = {signal: its[0] for signal, its in metrics.items()}
        self._renamed: dict[str, str] = {}
        self._causes: dict[str, str] = {}
        for signal, declared in was.signals.items():
            names = [*metrics[signal], *([signal] if signal not in was.labels.signals else [])]
            becomes = [now.labels.signals.get(name, name) for name in names]
            read = [one for name in names for one in self._reader.declared(name).values()]
            if becomes and becomes[0] != signal:
                self._renamed[signal] = becomes[0]
            if read and replace(was.labels, signals={}) != replace(now.labels, signals={}):
                self._causes[signal] = "the file reads other labels"
            elif any(one.of != declared.of for one in read):
                self._causes[signal] = "the file reads them as about another sort of subject"
            elif any(one != declared and (one.metric or one.where or one.window_s) for one in read):
                self._causes[signal] = "the file reads their metric in another way"
            elif read and len(set(becomes)) > 1:
                self._causes[signal] = f"the file treats the metrics {', '.join(names)} differently"

    def batches(self, entry: Entry) -> list[Rows] | None:
        """What to log in place of this entry of events, or None if it stands as it is."""
        frame = Frame(entry)
        if not (frame.has_details or self._reads_otherwise):
            return None
        stored, batches, is_changed = _Stored(frame, self._book), list[Rows](), False
        for (start, source), (stop, _) in pairwise([*frame.sources(), (entry.count, None)]):
            rows = np.arange(start, stop)
            if source is None:
                standing, new = self._events_again(stored, rows)
            elif source == QUERIES:
                standing, new = rows if self._is_still_asked(frame.details[stop - 1]) else rows[:0], []
            else:
                standing, new = self._telemetry_again(stored, rows, source)
            batches += [stored.as_stored(standing, source), *new] if len(standing) else new
            is_changed |= len(standing) < len(rows)
        return batches if is_changed else None

    def _is_still_asked(self, end_of_answer: Detail) -> bool:
        if not end_of_answer.key or (name := end_of_answer.key[0]) not in self._same_queries:
            return False
        then, now = end_of_answer.labels or {}, labels_of(self._queries[name])
        if DIGEST not in then:
            self.doubts[name] = f"An earlier release stored answers of {name}, and did not say to which query"
        elif then[DIGEST] != now[DIGEST]:
            self.doubts[name] = f"The query of {name} was edited, so its earlier answers are left out"
            return False
        elif then[EVERY] != now[EVERY]:
            self.doubts[name] = (
                f"The query of {name} was sent every {then[EVERY]} s, and the file would send it every"
                f" {now[EVERY]} s. So it may act otherwise on it than this replay did"
            )
        return True

    def _events_again(self, stored: _Stored, rows: Integers) -> tuple[Integers, list[Rows]]:
        """Of JSON Lines and columns: the rows that stand, and what to log in place of the others."""
        frame, is_copy = stored.frame, stored.kinships[rows] & provenance.COPY != 0
        is_redone = np.zeros(len(rows), np.bool_)
        if frame.catalog_version >= self._catalog.epoch_start:
            is_redone = self._is_rerouted.take(stored.series[rows])
        for row in stored.detailed[
            bisect_left(stored.detailed, rows[0]) : bisect_left(stored.detailed, rows[-1] + 1)
        ]:
            if (detail := frame.details[row]).key:
                has_unread_labels = detail.labels and not stored.variants[row]
                is_declared = detail.key[0] in self._policy.signals
                is_redone[row - rows[0]] = detail.key[0] in self._rerouted or (
                    is_declared and bool(detail.is_unread or has_unread_labels)
                )
        if not (is_redone := is_redone & ~is_copy).any():
            return rows[~is_copy], []
        events = frame.events(self._catalog, rows.item(0), rows.item(-1) + 1)
        redone = list(compress(events, is_redone.tolist()))
        return rows[~(is_copy | is_redone)], [self._routes.rows_of_events(self._index, redone)]

    def _telemetry_again(self, stored: _Stored, rows: Integers, source: str) -> tuple[Integers, list[Rows]]:
        """The same, of any other source."""
        records = {row: one for row in rows.tolist() if (one := self._record_at(stored, row))}
        originals = {row: one for row, one in records.items() if not stored.kinships[row] & provenance.COPY}
        rest = np.setdiff1d(rows, list(records)) if records else rows
        renamed = self._renamed_among(stored, rest)
        new = [self._under_new_names(stored, renamed, source)] if len(renamed) else []
        return np.setdiff1d(rest, renamed), [
            *new,
            self._read(stored, originals, source),
        ] if originals else new

    def _record_at(self, stored: _Stored, row: int) -> tuple[str, Sent] | None:
        """The metric and labels of a row that is to be read again. An `up` tells of its target's series."""
        detail = stored.frame.details.get(row)
        signal = detail.key[0] if detail and detail.key else None
        position = stored.labelled_at.item(row)
        if not self._reads_otherwise and (position or not detail):
            return None
        sent = self._book.at(position) if position else stored.frame.sent_at(row)
        if sent:
            if not self._reads_otherwise:
                return None
            name = sent.labels.get(NAME) or signal or self._catalog.block_of(stored.series.item(row)).signal
            return name, sent
        if not (detail and signal and detail.labels):
            return None
        # Releases up to 0.7.0 did not store the name of a metric that `labels.signals` had changed.
        name = (detail.labels.get(NAME) or self._metric_of.get(signal, signal)).removesuffix(AS_TOTAL)
        matters = name == "up" or self._reader.declared(name) or signal in self._policy.signals
        return (name, Sent(detail.labels, stored.kinships.item(row))) if matters else None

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

    def _site_at(self, stored: _Stored, row: int) -> str:
        """Returns the site at which a gateway placed a row, which its labels alone may not show."""
        if not self._has_named_sites:
            return ""
        detail = stored.frame.details.get(row)
        key = detail.key if detail and detail.key else self._catalog.keys_of(stored.series[row : row + 1])[0]
        # With no subject, its instance has the site's prefix.
        name = next(filter(None, key[1:] if key else ()), detail and detail.instance) or ""
        return name.partition("/")[0] if name.startswith("(") else self._directory.locate(name)[0].site

    def _read(self, stored: _Stored, records: dict[int, tuple[str, Sent]], source: str) -> Rows:
        collector, series, kept = Collector(source, self._reader), [], []
        sites = {row: self._reader.site(self._site_at(stored, row)) for row in records}
        for row, (name, sent) in records.items():
            if name == "up":
                self._reader.hear_up(
                    without_name(sent.labels), stored.ts.item(row), stored.value.item(row), sites[row].name
                )
        for row, (name, sent) in records.items():
            detail, labels = stored.frame.details.get(row), dict(sent.labels)
            text, known = detail.text if detail else None, sent.known & provenance.OF_LABELS
            origin = Origin.ALERT if source == ALERTS else Origin(origin_of(stored.variants.item(row)))
            known |= stored.kinships.item(row) & provenance.SCRAPE * (origin in (Origin.SCRAPE, Origin.RULE))
            if known & provenance.UNDATED and collector.refuses_undated(name, stored.value.item(row)):
                continue
            of_point, scope = provenance.otlp_of(known, labels)
            labels.pop(NAME, None)
            if (
                origin == Origin.PLAIN
                and SEVERITY not in of_point
                and self._reader.matching(name, labels, None, sites[row])
            ):
                labels.pop(SEVERITY, None)
            # Releases up to 0.7.0 stored no provenance, but Prometheus's totals are known by their names.
            is_total = known & provenance.TOTAL or (
                source == remote_write.SOURCE and remote_write.is_total(name)
            )
            at = stored.ts.item(row) if origin in (Origin.SCRAPE, Origin.RULE) else None
            one = collector.read(
                name, labels, origin, text, bool(is_total), of_point, scope, known, ts=at, site=sites[row]
            )
            if stored.variants.item(row) & MARKS != GAP or traits_of([one])["flags"] & SAMPLED:
                series.append(one)
                kept.append(row)
        traits, ts, marks = traits_of(series), stored.ts[kept], stored.variants[kept] & MARKS
        variants = traits["variant"] | np.where(marks == MARKS, 0, marks)
        if (stored.kinships[kept] & provenance.MAY_BE_RULE).any():
            self._rules.mark(variants, traits, ts)
        collected = collector.collect(series, traits, ts, stored.value[kept], variants)
        self.notices |= collected.notices
        return collected.rows(self._index, self._directory)
