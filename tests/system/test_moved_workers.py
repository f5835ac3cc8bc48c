"""Where a worker is dialled when the folder and the log give it different addresses."""

import asyncio
import contextlib
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.cluster import roster
from galewatch.cluster.config import Port
from galewatch.cluster.roster import RosterFile
from galewatch.gateway.api import machines
from galewatch.node.peers import PeerMachines
from galewatch.wire import machine
from galewatch.wire.fanout import Fanout
from tests.system.test_peers import FOUNDERS, RECOVERED, Scene, until


def move_n6(scene):
    moved = msgspec.structs.replace(scene.machines["n6"], port=scene.machines["n7"].port)
    scene.machines["n6"], scene.local_machines["n6"] = (
        moved,
        replace(scene.local_machines["n6"], machine=moved),
    )
    return moved


def test_a_worker_that_was_added_again_elsewhere_is_asked_there(tmp_path):
    scene, tasks = Scene(tmp_path), []
    moved = move_n6(scene)
    roster.write(scene.local_machines["n1"], scene.listing(*FOUNDERS, "n6", index=5))

    async def is_heard():
        scene.answer(tasks, "n6")
        with contextlib.closing(Fanout(scene.local_machines["n1"], Port.SUPERVISOR)) as supervisors:
            for _ in range(200):
                if await supervisors.ask([moved], machine.STATUS, None):
                    return True
                await asyncio.sleep(0.1)
        return False

    assert asyncio.run(is_heard())


def test_a_recovery_onto_it_is_noticed_by_a_member_whose_own_list_was_late(tmp_path):
    scene, tasks = Scene(tmp_path), []
    moved = move_n6(scene)
    newest = scene.listing(*FOUNDERS, "n6", index=5)

    async def run():
        scene.answer(tasks, "n3", listed=newest)
        scene.answer(tasks, "n6", RECOVERED)
        peers = PeerMachines(scene.local_machines["n1"])
        tasks.append(asyncio.create_task(peers.watch()))
        await until(lambda: moved in peers._links)
        roster.write(scene.local_machines["n1"], newest)
        await until(lambda: peers.superseded_by == RECOVERED)

    asyncio.run(run())


def test_an_answer_at_its_old_address_does_not_vouch_for_the_new_one(tmp_path, monkeypatch):
    scene, tasks = Scene(tmp_path), []
    local_machine = scene.local_machines["n1"]

    async def run():
        scene.answer(tasks, "n6")
        moved = move_n6(scene)
        backend = SimpleNamespace(
            local_machine=local_machine, settings=scene.listing(*FOUNDERS, "n6", index=5)
        )
        monkeypatch.setattr(machines, "ROSTER_EVERY_S", 0.05)
        monkeypatch.setattr(machines, "settings_at_head", lambda _: asyncio.sleep(0, backend.settings))
        tasks.append(asyncio.create_task(machines.keep_roster(backend)))
        await until(lambda: roster.read(local_machine).index == 5)
        assert roster.read(local_machine).unmet == [moved]
        scene.answer(tasks, "n6")
        await until(lambda: not roster.read(local_machine).unmet)

    asyncio.run(run())


def test_the_old_address_stays_retired_through_later_lists(tmp_path):
    scene = Scene(tmp_path)
    local_machine, moved = scene.local_machines["n1"], move_n6(scene)
    for index, names in enumerate([FOUNDERS, FOUNDERS[:4], (*FOUNDERS, "n6")], 2):
        roster.write(local_machine, scene.listing(*names, index=index))
    assert roster.locate(local_machine, moved) == moved


@pytest.mark.parametrize("has_list", [True, False], ids=["copy", "recovery"])
@pytest.mark.parametrize("readdressed", [FOUNDERS, (*FOUNDERS, "n6")])
def test_another_cluster_from_these_disks_never_dials_the_originals_worker(tmp_path, has_list, readdressed):
    scene = Scene(tmp_path)
    local_machine, addresses = scene.local_machines["n1"], [scene.machines["n6"], move_n6(scene)]
    roster.write(local_machine, scene.listing(*FOUNDERS, "n6", index=5))
    if not has_list:
        local_machine.roster.unlink()
    own = [
        msgspec.structs.replace(one, host="127.0.0.2") if one.name in readdressed else one
        for one in local_machine.cluster.machines
    ]
    other = replace(
        local_machine, cluster=msgspec.structs.replace(local_machine.cluster, machines=own), machine=own[0]
    )
    assert {roster.locate(other, one) for one in addresses} == {own[-1]}
    roster.write(other, RosterFile(9, own))
    assert {roster.locate(other, one) for one in addresses} == {own[-1]}


def test_a_folders_own_way_to_a_worker_is_kept(tmp_path):
    scene = Scene(tmp_path)
    local_machine, in_folder, in_log = scene.local_machines["n1"], scene.machines["n6"], move_n6(scene)
    local_machine.roster.unlink()
    for index in 1, 2:
        roster.write(local_machine, scene.listing(*FOUNDERS, "n6", index=index))
        assert roster.locate(local_machine, in_log) == in_folder


@pytest.mark.parametrize("is_told_at_first", [True, False])
def test_a_machine_that_starts_empty_from_an_old_bundle_learns_of_the_move(
    tmp_path, monkeypatch, is_told_at_first
):
    scene, tasks = Scene(tmp_path), []
    local_machine, moved = scene.local_machines["n1"], move_n6(scene)
    newest = scene.listing(*FOUNDERS, "n6", index=5)
    # The peer has had a new bundle since, so its own folder does not have the old address.
    peer = replace(
        local_machine, cluster=msgspec.structs.replace(local_machine.cluster, machines=newest.machines)
    )
    roster.write(peer, newest)
    peers_list = roster.read(peer)
    local_machine.roster.unlink()

    async def run():
        backend = SimpleNamespace(local_machine=local_machine, settings=newest)
        monkeypatch.setattr(machines, "ROSTER_EVERY_S", 0.05)
        monkeypatch.setattr(machines, "settings_at_head", lambda _: asyncio.sleep(0, newest))
        tasks.append(asyncio.create_task(machines.keep_roster(backend)))
        if not is_told_at_first:
            await until(lambda: roster.read(local_machine).index)
        scene.answer(tasks, "n3", listed=peers_list)
        await until(lambda: roster.locate(local_machine, moved) == moved, 20)

    asyncio.run(run())
