"""What `/v1/status` makes of the answers of a machine's processes."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from galewatch.actuators.api import Troubles
from galewatch.errors import Unavailable
from galewatch.gateway import status
from galewatch.gateway.unmatched import Unmatched
from galewatch.log.archive_setting import Archives
from galewatch.log.entries import Head, LogStatus
from galewatch.trouble import Trouble
from galewatch.wire.machine import MachineStatus

NO_ARCHIVE = Archives()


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
        archive=None,
        archives=NO_ARCHIVE,
    ):
        backend = SimpleNamespace(
            site=SimpleNamespace(machine=SimpleNamespace(name="n1"), cluster=None),
            configured=True,
            tokens=SimpleNamespace(is_loaded=True),
            unmatched=Unmatched(),
            settings=SimpleNamespace(controls=SimpleNamespace(generation=0, setting=lambda name: archive)),
            log=answering(
                LogStatus(True, "n2", 1, Head(5, 9), log_waits_for, list(log), 4, 1000, archives)
                if archives
                else Unavailable("down")
            ),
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


def test_an_archive_is_moving_from_when_its_setting_changes_until_the_log_has_read_everything_back(read):
    assert not read(archive="/old", archives=Archives("/old")).archive_moving
    assert read(archive="/new", archives=Archives("/old")).archive_moving
    assert read(archive=None, archives=Archives("/old")).archive_moving
    assert read(archive="/new", archives=Archives("/new", gathered=False)).archive_moving
    assert read(archive="/new", archives=None).archive_moving
    assert not read(archive="/first").archive_moving
    assert not read(archives=None).archive_moving
