"""What `/v1/status` makes of the answers of a machine's processes."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from galewatch.actuators.api import Troubles
from galewatch.errors import Unavailable
from galewatch.gateway.api import status
from galewatch.gateway.backend.scrapers import ScrapersView
from galewatch.gateway.backend.unmatched import Unmatched
from galewatch.log.archive_setting import Archives
from galewatch.log.entries import Head, LogStatus
from galewatch.trouble import Trouble
from galewatch.wire.machine import MachineStatus


def answering(answer):
    call = AsyncMock(side_effect=[answer])
    return SimpleNamespace(status=call, call=call, ask=call)


@pytest.fixture
def read(monkeypatch):
    monkeypatch.setattr(status, "differences", lambda cluster, controls: [Trouble("pager_in_file", "")])

    def read(
        log_waits_for=None,
        history_complete=True,
        log=(),
        gate=(),
        executor=(),
    ):
        backend = SimpleNamespace(
            local_machine=SimpleNamespace(machine=SimpleNamespace(name="n1"), cluster=None),
            configured=True,
            is_unlisted=False,
            tokens=SimpleNamespace(is_loaded=True),
            siblings=SimpleNamespace(
                unmatched=AsyncMock(side_effect=Unmatched().view),
                scrapers=AsyncMock(return_value=ScrapersView()),
                silent=None,
            ),
            settings=SimpleNamespace(controls=SimpleNamespace(generation=0), policy=None),
            log=answering(LogStatus(True, "n2", 1, Head(5, 9), log_waits_for, list(log), 4, 1000)),
            gates=answering(SimpleNamespace(decisions=0, history_complete=history_complete, troubles=gate)),
            replicas=answering(SimpleNamespace(waiting_for=None, prefix=9, reasoner_calls=0, troubles=[])),
            supervisor=answering(MachineStatus()),
            executor=answering(Unavailable("down") if executor is None else Troubles(list(executor), {})),
        )
        return asyncio.run(status.read_status(backend))

    return read


def test_a_machine_is_ready_only_once_its_log_and_its_gate_hold_all_the_history(read):
    assert read().ready
    copying = read(log_waits_for="its peers' copies")
    assert (copying.ready, copying.waiting_for, copying.fewest_copies) == (False, "its peers' copies", 4)
    assert not read(history_complete=False).ready


def test_each_trouble_is_listed_once_and_does_not_by_itself_end_readiness(read):
    lost, rotten, actuator = (Trouble(key, "") for key in ("history_lost", "rotten", "actuator"))
    seen = read(log=[lost], gate=[rotten], executor=[lost, actuator])
    assert (seen.ready, seen.troubles) == (True, [lost, actuator, rotten])
    assert read(log=[lost], executor=None).troubles == [lost]


def is_moving(setting, *views, is_ready=True):
    """`setting` is at the head, entry 7. The log answers with each view in turn, and repeats the last."""
    remaining = list(views)

    async def log_status():
        view = remaining.pop(0) if remaining[1:] else remaining[0]
        if isinstance(view, Exception):
            raise view
        return LogStatus(is_ready, "n2", 1, Head(view[0], 9), archives=view[1])

    async def reach_settings(index):
        if isinstance(setting, Exception):
            raise setting
        backend.settings = SimpleNamespace(index=index, controls=SimpleNamespace(setting=lambda _: setting))

    backend = SimpleNamespace(
        log=SimpleNamespace(status=log_status),
        head_index=AsyncMock(return_value=7),
        names=SimpleNamespace(reach_settings=reach_settings),
        settings=SimpleNamespace(index=3, controls=SimpleNamespace(setting=lambda _: "/old")),
    )
    return asyncio.run(status._may_archive_be_moving(backend))


def test_an_archive_is_moving_from_when_its_setting_changes_until_the_log_has_read_everything_back():
    assert not is_moving("/old", (7, Archives("/old")))
    assert is_moving("/new", (7, Archives("/old")))
    assert is_moving(None, (7, Archives("/old")))
    assert is_moving("/new", (7, Archives("/new", gathered=False)))
    assert not is_moving("/first", (7, Archives()))


def test_a_member_that_lags_does_not_speak_for_a_move_back_to_its_archive():
    lagging = 5, Archives("/old")
    assert is_moving("/old", lagging, lagging, (7, Archives("/old", gathered=False)))
    assert is_moving("/old", lagging)


def test_a_machine_that_cannot_tell_says_that_the_archive_is_moving():
    assert is_moving("/old", Unavailable("its log is down"))
    assert is_moving("/old", (7, Archives("/old")), is_ready=False)
    assert is_moving(Unavailable("its gate is down"), (7, Archives("/old")))
