"""After healings, the log says where each machine is and what it is, and an old folder does not."""

import asyncio
import random
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.cluster import roster
from galewatch.cluster.config import Cluster, LocalMachine, Machine, Port
from galewatch.cluster.roster import RosterFile
from galewatch.errors import Unavailable
from galewatch.log import api
from galewatch.log.ledger.ledger import Members
from galewatch.log.raft.member import Member
from galewatch.log.routing import Router
from galewatch.log.server.process import _Process
from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import Folder
from galewatch.node import role
from galewatch.wire.rpc import Server
from tests.log import stage as log_stage
from tests.recovery.test_salvage import LOG, folder
from tests.system.test_peers import FOUNDERS, Scene


@pytest.mark.parametrize("seed", range(30))
def test_a_member_is_dialled_where_the_log_has_it_after_any_moves_and_reuses_of_names(tmp_path, seed):
    """The first member stays, with its first folder. Workers move, are promoted, and take retired names."""
    dice, ports = random.Random(seed), iter(range(20, 60_000, 20))
    listed = [Machine(f"n{n}", "127.0.0.1", next(ports), n % 5, n < 5) for n in range(10)]
    local_machine = LocalMachine(tmp_path, Cluster(1, "c", listed, "t", "s", False), listed[0], tmp_path)

    async def run(listed):
        roster.write(local_machine, RosterFile(1, listed))
        process, router = (
            _Process(local_machine, Folder(tmp_path / "log"), LogSettings()),
            Router(local_machine),
        )
        for index in range(2, 12):
            zone = dice.randint(1, 4)
            member, worker = sorted(
                (one for one in listed if one.zone == zone), key=lambda one: -one.holds_log
            )
            listed = [one for one in listed if one.zone != zone]
            if dice.random() < 0.5:
                listed += [member, msgspec.structs.replace(worker, port=next(ports))]
            else:
                voters = [member, *(one for one in listed if one.holds_log)]
                process._member = SimpleNamespace(members=Members(voters, worker.as_member(), member.name))
                assert process._machine(worker.name) == worker.as_member()
                name = dice.choice([member.name, f"new{index}"])
                roster.write(local_machine, RosterFile(index, listed := [*listed, worker.as_member()]))
                listed = [*listed, Machine(name, "127.0.0.1", next(ports), zone, False)]
            roster.write(local_machine, RosterFile(index, listed))
            members = [one for one in listed if one.holds_log]
            process._member = SimpleNamespace(members=Members(members), state=SimpleNamespace())
            process._read_roster()
            router._read_roster()
            router._learn(api.LeaderView(1, "n0", Members(members), None))
            assert set(roster.members(local_machine)) == set(members)
            assert [process._machine(one.name) for one in members] == members
            assert [router.machines[one.name] for one in members] == members
            # An outdated entry would make the next leader take this cluster for a copy.
            assert {one.as_worker() for one in process._member.state.configured} <= set(
                map(Machine.as_worker, listed)
            )

    asyncio.run(run(listed))


@pytest.mark.parametrize("sign", ["its log", "its roster", "a member's log", None])
def test_a_successor_without_its_note_takes_up_its_role_though_nobody_leads(tmp_path, monkeypatch, sign):
    async def no_leader():
        looks.append(None)
        raise Unavailable("no leader")

    scene, looks = Scene(tmp_path), []
    n6 = replace(scene.local_machines["n6"], data=tmp_path / "n6")
    healed = [n6.machine.as_member(), *scene.listing(*FOUNDERS[1:]).machines]
    n6.data.mkdir()
    if sign == "its log":
        folder(n6.data, LOG)
    elif sign == "its roster":
        roster.write(n6, RosterFile(9, healed))
    monkeypatch.setattr(role, "LOOK_EVERY_S", 0.01)
    monkeypatch.setattr(role, "LogClient", lambda _: SimpleNamespace(membership=no_leader, close=list))

    async def run():
        server = Server(scene.local_machines["n2"])
        members = Members(healed if sign == "a member's log" else n6.cluster.log_machines)
        server.on_question(api.VIEW, lambda _: api.LeaderView(1, None, members, None))
        serving, waiting = map(asyncio.create_task, (server.serve(Port.LOG), role.until_role_changes(n6)))
        async with asyncio.timeout(60):
            while not waiting.done() and (sign or len(looks) < 5):
                await asyncio.sleep(0.01)
        serving.cancel()

    asyncio.run(run())
    assert n6.in_present_role().machine.holds_log == bool(sign)


@pytest.mark.parametrize("is_listed_as_a_worker", [False, True])
def test_an_old_log_makes_no_member_of_a_machine_that_is_listed_as_a_worker(tmp_path, is_listed_as_a_worker):
    scene = Scene(tmp_path)
    n6 = replace(scene.local_machines["n6"], data=folder(tmp_path / "n6", LOG))
    if is_listed_as_a_worker:
        roster.write(n6, RosterFile(9, [*scene.listing(*FOUNDERS).machines, n6.machine]))
    assert asyncio.run(role._seems_a_member(n6)) != is_listed_as_a_worker


@pytest.mark.parametrize("is_learner", [False, True])
def test_a_worker_that_becomes_a_learner_sets_aside_the_log_that_it_once_held(
    tmp_path, monkeypatch, is_learner
):
    n6 = replace(Scene(tmp_path).local_machines["n6"], data=folder(tmp_path / "n6", LOG))
    voters, new = n6.cluster.log_machines, n6.machine.as_member()
    members = Members(voters, new, "n1") if is_learner else Members([*voters[1:], new])
    client = SimpleNamespace(membership=lambda: asyncio.sleep(0, members), close=list)
    monkeypatch.setattr(role, "LOOK_EVERY_S", 0)
    monkeypatch.setattr(role, "LogClient", lambda _: client)
    asyncio.run(role.until_role_changes(n6))
    assert [log.parent.name for log in n6.data.rglob("log")] == ["before-promotion" if is_learner else "n6"]


@pytest.mark.parametrize("is_healed", [False, True])
def test_a_member_with_an_empty_disk_learns_of_successors_from_its_folders_workers(tmp_path, is_healed):
    scene, tasks = Scene(tmp_path), []
    (n1 := replace(scene.local_machines["n1"], data=tmp_path / "n1")).data.mkdir()
    listed = scene.listing(*FOUNDERS[is_healed:], index=9).machines
    listed.append(msgspec.structs.replace(scene.machines["n6"], holds_log=is_healed))

    async def run():
        scene.answer(tasks, "n6", listed=RosterFile(9, listed))
        await asyncio.sleep(0.1)
        await role.look_for_successors(n1)

    asyncio.run(run())
    assert roster.successors(n1, roster.read(n1)) == ["n6"] * is_healed


@pytest.mark.parametrize("told", ["", "a", "abcde"])
def test_empty_members_found_no_log_if_any_of_them_knows_of_a_successor(monkeypatch, told):
    monkeypatch.setattr(log_stage, "Member", lambda name, *rest: Member(name, *rest, ["f"] * (name in told)))
    stage = log_stage.Stage()
    stage.start(*stage.names)
    stage.run(10)
    assert bool(stage.leader) == (not told)
    assert all("passed to f" in stage.members[name].waiting_for() for name in told)
