"""Each partition has a share of each limit, which follows the fleet's size and what others leave unused."""

import random
from collections import Counter

import pytest

from galewatch.evidence.rations import Rations
from galewatch.policy.partitions import partition_of


def partitions_of(numbers):
    return Counter(partition_of("service", f"s{number}") for number in numbers)


def served(fleet, waiting, seconds):
    """How many failing services are looked at in so long, with a survey every 5 s."""
    rations, left = Rations(), Counter(waiting)
    for turn in range(10 * seconds + 1):
        if turn % 50 == 0:
            wanted = rations.wanted()
            rations.settle(turn / 10)
            rations.resize(wanted | {"services": fleet})
        for partition, count in (+left).items():
            left[partition] -= rations.take(partition, "failing", count, turn / 10)
    return waiting.total() - left.total()


@pytest.mark.parametrize("fleet", [partitions_of(range(30)), partitions_of(range(1500)), Counter({7: 1500})])
def test_no_service_of_a_small_fleet_waits(fleet):
    assert served(fleet, fleet, 0) == fleet.total()


@pytest.mark.parametrize("seed", range(5))
def test_a_whole_burst_passes_nearly_at_once_however_it_falls(seed):
    failing = partitions_of(random.Random(seed).sample(range(40_000), 1500))
    assert served(partitions_of(range(40_000)), failing, 0) >= 1485


@pytest.mark.parametrize(("services", "per_s"), [(10_000, 250), (40_000, 250), (400_000, 2500)])
def test_a_flood_is_spread_at_a_rate_that_follows_the_fleet(services, per_s):
    fleet = partitions_of(range(services))
    assert 9.8 * per_s <= served(fleet, fleet, 20) - served(fleet, fleet, 10) <= 11 * per_s


def test_a_crowded_partition_gets_the_whole_ration_from_the_next_survey_on():
    fleet = partitions_of(range(40_000))
    assert served(fleet, Counter({7: 600}), 4) < served(fleet, Counter({7: 600}), 5) == 600
