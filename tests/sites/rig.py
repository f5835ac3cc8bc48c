"""A gate behind a gateway's readers, with sites whose subjects all have the same names."""

import json

import msgspec

from galewatch.backtest.reread import directory_of
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.gateway.backend.settings import check_any
from galewatch.gateway.backend.site_tables import SiteTables
from galewatch.ingest import alertmanager, otlp
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.scrape_dates import Measurement
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from galewatch.policy.inventory import Patch, parse_patch
from galewatch.policy.parse import default_policy_text
from galewatch.policy.sites.patches import with_whole_ids
from tests.gate.rig import Rig
from tests.ingest.decoding import attributes, metrics, write_request

ROUTES = "lines", "remote_write", "otlp_metrics", "otlp_logs"
HOSTS = [f"h{number}" for number in range(6)]
FOR_SMALL_SITES = default_policy_text().replace(b"share: 0.15,", b"share: 0.15, at_least: 2,")
"""The default policy allows no drain among fewer than seven hosts."""


def own_inventory():
    """Any site's, in its own names."""
    hosts = [{"id": host, "rack": "r0", "aliases": [f"10.0.0.{host[1:]}"]} for host in HOSTS]
    pods = [{"id": f"shop/api-{n}", "host": f"h{n}", "aliases": [f"10.1.0.{n}:80"]} for n in range(3)]
    service = {"id": "shop/api", "group": "g", "tenant": "shop", "version": "v1", "instances": pods}
    return {"hosts": hosts, "tenants": [{"id": "shop"}], "services": [service]}


class SitesRig(Rig):
    def __init__(self, policy=None, **sites):
        """Each of the `sites` has the fields given, and the same subjects as the site with no name."""
        super().__init__(policy or FOR_SMALL_SITES, own_inventory())
        for name, fields in sites.items():
            assert self.set_site(name, **fields).error is None
            assert self.patch_at(name, **own_inventory()).error is None

    @property
    def controls(self):
        return msgspec.msgpack.decode(
            msgspec.msgpack.encode(self.gate.memory.controls), type=type(self.gate.memory.controls)
        )

    def set_site(self, name, **fields):
        """It checks no file, so that a test can name any."""
        if "match" in fields:
            text = check_any("site.any", json.dumps({"match": fields["match"]}), None, "tag")[0]
            fields |= json.loads(text)
        return self.record(records.Setting(f"site.{name}", json.dumps(fields)))

    def unset_site(self, name):
        return self.record(records.Setting(f"site.{name}", None))

    def patch_at(self, site, session="", **parts):
        return self.change(with_whole_ids(parse_patch(json.dumps(parts).encode()), site), session)

    def change(self, patch: Patch, session=""):
        return self.record(records.Change(records.pack_patch(patch), session=session))

    def gateway(self):
        """Returns what a gateway would now read telemetry with: its routes, reader, index and directory."""
        world, tables = self.gate.world, SiteTables()
        tables.follow(self.gate.memory.controls)
        directory = directory_of(world.topology)
        index = SeriesIndex(world.catalog, world.policy.signals, world.policy.labels)
        index.routing.follow(world.policy)
        return tables.routes, SeriesReader(world.policy, directory, {}, tables.routes), index, directory

    def store(self, rows):
        self.append(Kind.EVENTS, pack_frame([rows]), len(rows.series))

    def rows(self, route, signal, series, site=None):
        """Each of the `series` is its labels and its value. `site` is the request's parameter."""
        routes, reader, index, directory = self.gateway()
        if route == "lines":
            events = []
            for labels, value in series:
                names = {key: labels[key] for key in ("service", "host", "tenant") if key in labels}
                others = {key: text for key, text in labels.items() if key not in names}
                events.append(Event(self.time, signal, value=value, labels=others or None, **names))
            return routes.rows_of_lines(index, msgspec.json.Encoder().encode_lines(events), site)
        nanoseconds = round(self.time * 1e9)
        if route == "remote_write":
            body = write_request(*((signal, labels, [value]) for labels, value in series), start=self.time)
            collected = decode_remote_write(body, reader, RuleDetector(), site=site)
        elif route == "otlp_metrics":
            points = [
                {"timeUnixNano": nanoseconds, "asDouble": value, "attributes": attributes(**labels)}
                for labels, value in series
            ]
            body = json.dumps(metrics({"name": signal, "gauge": {"dataPoints": points}})).encode()
            collected = otlp.decode_metrics(body, reader, as_json=True, site=site)
        elif route == "otlp_logs":
            shared = {"timeUnixNano": nanoseconds, "eventName": signal}
            logs = [
                shared | {"body": {"doubleValue": value}, "attributes": attributes(**labels)}
                for labels, value in series
            ]
            body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": logs}]}]}).encode()
            collected = otlp.decode_logs(body, reader, as_json=True, now=self.time, site=site)
        else:
            collected = alertmanager.decode_alerts(_notification(signal, series), reader, site=site)
        return collected.rows(index, directory)

    def push(self, route, signal, series, site=None):
        self.store(self.rows(route, signal, series, site))

    def answer(self, site, signal, values, failure=""):
        """Stores the answer of a site's Prometheus, which has a value for some hosts."""
        _, reader, index, directory = self.gateway()
        measured = [Measurement({"host": host}, value, self.time, 0.0) for host, value in values.items()]
        self.store(
            decode_answer(signal, measured, reader, self.time, failure, None, site).rows(index, directory)
        )

    def carry_out(self, act, outcome="done"):
        self.claim(act, actuator=self.gate.memory.controls.actuator_for(act.kind, act.target))
        self.result(act, outcome)


def _notification(signal, series):
    """A value of None is Grafana's word that it cannot evaluate the rule."""
    alerts = [
        {
            "status": "firing",
            "startsAt": "2001-09-09T01:46:40Z",
            "labels": {"alertname": signal, **labels},
            "annotations": {"grafana_state_reason": "Error"} if value is None else {},
        }
        for labels, value in series
    ]
    return json.dumps({"version": "4", "alerts": alerts}).encode()
