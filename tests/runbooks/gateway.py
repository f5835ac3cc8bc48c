"""A fold behind a gateway's decoders, for each route by which a sample can come."""

import json

import numpy as np

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.resolver import resolved
from galewatch.evidence.frames.samples import Samples
from galewatch.ingest import otlp
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Entry, FrameBatch, Kind
from tests.evidence.stage import Stage
from tests.ingest.decoding import attributes, metrics, write_request
from tests.runbooks.site import policy_of

ROUTES = "lines", "remote_write", "otlp"


class Gateway(Stage):
    def __init__(self, policy):
        super().__init__(policy_of(policy))
        self.reader, self.notices = SeriesReader(self.world.policy, Directory()), {}

    @property
    def index(self):
        index = SeriesIndex(self.world.catalog, self.world.policy.signals, self.world.policy.labels)
        index.routing.follow(self.world.policy)
        return index

    def store(self, rows):
        """The fold gets the rows packed, as a shard or a worker does."""
        first, count = self.head + 1, len(rows.series)
        self.head += count
        place = first, 1, first, count, self.time, self.time
        self.entries.append(Entry(*place, Kind.EVENTS, [FrameBatch(count)], [], pack_frame([rows])))
        samples = resolved(Samples.read(self.entries[-1:]), self.world)
        samples.annotate(np.flatnonzero(samples.series == 0).tolist(), self.world.policy.signals)
        self.observations.fold(Samples.unpack(samples.pack()))
        return first

    def take(self, collected):
        self.notices |= collected.notices
        collected.labelling.confirm(self.store(collected.rows(self.index, Directory())))

    def sample(self, route, metric, value, gap_s=1.0, ago_s=0.0, host="h0", sum_of=None, **labels):
        """`sum_of` is an OTLP temporality, for a counter."""
        self.time += gap_s
        ts = self.time - ago_s
        if route == "lines":
            line = {"ts": ts, "signal": metric, "host": host, "value": value} | (
                {"labels": labels} if labels else {}
            )
            self.store(self.index.rows_of_lines(json.dumps(line).encode()))
        elif route == "remote_write":
            body = write_request((metric, {"host": host, **labels}, [value]), start=ts)
            self.take(decode_remote_write(body, self.reader, RuleDetector()))
        else:
            data = {
                "dataPoints": [
                    {"timeUnixNano": round(ts * 1e9), "asDouble": value, "attributes": attributes(**labels)}
                ]
            }
            sum_of = sum_of or 2 * metric.endswith("_total")
            its = (
                {"sum": data | {"isMonotonic": True, "aggregationTemporality": sum_of}}
                if sum_of
                else {"gauge": data}
            )
            body = json.dumps(metrics({"name": metric} | its, host=host)).encode()
            self.take(otlp.decode_metrics(body, self.reader, as_json=True))

    def log(self, route, *texts, gap_s=1.0, ago_s=0.0, **labels):
        """One request, in which all the texts have one `ts`."""
        self.time += gap_s
        ts = self.time - ago_s
        if route == "lines":
            self.store(
                self.index.rows([Event(ts, "log", host="h0", text=one, labels=labels) for one in texts])
            )
            return
        shared = {"timeUnixNano": round(ts * 1e9), "attributes": attributes(host="h0", **labels)}
        records = [shared | {"body": {"stringValue": text}} for text in texts]
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]}).encode()
        self.take(otlp.decode_logs(body, self.reader, as_json=True, now=self.time))

    def value(self, condition="bad"):
        """The newest that the condition has been given of h0, or None."""
        signal = self.world.policy.conditions[condition].signal
        rows = self.observations.tables.by_condition[condition].copy_rows(
            self.observations.tables.slots_of([self.series(signal)])
        )
        return rows["value"].item(0, -1) if len(rows) and not np.isnan(rows["value"][0, -1]) else None

    def states(self, host="h0"):
        return {name: self.state(host, name) for name in self.world.policy.conditions}
