"""Reasoning ahead when healthy series spike, and on wide services: the real gate and replicas."""

import random

import pytest

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.evidence.observations import Observations
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.replica.voting.stances import Stances


class Fleet(Rehearsal):
    """Each host has an instance of a service of three, and the first `width` have one of `wide` too."""

    def __init__(self, hosts=600, width=2):
        self.hosts, self.draw, self.asked = [f"h{number}" for number in range(hosts)], random.Random(1), []
        services = [
            Service(f"s{n}", "g", "t", tuple(self.hosts[n : n + 3]), "v1") for n in range(0, hosts, 3)
        ]
        services.append(Service("wide", "g", "t", tuple(self.hosts[:width]), "v1"))
        inventory = Inventory([Host(name, "r") for name in self.hosts], [Tenant("t")], services)
        super().__init__(parse_policy(default_policy_text()), inventory, 1.8e9, ReasonerSettings(2, 2, 0))
        think, self.rounds = self._reasoner.think, 0
        self._reasoner.think = lambda question: self.asked.append(question.need) or think(question)

    def deploy(self, *services):
        self.send([Event(self.time, "deploy", service, text="v2") for service in services])

    def report(self, rounds, spikes=0.0, failing=()):
        """Once a second. Every third round has no spikes."""
        for _ in range(rounds):
            self.time, self.rounds, events = self.time + 1, self.rounds + 1, []
            for number, host in enumerate(self.hosts):
                for signal, service in ("hw_errors", None), ("error_rate", f"s{number - number % 3}"):
                    is_spike = self.rounds % 3 and self.draw.random() < 1.5 * spikes
                    is_bad = is_spike or (service or host) in failing
                    events.append(Event(self.time, signal, service, host, value=50 * is_bad))
            self.send(events)
            self._step()


@pytest.mark.parametrize("spikes", [0.01, 0.05, 0.2])
def test_spikes_start_few_calls_and_few_steps_of_python(spikes, monkeypatch):
    fleet, rechecks, recheck = Fleet(), [], Stances._recheck
    fleet.deploy(*(f"s{number}" for number in range(0, 600, 3)))
    fleet.report(9, spikes)
    monkeypatch.setattr(Stances, "_recheck", lambda *given: rechecks.append(1) or recheck(*given))
    fleet.asked.clear()
    fleet.report(30, spikes)
    samples = 5 * 30 * 1200  # Over all five replicas.
    assert len(fleet.asked) < samples / 1000 and len(rechecks) < samples / 200 and not fleet.decisions


@pytest.mark.parametrize(
    ("spikes", "target", "samples"),
    [(0, "h7", 1), (0.01, "h7", 2), (0.01, "s6", 1), (0.08, "s6", 2), (0.2, "h7", 3)],
)
def test_reasoning_starts_on_the_shortest_run_that_noise_seldom_makes(spikes, target, samples):
    fleet, has_begun = Fleet(), []
    fleet.deploy("s6")
    fleet.report(18, spikes)
    fleet.asked.clear()
    for _ in range(3):
        fleet.report(1, failing=[target])
        has_begun.append(any(need.target == target for need in fleet.asked))
    assert has_begun.index(True) + 1 == samples


def test_a_rollback_takes_few_readings_of_its_evidence(monkeypatch):
    fleet, readings, read = Fleet(), [], Stances._prospect
    fleet.report(9)
    monkeypatch.setattr(Stances, "_prospect", lambda *given: readings.append(1) or read(*given))
    fleet.deploy("s6")
    fleet.report(4, failing=["s6"])
    assert [decision.kind for decision in fleet.decisions if decision.action] == ["rollback_deploy"]
    assert len(readings) <= 5 * 4


def test_a_run_that_breaks_ends_its_stances_at_once():
    fleet = Fleet()
    fleet.deploy("s6")
    fleet.report(9)
    fleet.report(2, failing=["s6"])
    assert all(stances._stances for _, stances in fleet._replicas.values())
    fleet.report(1)
    assert not any(stances._stances for _, stances in fleet._replicas.values())


def test_a_wide_service_gets_a_head_start_and_its_series_are_read_a_few_times_each(monkeypatch):
    fleet, reads = Fleet(hosts=900, width=900), []
    one, each = Observations.reading, Observations.pods_of_each
    monkeypatch.setattr(Observations, "reading", lambda *given: reads.append(given[1]) or one(*given))
    monkeypatch.setattr(Observations, "pods_of_each", lambda *given: reads.extend(given[1]) or each(*given))
    fleet.deploy("wide")
    for _ in range(3):
        for start in range(0, 900, 10):
            fleet.time += 0.01
            hosts = fleet.hosts[start : start + 10]
            fleet.send([Event(fleet.time, "error_rate", "wide", host, value=1) for host in hosts])
            fleet._step()
        assert fleet.asked
    fleet.report(4)
    assert [decision.kind for decision in fleet.decisions if decision.action] == ["rollback_deploy"]
    assert len(reads) < 6 * 900 * 15  # The gate and five replicas. Reading all at each batch would be 270.


def test_a_worker_that_has_yet_to_see_a_run_break_starts_no_call_on_a_hosts_first_spike():
    fleet = Fleet()
    fleet.report(1, spikes=0.01)
    assert fleet._gate.observations.notable() and not fleet.asked
