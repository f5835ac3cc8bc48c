"""A machine that was removed or replaced speaks for the cluster no more, and works for it no more."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.cluster import roster
from galewatch.cluster.config import Cluster, LocalMachine
from galewatch.cluster.roster import RosterFile
from galewatch.errors import InvalidInput, Unavailable
from galewatch.executor import paging, troubles
from galewatch.gateway.api import machines
from galewatch.gateway.backend import healing
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND
from galewatch.node import gate_parts
from galewatch.recovery.backup import back_up
from galewatch.trouble import Trouble
from galewatch.wire.gate_parts import StartParts
from tests.executor.test_paging import settings_of
from tests.gateway.test_healing import JOINING, SPARE, VOTERS
from tests.log.stage import Stage
from tests.recovery.test_backup import Mirror

BEFORE, HEALED = [*VOTERS, SPARE], [*VOTERS[1:], SPARE.as_member()]


def knowing(tmp_path, machine, *lists):
    data = tmp_path / machine.name
    data.mkdir(exist_ok=True)
    local_machine = LocalMachine(tmp_path, Cluster(1, "c", BEFORE, "t", "s", False), machine, data)
    for index, listed in enumerate(lists, 1):
        roster.write(local_machine, RosterFile(index, listed))
    return local_machine


@pytest.mark.parametrize("listed", [BEFORE, HEALED], ids=["member", "replaced"])
def test_a_replaced_member_pages_nobody_takes_no_request_and_gives_no_backup(tmp_path, monkeypatch, listed):
    n1, is_member = knowing(tmp_path, VOTERS[0], BEFORE, listed), listed is BEFORE
    monkeypatch.setattr(paging, "Fanout", lambda *_: mock.Mock(ask=mock.AsyncMock(return_value={})))
    monkeypatch.setattr(troubles, "GRACE_S", 0)

    async def pages():
        pager = paging.Paging(n1, None, None, settings_of(""))
        task = asyncio.create_task(pager.follow_machine(lambda: asyncio.sleep(0, [Trouble("no_quorum", "")])))
        for _ in range(10):
            await asyncio.sleep(0)
        assert not task.done()
        return bool(pager.trouble_pages.told.present)

    assert asyncio.run(pages()) == is_member
    backend = SimpleNamespace(
        local_machine=n1, names=SimpleNamespace(settings=SimpleNamespace(machines=listed))
    )
    assert Backend.is_unlisted.fget(backend) != is_member
    Mirror(Stage.running().disks["a"], n1.data)
    if is_member:
        back_up(n1.data, tmp_path / "backup")
    else:
        with pytest.raises(InvalidInput, match="has been replaced"):
            back_up(n1.data, tmp_path / "backup")


@pytest.mark.parametrize(
    ("listed", "goes_on"),
    [(BEFORE, True), (VOTERS, False), (HEALED, False)],
    ids=["both", "removed", "replaced"],
)
def test_a_part_ends_once_its_machine_or_its_member_has_left(tmp_path, monkeypatch, listed, goes_on):
    monkeypatch.setattr(gate_parts, "LOOK_EVERY_S", 0)
    part = mock.Mock(member="n1", run="first", unwatched_looks=0)

    async def run():
        host = gate_parts.PartHost(knowing(tmp_path, SPARE, BEFORE, listed), mock.Mock())
        host._hosted["token"], serving = part, asyncio.create_task(host.serve())
        for _ in range(10):
            await asyncio.sleep(0)
        assert part.kill.called != goes_on and not serving.done()
        await host._start(StartParts("n1", "first", []))

    if goes_on:
        asyncio.run(run())
    else:
        with pytest.raises(Unavailable, match="has left the cluster"):
            asyncio.run(run())


@pytest.mark.parametrize("reads_before", range(4))
def test_the_list_has_five_members_whenever_a_healing_ends(monkeypatch, reads_before):
    reads = iter([BEFORE] * reads_before + [HEALED] * 9)

    async def enlisted(_):
        return {one.name: one for one in next(reads)}

    async def overview(*_):
        return SimpleNamespace(
            workers=[SimpleNamespace(name=m.name, groups=1, voting=True) for m in next(reads)]
        )

    monkeypatch.setattr(machines, "_enlisted", enlisted)
    monkeypatch.setattr(machines, "authorize", mock.Mock())
    monkeypatch.setattr(machines, "json_response", list)
    backend = mock.AsyncMock(gates=SimpleNamespace(ask_any=overview))
    listed = asyncio.run(machines.get_machines.__wrapped__(SimpleNamespace(app={BACKEND: backend})))
    assert [one.machine for one in listed] in (BEFORE, HEALED)


@pytest.mark.parametrize("missed_s", [299, 300])
def test_an_operators_replacement_need_not_wait_for_one_whose_learner_is_lost(monkeypatch, missed_s):
    absences = {one.name: {"n6": missed_s} for one in VOTERS}
    monkeypatch.setattr(healing, "Fanout", lambda *_: mock.Mock(ask=mock.AsyncMock(return_value=absences)))
    monkeypatch.setattr(healing, "heal_after_s", lambda _: 300)
    monkeypatch.setattr(machines, "_enlisted", mock.AsyncMock(return_value={one.name: one for one in BEFORE}))
    log = mock.AsyncMock(
        **{"membership.return_value": JOINING, "replace_member.side_effect": Unavailable("")}
    )
    request = SimpleNamespace(app={BACKEND: mock.Mock(log=log)})
    asyncio.run(machines._replace_member(request, "ada", "n2", "n7=c:20"))
    given_up = [call.kwargs["abandons"] for call in log.begin_replacement.call_args_list]
    assert given_up == [JOINING.joining] * (missed_s == 300)
