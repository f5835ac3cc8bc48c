"""`init` says how soon the members' disks fill."""

import msgspec

from galewatch.cli.disk_days import disk_forecast
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from tests.cluster import small_inventory

POLICY = parse_policy(default_policy_text())


def test_the_forecast_counts_each_series_of_the_fleet():
    """The fleet has 3,000 instances with two signals, and 1,000 hosts and 4 tenants with one."""
    policy = msgspec.structs.replace(POLICY, scrape_interval_s=1)
    said = disk_forecast(msgspec.convert(small_inventory(1000), Inventory), policy)
    assert "this fleet's 7,004 samples a second" in said and "in 5.5 days" in said


def test_an_unknown_fleet_gets_an_example():
    assert "At, say, 10,000 samples" in disk_forecast(Inventory([], [], []), POLICY)
