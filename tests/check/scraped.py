"""Runs the real decoders, gate and replicas on what a Prometheus and an Alertmanager would send.

Exporters fail their scrapes, move, vanish, reset their counters and get company.
Some seeds have two servers, or send no `up`.
`python -m tests.check.scraped FIRST LAST` tries a range of seeds.
"""

import json
import sys
from dataclasses import dataclass
from datetime import UTC, datetime
from random import Random

import msgspec
from msgspec.structs import replace

from galewatch.backtest.reread import directory_of
from galewatch.evidence.frames.frame import Frame
from galewatch.ingest.alertmanager import decode_alerts
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch_lab.check import api, record
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Condition, Kind, Policy, Premise, Signal, Threshold
from tests.check.rehearsed import Recorded
from tests.check.runbooks import without_caps
from tests.check.scene import INVENTORY
from tests.ingest.decoding import STALE, write_request

INTERVAL_S, REPEAT_S = 4, 12
DISTURBANCES = ["fault"] * 8 + ["heat", "congestion"] * 4 + ["reset"] + ["failure"] * 2 + ["move"] * 2
DISTURBANCES += ["loss", "company"]
POLICY = without_caps(
    Policy(
        format=1,
        signals={name: Signal("host") for name in ("hw_errors", "overheated", "load")}
        | {"drops": Signal("host", rate_s=12)},
        conditions={
            "host_faulty": REFERENCE.conditions["host_faulty"],
            "dropping": Condition("drops", Threshold(above=10), Threshold(below=5)),
            "too_hot": Condition("overheated", Threshold(above=0.5), Threshold(below=0.5), samples=1),
        },
        actions={
            "drain_host": Kind("host", [Premise("host_faulty", "firing")]),
            "undrain_host": Kind("host", [Premise("host_faulty", "clear")], undoes="drain_host"),
            "reroute": Kind("host", [Premise("dropping", "firing")], stays_in_service=True),
            "route_back": Kind("host", [Premise("dropping", "clear")], undoes="reroute"),
            "slow_down": Kind("host", [Premise("too_hot", "firing")], stays_in_service=True),
            "speed_up": Kind("host", [Premise("too_hot", "clear")], undoes="slow_down"),
        },
        unknown_after_s=40,
        scrape_interval_s=INTERVAL_S,
        resolved_for_s=20,
    )
)


class Scraped(Recorded):
    """Takes requests as a gateway does."""

    def __init__(self, policy, random, intervals_s=None):
        super().__init__(policy, INVENTORY, random)
        self._directory = directory_of(self._gate.world.topology)
        self._rules, self._intervals_s = RuleDetector(), intervals_s or {}
        self._reader = SeriesReader(self._gate.world.policy, self._directory, self._intervals_s)

    def write(self, *series):
        """Each series is a name, its labels and one value."""
        ts = round(self.time, 3)
        body = write_request(*((name, labels, [value]) for name, labels, value in series), start=ts)
        first, events = self._store(decode_remote_write(body, self._reader, self._rules))
        stale = frozenset(at for at, event in enumerate(events, first) if event.value is None)
        ups = [
            record.Up(labels["job"], labels["instance"], ts, None if value is STALE else value)
            for name, labels, value in series
            if name == "up"
        ]
        self.seen.append(record.Telemetry("remote_write", first, len(events), stale, ups, self._intervals_s))

    def notify(self, labels, began, is_firing):
        began, now = (datetime.fromtimestamp(time, UTC).isoformat() for time in (began, self.time))
        alert = {"status": "firing", "labels": labels | {"alertname": "overheated"}, "startsAt": began}
        alert |= {} if is_firing else {"status": "resolved", "endsAt": now}
        body = json.dumps({"version": "4", "alerts": [alert]}).encode()
        first, events = self._store(decode_alerts(body, self._reader))
        self.seen.append(record.Telemetry("alerts", first, len(events)))

    def _store(self, collected):
        first, rows = self.position + 1, collected.rows(self.series, self._directory)
        collected.labelling.confirm(first)
        self.send_rows(rows)
        shown = Frame(self._unapplied[-1]).events(self.series.catalog, 0, len(rows.series))
        events = msgspec.convert(msgspec.to_builtins(shown), list[api.Event])
        self._acknowledge(first, events)
        return first, events


@dataclass
class Exporter:
    host: str
    address: str
    sees_faults: bool = True
    fails_until: float = 0
    """Its scrapes fail until then."""
    has_answered: bool = False
    """At the last scrape."""
    drops: int = 1000
    """A counter. It rises by 20 a second on a congested host, and otherwise by 2."""

    @property
    def labels(self):
        return {"job": "hardware", "instance": self.address, "host": self.host}


class Monitoring:
    """A Prometheus that scrapes each host's exporters, and alerts on the first of them."""

    def __init__(self, cluster, random):
        self.cluster, self.random = cluster, random
        self.sends_up, self.addresses = random.random() < 0.75, 0
        self.exporters = [self._new(host.id) for host in INVENTORY.hosts[:10]]
        self.faulty, self.hot, self.congested, self.alerts = set(), set(), set(), {}

    def _new(self, host, sees_faults=True):
        self.addresses += 1
        return Exporter(host, f"10.0.0.{self.addresses}:9400", sees_faults)

    def _write(self, exporter, values, up):
        series = [(name, exporter.labels, value) for name, value in values.items()]
        if series := series + [("up", exporter.labels, up)] * self.sends_up:
            self.cluster.write(*series)

    def count_a_second(self):
        for exporter in self.exporters:
            exporter.drops += 20 if exporter.sees_faults and exporter.host in self.congested else 2

    def scrape(self, exporter, is_second_server):
        """A second server may have read the counter before the first, though its sample is dated later."""
        answers = self.cluster.time >= exporter.fails_until
        has_crossed = is_second_server and self.random.random() < 0.3
        errors = 20 * (exporter.host in self.faulty and exporter.sees_faults)
        values = {"hw_errors": errors, "load": 1, "drops": max(0, exporter.drops - 3 * has_crossed)}
        if not answers:
            values = dict.fromkeys(values, STALE) if exporter.has_answered else {}
        self._write(exporter, values, int(answers))
        exporter.has_answered = answers
        self._alert(exporter, answers and exporter.sees_faults and exporter.host in self.hot)

    def _alert(self, exporter, is_firing):
        now = self.cluster.time
        began, told = self.alerts.get(exporter.address, (now, 0))
        if is_firing and now - told >= REPEAT_S:
            self.cluster.notify(exporter.labels, began, is_firing=True)
            self.alerts[exporter.address] = began, now
        elif not is_firing and self.alerts.pop(exporter.address, None):
            self.cluster.notify(exporter.labels, began, is_firing=False)

    def disturb(self):
        random, now = self.random, self.cluster.time
        exporter = random.choice(self.exporters)
        match random.choice(DISTURBANCES):
            case "fault":
                self.faulty ^= {exporter.host}
            case "heat":
                self.hot ^= {exporter.host}
            case "congestion":
                self.congested ^= {exporter.host}
            case "reset":
                exporter.drops = 0
            case "failure":
                exporter.fails_until = now + random.choice([INTERVAL_S, 30, 100])
            case "company":  # It may start just as the first one stops answering.
                self.exporters.append(self._new(exporter.host, sees_faults=False))
                exporter.fails_until = now + random.choice([0, 100])
            case how:  # A repair restarts it at a new address. Prometheus says so, unless it restarts too.
                if how == "move":
                    self._write(exporter, dict.fromkeys(("hw_errors", "load", "drops"), STALE), STALE)
                self._alert(exporter, is_firing=False)
                self.exporters[self.exporters.index(exporter)] = self._new(
                    exporter.host, exporter.sees_faults
                )
                self.faulty.discard(exporter.host)


def rehearse_scrapes(seed, seconds=400, discovers=False):
    """Every fifth seed declares no interval, and every third has a second server with no replica label.

    With `discovers`, the true interval is discovered, and any that is declared is too long.
    """
    random = Random(seed)
    policy = replace(
        POLICY,
        scrape_interval_s=None if seed % 5 == 4 else 15 if discovers else INTERVAL_S,
        follow_exporters=random.choice([True, True, True, False, "always"]),
    )
    cluster = Scraped(policy, random, {"hardware": INTERVAL_S} if discovers else {})
    monitoring, start = Monitoring(cluster, random), cluster.time
    for second in range(1, seconds):
        cluster.run_until(start + second)
        monitoring.count_a_second()
        for place, exporter in enumerate(monitoring.exporters):
            if (server := (second + place) % INTERVAL_S) < (2 if seed % 3 == 2 else 1):
                monitoring.scrape(exporter, is_second_server=server == 1)
        cluster.run_until(start + second + 0.5)
        if random.random() < 0.3:
            monitoring.disturb()
    cluster.run_until(cluster.time + 0.5)
    return cluster


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        verdict = judge(rehearse_scrapes(seed).record())
        print(seed, verdict.outcomes, len(verdict.required), "required", len(verdict.missed), "missed")
        for violation in verdict.violations[:3]:
            print("   ", seed, violation.check, violation.evidence[:400])
