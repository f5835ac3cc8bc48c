"""A cycle that fails within one sample may have a bad deploy or an outage. So it pages, and names the deploy.

s1 is deployed, and s1 and s11 call each other.
"""

import msgspec
import pytest

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.gate import records
from galewatch.policy.inventory import Inventory, parse_patch
from tests.cluster import small_inventory
from tests.replica.causes.test_alerts_as_witnesses import BY_ALERTS
from tests.replica.outages import POLICY


def instances(*versions):
    return [{"id": f"s1-{n}", "host": f"h{n}", "version": one} for n, one in enumerate(versions, 1)]


class Cycle(Rehearsal):
    """It begins just after the notice of v2."""

    def __init__(self, policy=POLICY, lists_instances=True, is_sampled=True):
        services = (inventory := small_inventory())["services"]
        services[1]["depends_on"], services[11]["depends_on"] = ["s11"], ["s1"]
        for number in range(20, 26):
            services[number]["depends_on"] = ["s11" if number == 20 else "s1"]
        if lists_instances:
            del services[1]["hosts"]
            services[1]["instances"] = instances("v1", "v1", "v1")
        super().__init__(policy, msgspec.convert(inventory, Inventory), 1.8e9)
        self._service = services[1]
        self.scrape(6 * is_sampled)
        self.run_until(self.time + (0.5 if is_sampled else 6))
        self.send([Event(self.time, "deploy", "s1", text="v2")])

    def errors(self, services, value):
        return [
            Event(self.time, "error_rate", f"s{n}", f"h{(n + step) % 40}", value=value)
            for n in services
            for step in range(3)
        ]

    def scrape(self, seconds, failing=()):
        for _ in range(seconds):
            self.run_until(self.time + 1)
            self.send(self.errors(failing, 0.4) + self.errors(sorted({*range(40)} - {*failing}), 0))

    def list_v2(self, *versions):
        """With no versions, it lists only hosts."""
        if versions:
            change = {"updates": [{"service": "s1", "version": "v2", "instances": instances(*versions)}]}
        else:
            change = {"services": [self._service | {"version": "v2"}]}
        patch = parse_patch(msgspec.json.encode(change))
        self.order(records.Change(records.pack_patch(patch))).raise_if_refused()

    def alert_after(self, seconds):
        self.run_until(self.time + seconds)
        alerts = self.errors([1, 11], 1)
        self.send_rows(self.series.rows(alerts, "alertmanager", [variant(Origin.ALERT, {})] * len(alerts)))
        self.run_until(self.time + 15)

    def acted_on(self):
        return [one.target for one in self.actions.values()]

    def standing_page(self):
        page = self._gate.memory.pages.listed["outage dependency s11"]
        return None if page.resolved else page.summary

    def is_left_to_a_person(self):
        summary = self.standing_page()
        return not self.acted_on() and "deploy of v2 to s1" in summary and "depends on s1 in turn" in summary


@pytest.mark.parametrize("served_s", [0, 10])
@pytest.mark.parametrize("versions", ["v2 v2 v2", "v2 v2 v1", "", None])
def test_it_pages_whenever_the_version_arrived_and_however_long_it_served(versions, served_s):
    cycle = Cycle(lists_instances=bool(versions))
    if versions is not None:
        cycle.scrape(8)
        cycle.list_v2(*versions.split())
    cycle.scrape(served_s)
    cycle.scrape(18, failing=[1, 11])
    assert cycle.is_left_to_a_person()


@pytest.mark.parametrize("for_s", [1, 5, 60])
def test_it_pages_if_errors_come_only_as_alerts(for_s):
    cycle = Cycle(lists_instances=False, **BY_ALERTS)
    cycle.alert_after(for_s)
    assert cycle.is_left_to_a_person()


@pytest.mark.parametrize("served_s", [0, 10])
def test_a_deploy_whose_errors_come_a_sample_sooner_is_rolled_back(served_s):
    cycle = Cycle(lists_instances=False)
    cycle.scrape(served_s)
    cycle.scrape(1, failing=[1])
    cycle.scrape(15, failing=[1, 11])
    assert cycle.acted_on() == ["s1"]


def test_a_page_that_stands_comes_to_name_the_deploy_and_ends_with_the_outage():
    cycle = Cycle(lists_instances=False)
    cycle.send([Event(cycle.time, "deploy", "s20", text="v7")])
    cycle.scrape(10, failing=[11, 20])
    assert "deploy of v7 to s20" in cycle.standing_page() and "s1 " not in cycle.standing_page()
    cycle.scrape(10, failing=[1, 11, 20])
    assert cycle.is_left_to_a_person()
    cycle.scrape(80)
    assert cycle.standing_page() is None
