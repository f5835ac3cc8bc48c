"""Tells a new cluster's operator how soon its disks fill, since no evidence is deleted by default."""

import math

from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Policy

BYTES_PER_EVENT = 30
"""This is an upper estimate. The chart's NOTES.txt and docs/operations.md use the same."""
USUAL_INTERVAL_S = 15.0
_DAY_S, _GB = 86_400, 10**9


def events_per_s(fleet: Inventory, policy: Policy) -> float:
    instances = sum(len(service.instances or service.hosts) for service in fleet.services)
    counts = {"host": len(fleet.hosts), "tenant": len(fleet.tenants), "service": len(fleet.services)}
    return sum(
        counts.get(signal.of, instances) / (signal.every_s or policy.scrape_interval_s or USUAL_INTERVAL_S)
        for signal in policy.signals.values()
        if signal.role == "sample"
    )


def disk_forecast(fleet: Inventory, policy: Policy) -> str:
    """`init` cannot see the members' disks, so it gives the days for a round size."""
    rate = events_per_s(fleet, policy)
    whose, rate = (" this fleet's", math.ceil(rate)) if rate else (", say,", 10_000)
    days = 100 * _GB / (rate * BYTES_PER_EVENT * _DAY_S)
    return (
        f"At{whose} {rate:,} samples a second, each 100 GB of a member's disk may fill in {days:,.1f} days."
        " Nothing is deleted or moved unless you set `archive` or `retention_s`."
    )
