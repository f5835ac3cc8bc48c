"""A slow machine keeps the lead, and five machines share one ration. Time is simulated."""

import pytest

from galewatch.gateway.intake import costs
from galewatch.log.raft.ration import StatementRation
from galewatch.log.requests import Declined
from tests.log.test_slow_leaders import gives_way, linked


def known(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("sync_s", [0.01, known(0.15, "bug 417: slow followers excuse any lateness")])
def test_417_a_narrow_leader_gives_way_whatever_its_followers_disks(sync_s):
    stage = linked(1000)
    stage.sync_s = dict.fromkeys(stage.names, sync_s)
    assert gives_way(stage)


@pytest.mark.parametrize("machines", [1, known(5, "bug 434: the ration is the whole cluster's")])
def test_434_each_machine_takes_3000_new_versions_a_second(machines):
    book, work_s = (
        StatementRation().book,
        {"deploy": 1000 * (costs.WORK_S["deploy"] + costs.NEW_VERSION_S)},
    )
    times = [third / 3 for third in range(180) for _ in range(machines)]
    assert not any(isinstance(book(work_s, time), Declined) for time in times)
