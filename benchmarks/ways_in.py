"""What a gateway spends on an event, from a request's body to a frame, with no cluster.

    python benchmarks/ways_in.py [WORD...]

Each format is timed with small and large requests, with few labels and with Kubernetes's, and with and
without a named site. The figures are for series that are new to the gateway, for a later round, and for a
round in which their labels are due to be stored again. Only rows that have every WORD are run.
"""

import gzip
import itertools
import sys
import time

import msgspec
from telemetry import AGENT, as_otlp, as_remote_write, fleet, samples

from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gateway.intake.costs import CostEstimator
from galewatch.ingest.directories import Directories
from galewatch.ingest.otlp import decode_metrics
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.series import SeriesReader
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.sites.replacing import as_inventory, as_patch, for_the_log
from galewatch.policy.world import World

SITE, EVENTS, ROUNDS = "east", 20_000, 4
SUBJECTS = "service", "host", "tenant"
POLICY = parse_policy(default_policy_text())


def with_kubernetes_labels(batch):
    """Those that the Prometheus Operator and a usual exporter add."""
    for name, subject, ts, value in batch:
        owner, host = subject.get("service", "node-exporter"), subject.get("host", "billing")
        labels = {
            "cluster": "prod-east",
            "container": "app",
            "endpoint": "http-metrics",
            "namespace": "shop",
            "pod": f"{owner}-7d9f8b6c5d-{abs(hash(host)) % 36**5:x}",
            "prometheus": "monitoring/kube-prometheus",
            "app_kubernetes_io_name": owner,
            "app_kubernetes_io_version": "1.42.0",
        }
        yield name, labels | subject, ts, value


def as_json_lines(batch):
    events = []
    for name, labels, ts, value in batch:
        subject = {key: labels[key] for key in SUBJECTS if key in labels}
        others = {key: text for key, text in labels.items() if key not in subject}
        events.append(
            {"ts": ts, "signal": name, **subject, "value": value} | ({"labels": others} if others else {})
        )
    return msgspec.json.Encoder().encode_lines(events)


def as_answer(batch):
    result = [{"metric": labels, "value": [ts, str(value)]} for _, labels, ts, value in batch]
    return msgspec.json.encode({"status": "success", "data": {"resultType": "vector", "result": result}})


class Gateway:
    def __init__(self, site):
        inventory = parse_inventory(msgspec.json.encode(fleet()[0]))
        inventory = as_inventory(for_the_log(as_patch(inventory), site, ()))
        self.site, self.routes = site, SiteRoutes({site: ()} if site else {})
        self.index = SeriesIndex(World.of(POLICY, inventory).catalog, POLICY.signals)
        self.index.routing.follow(POLICY)
        self.directory = Directories([site] if site else [])
        self.directory.update(
            {host.id: () for host in inventory.hosts}, {service.id: {} for service in inventory.services}
        )

    def forget(self):
        self.reader, self.rules = SeriesReader(POLICY, self.directory, {}, self.routes), RuleDetector()
        self.estimator = CostEstimator()

    def take(self, name, bodies):
        """Returns the CPU time, and the bytes of the frames."""
        began, stored = time.process_time(), 0
        for body in bodies:
            rows = getattr(self, name)(body)
            assert not rows.unmatched and not rows.packed_unmatched
            self.estimator.note_stored(self.estimator.estimate(rows, POLICY.signals))
            stored += len(pack_frame([rows]))
        return time.process_time() - began, stored

    def json_lines(self, body):
        return (
            self.routes.rows_of_lines(self.index, body, self.site)
            if self.site
            else self.index.rows_of_lines(body)
        )

    def remote_write(self, body):
        return self._rows(decode_remote_write(body, self.reader, self.rules, agent=AGENT, site=self.site))

    def otlp(self, body):
        return self._rows(decode_metrics(gzip.decompress(body), self.reader, as_json=False, site=self.site))

    def query(self, body):
        query = Query("vector(0)", 15, 120, 15)
        elements = elements_of(body)
        measured = query.measurements(elements, now := elements[0].value[0])
        return self._rows(decode_answer("error_rate", measured, self.reader, now, site=self.site or ""))

    def _rows(self, collected):
        rows = collected.rows(self.index, self.directory)
        collected.labelling.confirm(1)
        return rows


FORMATS = {"json_lines": as_json_lines, "remote_write": as_remote_write, "otlp": as_otlp, "query": as_answer}


def main(words):
    now = time.time()
    few = [sample for number in range(10) for sample in samples(number, now, 60_000)][:EVENTS]
    every = {"few": few, "kubernetes": list(with_kubernetes_labels(few))}
    print(
        f"{'for each event:':40}",
        *map("{:>9}".format, ("us new", "us later", "us due", "B sent", "B stored")),
    )
    for site in None, SITE:
        gateway = Gateway(site)
        for (name, encode), labels, size in itertools.product(FORMATS.items(), every, (20, 2000)):
            row = f"{name:13} {labels:11} {size:5} {'site' if site else 'no_site':8}"
            if not set(words) <= set(row.split()):
                continue
            events = [sample for sample in every[labels] if name != "query" or sample[0] == "error_rate"]
            events = events[: 200 * size]
            bodies, due_bodies = (
                [encode(dated[start : start + size]) for start in range(0, len(events), size)]
                for dated in (events, [(*sample[:2], sample[2] + 1000, sample[3]) for sample in events])
            )
            gateway.forget()
            (new_s, _), *later = (gateway.take(name, bodies) for _ in range(ROUNDS))
            (later_s, stored), (due_s, _) = min(later), gateway.take(name, due_bodies)
            figures = 1e6 * new_s, 1e6 * later_s, 1e6 * due_s, sum(map(len, bodies)), stored
            print(f"{row:40}", *(f"{figure / len(events):9.2f}" for figure in figures), flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
